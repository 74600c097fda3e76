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

// addLosses adds the IDs that this node knows to be lost, and the catalog may not.
func (a *Agent) addLosses(report *wire.NodeReport) {
	if a.config.GetAbsentNodes == nil {
		return
	}
	absent := a.config.GetAbsentNodes()
	for _, id := range absent.GetLostNodeIds() {
		if _, isStored := slices.BinarySearch(a.storedLostIDs, id); !isStored {
			report.LostNodeIds, report.ReinstatedNodeIds = append(report.LostNodeIds, id), absent.ReinstatedNodeIds
		}
	}
}
