package client_test

import (
	"bytes"
	"fmt"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/admission"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/rpc/batchserver"
	"github.com/driftproof/driftproof/internal/rpc/batchwire"
	"github.com/driftproof/driftproof/internal/rpc/framing/framingtest"
	"github.com/driftproof/driftproof/internal/wire"
)

var benchmarkValue = bytes.Repeat([]byte{7}, 1024)

// startInstantNode serves one shard that answers at once and stores nothing.
func startInstantNode(b *testing.B) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	address := listener.Addr().String()
	directory, err := (&wire.Directory{
		Nodes: []*wire.Node{{Id: 1, Address: address}},
		Routes: []*wire.Route{{LeaderNodeId: 1, Shard: &wire.Descriptor{
			ShardId: 2, StartKey: keyspace.FullSpan().Start, Replicas: []*wire.Replica{{NodeId: 1}},
		}}},
	}).MarshalVT()
	require.NoError(b, err)
	var clock atomic.Uint64
	clock.Store(uint64(hlc.FromTime(time.Now())))
	framingtest.Serve(b, listener, batchwire.ServiceName, batchserver.NewHandler(func(requests []*wire.Request, respond func(*wire.Response)) {
		for _, request := range requests {
			response := &wire.Response{Id: request.Id, Timestamp: clock.Add(1)}
			switch request.Operation {
			case wire.Operation_OPERATION_DIRECTORY:
				response.Value = directory
			case wire.Operation_OPERATION_GET:
				response.Value = benchmarkValue
			}
			respond(response)
		}
	}, admission.NewAccount(admission.MinCapacity), nil))
	return address
}

// BenchmarkCallOverhead measures both ends of the client protocol over loopback, without a store.
func BenchmarkCallOverhead(b *testing.B) {
	store, err := client.Connect(b.Context(), []string{startInstantNode(b)})
	require.NoError(b, err)
	defer store.Close()
	measureCalls(b, store.OpenTenant(client.TenantInfo{ID: 1, Name: "benchmark"}))
}

// BenchmarkCluster measures calls to one shard of three node processes.
func BenchmarkCluster(b *testing.B) {
	store, tenant := createTenant(fmt.Sprint("benchmark-", time.Now().UnixNano()))
	defer store.Close()
	measureCalls(b, tenant)
}

func measureCalls(b *testing.B, tenant *client.Tenant) {
	putValue := func(key []byte) error {
		_, err := tenant.Put(b.Context(), key, benchmarkValue)
		return err
	}
	getValue := func(key []byte) error {
		result, err := tenant.Get(b.Context(), key)
		if err == nil && !bytes.Equal(result.Value, benchmarkValue) {
			err = fmt.Errorf("the value of %s has %d bytes and differs from the one written", key, len(result.Value))
		}
		return err
	}
	for _, callerCount := range []int{1, 512} {
		keys := make([][]byte, callerCount)
		for index := range keys {
			keys[index] = fmt.Appendf(nil, "parcel/%010d", index)
			require.NoError(b, putValue(keys[index]))
		}
		b.Run(fmt.Sprint("put/callers=", callerCount), func(b *testing.B) { runCallers(b, keys, putValue) })
		b.Run(fmt.Sprint("get/callers=", callerCount), func(b *testing.B) { runCallers(b, keys, getValue) })
	}
}

// runCallers shares b.N calls among one goroutine for each key, and reports this process's CPU time.
func runCallers(b *testing.B, keys [][]byte, call func(key []byte) error) {
	b.ReportAllocs()
	cpuBefore := readCPUTime(b)
	var startedCount atomic.Int64
	var callers errgroup.Group
	for _, key := range keys {
		callers.Go(func() (err error) {
			for err == nil && startedCount.Add(1) <= int64(b.N) {
				err = call(key)
			}
			return err
		})
	}
	require.NoError(b, callers.Wait())
	b.ReportMetric(float64(readCPUTime(b)-cpuBefore)/float64(b.N), "cpu-ns/op")
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
