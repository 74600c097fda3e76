package membership

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// maxFieldBytes bounds each text field of a node's record.
	maxFieldBytes = 512
	// maxSeedCallers is the expected number of connected nodes that call the seeds when every node runs a round.
	maxSeedCallers = 16
)

// answer is the result of one exchange: a valid announcement, or an error.
type answer struct {
	address      string
	announcement *wire.Announcement
	err          error
}

// HandleExchange answers another node's announcement. It does not block.
func (m *Manager) HandleExchange(request *wire.Announcement) (*wire.Announcement, error) {
	if err := m.validateAnnouncement(request); err != nil {
		return nil, wire.InvalidArgumentf("%v", err)
	}
	response := m.makeAnnouncement()
	switch {
	case response.ClusterId == "":
		response.Contacts, response.Initiators = m.recordCaller(request)
	case request.ClusterId == "":
		if plan := m.config.Storage.Identity().Plan; containsToken(plan.GetNodes(), request.Sender.DiskToken) {
			response.Plan = plan
		}
	default:
		m.mergeAnnouncement(response.ClusterId, request)
		if request.ClusterId != response.ClusterId {
			response.Nodes, response.PeerRecord = nil, nil // The cluster ID alone lets the caller report the mismatch too.
		}
	}
	return response, nil
}

func (m *Manager) makeAnnouncement() *wire.Announcement {
	// The flag is read before the identity and includes a decision that is not durable yet, so an
	// initializing node never appears idle and uninitialized.
	m.mutex.Lock()
	isInitializing := m.isInitializing || m.decision != nil
	m.mutex.Unlock()
	identity := m.config.Storage.Identity()
	announcement := &wire.Announcement{
		MinimumVersion: uint32(m.getUsableVersions().Minimum),
		Sender:         m.describeIdentity(identity),
		ClusterId:      identity.ClusterId,
		IsInitializing: isInitializing && identity.ClusterId == "",
		IsFounder:      identity.Plan != nil,
	}
	if identity.ClusterId != "" {
		announcement.Nodes = m.config.Router.ListNodes()
		absent := m.config.Storage.GetAbsentNodes()
		announcement.LostNodeIds, announcement.ReinstatedNodeIds = absent.GetLostNodeIds(), absent.GetReinstatedNodeIds()
		announcement.AbsentNodes = m.getInactiveNodes()
		announcement.PeerRecord = m.config.MakePeerRecord()
	}
	return announcement
}

// mergeAnnouncement learns the address book of a node of clusterID, if it admits that node, and reports whether it does.
func (m *Manager) mergeAnnouncement(clusterID string, announcement *wire.Announcement) (isAdmitted bool) {
	if announcement.ClusterId != clusterID {
		m.warn("refusing a node of another cluster: check --join, or empty the data directory of the misplaced node",
			"address", announcement.Sender.Address, "peer_cluster_id", announcement.ClusterId, "cluster_id", clusterID)
		return false
	}
	if isAdmitted = m.admitAnnouncement(announcement); isAdmitted {
		m.mergeInactiveNodes(announcement.AbsentNodes)
		m.config.Router.Learn(&wire.Directory{ClusterId: clusterID, Nodes: announcement.Nodes})
		m.MergeLosses(announcement)
	}
	return isAdmitted
}

// exchangeWith exchanges with each address in parallel, and returns the answers in the same order.
func (m *Manager) exchangeWith(ctx context.Context, addresses []string) []answer {
	request := m.makeAnnouncement()
	answers := make([]answer, len(addresses))
	task.RunParallel(m.config.Runtime, len(addresses), maxConcurrentExchanges, func(index int) {
		answers[index] = m.exchangeOnce(ctx, addresses[index], request)
	})
	return answers
}

func (m *Manager) exchangeOnce(ctx context.Context, address string, request *wire.Announcement) answer {
	ctx, cancel := m.config.Runtime.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	response, err := m.config.Exchanger.Exchange(ctx, address, request)
	if err == nil {
		err = m.validateAnnouncement(response)
	} else if wire.CodeOf(err) == wire.Code_CODE_INVALID_ARGUMENT {
		err = wire.InvalidArgumentf("the node at %s refused this node: %s", address, wire.ErrorResponse(err).Message)
		m.warn("another node refused this node", "error", err)
	}
	if err != nil {
		m.config.Logger.Debug("exchange failed", "address", address, "error", err)
		return answer{address: address, err: err}
	}
	if response.Sender.DiskToken == request.Sender.DiskToken && response.Sender.Address == request.Sender.Address {
		m.addOwnAddress(address)
	}
	return answer{address: address, announcement: response}
}

// selectTargets returns the addresses of one round: the seeds, the priority addresses and a sample of known.
// isConnected says that a member answered in the previous round.
func (m *Manager) selectTargets(known addressSet, isConnected bool) []string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var targets addressSet
	// In a large cluster a failed zone starts rounds on every node, which together would overload the seeds.
	if !isConnected || m.config.Runtime.Uint64()%uint64(max(len(known), 1)) < maxSeedCallers {
		targets.add(m.config.Seeds...)
	}
	targets.add(m.priorityAddresses.sample(m.config.Runtime, maxConcurrentExchanges/2)...)
	targets.add(slices.DeleteFunc(slices.Clone(known), m.ownAddresses.contains).sample(m.config.Runtime, sampleSize)...)
	m.priorityAddresses = nil
	return slices.DeleteFunc(targets, m.ownAddresses.contains)
}

func (m *Manager) validateAnnouncement(announcement *wire.Announcement) error {
	for _, node := range slices.Concat([]*wire.Node{announcement.GetSender()}, announcement.GetNodes()) {
		if node.GetAddress() == "" || node.GetDiskToken() == "" {
			return errors.New("a node in the announcement has no address or no disk_token")
		}
		if length := max(len(node.Address), len(node.HttpAddress), len(node.Zone), len(node.DiskToken), len(node.Build.GetName())); length > maxFieldBytes {
			return fmt.Errorf("a node in the announcement has a field of %d bytes, above the limit of %d", length, maxFieldBytes)
		}
	}
	return m.checkVersions(announcement)
}
