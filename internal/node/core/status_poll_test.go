package core

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/cluster/agent"
	"github.com/driftproof/driftproof/internal/replica/store"
	"github.com/driftproof/driftproof/internal/wire"
)

// throttledPeer answers inspections as node 2, at bytesPerSecond.
type throttledPeer struct {
	agent.Store
	pager          agent.InspectionPager
	replicas       []store.ReplicaStatus
	bytesPerSecond int
}

func (*throttledPeer) ClockStatus() (time.Duration, bool)    { return 0, true }
func (p *throttledPeer) ListReplicas() []store.ReplicaStatus { return p.replicas }

func (p *throttledPeer) Call(ctx context.Context, _ string, encoded *wire.Request) (*wire.Response, error) {
	request, report := &wire.InspectionRequest{}, &wire.NodeReport{Node: &wire.Node{Id: 2}}
	if err := request.UnmarshalVT(encoded.Value); err != nil {
		return nil, err
	}
	response := wire.EncodeResult(report, p.pager.AddStoreState(report, p, request.Cursor, task.System{}.Uint64))
	return response, task.System{}.Sleep(ctx, time.Duration(len(response.Value))*time.Second/time.Duration(p.bytesPerSecond))
}

func TestNodeWithLongBoundsIsNotSilentOnASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peer, bound := &throttledPeer{}, make([]byte, keyspace.MaxKeyBytes)
		for id := range uint64(2256) {
			peer.replicas = append(peer.replicas, store.ReplicaStatus{Route: &wire.Route{Shard: &wire.Descriptor{ShardId: id, StartKey: bound, EndKey: bound}}})
		}
		coordinator := &Node{config: Config{Runtime: task.System{}, Caller: peer}}
		for _, peer.bytesPerSecond = range []int{8_000_000, 300_000} {
			report := coordinator.inspectNode(t.Context(), &wire.Node{Id: 2}, &wire.InspectionRequest{}, silenceRetryPeriod)
			require.NotNil(t, report, "the answer at %d bytes per second", peer.bytesPerSecond)
			require.Zero(t, len(peer.replicas)-len(report.Unconfirmed), "count of missing replicas")
		}
	})
}
