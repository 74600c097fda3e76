package client_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
	"github.com/driftproof/driftproof/internal/wire"
)

// holdCounter counts the requests that start a write hold.
type holdCounter struct {
	router.Caller
	count atomic.Int64
}

func (c *holdCounter) Call(ctx context.Context, address string, request *wire.Request) (*wire.Response, error) {
	if request.HoldMs != 0 {
		c.count.Add(1)
	}
	return c.Caller.Call(ctx, address, request)
}

// BenchmarkMultiGet measures current multi-gets of 100 keys, while writers put the first and the last key without a pause.
func BenchmarkMultiGet(b *testing.B) {
	cluster := clustertest.Start(b, localcluster.Config{NodeCount: 3, ShardCount: 4})
	operator := cluster.NewOperator()
	defer operator.Close()
	holds := &holdCounter{Caller: operator.Pool}
	db := kvclient.New(router.New(router.Config{Caller: holds, Runtime: task.System{}, Seeds: cluster.Endpoints()}), task.System{})
	for _, setting := range []struct{ shardCount, writerCount int }{{1, 0}, {2, 0}, {2, 2}, {2, 32}} {
		b.Run(fmt.Sprintf("shards=%d/writers=%d", setting.shardCount, setting.writerCount), func(b *testing.B) {
			info, err := db.NewSession(0).CreateTenant(b.Context(), fmt.Sprint("benchmark-", time.Now().UnixNano()))
			require.NoError(b, err)
			tenant, keys := db.NewSession(0).PinTenant(info), make([][]byte, 100)
			putValue := func(key []byte) {
				_, err := tenant.Write(b.Context(), kvclient.Write{Key: key, Value: benchmarkValue})
				assert.NoError(b, err)
			}
			for index := range keys {
				keys[index] = fmt.Appendf(nil, "key-%02d", index)
				putValue(keys[index])
			}
			if setting.shardCount == 2 {
				require.NoError(b, operator.Split(b.Context(), keyspace.MakeKey(info.ID, keys[len(keys)/2])))
			}
			var writers sync.WaitGroup
			var isDone atomic.Bool
			writeLatencies := make([][]time.Duration, setting.writerCount)
			for index := range setting.writerCount {
				writers.Go(func() {
					for !isDone.Load() {
						startedAt := time.Now()
						putValue(keys[index%2*(len(keys)-1)])
						writeLatencies[index] = append(writeLatencies[index], time.Since(startedAt))
					}
				})
			}
			holds.count.Store(0)
			var readLatencies []time.Duration
			for b.Loop() {
				startedAt := time.Now()
				_, err := tenant.MultiGet(b.Context(), keys, kvclient.ReadOptions{})
				assert.NoError(b, err)
				readLatencies = append(readLatencies, time.Since(startedAt))
			}
			isDone.Store(true)
			writers.Wait()
			b.ReportMetric(1+float64(holds.count.Load())/float64(setting.shardCount*b.N), "attempts/op")
			reportLatencies(b, "read", readLatencies)
			reportLatencies(b, "write", slices.Concat(writeLatencies...))
		})
	}
}

func reportLatencies(b *testing.B, name string, latencies []time.Duration) {
	if slices.Sort(latencies); len(latencies) > 0 {
		b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, name+"-p50-ms")
		b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, name+"-p99-ms")
		b.ReportMetric(float64(len(latencies))/b.Elapsed().Seconds(), name+"s/s")
	}
}
