package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/testing/knownissue"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestStalledWorkerRefusesNewCalls(t *testing.T) {
	runWithStore(t, func(f *storeFixture) {
		require.Zero(f, f.store.GetLatestStall())
		resumed, responses := make(chan struct{}), make(chan *wire.Response, 1)
		defer close(resumed)
		f.runUnlocked(func() {
			f.store.workers[0].post(input{action: func() { <-resumed }})
			time.Sleep(2 * workerStallTimeout)
			request := &wire.Request{Operation: wire.Operation_OPERATION_GET, ShardId: testShard, TenantId: 1, Key: []byte("key")}
			f.store.Submit([]*wire.Request{request}, func(response *wire.Response) { responses <- response })
		})
		require.NotZero(f, f.store.GetLatestStall())
		require.Len(f, responses, 1)
		require.Equal(f, wire.Code_CODE_UNAVAILABLE, (<-responses).Code)
	})
}

func TestHungReadCountsAsAStall(t *testing.T) {
	runWithStore(t, func(f *storeFixture) {
		resumed := make(chan struct{})
		defer close(resumed)
		f.runUnlocked(func() {
			f.store.reads.getPool.Submit(func() { <-resumed })
			time.Sleep(3 * workerStallTimeout)
		})
		require.NotZero(knownissue.ExpectFailure(f.T), f.store.GetLatestStall(), "no stall ends the client streams, so the read is not repeated elsewhere")
	})
}
