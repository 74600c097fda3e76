package sim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/node/core"
)

// isTrueWithin polls condition for timeout. Unlike WaitUntil, it does not fail the run.
func isTrueWithin(c *Cluster, timeout time.Duration, condition func() bool) bool {
	for deadline := c.now + timeout; c.now < deadline; c.Sleep(pollInterval) {
		if condition() {
			return true
		}
	}
	return false
}

func isWritableWithin(client *Client, tenant kvclient.TenantInfo, key string, timeout time.Duration) bool {
	return isTrueWithin(client.cluster, timeout, func() bool { return client.Write(tenant, key, Write{}).IsServed() })
}

func TestReturningNodeRejoinsOverSlowLinks(t *testing.T) {
	runScenario(t, Config{RepairDelay: time.Hour}, func(c *Cluster) {
		f := newSettledFixture(c)
		f.lagging.Kill()
		c.Sleep(5 * time.Second)
		for index := range c.links {
			c.links[index].Delay = 700 * time.Millisecond
		}
		f.lagging.Start()
		f.client.Timeout = 20 * time.Second
		c.Sleep(time.Minute)
		f.waitForWrite("the shard serves over the slow links")
		f.acknowledging.Kill()
		require.True(c, isWritableWithin(f.client, f.tenant, "right", time.Minute), "two of three voters run, but no put succeeds")
	})
}

func TestRebootedNodeServesBesideAPeerWhoseDiskHangs(t *testing.T) {
	// The catalog has a majority without both nodes, as it needs beside a node that is down.
	runScenario(t, Config{NodeCount: 6}, func(c *Cluster) {
		f := newSettledFixture(c)
		f.lagging.StallDisk(time.Hour)
		c.Sleep(7 * time.Second)
		f.acknowledging.CutPower(1)
		f.acknowledging.Start()
		require.True(c, isWritableWithin(f.client, f.tenant, "right", 10*time.Second), "all processes run, but no put succeeds")
	})
}

func TestShardSplitsWhileItsFormerLeaderIsDown(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		f := newSettledFixture(c)
		f.leader.Kill()
		f.waitForWrite("the shard has a new leader")
		isSplit := isTrueWithin(c, 30*time.Second, func() bool {
			descriptor, _ := c.Locate(f.tenant.ID, "right")
			return f.client.Split(descriptor, keyspace.MakeKey(f.tenant.ID, []byte("middle"))) == nil
		})
		require.True(c, isSplit, "the shard refuses every split")
	})
}

// slowSnapshotLink lets each part of a snapshot arrive at bytesPerSecond.
type slowSnapshotLink struct {
	core.PeerHandler
	cluster        *Cluster
	bytesPerSecond int
}

func (l slowSnapshotLink) HandleCall(ctx context.Context, from keyspace.NodeID, payload []byte) ([]byte, error) {
	l.cluster.Sleep(time.Duration(len(payload)) * time.Second / time.Duration(l.bytesPerSecond))
	return l.PeerHandler.HandleCall(ctx, from, payload)
}

func TestReplicaIsCopiedOverASlowLink(t *testing.T) {
	t.Run("slower than the receiver's timeout", func(t *testing.T) { testSlowCopy(t, 15, 2*time.Minute) })
	t.Run("slower than the sender's timeout", func(t *testing.T) { testSlowCopy(t, 45, 4*time.Minute) })
}

func testSlowCopy(t *testing.T, transferSeconds int, timeout time.Duration) {
	const valueBytes = 15 << 10
	runScenario(t, Config{NodeCount: 6}, func(c *Cluster) {
		f := newSettledFixture(c)
		added := f.findSpare(f.lagging)
		defer slowDownSnapshots(added, valueBytes/transferSeconds)()
		for index := range 2 {
			require.True(c, f.client.Write(f.tenant, fmt.Sprint("right-", index), Write{PaddingBytes: valueBytes / 2}).IsServed())
		}
		c.Sleep(5 * time.Second)
		require.NoError(c, f.client.ChangeReplicas(f.findDescriptor(f.leader, "right"), added.id, f.lagging.id))
		isCopied := isTrueWithin(c, timeout, func() bool { return f.findDescriptor(added, "right") != nil })
		require.True(c, isCopied, "a copy that takes %d s has not ended", transferSeconds)
	})
}

func TestFollowerOfAnIdleShardAnswersAtASnapshot(t *testing.T) {
	runScenario(t, Config{NodeCount: 6, Retention: 10 * time.Second}, func(c *Cluster) {
		f := newSettledFixture(c)
		write := f.client.MustPut(f.tenant, "right")
		held := f.client.CreateSnapshot(f.tenant, time.Hour, write.Timestamp)
		require.True(c, held.IsServed())
		c.Sleep(30 * time.Second)
		snapshot := f.client.CreateSnapshot(f.tenant, time.Hour, 0)
		require.True(c, snapshot.IsServed())
		require.True(c, f.client.Get(f.tenant, "right", Read{At: snapshot.Timestamp}).IsServed())
		c.Sleep(8 * time.Second)
		f.leader.Kill()
		f.acknowledging.Kill()
		c.WaitUntil("the follower answers at the write's timestamp", func() bool {
			return f.client.Get(f.tenant, "right", Read{At: write.Timestamp, AllowFollower: true}).IsServed()
		})
		read := f.client.Get(f.tenant, "right", Read{At: snapshot.Timestamp, AllowFollower: true})
		require.True(c, read.IsServed(), "%s", read)
		mustRelease(f.client, held)
		mustRelease(f.client, snapshot)
	})
}

// The controller sends such a request until a report shows the stall.
func TestLeaderKeepsAVoterThatIsNeededBesideAStalledDisk(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		f := newSettledFixture(c)
		f.lagging.StallDisk(time.Hour)
		c.Sleep(2500 * time.Millisecond)
		c.Logf("the removal returns %v", f.client.ChangeReplicas(f.original, 0, f.acknowledging.id))
		c.Sleep(time.Second)
		require.True(c, isWritableWithin(f.client, f.tenant, "right", 20*time.Second), "the shard waits for the stalled voter")
	})
}

func TestLearnerWithASlowDiskBecomesAnAdditionalVoter(t *testing.T) {
	runScenario(t, Config{NodeCount: 6}, func(c *Cluster) {
		f := newSettledFixture(c)
		added := f.findSpare(f.lagging)
		f.lagging.SyncDelay, added.SyncDelay = 400*time.Millisecond, 400*time.Millisecond
		c.Sleep(2 * time.Second)
		descriptor, leader := c.Locate(f.tenant.ID, "right")
		require.NoError(c, f.client.ChangeReplicas(descriptor, added.id, 0))
		require.True(c, isTrueWithin(c, 30*time.Second, func() bool {
			return f.findDescriptor(leader, "right").FindByNode(added.id).IsVoter()
		}), "the learner is not promoted")
	})
}

func TestNodeWithABlockedWorkerHoldsNoFollowerRead(t *testing.T) {
	runScenario(t, Config{WorkerCount: 1}, func(c *Cluster) {
		f := newSettledFixture(c)
		read := Read{At: f.client.MustPut(f.tenant, "right").Timestamp, AllowFollower: true}
		require.True(c, f.client.CreateSnapshot(f.tenant, 30*time.Second, read.At).IsServed())
		f.lagging.StallWorker(20 * time.Second)
		f.client.MustPut(f.tenant, "right")
		c.Sleep(5 * time.Second)
		start := c.now
		require.False(c, f.client.GetFromNode(f.lagging, f.tenant, "right", read).IsServed())
		require.Less(t, c.now-start, time.Second, "time until the caller can try another replica")
		c.Sleep(30 * time.Second)
	})
}

func TestMoveToASlowDiskWaitsIfTheMajorityWouldNeedIt(t *testing.T) {
	runScenario(t, Config{NodeCount: 6}, func(c *Cluster) {
		f := newSettledFixture(c)
		added := f.findSpare(f.acknowledging)
		f.lagging.SyncDelay, added.SyncDelay = time.Second, time.Second
		c.Sleep(3 * time.Second)
		descriptor, leader := c.Locate(f.tenant.ID, "right")
		require.NoError(c, f.client.ChangeReplicas(descriptor, added.id, f.acknowledging.id))
		isPromoted := func() bool { return f.findDescriptor(leader, "right").FindByNode(added.id).IsVoter() }
		require.False(c, isTrueWithin(c, 40*time.Second, isPromoted), "every write waits for a slow disk")
		added.SyncDelay = 0
		c.WaitUntil("the move completes on the recovered disk", func() bool {
			descriptor, leader = c.Locate(f.tenant.ID, "right")
			_ = f.client.ChangeReplicas(descriptor, added.id, f.acknowledging.id) // Refused unless the controller has removed the learner.
			return isPromoted()
		})
	})
}

func TestMoveToAWrongClockWaitsIfTheMajorityWouldNeedIt(t *testing.T) {
	runScenario(t, Config{NodeCount: 6}, func(c *Cluster) {
		f := newSettledFixture(c)
		added := f.findSpare(f.acknowledging)
		added.SetClockOffset(5 * time.Second)
		f.lagging.Kill()
		c.Sleep(3 * time.Second)
		descriptor, _ := c.Locate(f.tenant.ID, "right")
		require.NoError(c, f.client.ChangeReplicas(descriptor, added.id, f.acknowledging.id))
		c.Sleep(10 * time.Second)
		require.True(c, isWritableWithin(f.client, f.tenant, "right", 10*time.Second), "the shard needs the wrong clock")
		added.SetClockOffset(0)
	})
}

func TestAdditionalVoterWithAWrongClockStopsNoShard(t *testing.T) {
	runScenario(t, Config{NodeCount: 6}, func(c *Cluster) {
		f := newSettledFixture(c)
		added := f.findSpare(f.acknowledging)
		added.SetClockOffset(5 * time.Second)
		f.lagging.Kill()
		c.Sleep(3 * time.Second)
		descriptor, _ := c.Locate(f.tenant.ID, "right")
		require.NoError(c, f.client.ChangeReplicas(descriptor, added.id, 0))
		isRefused := isTrueWithin(c, 10*time.Second, func() bool { return !f.client.Write(f.tenant, "right", Write{}).IsServed() })
		require.False(c, isRefused, "the shard needs the wrong clock")
	})
}
