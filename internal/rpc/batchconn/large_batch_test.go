package batchconn

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/admission"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/rpc/framing"
	"github.com/driftproof/driftproof/internal/wire"
)

const batchTenantID = keyspace.TenantID(2)

// nodePools is a router.Caller with a link to each address. It answers for the catalog itself.
type nodePools map[string]*Pool

func (p nodePools) Call(ctx context.Context, address string, request *wire.Request) (*wire.Response, error) {
	if request.Operation == wire.Operation_OPERATION_CONTROL {
		return wire.EncodeResult(&wire.ControlResponse{Tenant: &wire.Tenant{Id: uint64(batchTenantID), Name: "t", CreatedAt: 1}}, nil), nil
	}
	return p[address].Call(ctx, linkAddress, request)
}

// connectToTwoNodes returns a tenant whose keys below splitKey are on the first node, and the others on the second.
func connectToTwoNodes(t *testing.T, nodes [2]framing.Handler, splitKey string) *kvclient.Tenant {
	pools, boundary := nodePools{}, keyspace.MakeKey(batchTenantID, []byte(splitKey))
	directory, spans := &wire.Directory{}, []keyspace.Span{{Start: keyspace.FullSpan().Start, End: boundary}, {Start: boundary}}
	for index, span := range spans {
		id, address := uint64(index+1), fmt.Sprint("node-", index)
		pools[address], directory.Nodes = (&simulatedLink{}).startPool(t, nodes[index]), append(directory.Nodes, &wire.Node{Id: id, Address: address})
		directory.Routes = append(directory.Routes, &wire.Route{
			LeaderNodeId: id, Shard: &wire.Descriptor{ShardId: id, StartKey: span.Start, EndKey: span.End, Replicas: []*wire.Replica{{NodeId: id}}},
		})
	}
	shardRouter := router.New(router.Config{Caller: pools, Runtime: task.System{}})
	shardRouter.Learn(directory)
	return kvclient.New(shardRouter, task.System{}).NewSession(0).Tenant("t", batchTenantID)
}

// newSmallNode applies one of a tenant's smallest large writes in each writeDuration.
func newSmallNode(writeDuration time.Duration) framing.Handler {
	return newDelayingHandlerWithCapacity(writeDuration, admission.MinCapacity/4)
}

func TestOverloadedNodesCompleteTheBatchesThatTheyShare(t *testing.T) {
	// The timers of a bubble share one context of the race detector, which aborts if the tickers of many connections fire on several threads.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var writes []kvclient.Write
	for index := range 4 {
		writes = append(writes, kvclient.Write{Key: fmt.Append(nil, index), Value: make([]byte, maxBatchBytes+1)})
	}
	// With equal parts the faster node decides, and starts more batches than the other can finish.
	for splitKey, minRatio := range map[string]int64{"1": 10, "2": 2, "3": 10} {
		synctest.Test(t, func(t *testing.T) {
			nodes, endsAt := [2]framing.Handler{newSmallNode(100 * time.Millisecond), newSmallNode(130 * time.Millisecond)}, time.Now().Add(15*time.Second)
			var completeCount, partialCount atomic.Int64
			var clients sync.WaitGroup
			for range 48 {
				tenant := connectToTwoNodes(t, nodes, splitKey)
				clients.Go(func() {
					for ; time.Now().Before(endsAt); time.Sleep(100 * time.Millisecond) {
						results, err := tenant.WriteBatch(t.Context(), writes)
						assert.NoError(t, err)
						switch applied := slices.DeleteFunc(results, func(result kvclient.WriteResult) bool { return result.Err != nil }); len(applied) {
						case len(writes):
							completeCount.Add(1)
						case 0:
						default:
							partialCount.Add(1)
						}
					}
				})
			}
			clients.Wait()
			require.Greater(t, completeCount.Load(), minRatio*partialCount.Load(), "with a split at key %s", splitKey)
		})
	}
}
