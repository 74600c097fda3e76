// Package coordinator runs the continuous backup from the controller.
//
// It works in rounds. Each takes one timestamp, has the nodes upload all versions up to it, and then writes the next manifest (P1).
// A long round also writes partial manifests, and one that cannot read a shard ends with a partial one.
// A full backup is uploaded beside the rounds, which record its progress. So the newest manifest is the whole state, a new controller
// continues from it, and a node keeps nothing. Nothing queues while the store is slow or down: the versions wait in the shards.
//
// The package obeys the determinism rules of package task.
package coordinator

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/driftproof/driftproof/internal/backup/archive"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/cluster/catalog"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// recordPollInterval separates the checks for a start or a stop.
	recordPollInterval     = 100 * time.Millisecond
	minBackoff, maxBackoff = 50 * time.Millisecond, 2 * time.Second
	// A request's timeout doubles each time that it expires, so that one lost request costs little, and a slow store still gets its objects.
	minTimeout, maxTimeout = 10 * time.Second, 10 * time.Minute
)

// Cluster is the controller's view. It does no I/O.
type Cluster interface {
	// ListRoutes returns at least one route, in key order.
	ListRoutes() []*wire.Route
	// ListLiveNodes returns IDs in ascending order.
	ListLiveNodes() []keyspace.NodeID
	IsLive(keyspace.NodeID) bool
	// ListSuccessors returns the other nodes that could run the controller now.
	ListSuccessors() []keyspace.NodeID
}

// Config holds a Coordinator's dependencies.
type Config struct {
	Catalog     *catalog.Catalog
	Cluster     Cluster
	Router      *router.Router
	Runtime     task.Runtime
	Clock       hlc.Clock
	OpenArchive archive.Opener
	// TransferCatalog starts to move the catalog's leadership, and with it the controller, to a successor.
	TransferCatalog func(context.Context, keyspace.NodeID) error
	Logger          *slog.Logger
}

// Coordinator lives as long as one controller's epoch. It is safe for concurrent use.
type Coordinator struct {
	Config
	failures failureTable
	nodes    nodeSelector
}

// New returns a coordinator that does nothing until Run is called.
func New(config Config) *Coordinator { return &Coordinator{Config: config} }

// Run follows the catalog's record until ctx is done.
func (c *Coordinator) Run(ctx context.Context) {
	for c.Runtime.WaitForTick(ctx, recordPollInterval) == nil {
		if record := c.Catalog.GetBackup(); record.GetIsRunning() {
			c.runVersion(ctx, record)
		}
	}
}

// runVersion returns once the catalog's record has another version.
func (c *Coordinator) runVersion(ctx context.Context, record *wire.BackupRecord) {
	defer c.failures.clear()
	ctx, stop := c.cancelUnless(ctx, recordPollInterval, func() bool { return c.Catalog.GetBackup().GetVersion() == record.Version })
	defer stop()
	defer c.startTask(ctx, func(ctx context.Context) { c.monitorAccess(ctx, record.Settings.Url) })()
	for backoff := task.NewBackoff(minBackoff, maxBackoff); ctx.Err() == nil; backoff.Double() {
		err := (&session{Coordinator: c, version: record.Version, settings: record.Settings}).run(ctx)
		if ctx.Err() == nil && !errors.Is(err, catalog.ErrBackupChanged) {
			c.recordResult(stepChanges, err)
		}
		_ = c.Runtime.Sleep(ctx, backoff.Get())
	}
}

// cancelUnless returns a context that ends once isValid, which is called in each interval, returns false. The caller must call stop.
func (c *Coordinator) cancelUnless(ctx context.Context, interval time.Duration, isValid func() bool) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	return ctx, c.startTask(ctx, func(ctx context.Context) {
		defer cancel()
		for c.Runtime.WaitForTick(ctx, interval) == nil && isValid() {
			continue
		}
	})
}

// startTask runs function concurrently. stop cancels it and waits for it, and is called once.
func (c *Coordinator) startTask(ctx context.Context, function func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	group := task.NewGroup(c.Runtime)
	group.Go(func() { function(ctx) })
	return func() {
		cancel()
		group.Wait()
	}
}

// finalError ends retry.
type finalError struct{ error }

func (e finalError) Unwrap() error { return e.error }

func newTimeout() *task.Backoff { return new(task.NewBackoff(minTimeout, maxTimeout)) }

// retry calls attempt until it succeeds, returns a finalError, or ctx is done. The status shows the last failure.
func (c *Coordinator) retry(ctx context.Context, current step, timeout *task.Backoff, attempt func(context.Context) error) error {
	backoff := task.NewBackoff(minBackoff, maxBackoff)
	for {
		startedAt := c.Runtime.Now()
		attempting, cancel := c.Runtime.WithTimeout(ctx, timeout.Get())
		err := attempt(attempting)
		hasTimedOut := c.Runtime.Now().Sub(startedAt) > timeout.Get()/2 // A node gives up just before its caller's deadline.
		cancel()
		if _, isFinal := errors.AsType[finalError](err); err == nil || isFinal || ctx.Err() != nil {
			return err
		}
		c.recordResult(current, err)
		if err := c.Runtime.Sleep(ctx, backoff.Get()/2+task.RandomDuration(c.Runtime, backoff.Get())); err != nil {
			return err
		}
		if backoff.Double(); hasTimedOut {
			timeout.Double()
		}
	}
}
