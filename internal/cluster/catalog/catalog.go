// Package catalog stores the cluster's metadata: tenants, snapshots, the safe point, nodes and
// shard descriptors. The records are ordinary versioned keys of keyspace.CatalogTenant.
//
// Every change is a transaction that reads at one timestamp and commits on condition that the root
// record is unchanged. All transactions rewrite the root, so they are serializable, scans included,
// and a delayed attempt cannot apply after a later commit. One task commits the queued changes in
// batches, so that the root causes no contention. The root also names the one controller that may
// commit, which stops a deposed leader.
//
// The package obeys the determinism rules of package task.
package catalog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/admission"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/ratelimit"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/wire"
)

// formatVersion identifies the layout in keys.go and the meaning of the records.
const formatVersion = 2

// ErrDeposed means that a later controller has taken over the catalog.
var ErrDeposed = errors.New("another controller has taken over the catalog")

// Config holds a Catalog's dependencies.
type Config struct {
	Router  *router.Router
	Runtime task.Runtime
	Clock   hlc.Clock
	Logger  *slog.Logger
	// Retention is the initial wire.Settings.RetentionNs. Only the first controller stores its own.
	Retention time.Duration
	// GCInterval is the running time between advances of the safe point.
	GCInterval time.Duration
	// ForwardClock is clustertime.Clock.Forward.
	ForwardClock func(issued hlc.Timestamp)
	// MaxClockSkew bounds the difference between the clocks of any two leaders.
	MaxClockSkew time.Duration
	// HasRestarted is false during the first run of the node's data directory.
	HasRestarted bool
	// CheckSpace returns the error for a client's request that adds records, while the catalog's disks have no space for deletes (S12).
	CheckSpace func() error
	// RequestTimeout is shared by the calls of Acquire in one term. If it is nil, the timeout is fixed.
	RequestTimeout *RequestTimeout
}

// Catalog is one controller's handle, valid for one epoch. It is safe for concurrent use.
// Methods that change the catalog need a running call of Run.
type Catalog struct {
	config           Config
	clusterID        string
	epoch            uint64
	lastInitialShard keyspace.ShardID
	queue            updateQueue
	// highWater is a timestamp that the catalog's shard has reached. Later transactions read and commit above it.
	highWater     atomic.Uint64
	runningClock  runningClock
	snapshotRates ratelimit.Buckets[uint64]
	lists         *admission.Queue
	// isRestoreIdle is set while no restore job is running.
	isRestoreIdle atomic.Bool
	// snapshots is nil until a transaction has listed them.
	snapshots atomic.Pointer[snapshotCache]
	// clusterVersion is that of the root after the last successful commit.
	clusterVersion atomic.Pointer[wire.ClusterVersion]
	// backup is the root's too.
	backup                atomic.Pointer[wire.BackupRecord]
	isBackupHoldSuspended atomic.Bool
	backupDelay           atomic.Pointer[BackupDelay]
}

// Acquire takes over the catalog for the leader of term: once it returns, no earlier controller
// commits. It stores plan if that has not been done completely. plan may be nil on a node that joined.
func Acquire(ctx context.Context, config Config, term uint64, plan *wire.BootstrapPlan) (*Catalog, error) {
	for {
		// The commit's condition fails if the previous controller commits after this one has read the root.
		if c, err := attemptAcquire(ctx, config, term, plan); wire.CodeOf(err) != wire.Code_CODE_CONDITION_FAILED {
			return c, err
		}
	}
}

func attemptAcquire(ctx context.Context, config Config, term uint64, plan *wire.BootstrapPlan) (*Catalog, error) {
	c := &Catalog{config: config, lists: admission.NewQueue(config.Runtime, maxConcurrentListCount)}
	t, err := c.beginTransaction(ctx)
	if err != nil {
		return nil, err
	}
	root := t.root
	switch {
	case root.Term > term:
		return nil, fmt.Errorf("%w: its term is %d, and the local term is %d", ErrDeposed, root.Term, term)
	case !root.Seeded && plan == nil:
		return nil, errors.New("the catalog is not initialized, and this node has no bootstrap plan")
	case !root.Seeded:
		root.FormatVersion, root.ClusterId, root.ClusterVersion = formatVersion, plan.ClusterId, plan.ClusterVersion
		for _, shard := range plan.Shards {
			root.LastInitialShardId = max(root.LastInitialShardId, shard.ShardId)
		}
		root.LastShardId = root.LastInitialShardId
	}
	if settings := t.getSettings(); settings.Version == 0 {
		t.putSettings(settings)
	}
	if config.HasRestarted {
		t.raiseIDFloor()
	}
	root.Epoch++
	root.Term, root.MonotonicNs = term, int64(c.runningClock.advance(t.clock))
	c.clusterID, c.epoch, c.lastInitialShard = root.ClusterId, root.Epoch, keyspace.ShardID(root.LastInitialShardId)
	t.isDirty = true
	if _, err := t.commit(); err != nil {
		return nil, err
	}
	c.clusterVersion.Store(root.ClusterVersion)
	c.backup.Store(root.Backup)
	if !root.Seeded {
		if err := c.storePlan(ctx, plan); err != nil {
			return nil, err
		}
	}
	return c, nil
}

// ClusterID returns the ID that the catalog was initialized with.
func (c *Catalog) ClusterID() string { return c.clusterID }

// Epoch identifies this handle among all that have acquired the catalog.
func (c *Catalog) Epoch() uint64 { return c.epoch }

// storePlan takes several transactions for a large plan. Nothing else commits before the last,
// which sets seeded, so a repeat overwrites the records with equal ones.
func (c *Catalog) storePlan(ctx context.Context, plan *wire.BootstrapPlan) error {
	for remaining, isSeeded := plan.Shards, false; !isSeeded; {
		t, err := c.beginOwnedTransaction(ctx)
		if err != nil {
			return err
		}
		isSeeded = len(remaining) == 0
		if isSeeded {
			for _, node := range plan.Nodes {
				t.putNode(&wire.NodeRecord{Node: node})
				t.root.LastNodeId = max(t.root.LastNodeId, node.Id)
			}
			t.root.Seeded, t.isDirty = true, true
		}
		for ; len(remaining) > 0 && !t.isFull(); remaining = remaining[1:] {
			t.put(makeIDKey(shardPrefix, remaining[0].ShardId), remaining[0])
		}
		if _, err := t.commit(); err != nil {
			return err
		}
	}
	return nil
}

// readItem returns key's version at timestamp at, or nil, and the read timestamp. With at 0 it is a current read above after.
func (c *Catalog) readItem(ctx context.Context, key string, at, after hlc.Timestamp) (*wire.Item, hlc.Timestamp, error) {
	response := c.sendRequest(ctx, &wire.Request{
		Operation: wire.Operation_OPERATION_GET, TenantId: uint64(keyspace.CatalogTenant), Key: []byte(key),
		At: uint64(at), After: uint64(after),
	})
	readAt := hlc.Timestamp(response.Timestamp)
	if response.Code != wire.Code_CODE_OK && response.Code != wire.Code_CODE_KEY_NOT_FOUND {
		return nil, 0, response.Err()
	}
	c.runningClock.advance(c.config.Clock.Read())
	if response.Code == wire.Code_CODE_KEY_NOT_FOUND {
		return nil, readAt, nil
	}
	return &wire.Item{Value: response.Value, Timestamp: response.VersionTimestamp}, readAt, nil
}

// scanPage reads one page of the keys that have prefix, from start. It treats at and after as readItem does.
func (c *Catalog) scanPage(ctx context.Context, prefix, start string, at, after hlc.Timestamp) (*wire.Response, error) {
	response := c.sendRequest(ctx, &wire.Request{
		Operation: wire.Operation_OPERATION_SCAN, TenantId: uint64(keyspace.CatalogTenant),
		Key: []byte(start), EndKey: makePrefixEnd(prefix), At: uint64(at), After: uint64(after),
	})
	return response, response.Err()
}

// scanPrefix returns every item that has prefix, at timestamp at. With at 0 each page is a current
// read, so that the scan may take longer than the retention.
func (c *Catalog) scanPrefix(ctx context.Context, prefix string, at hlc.Timestamp) ([]*wire.Item, error) {
	var items []*wire.Item
	for start := prefix; start != ""; {
		page, err := c.scanPage(ctx, prefix, start, at, 0)
		if err != nil {
			return nil, err
		}
		items, start = append(items, page.Items...), string(page.ResumeKey)
	}
	return items, nil
}
