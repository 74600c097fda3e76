package batchconn

import (
	"context"
	"runtime"
	"sync"

	"github.com/driftproof/driftproof/internal/rpc/batchwire"
	"github.com/driftproof/driftproof/internal/wire"
)

// localCaller submits concurrent calls to the process's own node together, as a connection does. Go runs a woken goroutine
// ahead of the other runnable ones, so each call would otherwise get a cycle of the store's worker, and its own packet to a follower.
type localCaller struct {
	submit batchwire.SubmitFunction
	// resultPool holds empty channels of capacity 1. It is not global, because a channel must not cross the boundary of a synctest bubble.
	resultPool sync.Pool

	mutex sync.Mutex
	// queue and results have the same indexes, which are the requests' IDs. The caller of the first request submits them all.
	queue   []*wire.Request
	results []chan *wire.Response
	// callCount is the number of calls in progress.
	callCount int
}

func newLocalCaller(submit batchwire.SubmitFunction) *localCaller {
	return &localCaller{submit: submit, resultPool: sync.Pool{New: func() any { return make(chan *wire.Response, 1) }}}
}

func (l *localCaller) call(ctx context.Context, request *wire.Request) (*wire.Response, error) {
	result := l.resultPool.Get().(chan *wire.Response)
	isFirst, isAlone := l.enqueueCall(request.CloneVT(), result)
	defer l.finishCall()
	if isFirst {
		if !isAlone {
			runtime.Gosched()
		}
		l.submitQueue()
	}
	select {
	case response := <-result:
		l.resultPool.Put(result)
		return response, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (l *localCaller) enqueueCall(request *wire.Request, result chan *wire.Response) (isFirst, isAlone bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	request.Id = uint64(len(l.queue))
	l.queue, l.results = append(l.queue, request), append(l.results, result)
	l.callCount++
	return len(l.queue) == 1, l.callCount == 1
}

func (l *localCaller) finishCall() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.callCount--
}

func (l *localCaller) submitQueue() {
	l.mutex.Lock()
	requests, results := l.queue, l.results
	l.queue, l.results = nil, nil
	l.mutex.Unlock()
	l.submit(requests, func(response *wire.Response) { results[response.Id] <- response })
}
