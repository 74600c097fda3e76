package restore

// A task can take longer than any request. The controller therefore transfers it to a node, and then polls for its result.
// The node ends a task whose polls have stopped, so a lost controller leaves no work behind.

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// A poll waits for pollWait, and a task ends after taskLease without one.
	pollWait, taskLease = time.Second, 5 * time.Second
	// readRetryTimeout is how long a task repeats a failed read, before the controller restarts it on any node.
	readRetryTimeout = 30 * time.Second
	// maxQueuedTaskCount leaves room for the tasks of an earlier controller, until their leases end.
	maxQueuedTaskCount = 4 * LoaderConcurrency
	// A running task gets minTaskBytes, unless that leaves fewer than minConcurrency. Its buffers take about half of that.
	minTaskBytes, minConcurrency = 16 << 20, 2
	// minChangeBytes lets the simulator's nodes, which have no budget, merge changes in several passes.
	minChangeBytes = 1 << 10
	// minPlanBytes lets them read a plan in several passes too.
	minPlanBytes = 16 << 10
)

// Worker runs the tasks that a node receives. It is safe for concurrent use.
type Worker struct {
	Node
	// ctx ends all tasks, which run in group.
	ctx         context.Context
	group       *task.Group
	pool        *task.Pool
	changeBytes int

	mutex sync.Mutex
	tasks map[uint64]*workerTask
}

// NewWorker returns a worker whose tasks take about memoryBytes, and end with ctx. The plan of a job on its Node takes as much.
func NewWorker(ctx context.Context, node Node, group *task.Group, memoryBytes int) *Worker {
	concurrency := min(max(memoryBytes/minTaskBytes, minConcurrency), LoaderConcurrency)
	node.planBytes = max(memoryBytes, minPlanBytes)
	return &Worker{
		Node: node, ctx: ctx, group: group, pool: task.NewPool(group, concurrency), tasks: map[uint64]*workerTask{},
		changeBytes: max(memoryBytes/concurrency-minTaskBytes/2, minChangeBytes),
	}
}

// workerTask is guarded by Worker.mutex, apart from the result.
type workerTask struct {
	ctx      context.Context
	cancel   context.CancelFunc
	encoded  []byte
	polledAt time.Time
	// totals and err are valid once finished is set.
	finished task.Signal
	totals   *wire.RestoreTotals
	err      error
}

// Handle executes OPERATION_RESTORE_TASK.
func (w *Worker) Handle(encoded []byte) (*wire.RestoreTaskResponse, error) {
	request := &wire.RestoreTaskRequest{}
	if err := request.UnmarshalVT(encoded); err != nil {
		return nil, wire.InvalidArgumentf("decoding the restore task request: %v", err)
	}
	if request.IsCanceled {
		w.removeTask(request.Id)
		return &wire.RestoreTaskResponse{}, nil
	}
	current, receivedBytes, err := w.receiveChunk(request)
	if err != nil {
		return nil, err
	}
	response := &wire.RestoreTaskResponse{ReceivedBytes: receivedBytes}
	ctx, cancel := w.Runtime.WithTimeout(current.ctx, pollWait)
	defer cancel()
	if receivedBytes < request.TotalBytes || current.finished.Wait(ctx) != nil {
		return response, nil
	}
	w.removeTask(request.Id)
	if response.Totals = current.totals; current.err != nil {
		response.ErrorCode, response.ErrorMessage = wire.CodeOf(current.err), formatError(current.err)
	}
	return response, nil
}

// receiveChunk queues the task after its last chunk.
func (w *Worker) receiveChunk(request *wire.RestoreTaskRequest) (current *workerTask, receivedBytes uint64, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if current = w.tasks[request.Id]; current == nil {
		if len(w.tasks) >= maxQueuedTaskCount {
			return nil, 0, wire.Errorf(wire.Code_CODE_OVERLOADED, "the node has its limit of %d restore tasks", maxQueuedTaskCount)
		}
		current = &workerTask{finished: w.Runtime.NewSignal()}
		current.ctx, current.cancel = context.WithCancel(w.ctx)
		w.tasks[request.Id] = current
		w.group.Go(func() { w.enforceLease(request.Id, current) })
	}
	current.polledAt = w.Runtime.Now()
	if request.Offset == uint64(len(current.encoded)) && len(request.Chunk) > 0 {
		if current.encoded = append(current.encoded, request.Chunk...); uint64(len(current.encoded)) == request.TotalBytes {
			encoded := current.encoded
			w.pool.Submit(func() {
				defer current.finished.Set()
				current.totals, current.err = w.executeTask(current.ctx, encoded)
			})
		}
	}
	return current, uint64(len(current.encoded)), nil
}

func (w *Worker) hasLease(current *workerTask) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.Runtime.Now().Sub(current.polledAt) < taskLease
}

func (w *Worker) enforceLease(id uint64, current *workerTask) {
	for w.Runtime.Sleep(current.ctx, pollWait) == nil {
		if !w.hasLease(current) {
			w.removeTask(id)
		}
	}
}

func (w *Worker) removeTask(id uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if current := w.tasks[id]; current != nil {
		current.cancel()
		delete(w.tasks, id)
	}
}

func (w *Worker) executeTask(ctx context.Context, encoded []byte) (*wire.RestoreTotals, error) {
	work := &wire.RestoreTask{}
	if err := work.UnmarshalVT(encoded); err != nil {
		return nil, wire.InvalidArgumentf("decoding the restore task: %v", err)
	}
	source, err := w.OpenArchive(work.Url)
	if err != nil {
		return nil, err
	}
	source.Retry = w.newReadRetry()
	loader := &Loader{Target: w.makeTarget(), Reader: Reader{
		Runtime: w.Runtime, ChangeBytes: w.changeBytes, ReadSection: func(ctx context.Context, section *wire.Section) ([]*wire.Item, error) {
			items, err := source.ReadConfirmedSection(ctx, section)
			return items, classifyArchiveError(err)
		},
	}}
	return loader.Execute(ctx, work, 0)
}

// newReadRetry returns the archive.Archive.Retry of one task. Until the store has answered the task, an error fails it immediately,
// because no work is lost, and this node may be unable to reach the store.
func (w *Worker) newReadRetry() func(context.Context, func(context.Context) error) error {
	var hasResponse atomic.Bool
	return func(ctx context.Context, read func(context.Context) error) error {
		attemptRead := addReadTimeout(ctx, w.Runtime, minReadTimeout, read)
		err := attemptRead()
		if err != nil && hasResponse.Load() && ctx.Err() == nil {
			err = retryTransient(ctx, w.Runtime, readRetryTimeout, func(previous error) error {
				if previous == nil { // The first attempt has been made.
					return err
				}
				return attemptRead()
			})
		}
		if err == nil {
			hasResponse.Store(true)
		}
		return err
	}
}
