package router

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// minRefreshInterval separates refreshes for requests that have no route at all.
	minRefreshInterval = 25 * time.Millisecond
	// staleRefreshInterval separates refreshes for requests whose route may be stale.
	staleRefreshInterval = 500 * time.Millisecond
	// directoryTimeout is the shortest timeout for one page.
	directoryTimeout = 2 * time.Second
	// maxRefreshAttempts is the most nodes that one refresh asks.
	maxRefreshAttempts = 4

	// A larger cluster takes longer to replace, and its directory costs more. The period of RefreshPeriodically is
	// therefore the longest of minRefreshPeriod, refreshPeriodPerNode for each node, and a second for each refreshBytesPerSecond.
	minRefreshPeriod      = 2 * time.Second
	refreshPeriodPerNode  = 250 * time.Millisecond
	refreshBytesPerSecond = 4 << 10
)

// refresh is one fetch of the directory, shared by all requests that wait for it.
type refresh struct {
	finished task.Signal
	// err is written before finished is set.
	err error
}

// refresher runs one refresh at a time. Each asks another node, because an answer may be incomplete.
type refresher struct {
	config Config
	cache  *cache
	// nextIndex selects the address to ask, and timeout bounds a page. Only the running refresh uses them.
	nextIndex uint64
	timeout   time.Duration
	// period is a time.Duration that follows the size of the last directory. It is 0 after a failure.
	period atomic.Int64

	mutex      sync.Mutex
	running    *refresh
	finishedAt time.Time
	lastError  error
}

func newRefresher(config Config, cache *cache) *refresher {
	config.Seeds = slices.Clone(config.Seeds)
	return &refresher{config: config, cache: cache, nextIndex: config.Runtime.Uint64(), timeout: directoryTimeout}
}

// RefreshPeriodically fetches the directory until ctx is done, so that a router without requests
// learns of new nodes before all the nodes that it knows are gone.
func (r *Router) RefreshPeriodically(ctx context.Context) {
	for {
		period := max(time.Duration(r.refresher.period.Load()), minRefreshPeriod)
		if r.runtime.Sleep(ctx, period-task.RandomDuration(r.runtime, period/4)) != nil {
			return
		}
		if started := r.refresher.start(minRefreshInterval); started != nil {
			_ = started.finished.Wait(ctx) // Sleep reports a cancellation.
		}
	}
}

// ClearRoutes empties the cache except for the nodes, so that the next request fetches the directory.
func (r *Router) ClearRoutes() {
	r.cache.mutex.Lock()
	defer r.cache.mutex.Unlock()
	r.cache.writable.Clear(false)
	r.cache.routes.Store(r.cache.writable.Clone())
}

// start returns the running refresh or starts one. It returns nil if the last one finished less than interval ago.
func (r *refresher) start(interval time.Duration) *refresh {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	runtime := r.config.Runtime
	if r.running == nil && (r.finishedAt.IsZero() || runtime.Now().Sub(r.finishedAt) >= interval) {
		current := &refresh{finished: runtime.NewSignal()}
		r.running = current
		runtime.Go(func() {
			current.err = r.fetchFromAnyNode()
			r.mutex.Lock()
			r.running, r.finishedAt, r.lastError = nil, runtime.Now(), current.err
			r.mutex.Unlock()
			current.finished.Set()
		})
	}
	return r.running
}

func (r *refresher) getLastError() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.lastError
}

// listAddresses returns the seeds, and then the other cached nodes.
func (r *refresher) listAddresses() []string {
	addresses := slices.Clone(r.config.Seeds)
	for _, node := range r.cache.listNodes() {
		if !slices.Contains(r.config.Seeds, node.Address) {
			addresses = append(addresses, node.Address)
		}
	}
	return addresses
}

func (r *refresher) fetchFromAnyNode() error {
	addresses := r.listAddresses()
	err := errors.New("no node address is known")
	for range min(len(addresses), maxRefreshAttempts) {
		r.nextIndex++
		address := addresses[r.nextIndex%uint64(len(addresses))]
		if err = r.fetchDirectory(address); err == nil {
			return nil
		}
		err = fmt.Errorf("node at %s: %w", address, err)
	}
	r.period.Store(0)
	return err
}

// fetchDirectory merges each page as it arrives.
func (r *refresher) fetchDirectory(address string) error {
	for start, byteCount := []byte(nil), 0; ; {
		response, err := r.fetchPage(address, start)
		if err != nil {
			return err
		}
		directory := &wire.Directory{}
		if err := directory.UnmarshalVT(response.Value); err != nil {
			return fmt.Errorf("decoding the directory: %w", err)
		}
		byteCount += len(response.Value)
		r.period.Store(int64(max(time.Duration(len(directory.Nodes))*refreshPeriodPerNode, time.Duration(byteCount)*time.Second/refreshBytesPerSecond)))
		if err := r.cache.mergeDirectory(directory); err != nil || bytes.Compare(response.ResumeKey, start) <= 0 {
			return err
		}
		start = response.ResumeKey
	}
}

// fetchPage doubles the timeout if a live node has exceeded it, as on a slow link, until a page is fast again.
func (r *refresher) fetchPage(address string, start []byte) (*wire.Response, error) {
	startedAt := r.config.Runtime.Now()
	response, err := r.config.Caller.Call(context.Background(), address, &wire.Request{
		Operation: wire.Operation_OPERATION_DIRECTORY, Key: start, Limit: DirectoryPageBytes, TimeoutMs: uint32(r.timeout.Milliseconds()),
	})
	if errors.Is(err, ErrExpired) {
		r.timeout = min(2*r.timeout, wire.MaxAttemptTimeout)
	}
	if err != nil {
		return nil, err
	}
	if len(start) == 0 && r.config.Runtime.Now().Sub(startedAt) < directoryTimeout/2 { // A later page may be short.
		r.timeout = directoryTimeout
	}
	return response, response.Err()
}
