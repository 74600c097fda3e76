package batchconn

import (
	"context"
	"errors"
	"runtime"
	"sync"

	"github.com/driftproof/driftproof/internal/rpc/batchwire"
	"github.com/driftproof/driftproof/internal/wire"
)

var errLocalCallAborted = errors.New("the node has stalled with the request in progress")

// localCaller submits concurrent calls to the process's own node together, as a connection does. Go runs a woken goroutine
// ahead of the other runnable ones, so each call would otherwise get a cycle of the store's worker, and its own packet to a follower.
type localCaller struct {
	submit batchwire.SubmitFunction
	// resultPool holds empty channels, with room for a response and an abort. It is not global, because a channel must not cross the boundary of a synctest bubble.
	resultPool sync.Pool

	mutex sync.Mutex
	// queue and results have the same indexes, which are the requests' IDs. The caller of the first request submits them all.
	queue   []*wire.Request
	results []chan *wire.Response
	// pending has the results of the calls in progress, until abortCalls.
	pending map[chan *wire.Response]struct{}
}

func newLocalCaller(submit batchwire.SubmitFunction) *localCaller {
	return &localCaller{
		submit: submit, pending: map[chan *wire.Response]struct{}{}, resultPool: sync.Pool{New: func() any { return make(chan *wire.Response, 2) }},
	}
}

func (l *localCaller) call(ctx context.Context, request *wire.Request) (*wire.Response, error) {
	result := l.resultPool.Get().(chan *wire.Response)
	isFirst, isAlone := l.enqueueCall(request.CloneVT(), result)
	if isFirst {
		if !isAlone {
			runtime.Gosched()
		}
		l.submitQueue()
	}
	select {
	case response := <-result:
		if isAborted := l.finishCall(result); !isAborted {
			l.resultPool.Put(result)
		} else if response == nil {
			return nil, errLocalCallAborted
		}
		return response, nil
	case <-ctx.Done():
		l.finishCall(result)
		return nil, ctx.Err()
	}
}

func (l *localCaller) enqueueCall(request *wire.Request, result chan *wire.Response) (isFirst, isAlone bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	request.Id = uint64(len(l.queue))
	l.queue, l.results = append(l.queue, request), append(l.results, result)
	l.pending[result] = struct{}{}
	return len(l.queue) == 1, len(l.pending) == 1
}

func (l *localCaller) finishCall(result chan *wire.Response) (isAborted bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	count := len(l.pending)
	delete(l.pending, result)
	return len(l.pending) == count
}

func (l *localCaller) abortCalls() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for result := range l.pending {
		result <- nil
	}
	clear(l.pending)
}

func (l *localCaller) submitQueue() {
	l.mutex.Lock()
	requests, results := l.queue, l.results
	l.queue, l.results = nil, nil
	l.mutex.Unlock()
	l.submit(requests, func(response *wire.Response) { results[response.Id] <- response })
}
