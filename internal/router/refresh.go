package router

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/task"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// minRefreshInterval separates refreshes for requests that have no route at all.
	minRefreshInterval = 25 * time.Millisecond
	// staleRefreshInterval separates refreshes for requests whose route may be stale.
	staleRefreshInterval = 500 * time.Millisecond
	// directoryTimeout bounds one node's answer.
	directoryTimeout = 2 * time.Second
	// maxRefreshAttempts is the most nodes that one refresh asks.
	maxRefreshAttempts = 4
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
	// nextIndex selects the address to ask. Only the running refresh uses it.
	nextIndex uint64

	mutex      sync.Mutex
	running    *refresh
	finishedAt time.Time
	lastError  error
}

func newRefresher(config Config, cache *cache) *refresher {
	config.Seeds = slices.Clone(config.Seeds)
	return &refresher{config: config, cache: cache, nextIndex: config.Runtime.Uint64()}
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
	return err
}

func (r *refresher) fetchDirectory(address string) error {
	response, err := r.config.Caller.Call(context.Background(), address, &wire.Request{
		Operation: wire.Operation_OPERATION_DIRECTORY,
		TimeoutMs: uint32(directoryTimeout.Milliseconds()),
	})
	if err != nil {
		return err
	}
	if err := response.Err(); err != nil {
		return err
	}
	directory := &wire.Directory{}
	if err := directory.UnmarshalVT(response.Value); err != nil {
		return fmt.Errorf("decoding the directory: %w", err)
	}
	return r.cache.mergeDirectory(directory)
}
