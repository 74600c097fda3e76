package store

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/replica/shard"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// getsPerTask amortizes an engine iterator, yet lets large batches use several cores.
	getsPerTask = 64
	// getTasksPerWorker exceeds 1 because a get may wait for the disk.
	getTasksPerWorker = 8
	// fetchTasksPerWorker overlaps the disk reads for several lagging followers.
	fetchTasksPerWorker = 4
)

// readExecutor reads the engine and the log outside the workers. Each kind of read has its own pool, so none queues behind a longer kind.
// So has the catalog, because tokens and cleanup depend on its reads, however many tenants are busy.
type readExecutor struct {
	engine                                                           *mvcc.Engine
	check                                                            func(error) bool
	now                                                              func() time.Time
	getPool, fetchPool                                               *task.Pool
	catalogPool, largeGetPool, shortScanPool, scanPool, checksumPool *tenantPool
}

func newReadExecutor(s *Store) *readExecutor {
	workerCount := s.config.WorkerCount
	e := &readExecutor{
		engine: s.config.Engine, check: s.check, now: s.config.Runtime.Now,
		getPool: task.NewPool(s.tasks, getTasksPerWorker*workerCount), fetchPool: task.NewPool(s.tasks, fetchTasksPerWorker*workerCount),
	}
	newPool := func(concurrency int) *tenantPool {
		return &tenantPool{
			pool: task.NewPool(s.tasks, concurrency), queues: map[uint64][]queuedRead{},
			execute: func(read shard.Read) { e.executeReads([]shard.Read{read}) },
			now:     func() time.Duration { return s.config.Clock.Read().Monotonic },
		}
	}
	e.catalogPool, e.largeGetPool = newPool(getTasksPerWorker*workerCount), newPool(getTasksPerWorker*workerCount)
	e.shortScanPool, e.scanPool, e.checksumPool = newPool(workerCount), newPool(workerCount), newPool(workerCount)
	return e
}

// findPool returns nil for a tenant's get, which goes to startGets.
func (e *readExecutor) findPool(request *wire.Request) *tenantPool {
	switch {
	case request.Operation == wire.Operation_OPERATION_CHECKSUM: // It reads a whole replica.
		return e.checksumPool
	case request.ShardId == uint64(keyspace.CatalogShard):
		return e.catalogPool
	case request.Operation == wire.Operation_OPERATION_GET:
		return nil
	case mvcc.IsShortScan(int(request.Limit)):
		return e.shortScanPool
	}
	return e.scanPool
}

// startGets keeps the slice.
func (e *readExecutor) startGets(gets []shard.Read) {
	// A large value would delay the other gets of its task, which may be other tenants'.
	deferLarge := e.largeGetPool.submit
	for index := range gets {
		gets[index].DeferLarge = deferLarge
	}
	for reads := range slices.Chunk(gets, getsPerTask) {
		e.getPool.Submit(func() { e.executeReads(reads) })
	}
}

func (e *readExecutor) executeReads(reads []shard.Read) {
	reader := e.engine.NewReader()
	for _, read := range reads {
		read.Now = e.now
		e.check(read.Execute(reader))
	}
	e.check(reader.Close())
}
