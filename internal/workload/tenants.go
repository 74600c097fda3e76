package workload

import (
	"context"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/history"
	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// leaderRefreshInterval separates two Locate calls, each for the next shard.
const leaderRefreshInterval = 50 * time.Millisecond

// lowestKey is below every key of a workload.
var lowestKey = []byte{0}

// tenant is one incarnation.
type tenant struct {
	handle    *client.Tenant
	id        keyspace.TenantID
	createdAt hlc.Timestamp
	// scope is covered by the checksum of each of the tenant's values.
	scope uint64
	// shard holds lowestKey.
	shard *shard
}

// checkVersion checks one value that a read at timestamp at returned.
func (t *tenant) checkVersion(key, value []byte, version, at hlc.Timestamp) error {
	if version > at || version <= t.createdAt {
		return newWrongAnswer("key %q in tenant %d has version %d, outside (created_at %d, read timestamp %d]", key, t.id, version, t.createdAt, at)
	}
	if !isValueValid(value, t.scope, key) {
		return newWrongAnswer("key %q in tenant %d has %d bytes at version %d that fail their checksum", key, t.id, len(value), version)
	}
	return nil
}

// shard attributes latencies to a node.
type shard struct {
	id     keyspace.ShardID
	leader atomic.Pointer[string]
	// tenant is the first that was opened in the shard.
	tenant *client.Tenant
}

func (s *shard) getLeader() string { return *s.leader.Load() }

// shardSet holds the shards of the opened tenants. It is safe for concurrent use.
type shardSet struct {
	mutex   sync.Mutex
	byID    map[keyspace.ShardID]*shard
	ordered []*shard
	next    int
}

func (s *shardSet) update(location client.Location, handle *client.Tenant) *shard {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	id := keyspace.ShardID(location.ShardID)
	found := s.byID[id]
	if found == nil {
		found = &shard{id: id, tenant: handle}
		s.byID[found.id], s.ordered = found, append(s.ordered, found)
	}
	found.leader.Store(&location.Leader)
	return found
}

// refreshNextLeader keeps the old leader after an error.
func (s *shardSet) refreshNextLeader(ctx context.Context) {
	s.mutex.Lock()
	s.next = (s.next + 1) % len(s.ordered)
	handle := s.ordered[s.next].tenant
	s.mutex.Unlock()
	if location, err := handle.Locate(ctx, lowestKey); err == nil {
		s.update(location, handle)
	}
}

// openTenants returns the tenants that all processes share. Each process creates its part.
func (c *clusterRun) openTenants(ctx context.Context, count int) ([]*tenant, error) {
	tenants := make([]*tenant, count)
	open := func(phase string, kind history.Kind, isOwned bool) error {
		return c.forEach(ctx, phase, count, func(ctx context.Context, _ *rand.Rand, index int) (err error) {
			if c.isOwner(index) == isOwned {
				tenants[index], err = c.openTenant(ctx, kind, strconv.Itoa(index))
			}
			return err
		})
	}
	if err := open("create tenants", history.KindCreateTenant, true); err != nil {
		return nil, err
	}
	if err := c.WaitForProcesses(ctx, "created"); err != nil {
		return nil, err
	}
	return tenants, open("resolve tenants", history.KindResolveTenant, false)
}

// openTenant retries through failures. Its name is unique to the run, so an existing tenant is from an earlier attempt.
func (c *clusterRun) openTenant(ctx context.Context, kind history.Kind, suffix string) (*tenant, error) {
	t := &tenant{}
	err := c.retry(ctx, func(ctx context.Context) (err error) {
		t.handle, err = c.session.openTenant(ctx, kind, c.namePrefix+suffix)
		if wire.CodeOf(err) == wire.Code_CODE_TENANT_EXISTS {
			t.handle, err = c.session.openTenant(ctx, history.KindResolveTenant, c.namePrefix+suffix)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	t.id, t.createdAt = t.handle.Info().ID, t.handle.Info().CreatedAt
	return t, c.retry(ctx, func(ctx context.Context) error {
		first, err := t.handle.Locate(ctx, lowestKey)
		if err == nil {
			t.shard = c.shards.update(first, t.handle)
		}
		return err
	})
}

// readBack scans all of t for the durability check. After a failure it continues at a fresh timestamp.
func (c *clusterRun) readBack(ctx context.Context, t *tenant) error {
	position := &cursor{tenant: t, isFinal: true}
	for !position.isDone {
		err := c.retry(ctx, func(ctx context.Context) error {
			_, err := c.session.scanPage(ctx, position)
			if err != nil {
				position = &cursor{tenant: t, isFinal: true, start: position.computeNextKey()}
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// finishTenants waits for the last write of every process, and then reads back this process's tenants.
func (c *clusterRun) finishTenants(ctx context.Context, shared, private []*tenant) error {
	if c.OnStop != nil {
		c.OnStop()
	}
	if err := c.WaitForProcesses(ctx, "finished"); err != nil || c.session.writer == nil {
		return err
	}
	owned := private
	for index, t := range shared {
		if c.isOwner(index) {
			owned = append(owned, t)
		}
	}
	return c.forEach(ctx, "read back", len(owned), func(ctx context.Context, _ *rand.Rand, index int) error {
		return c.readBack(ctx, owned[index])
	})
}
