package membership

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// The pause between two rounds doubles from the first to the second while the rounds learn nothing.
	minRefreshInterval = 100 * time.Millisecond
	maxRefreshInterval = 2 * time.Second
	// saveInterval bounds how long an address that the router learned elsewhere stays unsaved.
	saveInterval = 2 * time.Second
	// maxHealthyLookups is how often the transport resolves a reachable peer: once for each of its connections.
	maxHealthyLookups = 3
)

// ResolveAddress returns a node's address for the transport, which asks again for each attempt to
// connect. An unknown node, or one that is looked up repeatedly, starts a round of exchanges.
func (m *Manager) ResolveAddress(node keyspace.NodeID) (string, bool) {
	address, isKnown := m.config.Router.FindAddress(node)
	m.mutex.Lock()
	m.lookupCounts[node]++
	isUnreachable := isKnown && m.lookupCounts[node] > maxHealthyLookups
	if isUnreachable {
		// The address may belong to a wiped node that knows no seed.
		m.priorityAddresses.add(address)
	}
	m.mutex.Unlock()
	if isUnreachable || !isKnown {
		m.RequestRefresh()
	}
	return address, isKnown
}

// RequestRefresh makes Run start a round of exchanges. It does not block.
func (m *Manager) RequestRefresh() {
	m.mutex.Lock()
	m.isRefreshDue = true
	m.mutex.Unlock()
	m.pollRequested.notify()
}

// Run keeps the address book and the absent nodes current and saved, until ctx is done or the disk fails. Discover must have returned.
func (m *Manager) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var firstError atomic.Pointer[error]
	loops := []func(context.Context) error{m.maintainAddresses, m.saveAbsentNodes, m.verifyMoves}
	task.RunParallel(m.config.Runtime, len(loops), len(loops), func(index int) {
		firstError.CompareAndSwap(nil, new(loops[index](ctx)))
		cancel()
	})
	return *firstError.Load()
}

func (m *Manager) maintainAddresses(ctx context.Context) error {
	runtime := m.config.Runtime
	// A node that creates a cluster calls every other founder, which makes it pull the plan at once.
	m.mutex.Lock()
	found := m.decision
	m.mutex.Unlock()
	if found != nil && found.isOwnPlan {
		m.exchangeWith(ctx, slices.DeleteFunc(collectAddresses(found.plan.Nodes), func(address string) bool { return address == m.config.Address }))
	}
	for backoff, isConnected := task.NewBackoff(minRefreshInterval, maxRefreshInterval), false; ; {
		m.mutex.Lock()
		isDue := m.isRefreshDue
		m.isRefreshDue = false
		clear(m.lookupCounts)
		m.mutex.Unlock()
		if isDue {
			if isConnected = m.refreshAddresses(ctx, isConnected); !isConnected {
				m.RequestRefresh()
			}
		}
		if !isDue || m.hasUnsavedAddresses() {
			backoff.Reset()
		}
		isReplicated := m.isReplicated()
		if err := m.saveAddresses(); err != nil {
			return fmt.Errorf("save the address book: %w", err)
		}
		m.hasSavedThirdNode.Store(isReplicated)
		if isDue {
			if err := runtime.Sleep(ctx, backoff.Get()/2+task.RandomDuration(runtime, backoff.Get()/2)); err != nil {
				return err
			}
			backoff.Double()
		}
		if err := m.pollRequested.wait(ctx, saveInterval); err != nil {
			return err
		}
	}
}

// refreshAddresses runs one round. It reports false if there are other nodes to ask and no member answered.
func (m *Manager) refreshAddresses(ctx context.Context, isConnected bool) bool {
	identity := m.config.Storage.Identity()
	answers := m.exchangeWith(ctx, m.selectTargets(collectAddresses(m.config.Router.ListNodes()), isConnected))
	hasAnswer := len(answers) == 0
	for _, answer := range answers {
		if peer := answer.announcement; peer.GetClusterId() != "" && peer.Sender.DiskToken != identity.DiskToken {
			m.mergeAnnouncement(identity.ClusterId, peer)
			hasAnswer = hasAnswer || peer.ClusterId == identity.ClusterId
		}
	}
	return hasAnswer
}

func (m *Manager) hasUnsavedAddresses() bool {
	return !slices.EqualFunc(m.config.Router.ListNodes(), m.savedNodes, func(current, saved *wire.Node) bool {
		return current.Id == saved.Id && current.StartCount == saved.StartCount
	})
}

func (m *Manager) saveAddresses() error {
	if !m.hasUnsavedAddresses() {
		return nil
	}
	m.savedNodes = m.config.Router.ListNodes()
	return m.config.Storage.SaveAddresses(m.savedNodes)
}

func collectAddresses(nodes []*wire.Node) (addresses addressSet) {
	for _, node := range nodes {
		addresses.add(node.Address)
	}
	return addresses
}
