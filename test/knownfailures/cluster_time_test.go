package knownfailures

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/wire"
	"github.com/driftproof/driftproof/test/harness"
)

const clockError, clockErrorDuration = time.Hour, 3 * time.Second

func (f *fixture) injectClockError(nodes ...*localcluster.Node) {
	f.t.Helper()
	for _, node := range nodes {
		harness.SetClockOffset(f.t, node, clockError)
	}
	time.Sleep(clockErrorDuration)
	for _, node := range nodes {
		harness.SetClockOffset(f.t, node, 0)
	}
}

// checkLead may run on any goroutine.
func (f *fixture) checkLead(timestamp hlc.Timestamp) {
	assert.Less(f.t, time.Until(timestamp.Time()), lease.ComputeMaxCeilingLead(750*time.Millisecond), "the lead of timestamp %s", timestamp)
}

// startCheckedPuts sends puts without a session timestamp, so only the leader's time stamps them.
func (f *fixture) startCheckedPuts(key string) {
	f.startLoop(harness.PollInterval, func(ctx context.Context) {
		if response := f.operator.Do(ctx, f.makeRequest(wire.Operation_OPERATION_PUT, key)); response.Err() == nil && !f.t.Failed() {
			f.checkLead(hlc.Timestamp(response.Timestamp))
		}
	})
}

// requireFullService sends each kind of request that carries a timestamp from one shard to another.
func (f *fixture) requireFullService() {
	f.t.Helper()
	ctx := f.withTimeout(harness.WaitTimeout)
	tenant, err := f.client.CreateTenant(ctx, "created")
	require.NoError(f.t, err)
	_, err = f.handle.Put(ctx, []byte("session"), []byte("value"))
	require.NoError(f.t, err)
	page, err := f.handle.ScanPage(ctx, client.ScanQuery{Prefix: []byte("session")})
	require.NoError(f.t, err)
	require.Len(f.t, page.Items, 1)
	_, err = f.client.CreateSnapshot(ctx, time.Minute)
	require.NoError(f.t, err)
	_, err = f.client.DeleteTenant(ctx, "created", tenant.Info().ID)
	require.NoError(f.t, err)
	f.checkLead(f.client.SessionTimestamp())
	f.runCommand("put", "--tenant", f.owner.Name, "command", "value")
	f.runCommand("backup", f.t.TempDir())
}

func TestTwoWrongClocksInOneShardStampNoWrite(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 9})
	leader := f.findLeader("key")
	members, _ := f.listReplicaNodes("key")
	f.startCheckedPuts("key")
	f.injectClockError(members[(slices.Index(members, leader)+1)%len(members)], leader)
	f.requireFullService()
}

func TestIsolatedZoneWithWrongClocksRecordsNoCeiling(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 6, ShardCount: 4})
	isInZone := func(node *localcluster.Node) bool { return node.Zone == f.Nodes[0].Zone }
	others := slices.DeleteFunc(slices.Clone(f.Nodes), isInZone)
	zone := slices.DeleteFunc(slices.Clone(f.Nodes), func(node *localcluster.Node) bool { return !isInZone(node) })
	f.startCheckedPuts("key")
	for _, node := range zone {
		harness.SetBlockedPeers(t, node, others...)
	}
	time.Sleep(6 * time.Second) // The measurements of the other zones' clocks expire.
	f.injectClockError(zone...)
	for _, node := range zone {
		harness.SetBlockedPeers(t, node)
	}
	// A restarted node leads from above every ceiling that it has recorded.
	for _, node := range zone {
		harness.RestartNodes(t, f.Cluster, node)
		f.transferLeader("key", node)
		f.requireFullService()
	}
	f.restartAll()
	f.requireFullService()
}

func TestBriefErrorOfAllClocksReachesNoTimestamp(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{})
	f.split("middle")
	f.startCheckedPuts("key")
	f.injectClockError(f.Nodes...)
	f.requireFullService()
	f.restartAll()
	f.requireFullService()
}
