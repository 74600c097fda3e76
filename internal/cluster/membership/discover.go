package membership

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// The pause between two attempts of Join doubles from minPollInterval to maxPollInterval.
	minPollInterval = 50 * time.Millisecond
	maxPollInterval = time.Second
	// maxDiscoverInterval replaces maxPollInterval in Discover, where 600 nodes saturated their seeds.
	// Init calls every founder, so it adds no delay.
	maxDiscoverInterval = 16 * time.Second
	// joinTimeout doubles, up to wire.MaxAttemptTimeout, after each request that the controller has not finished in time.
	joinTimeout = 5 * time.Second
)

// decision is the cluster that an uninitialized node has found or created.
type decision struct {
	clusterID string
	nodes     []*wire.Node
	// plan is nil unless it contains this node's disk token.
	plan *wire.BootstrapPlan
	// isOwnPlan is set if this node's Init made plan.
	isOwnPlan bool
}

// Discover returns once the identity has a cluster ID. An error other than ctx's is a disk error.
func (m *Manager) Discover(ctx context.Context) error {
	if m.config.Storage.Identity().ClusterId == "" {
		m.config.Logger.Info("not initialized: waiting for 'driftproof init' or for an initialized seed", "seeds", m.config.Seeds)
		found, err := m.awaitDecision(ctx)
		if err != nil {
			return err
		}
		if err := m.saveDecision(found); err != nil {
			return fmt.Errorf("save the membership of cluster %s: %w", found.clusterID, err)
		}
	}
	if err := m.recordOwnMove(); err != nil {
		return fmt.Errorf("save the node's former address: %w", err)
	}
	m.discovered.Set()
	return nil
}

func (m *Manager) awaitDecision(ctx context.Context) (*decision, error) {
	for backoff := task.NewBackoff(minPollInterval, maxDiscoverInterval); ; backoff.Double() {
		m.mutex.Lock()
		found, contacts, initiators := m.decision, slices.Clone(m.contacts), slices.Clone(m.initiators)
		m.mutex.Unlock()
		if found != nil {
			return found, nil
		}
		if len(initiators) > len(m.config.Storage.Identity().Initiators) {
			if err := m.config.Storage.SaveInitiators(initiators); err != nil {
				return nil, fmt.Errorf("save the callers of init: %w", err)
			}
		}
		for _, answer := range m.exchangeWith(ctx, m.selectTargets(contacts, false)) {
			if answer.err == nil {
				m.evaluateAnswer(answer.announcement)
			}
		}
		if err := m.pollRequested.wait(ctx, backoff.Get()-task.RandomDuration(m.config.Runtime, backoff.Get()/2)); err != nil {
			return nil, err
		}
	}
}

// evaluateAnswer decides on the sender's cluster if the answer shows whether this node is in its plan.
func (m *Manager) evaluateAnswer(announcement *wire.Announcement) {
	token := m.config.Storage.Identity().DiskToken
	found := &decision{clusterID: announcement.ClusterId, nodes: announcement.Nodes}
	switch {
	case announcement.ClusterId == "":
		m.addContacts(announcement.Sender.Address)
	case containsToken(announcement.Plan.GetNodes(), token):
		found.plan = announcement.Plan
		m.decide(found)
	case announcement.IsFounder || (len(announcement.Nodes) > 0 && !containsToken(announcement.Nodes, token)):
		// Every address book has all founders, so this node is not one.
		m.decide(found)
	default: // Only a founder can tell.
		for _, node := range announcement.Nodes {
			m.addContacts(node.Address)
		}
	}
}

func (m *Manager) addContacts(addresses ...string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.contacts.add(addresses...)
}

// decide sets the decision unless there is one, and reports whether it did.
func (m *Manager) decide(found *decision) bool {
	m.mutex.Lock()
	isFirst := m.decision == nil
	if isFirst {
		m.decision = found
	}
	m.mutex.Unlock()
	m.pollRequested.notify()
	return isFirst
}

func (m *Manager) saveDecision(found *decision) error {
	nodeID := findByToken(found.plan.GetNodes(), m.config.Storage.Identity().DiskToken).GetId()
	if err := m.config.Storage.SaveMembership(found.clusterID, nodeID, found.plan); err != nil {
		return err
	}
	m.learnIdentity(found.nodes)
	m.config.Logger.Info("found the cluster", "cluster_id", found.clusterID, "is_founder", found.plan != nil)
	return m.saveAddresses()
}

// recordCaller handles an announcement while this node is uninitialized. It returns the addresses to answer with.
func (m *Manager) recordCaller(request *wire.Announcement) (contacts, initiators []string) {
	address := request.Sender.Address
	m.mutex.Lock()
	// A cluster that once had a node at this address keeps calling it. That finds a wiped node that has
	// no seeds, but must not capture one whose seeds name another cluster.
	isAccepted := request.ClusterId == "" || m.contacts.contains(address) || slices.Contains(m.config.Seeds, address) || m.IsStandalone()
	if isAccepted {
		m.contacts.add(address)
	}
	shouldPull := isAccepted && request.ClusterId != ""
	if shouldPull {
		m.priorityAddresses.add(address)
	}
	isNewInitiator := request.IsInitializing && !m.initiators.contains(address)
	if request.IsInitializing {
		m.initiators.add(address)
		contacts, initiators = slices.Concat(m.config.Seeds, m.contacts), m.config.Storage.Identity().Initiators
	}
	m.mutex.Unlock()
	if shouldPull || isNewInitiator {
		m.pollRequested.notify()
	}
	return contacts, initiators
}

// Join returns once the identity has a node ID, which it asks the controller for. Discover must have
// returned. An error other than ctx's is permanent.
func (m *Manager) Join(ctx context.Context) error {
	storage, timeout := m.config.Storage, task.NewBackoff(joinTimeout, wire.MaxAttemptTimeout)
	for backoff := task.NewBackoff(minPollInterval, maxPollInterval); storage.Identity().NodeId == 0; backoff.Double() {
		response, err := m.requestJoin(ctx, timeout.Get())
		m.recordJoinResult(err)
		if wire.CodeOf(err) == wire.Code_CODE_OUTCOME_UNKNOWN {
			timeout.Double()
		}
		if err == nil {
			if err := storage.SaveClusterVersion(response.ClusterVersion.GetState()); err != nil {
				return fmt.Errorf("save the cluster version: %w", err)
			}
			if err := storage.SaveMembership(storage.Identity().ClusterId, response.NodeId, nil); err != nil {
				return fmt.Errorf("save node ID %d: %w", response.NodeId, err)
			}
			m.config.Router.Learn(response.Directory)
			m.learnIdentity(nil)
			m.config.Logger.Info("joined the cluster", "node_id", response.NodeId)
			m.RequestRefresh()
			return nil
		}
		if code := wire.CodeOf(err); code == wire.Code_CODE_PERMISSION_DENIED || code == wire.Code_CODE_INVALID_ARGUMENT {
			return fmt.Errorf("the controller refused this node: %w", err)
		}
		if err := m.config.Runtime.Sleep(ctx, backoff.Get()); err != nil {
			return err
		}
		if m.GetJoinRefusal() != nil {
			m.warn("the cluster refuses to grow", "error", err)
		} else {
			m.warn("cannot join yet: joining needs a majority of the catalog's replicas", "error", err)
		}
		m.RequestRefresh()
	}
	return nil
}

func (m *Manager) recordJoinResult(err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.joinRefusal = nil
	if wire.CodeOf(err) == wire.Code_CODE_CONDITION_FAILED {
		m.joinRefusal = err
	}
}

// GetJoinRefusal returns the controller's refusal while Join waits for an operator, and otherwise nil.
func (m *Manager) GetJoinRefusal() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.joinRefusal
}

func (m *Manager) requestJoin(ctx context.Context, timeout time.Duration) (*wire.ControlResponse, error) {
	ctx, cancel := m.config.Runtime.WithTimeout(ctx, timeout)
	defer cancel()
	response, err := m.config.Router.Control(ctx, &wire.ControlRequest{
		Operation: &wire.ControlRequest_Join{Join: &wire.JoinRequest{Node: m.DescribeSelf()}},
	})
	if err != nil {
		return nil, err
	}
	if actual, expected := response.Directory.GetClusterId(), m.config.Storage.Identity().ClusterId; actual != expected {
		return nil, fmt.Errorf("the controller of cluster %.64q answered, expected cluster %q", actual, expected)
	}
	return response, nil
}
