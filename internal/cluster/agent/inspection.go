package agent

import (
	"github.com/driftproof/driftproof/internal/replica/store"
	"github.com/driftproof/driftproof/internal/wire"
)

// InspectionPager divides a node's answers to polls into pages.
type InspectionPager struct {
	pager wire.ReplicaPager[inspectedReplica]
}

type inspectedReplica struct {
	*wire.Route
	isServing bool
}

// AddStoreState completes a node's answer to a poll, with the page of replicas at cursor.
func (p *InspectionPager) AddStoreState(report *wire.NodeReport, store Store, cursor *wire.ReplicaCursor, drawID func() uint64) (err error) {
	offset, isHealthy := store.ClockStatus()
	replicas := store.ListReplicas()
	report.ClockOffsetMs, report.ClockHealthy, report.WaitingReplicas = offset.Milliseconds(), isHealthy, listWaitingReplicas(replicas)
	page := make([]inspectedReplica, len(replicas))
	for index, replica := range replicas {
		page[index] = inspectedReplica{Route: replica.Route, isServing: replica.IsLeader && replica.IsServing}
	}
	page, report.NextCursor, err = p.pager.SelectPage(cursor, page, drawID)
	for _, replica := range page {
		if replica.isServing {
			report.Serving = append(report.Serving, &wire.ShardReport{Route: replica.Route})
		} else {
			report.Unconfirmed = append(report.Unconfirmed, replica.Shard)
		}
	}
	return err
}

func listWaitingReplicas(replicas []store.ReplicaStatus) (waiting []*wire.WaitingReplica) {
	for _, replica := range replicas {
		for _, node := range replica.AwaitedNodes {
			waiting = append(waiting, &wire.WaitingReplica{ShardId: replica.Route.Shard.ShardId, AwaitedNodeId: uint64(node)})
		}
	}
	return waiting
}
