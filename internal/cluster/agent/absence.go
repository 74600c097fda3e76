package agent

import (
	"slices"

	"github.com/driftproof/driftproof/internal/wire"
)

func (a *Agent) applyAbsentNodes(absent *wire.AbsentNodes) {
	if absent != nil && a.config.OnAbsentNodes != nil {
		a.storedLostIDs = absent.LostNodeIds
		a.config.OnAbsentNodes(absent)
	}
}

// listUnstoredLostNodes returns the IDs that this node knows to be lost, and the catalog may not.
func (a *Agent) listUnstoredLostNodes() (ids []uint64) {
	if a.config.GetAbsentNodes == nil {
		return nil
	}
	for _, id := range a.config.GetAbsentNodes().GetLostNodeIds() {
		if _, isStored := slices.BinarySearch(a.storedLostIDs, id); !isStored {
			ids = append(ids, id)
		}
	}
	return ids
}
