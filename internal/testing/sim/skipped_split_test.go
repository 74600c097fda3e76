package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/store"
	"github.com/driftproof/driftproof/internal/wire"
)

// A snapshot of the left half made a replica discard a committed split entry and the right half's data.
func TestRightHalfSurvivesSnapshotOverSplitAndDiskLoss(t *testing.T) {
	runSnapshotScenario(t, makeTruncatingConfig(3), func(c *Cluster) {
		f := newSplitFixture(c)
		require.True(c, f.splitWithoutCommitNotice("middle"))
		f.skipSplit()
		f.client.MustPut(f.tenant, "left")
		f.loseLeaderDisk()
	})
}

// The acknowledging node is down, and does not know that the split has committed. Its removal would discard the only other copy.
func TestRightHalfSurvivesRemovalOfAReplicaThatHasOnlyLoggedTheSplit(t *testing.T) {
	runScenario(t, makeTruncatingConfig(6), func(c *Cluster) {
		f := newSplitFixture(c)
		require.True(c, f.splitWithoutCommitNotice("middle"))
		f.skipSplit()
		left, _ := c.Locate(f.tenant.ID, "left")
		_ = f.client.ChangeReplicas(left, f.findSpare(f.acknowledging).id, f.acknowledging.id) // A refusal is as correct as a safe replacement.
		c.Sleep(3 * time.Second)
		f.loseLeaderDisk()
	})
}

// The acknowledging node restarts with the unsplit left half, and learns that it is obsolete before it has replayed the split.
func TestRightHalfSurvivesRemovalOfAReplicaThatHasNotFlushedTheSplit(t *testing.T) {
	for name, changeLeftHalf := range map[string]func(*splitFixture){
		"removed": func(*splitFixture) {},
		"added again": func(f *splitFixture) {
			isAdded := func(left *wire.Descriptor) bool {
				return left.FindByNode(f.acknowledging.id).GetReplicaId() >= f.original.NextReplicaId
			}
			f.client.MustChange(f.tenant.ID, "left", isAdded, func(left *wire.Descriptor) error {
				return f.client.ChangeReplicas(left, f.acknowledging.id, f.lagging.id)
			})
		},
		"merged away": func(f *splitFixture) {
			f.replaceReplica("left", f.findSpare(f.lagging), f.lagging)
			f.replaceReplica("a", f.findSpare(f.acknowledging), f.acknowledging)
			f.client.MustMerge(f.tenant.ID, "a", "left")
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, Config{NodeCount: 6, FlushInterval: time.Hour, NetworkLatency: 10 * time.Millisecond}, func(c *Cluster) {
				f := newSplitFixture(c)
				f.replaceReplica("a", f.findSpare(f.lagging), f.lagging) // The left neighbour must keep a majority.
				f.acknowledging.FlushEngine()
				f.client.MustSplit(f.tenant.ID, "middle")
				f.client.MustPut(f.tenant, "right")
				f.client.MustLead(f.tenant.ID, "left", f.leader)
				left, _ := c.Locate(f.tenant.ID, "left")
				require.NoError(c, f.client.ChangeReplicas(left, f.findSpare(f.acknowledging).id, f.acknowledging.id))
				f.waitForStep("the replaced replica departs", func() bool {
					return !f.findDescriptor(f.leader, "left").FindByNode(f.acknowledging.id).IsVoter()
				})
				f.acknowledging.Kill()
				changeLeftHalf(f)
				c.Sleep(3 * time.Second)
				left, _ = c.Locate(f.tenant.ID, "left")
				f.acknowledging.Start()
				// The first cycle replays the split, so the observation must precede it.
				instance := f.acknowledging.instance
				instance.afterStep = func() {
					if store := instance.components.Store; store != nil {
						store.ObserveDescriptor(left)
						instance.afterStep = nil
					}
				}
				f.loseLeaderDisk()
			})
		})
	}
}

// The lagging node had only the last of three shards. The acknowledging node's middle shard, which had logged the
// second split, overlapped that. Each node then refused the other's snapshot.
func TestChainedSplitsRecoverAfterADiskLoss(t *testing.T) {
	runScenario(t, makeTruncatingConfig(3), func(c *Cluster) {
		f := newSplitFixture(c)
		f.client.MustSplit(f.tenant.ID, "middle")
		require.True(c, f.splitWithoutCommitNotice("right"))
		f.skipSplit()
		f.client.Write(f.tenant, "right", Write{}) // The newest shard has a majority only if the lagging node installs it.
		f.loseLeaderDisk()
	})
}

func TestRightHalvesSplitWhileAMemberIsDown(t *testing.T) {
	runScenario(t, makeTruncatingConfig(3), func(c *Cluster) {
		f := newSplitFixture(c)
		for _, key := range []string{"g", "h", "i", "j", "k"} {
			f.client.MustSplit(f.tenant.ID, key)
			f.client.MustPut(f.tenant, key)
		}
		require.True(c, f.splitWithoutCommitNotice("right"))
		c.HealNetwork()
		f.waitForWrite("the returned node completes the newest shard's majority")
		f.loseLeaderDisk()
	})
}

func TestLeaderThatNeverHadTheRightHalfReplacesAReplica(t *testing.T) {
	runScenario(t, makeTruncatingConfig(6), func(c *Cluster) {
		f := newSplitFixture(c)
		f.leadWithoutRightHalf()
		f.replaceReplica("left", f.findSpare(f.acknowledging), f.acknowledging)
	})
}

func TestLeaderThatNeverHadTheRightHalfSplitsItsShard(t *testing.T) {
	runScenario(t, makeTruncatingConfig(6), func(c *Cluster) {
		f := newSplitFixture(c)
		f.leadWithoutRightHalf()
		f.client.MustSplit(f.tenant.ID, "left")
	})
}

// The leader of a locked shard learns the outcome of the merge from its node's replica of the right shard, and here has none.
func TestLeaderThatNeverHadTheRightHalfUnlocksItsShard(t *testing.T) {
	runScenario(t, makeTruncatingConfig(6), func(c *Cluster) {
		f := newSplitFixture(c)
		f.client.MustSplit(f.tenant.ID, "middle")
		f.skipSplit()
		f.client.MustLead(f.tenant.ID, "left", f.leader)
		left, _ := c.Locate(f.tenant.ID, "left")
		right, _ := c.Locate(f.tenant.ID, "right")
		require.NoError(c, f.client.Merge(left, right))
		require.NoError(c, f.client.TransferLeader(left, f.lagging.id))
		f.replaceReplica("right", f.findSpare(f.lagging), f.lagging)
		// The timeout of transferLeadershipIfOutcomeIsLate has not expired yet.
		_, leader := c.Locate(f.tenant.ID, "left")
		require.NotEqual(c, f.lagging.id, leader.id, "the node without the right shard still leads the left shard")
	})
}

// A second split or a removal could otherwise make a replica discard the only other copy of the first right half.
func TestShardChangesOnlyAfterItsRightHalfHasCommitted(t *testing.T) {
	runScenario(t, Config{NetworkLatency: 20 * time.Millisecond}, func(c *Cluster) {
		client := c.NewClient()
		tenant := client.MustCreateTenant("a")
		client.MustPut(tenant, "right")
		descriptor, leader := c.Locate(tenant.ID, "right")
		if err := client.Split(descriptor, keyspace.MakeKey(tenant.ID, []byte("middle"))); err != nil {
			c.Errorf("the first split failed: %v", err)
		}
		left := descriptor.CloneVT()
		left.Generation++
		if err := client.Split(left, keyspace.MakeKey(tenant.ID, []byte("left"))); err != nil {
			c.Errorf("the second split failed: %v", err)
		}
		if !slices.ContainsFunc(leader.ListReplicas(), func(replica store.ReplicaStatus) bool {
			return replica.IsServing && replica.Route.Shard.Span().Contains(tenant.ID, []byte("right"))
		}) {
			c.Errorf("the second split completed before the right half of the first one served")
		}
	})
}

func TestShardSplitsBesideAnIsolatedLearner(t *testing.T) {
	runScenario(t, Config{NodeCount: 6, RepairDelay: time.Hour}, func(c *Cluster) {
		f := newSettledFixture(c)
		learner := f.findSpare(f.lagging)
		c.Partition(learner)
		require.NoError(c, f.client.ChangeReplicas(f.findDescriptor(f.leader, "right"), learner.id, f.lagging.id))
		require.True(c, isTrueWithin(c, 20*time.Second, func() bool {
			descriptor, _ := c.Locate(f.tenant.ID, "right")
			return f.client.Split(descriptor, keyspace.MakeKey(f.tenant.ID, []byte("middle"))) == nil
		}), "the split waits for the learner")
	})
}

// newFixtureWithoutRightHalf returns a lagging node that has only the left half of a split, and the timestamp of a write to the right one.
func newFixtureWithoutRightHalf(c *Cluster) (*splitFixture, hlc.Timestamp) {
	f := newSplitFixture(c)
	f.lagging.Kill()
	f.client.MustSplit(f.tenant.ID, "middle")
	written := f.client.MustPut(f.tenant, "right")
	c.Sleep(truncationDelay)
	right, _ := c.Locate(f.tenant.ID, "right")
	f.lagging.DropsSnapshot = func(descriptor *wire.Descriptor) bool { return descriptor.ID() == right.ID() }
	c.HealNetwork()
	f.lagging.Start()
	c.WaitUntil("the lagging node has only the left half", func() bool {
		return f.findDescriptor(f.lagging, "left") != nil && f.findDescriptor(f.lagging, "right") == nil
	})
	return f, written.Timestamp
}

func TestLostNodeIsDeclaredAlthoughAVoterHasYetToReceiveTheRightHalf(t *testing.T) {
	runScenario(t, makeTruncatingConfig(3), func(c *Cluster) {
		f, written := newFixtureWithoutRightHalf(c)
		f.leader.Kill()
		f.acknowledging.CutPower(1)
		f.acknowledging.Start()
		f.lagging.DropsSnapshot, f.leader.lostID = nil, f.leader.id
		c.Sleep(5 * time.Second)
		require.NoError(c, f.client.DeclareLost(f.leader.id))
		c.WaitUntil("the right half serves its write", func() bool { return f.client.Get(f.tenant, "right", Read{}).Version == written })
	})
}

// The survivor needs the catalog to work with the returning node again (R4), and the catalog waits for the declaration.
func TestLostNodeIsDeclaredAlthoughAnExcludedVoterLacksTheRightHalf(t *testing.T) {
	runScenario(t, makeTruncatingConfig(3), func(c *Cluster) {
		f, written := newFixtureWithoutRightHalf(c)
		f.lagging.CutPower(1)
		c.Sleep(5 * time.Second)
		f.leader.Kill()
		f.lagging.DropsSnapshot, f.leader.lostID = nil, f.leader.id
		f.lagging.Start()
		c.Sleep(10 * time.Second)
		require.NoError(c, f.client.DeclareLost(f.leader.id))
		c.WaitUntil("the right half serves its write", func() bool { return f.client.Get(f.tenant, "right", Read{}).Version == written })
	})
}
