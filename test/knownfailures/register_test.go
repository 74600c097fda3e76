package knownfailures

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
	"github.com/driftproof/driftproof/test/harness"
)

const registerKey = "register"

// register overwrites one key, and sends current reads of it straight to every node, so that
// a former leader which still trusts its lease is asked too.
type register struct {
	*fixture
	stops []func()
	// acknowledged is the timestamp of the newest acknowledged write.
	acknowledged atomic.Uint64

	mutex sync.Mutex
	// versionsByTimestamp holds what each served read showed.
	versionsByTimestamp map[uint64]uint64
}

func (f *fixture) startRegister() *register {
	r := &register{fixture: f, versionsByTimestamp: map[uint64]uint64{}}
	r.acknowledged.Store(uint64(f.owner.MakePut(registerKey, "initial").RequireSuccess(f.t, f.Nodes[0]).Timestamp))
	r.stops = append(r.stops, f.startLoop(5*time.Millisecond, r.write))
	shard := f.locate(registerKey).Shard.ShardId
	for _, node := range f.Nodes {
		id := f.findNodeID(node)
		for _, allowsLease := range []bool{false, true} {
			r.stops = append(r.stops, f.startLoop(10*time.Millisecond, func(ctx context.Context) { r.read(ctx, shard, id, allowsLease) }))
		}
	}
	return r
}

func (r *register) write(ctx context.Context) {
	if response := r.operator.Do(ctx, r.makeRequest(wire.Operation_OPERATION_PUT, registerKey)); response.Code == wire.Code_CODE_OK {
		assert.Greater(r.t, response.Timestamp, r.acknowledged.Swap(response.Timestamp), "timestamp of a write")
	}
}

func (r *register) read(ctx context.Context, shard uint64, node keyspace.NodeID, allowsLease bool) {
	request, acknowledged := r.makeRequest(wire.Operation_OPERATION_GET, registerKey), r.acknowledged.Load()
	request.ShardId, request.AllowLease = shard, allowsLease
	response := r.operator.DoOnNode(ctx, node, request)
	if response.Code != wire.Code_CODE_OK {
		assert.NotEqual(r.t, wire.Code_CODE_KEY_NOT_FOUND, response.Code, "read on node %d", node)
		return
	}
	assert.GreaterOrEqual(r.t, response.VersionTimestamp, acknowledged, "stale read on node %d", node)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.versionsByTimestamp[response.Timestamp] = response.VersionTimestamp
}

// waitForProgress returns once a write has been acknowledged, and a read served, after this call.
func (r *register) waitForProgress() {
	r.t.Helper()
	before := r.acknowledged.Load()
	harness.WaitUntil(r.t, "a new write is read", func() bool {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		return r.acknowledged.Load() > before && slices.ContainsFunc(slices.Collect(maps.Values(r.versionsByTimestamp)),
			func(version uint64) bool { return version > before })
	})
}

// check stops the load and repeats every read at its timestamp.
func (r *register) check() {
	r.t.Helper()
	r.waitForProgress()
	for _, stop := range r.stops {
		stop()
	}
	ctx := r.withTimeout(harness.WaitTimeout)
	for timestamp, version := range r.versionsByTimestamp {
		result, err := r.handle.Get(ctx, []byte(registerKey), client.At(hlc.Timestamp(timestamp)))
		require.NoError(r.t, err)
		require.EqualValues(r.t, version, result.Version, "repeated read at timestamp %d", timestamp)
	}
}
