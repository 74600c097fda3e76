package node

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"runtime/debug"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
	"github.com/driftproof/driftproof/internal/wire"
)

// No fault setting blocks a read, so a real process writes the data, and the node then restarts inside the test.
func TestHungReadAbortsTheCallsOfANodeToItself(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	first := clustertest.Start(t, localcluster.Config{NodeCount: 1, ShardCount: 1}).Nodes[0]
	connection, err := client.Connect(ctx, []string{first.Address})
	require.NoError(t, err)
	defer connection.Close()
	tenant, err := connection.CreateTenant(ctx, "tenant")
	require.NoError(t, err)
	value := make([]byte, 1<<20)
	rand.Read(value)
	keyCount := int(minMemory) / len(value) // Not all values fit in the caches.
	for index := range keyCount {
		_, err = tenant.Put(ctx, fmt.Append(nil, index), value)
		require.NoError(t, err)
	}
	require.NoError(t, first.Stop())

	config := makeDefaultConfig()
	config.ListenAddress, config.DataDirectory, config.Zone, config.Logger = first.Address, first.DataDirectory, first.Zone, slog.New(slog.DiscardHandler)
	config.Memory = minMemory
	// The node changes these two settings of the test's process.
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	defer debug.SetGCPercent(debug.SetGCPercent(garbagePercent))
	var isHanging atomic.Bool
	var running atomic.Pointer[process]
	exited := make(chan error, 1)
	go func() {
		exited <- runProcess(ctx, config, func(p *process, ctx context.Context, listeners listeners) error {
			p.fileSystem = errorfs.Wrap(p.fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isHanging.Load() && operation.Kind == errorfs.OpFileReadAt {
					<-ctx.Done()
				}
				return nil
			}))
			running.Store(p)
			return p.runNode(ctx, listeners)
		})
		cancel()
	}()
	defer func() {
		cancel()
		require.NoError(t, <-exited)
	}()
	_, err = tenant.Put(ctx, []byte("probe"), nil) // It succeeds once the shard serves.
	require.NoError(t, err)
	location, err := tenant.Locate(ctx, []byte("probe"))
	require.NoError(t, err)

	isHanging.Store(true)
	for index := 0; index < keyCount && err == nil; index++ {
		_, err = running.Load().node.Caller().Call(ctx, first.Address, &wire.Request{
			Operation: wire.Operation_OPERATION_GET, ShardId: location.ShardID, TenantId: uint64(tenant.Info().ID), Key: fmt.Append(nil, index),
			TimeoutMs: uint32(time.Minute.Milliseconds()),
		})
	}
	require.ErrorContains(t, err, "the node has stalled with the request in progress")
}
