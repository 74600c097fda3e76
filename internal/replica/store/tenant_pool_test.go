package store

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/shard"
	"github.com/driftproof/driftproof/internal/wire"
)

const pageDuration, checksumDuration = 10 * time.Millisecond, 10 * time.Second

type readOutcome struct {
	code    wire.Code
	latency time.Duration
}

// runWithSlowReads gives test a function that starts a read in the store's pools, where it takes pageDuration or checksumDuration.
func runWithSlowReads(t *testing.T, test func(startRead func(*wire.Request) <-chan readOutcome)) {
	runWithStore(t, func(f *storeFixture) {
		reads := f.store.reads
		for _, pool := range []*tenantPool{reads.catalogPool, reads.shortScanPool, reads.scanPool, reads.checksumPool} {
			pool.execute = func(read shard.Read) {
				if read.Call.Request.Operation == wire.Operation_OPERATION_CHECKSUM {
					time.Sleep(checksumDuration)
				}
				time.Sleep(pageDuration)
				read.Call.Finish(&wire.Response{})
			}
		}
		f.runUnlocked(func() {
			test(func(request *wire.Request) <-chan readOutcome {
				outcome, startedAt := make(chan readOutcome, 1), time.Now()
				f.store.workers[0].StartRead(shard.Read{Call: &shard.Call{
					Request: request, Deadline: f.Read().Monotonic + wire.DefaultTimeout,
					Respond: func(_ *shard.Call, response *wire.Response) {
						outcome <- readOutcome{response.Code, time.Since(startedAt)}
					},
				}})
				synctest.Wait()
				return outcome
			})
		})
	})
}

func newScanRequest(tenant keyspace.TenantID) *wire.Request {
	return &wire.Request{Operation: wire.Operation_OPERATION_SCAN, ShardId: testShard, TenantId: uint64(tenant)}
}

func TestScansOfOneTenantDelayNoOtherTenant(t *testing.T) {
	runWithSlowReads(t, func(startRead func(*wire.Request) <-chan readOutcome) {
		var last <-chan readOutcome
		for range 2000 {
			last = startRead(newScanRequest(1))
		}
		require.Equal(t, readOutcome{wire.Code_CODE_OK, 3 * pageDuration}, <-startRead(newScanRequest(2)))
		time.Sleep(wire.DefaultTimeout / 2)
		require.Equal(t, readOutcome{wire.Code_CODE_OVERLOADED, 0}, <-startRead(newScanRequest(1)), "behind a standing queue")
		require.Equal(t, readOutcome{wire.Code_CODE_OVERLOADED, wire.DefaultTimeout}, <-last, "the expired scans take no time")
	})
}

func TestCatalogWaitsBehindNoTenant(t *testing.T) {
	runWithSlowReads(t, func(startRead func(*wire.Request) <-chan readOutcome) {
		for tenant := range keyspace.TenantID(2000) {
			startRead(newScanRequest(tenant + 1))
		}
		request := &wire.Request{Operation: wire.Operation_OPERATION_SCAN, ShardId: uint64(keyspace.CatalogShard)}
		require.Equal(t, readOutcome{wire.Code_CODE_OK, pageDuration}, <-startRead(request))
	})
}

func TestChecksumsDelayNoScan(t *testing.T) {
	runWithSlowReads(t, func(startRead func(*wire.Request) <-chan readOutcome) {
		for range 8 {
			startRead(&wire.Request{Operation: wire.Operation_OPERATION_CHECKSUM, ShardId: testShard, TenantId: 1})
		}
		require.Equal(t, readOutcome{wire.Code_CODE_OK, pageDuration}, <-startRead(newScanRequest(2)))
	})
}
