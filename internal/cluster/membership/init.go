package membership

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/cluster/placement"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// stablePeriod is how long the set of nodes must stay the same when Init is given no node count.
	stablePeriod = time.Second
	// maxListedAddresses bounds the addresses in an error message.
	maxListedAddresses = 8
)

// nodePoll is one round of exchanges with every node that this one can find.
type nodePoll struct {
	// nodes holds the uninitialized nodes that answered, this one included, by address.
	nodes []*wire.Node
	// silentSeeds are the seeds that did not answer.
	silentSeeds []string
	// refusal is the error of the last node that refused the exchange, or nil.
	refusal error
	// competitor is the other initializing node with the lowest disk token, or nil.
	competitor *wire.Node
	// silentInitiators have called one of nodes from Init, and did not answer. They may have created a cluster.
	silentInitiators addressSet
	// unpreparedNodes are those of nodes that have not yet stored this node as an initiator.
	unpreparedNodes []string
}

// Init creates a cluster of the uninitialized nodes that this node can find, and returns its durable plan.
// It waits for the nodes until ctx is done. Discover must be running.
//
// Two concurrent calls on different nodes never put one node in two plans: each announces that it is initializing
// before it polls, and commits only after a poll without a competitor. The common node stores the earlier caller before
// that commits, and names it to the later one, which must reach it. Of two competitors, the one with the higher disk token aborts.
func (m *Manager) Init(ctx context.Context, request *wire.InitRequest) (*wire.BootstrapPlan, error) {
	// A plan for this node alone checks the arguments before any wait.
	if _, err := makePlan("validation", []*wire.Node{m.DescribeSelf()}, request); err != nil {
		return nil, err
	}
	if request.NodeCount > MaxNodeCount {
		return nil, wire.InvalidArgumentf("node count %d is above the limit of %d", request.NodeCount, MaxNodeCount)
	}
	if err := m.startInit(); err != nil {
		return nil, err
	}
	defer func() {
		m.mutex.Lock()
		m.isInitializing = false
		m.mutex.Unlock()
	}()
	nodes, err := m.awaitNodes(ctx, int(request.NodeCount))
	if err != nil {
		return nil, err
	}
	if len(nodes) == 2 {
		return nil, wire.InvalidArgumentf("found 2 nodes, at %s, which would survive the loss of neither: a new cluster needs 1 node, or at least 3",
			formatAddresses(collectAddresses(nodes)))
	}
	plan, err := makePlan(fmt.Sprintf("%016x%016x", m.config.Runtime.Uint64(), m.config.Runtime.Uint64()), nodes, request)
	if err != nil {
		return nil, err
	}
	if !m.decide(&decision{clusterID: plan.ClusterId, plan: plan, isOwnPlan: true}) {
		return nil, m.checkUninitialized()
	}
	if err := m.discovered.Wait(ctx); err != nil {
		return nil, wire.Errorf(wire.Code_CODE_OUTCOME_UNKNOWN, "the plan of cluster %s is not durable yet: %v", plan.ClusterId, err)
	}
	return plan, nil
}

func makePlan(clusterID string, nodes []*wire.Node, request *wire.InitRequest) (*wire.BootstrapPlan, error) {
	splitKeys := make([]keyspace.Key, len(request.SplitKeys))
	for index, key := range request.SplitKeys {
		splitKeys[index] = key
	}
	plan, err := placement.PlanBootstrap(clusterID, nodes, int(request.ShardCount), splitKeys)
	if err != nil {
		return nil, wire.InvalidArgumentf("%s", wire.ErrorResponse(err).Message)
	}
	return plan, nil
}

func (m *Manager) startInit() error {
	if err := m.checkUninitialized(); err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isInitializing {
		return refuseConcurrentInit(m.config.Address)
	}
	m.isInitializing = true
	return nil
}

func (m *Manager) checkUninitialized() error {
	clusterID := m.config.Storage.Identity().ClusterId
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.decision != nil {
		clusterID = m.decision.clusterID
	}
	if clusterID != "" {
		return refuseSecondInit(m.config.Address, clusterID)
	}
	return nil
}

func refuseSecondInit(address, clusterID string) error {
	return wire.Errorf(wire.Code_CODE_CONDITION_FAILED,
		"already initialized: the node at %s belongs to cluster %s; a new or wiped node joins through --join, without init", address, clusterID)
}

func refuseConcurrentInit(address string) error {
	return wire.Errorf(wire.Code_CODE_CONDITION_FAILED, "another init is in progress on the node at %s", address)
}

// awaitNodes polls until nodeCount nodes and a majority of the seeds answer or, for 0, until all seeds answer and the set is stable.
// Two majorities of one list of seeds intersect, so a partition cannot hide the cluster that an earlier call has created.
func (m *Manager) awaitNodes(ctx context.Context, nodeCount int) ([]*wire.Node, error) {
	runtime := m.config.Runtime
	var seeds addressSet
	seeds.add(m.config.Seeds...)
	var previous nodePoll
	var stableSince time.Time
	for {
		current, err := m.pollNodes(ctx)
		if err != nil {
			return nil, err
		}
		if ctx.Err() != nil { // The poll was cut short.
			return nil, previous.describeTimeout(nodeCount)
		}
		if !slices.EqualFunc(current.nodes, previous.nodes, func(a, b *wire.Node) bool { return a.DiskToken == b.DiskToken }) {
			stableSince = runtime.Now()
		}
		isComplete := len(current.nodes) >= nodeCount && 2*len(current.silentSeeds) < max(len(seeds), 1)
		if nodeCount == 0 {
			isComplete = len(current.silentSeeds) == 0 && runtime.Now().Sub(stableSince) >= stablePeriod
		}
		if current.competitor == nil && len(current.silentInitiators) == 0 && len(current.unpreparedNodes) == 0 && isComplete {
			return current.nodes, nil
		}
		if current.competitor != nil && current.competitor.DiskToken < m.config.Storage.Identity().DiskToken {
			return nil, refuseConcurrentInit(current.competitor.Address)
		}
		previous = current
		if runtime.Sleep(ctx, minPollInterval) != nil {
			return nil, previous.describeTimeout(nodeCount)
		}
	}
}

// pollNodes exchanges with the seeds, the contacts, and transitively with theirs. It fails if any is initialized.
func (m *Manager) pollNodes(ctx context.Context) (nodePoll, error) {
	self := m.DescribeSelf()
	result := nodePoll{nodes: []*wire.Node{self}}
	visited := addressSet{self.Address}
	var pending addressSet
	m.mutex.Lock()
	pending.add(slices.Concat(m.config.Seeds, m.contacts)...)
	m.mutex.Unlock()
	for len(visited) < MaxNodeCount {
		if pending = slices.DeleteFunc(pending, visited.contains); len(pending) == 0 {
			break
		}
		visited.add(pending...)
		answers := m.exchangeWith(ctx, pending)
		pending = nil
		for _, answer := range answers {
			peer := answer.announcement
			switch {
			case answer.err != nil:
				if wire.CodeOf(answer.err) == wire.Code_CODE_INVALID_ARGUMENT {
					result.refusal = answer.err
				}
				if slices.Contains(m.config.Seeds, answer.address) {
					result.silentSeeds = append(result.silentSeeds, answer.address)
				}
			case peer.ClusterId != "":
				return nodePoll{}, refuseSecondInit(peer.Sender.Address, peer.ClusterId)
			case peer.Sender.Address != answer.address:
				// A node counts only if it answers at the address that it advertises.
				pending.add(peer.Sender.Address)
			default:
				if err := result.addNode(peer); err != nil {
					return nodePoll{}, err
				}
				pending.add(slices.Concat(peer.Contacts, peer.Initiators)...)
				result.silentInitiators.add(peer.Initiators...)
			}
		}
	}
	m.mutex.Lock()
	result.silentInitiators.add(m.initiators...)
	m.mutex.Unlock()
	result.silentInitiators = slices.DeleteFunc(result.silentInitiators, collectAddresses(result.nodes).contains)
	slices.SortFunc(result.nodes, func(a, b *wire.Node) int { return cmp.Compare(a.Address, b.Address) })
	return result, m.checkUninitialized()
}

func (s *nodePoll) addNode(peer *wire.Announcement) error {
	node := peer.Sender
	if duplicate := findByToken(s.nodes, node.DiskToken); duplicate != nil {
		return wire.Errorf(wire.Code_CODE_INVALID_ARGUMENT,
			"the nodes at %s and %s have the same disk token: one data directory is a copy of the other; empty it", duplicate.Address, node.Address)
	}
	s.nodes = append(s.nodes, node)
	if self := s.nodes[0]; !slices.Contains(peer.Initiators, self.Address) {
		s.unpreparedNodes = append(s.unpreparedNodes, node.Address)
	}
	if peer.IsInitializing && (s.competitor == nil || node.DiskToken < s.competitor.DiskToken) {
		s.competitor = node
	}
	return nil
}

func (s *nodePoll) describeTimeout(nodeCount int) error {
	message := fmt.Sprintf("timed out with %d uninitialized nodes at %s", len(s.nodes), formatAddresses(collectAddresses(s.nodes)))
	if nodeCount > 0 {
		message += fmt.Sprintf(", expected %d", nodeCount)
	}
	if len(s.silentSeeds) > 0 {
		message += "; no answer from the --join addresses " + formatAddresses(s.silentSeeds)
		if nodeCount > 0 {
			message += " (a majority of all --join addresses must answer)"
		}
	}
	if s.refusal != nil {
		message += "; " + wire.ErrorResponse(s.refusal).Message
	}
	if len(s.silentInitiators) > 0 {
		message += "; no answer from " + formatAddresses(s.silentInitiators) + ", where another init may have created a cluster " +
			"(start that node; if it is gone and has created none, restart the others with empty data directories)"
	}
	if len(s.unpreparedNodes) > 0 {
		message += "; the nodes at " + formatAddresses(s.unpreparedNodes) + " have not stored this init on their disks"
	}
	if s.competitor != nil {
		message += "; another init is in progress on the node at " + s.competitor.Address
	}
	return wire.Errorf(wire.Code_CODE_UNAVAILABLE, "%s", message)
}

func formatAddresses(addresses []string) string {
	if len(addresses) > maxListedAddresses {
		return fmt.Sprintf("%v and %d more", addresses[:maxListedAddresses], len(addresses)-maxListedAddresses)
	}
	return fmt.Sprint(addresses)
}
