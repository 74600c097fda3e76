package catalog

import (
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

// callbackSignal supports only Set.
type callbackSignal struct {
	task.Signal
	handleSet func()
}

func (s callbackSignal) Set() { s.handleSet() }

// EnqueueList adds a waiter for the lists without a token. The goroutine that admits it calls handleAdmission.
func (c *Catalog) EnqueueList(handleAdmission func()) (release func()) {
	waiter := &listWaiter{admission: callbackSignal{handleSet: handleAdmission}}
	c.listLimiter.addWaiter(listOwner{}, waiter)
	return func() { c.listLimiter.removeWaiter(listOwner{}, waiter) }
}

// GetFirstCachedSnapshot returns the shared message, not a copy.
func (c *Catalog) GetFirstCachedSnapshot() *wire.Snapshot {
	stored, _ := c.snapshots.Load().records.Min()
	return stored.Snapshot
}
