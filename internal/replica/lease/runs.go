package lease

import (
	"slices"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// maxRunCount bounds a RunHistory. An observer cannot detect a rollback that this many isolated restarts have followed.
const maxRunCount = 1024

// BootID is a random, non-zero number that identifies one run of a node.
type BootID uint64

// RunHistory is the runs that have written a disk, oldest first. It is immutable.
type RunHistory []*wire.Run

// Append returns h with a further run. The result must be durable before that run sends anything.
func (h RunHistory) Append(boot BootID, startSequence uint64) RunHistory {
	return append(slices.Clone(h[max(len(h)-maxRunCount+1, 0):]), &wire.Run{BootId: uint64(boot), StartSequence: startSequence})
}

// GetBoot returns the last run's ID, or 0 if there is none.
func (h RunHistory) GetBoot() BootID {
	if len(h) == 0 {
		return 0
	}
	return BootID(h[len(h)-1].BootId)
}

// MakeFirstSync returns the first sync of the last run, which must exist.
func (h RunHistory) MakeFirstSync(node keyspace.NodeID) *wire.ObservedSync {
	return &wire.ObservedSync{NodeId: uint64(node), BootId: uint64(h.GetBoot()), Sequence: h[len(h)-1].StartSequence + 1}
}

// Includes reports whether the observed sequence number belongs to the observed run in this history, or precedes the history.
//
// Comparing numbers alone is not enough. A rolled-back node that runs in
// isolation syncs past the observed number, and appears current after its next restart.
func (h RunHistory) Includes(observed *wire.ObservedSync) bool {
	for _, run := range slices.Backward(h) {
		if run.StartSequence < observed.GetSequence() {
			// safeguard: old-disk-detection, fix-rollback-run-history
			return run.BootId == observed.BootId
		}
	}
	return true
}
