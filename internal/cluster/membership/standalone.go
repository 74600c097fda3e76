package membership

import (
	"context"
	"slices"
)

// IsStandalone reports whether the seeds name no node but this one. It takes no lock.
//
// A seed that spells this node's address differently counts as another node until an exchange with it has
// succeeded, which Run tries at once. The result may thus change from false to true, but never back.
func (m *Member) IsStandalone() bool { return m.isStandalone.Load() }

// ProbeStandalone is IsStandalone after an exchange with every seed.
func (m *Member) ProbeStandalone(ctx context.Context) bool {
	if !m.IsStandalone() {
		m.exchangeWith(ctx, m.config.Seeds)
	}
	return m.IsStandalone()
}

func (m *Member) addOwnAddress(address string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.ownAddresses.add(address)
	m.isStandalone.Store(!slices.ContainsFunc(m.config.Seeds, func(seed string) bool { return !m.ownAddresses.contains(seed) }))
}
