package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

// clockStep is long enough that every timestamp seems to be from after a restore.
const clockStep = 20 * time.Second

func TestCopiedDiskWaitsForItsVotersWhenAllClocksStepBack(t *testing.T) {
	runScenario(t, Config{CommonClockError: clockStep}, func(c *Cluster) {
		f := newSplitFixture(c)
		c.HealNetwork()
		c.Sleep(time.Second)
		c.Partition(f.lagging)
		c.Sleep(time.Second)
		f.restoreAfterWrite(f.acknowledging, f.leader, f.acknowledging.CopyDisk())
	})
}

// Only the added node has observed the later state of the copied disk, whose log lists that node but whose engine does not.
func TestCopiedDiskWaitsForAVoterThatOnlyItsLogNames(t *testing.T) {
	for name, step := range map[string]time.Duration{"correct clocks": 0, "clocks step back": clockStep} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, Config{NodeCount: 6, FlushInterval: time.Hour, CommonClockError: step}, func(c *Cluster) {
				f := newSplitFixture(c)
				copied, added := f.lagging, f.findSpare(f.acknowledging)
				c.HealNetwork()
				c.WaitUntilSettled()
				copied.FlushEngine()
				f.partitionWithNewLeader(copied, added)
				f.restoreAfterWrite(copied, added, copied.CopyDisk())
			})
		})
	}
}

func TestCopiedDiskWaitsForAVoterThatJoinedAfterTheCopy(t *testing.T) {
	runScenario(t, Config{NodeCount: 9, FlushInterval: time.Hour}, func(c *Cluster) {
		f := newSplitFixture(c)
		copied, added := f.lagging, f.findSpare(f.acknowledging)
		c.Sleep(time.Second)
		image := copied.CopyDisk()
		f.partitionWithNewLeader(copied, added)
		f.restoreAfterWrite(copied, added, image)
	})
}

// The lagging voter sends the restored node a snapshot, under the replica ID that has acknowledged the write.
func TestCopiedDiskDoesNotVoteInAShardThatItJoinedAfterTheCopy(t *testing.T) {
	runScenario(t, Config{NodeCount: 9}, func(c *Cluster) {
		f := newSettledFixture(c)
		copied, image := f.joinShardAfterCopy()
		f.restoreAfterWrite(copied, f.leader, image)
	})
}

// The copy has logged the promotion of the only observer, but still lists it as a learner. The lagging voter
// does not list it at all and would grant its vote, so the copy could win a term that the observer has led.
func TestCopiedDiskDoesNotCampaignBeforeItsLearnerAnswers(t *testing.T) {
	runScenario(t, Config{NodeCount: 9, NetworkLatency: 10 * time.Millisecond}, func(c *Cluster) {
		f := newSplitFixture(c)
		copied, added := f.acknowledging, f.findSpare(f.leader)
		isPromotedOn := func(node *Node) bool {
			member := f.findDescriptor(node, "right").FindByNode(added.id)
			return member != nil && member.Role != wire.Role_ROLE_LEARNER
		}
		f.client.MustLead(f.tenant.ID, "right", f.leader)
		require.NoError(c, f.client.ChangeReplicas(f.original, added.id, f.leader.id))
		f.waitForStep("the leader applies the promotion", func() bool { return isPromotedOn(f.leader) })
		require.False(c, isPromotedOn(copied))
		image := copied.CopyDisk()
		for _, other := range listOthers(c, added) {
			c.GetLink(copied, other).IsCut = other != copied
		}
		f.replaceReplica("right", added, f.leader)
		expectedTerm := f.getTerm(f.lagging)
		f.restoreAfterWrite(copied, added, image)
		require.Equal(c, expectedTerm, f.getTerm(f.lagging), "the copy requested a vote")
	})
}

// Only the copy's clock is wrong, and only in its first run, in which it reaches no peer.
func TestCopiedDiskThatFirstRanWithASlowClockDoesNotVote(t *testing.T) {
	runScenario(t, Config{NodeCount: 9}, func(c *Cluster) {
		f := newSettledFixture(c)
		copied, image := f.joinShardAfterCopy()
		f.rollBackWrite(copied, f.leader, image)
		copied.SetClockOffset(-time.Hour)
		copied.Start()
		c.Sleep(time.Second)
		copied.Kill()
		copied.SetClockOffset(0)
		copied.Start()
		c.HealNetwork()
		c.Sleep(10 * time.Second)
		f.requireUnavailable()
	})
}

// Every clock is correct from before the copy is taken, but an earlier common step has left the stamps ahead.
func TestCopiedDiskWaitsAfterAllClocksWereAhead(t *testing.T) {
	runScenario(t, Config{NodeCount: 9, FlushInterval: time.Hour, CommonClockError: 40 * time.Second}, func(c *Cluster) {
		f := newSplitFixture(c)
		c.HealNetwork()
		for _, offset := range []time.Duration{c.config.CommonClockError, 0} {
			for _, node := range c.Nodes {
				node.SetClockOffset(offset)
			}
			f.waitForWrite("a put succeeds")
			c.Sleep(time.Second)
		}
		f.client.MustLead(f.tenant.ID, "right", f.leader)
		copied, added := f.lagging, f.findSpare(f.acknowledging)
		c.Partition(copied)
		c.Sleep(time.Second)
		image := copied.CopyDisk()
		f.partitionWithNewLeader(copied, added)
		f.rollBackWrite(copied, added, image)
		copied.Start()
		c.HealNetwork()
		c.Sleep(3 * time.Second)
		f.client.ResetSession(0)
		f.requireUnavailable()
	})
}

// A leader sends an entry before it syncs it, so the follower that acknowledges the entry is no observer of that sync.
func TestCopiedLeaderKeepsItsLastWrite(t *testing.T) {
	runScenario(t, Config{NetworkLatency: 10 * time.Millisecond}, func(c *Cluster) {
		f := newSplitFixture(c)
		copied := f.leader
		c.Sleep(2 * time.Second)
		image := f.copyBeforeUnobservedWrite(copied, f.acknowledging)
		c.Sleep(5 * time.Second)
		copied.RestoreDisk(image, true)
		copied.lostID = 0 // No peer may have observed the rollback, so the node can keep its ID.
		copied.Start()
		c.GetLink(copied, f.acknowledging).heal()
		c.Sleep(300 * time.Millisecond)
		f.acknowledging.Kill()
		c.HealNetwork()
		c.Sleep(3 * time.Second)
		f.requireUnavailable()
	})
}

// The paused leader needs no election, and the copy has forgotten the term that deposed it.
func TestDeposedLeaderDoesNotCountACopiedDisk(t *testing.T) {
	runScenario(t, Config{Retention: time.Minute, GCInterval: 20 * time.Second}, func(c *Cluster) {
		f := newSettledFixture(c)
		copied, observer := f.lagging, f.acknowledging
		f.client.MustLead(f.tenant.ID, "right", f.leader)
		c.Sleep(time.Second)
		c.Partition(f.leader)
		resume := f.leader.Pause()
		image := copied.CopyDisk()
		c.Sleep(3 * time.Second)
		f.waitForWrite("a successor takes a write")
		f.rollBackWrite(copied, observer, image)
		copied.Start()
		c.Sleep(2 * time.Second)
		c.HealNetwork()
		resume()
		c.Sleep(300 * time.Millisecond)
		require.False(c, c.NewClient().GetFromNode(f.leader, f.tenant, "right", Read{}).IsServed())
	})
}

// A sole voter asks no member for a vote, so only its check of its own disk keeps it from leading a term that the observer has led.
func TestCopiedSoleVoterDoesNotCampaignAfterItLoggedAPromotion(t *testing.T) {
	runScenario(t, Config{NetworkLatency: 10 * time.Millisecond, SyncLatency: 4 * time.Millisecond, FlushInterval: time.Hour}, func(c *Cluster) {
		f := newSettledFixture(c)
		copied := f.leader
		f.removeOtherVoters(copied)
		f.waitForStep("the leader applies a promotion", func() bool {
			return !f.findDescriptor(copied, "right").HasQuorum(func(member *wire.Replica) bool { return member.Node() == copied.id })
		})
		image := copied.CopyDisk()
		c.WaitUntilSettled()
		f.client.MustLead(f.tenant.ID, "right", f.acknowledging)
		f.lagging.Kill()
		f.rollBackWrite(copied, f.acknowledging, image)
		copied.Start()
		c.Sleep(3 * time.Second)
		f.requireUnavailable()
		require.Zero(c, copied.instance.components.Store.Stats().Elections, "the copy campaigned")
	})
}

// The answer would be exact, like that of any lagging follower. R3 forbids it nevertheless.
func TestUnconfirmedCopyAnswersNoFollowerRead(t *testing.T) {
	runScenario(t, Config{NodeCount: 9, Retention: 20 * time.Second}, func(c *Cluster) {
		f := newSettledFixture(c)
		moved := f.findSpare(f.lagging)
		f.replaceReplica("right", moved, f.lagging)
		read := Read{At: f.client.MustPut(f.tenant, "right").Timestamp, AllowFollower: true}
		isServed := func() bool { return f.client.GetFromNode(moved, f.tenant, "right", read).IsServed() }
		c.WaitUntil("the follower answers", isServed)
		moved.FlushEngine()
		f.acknowledging.Kill()
		moved.MoveDisk()
		moved.Start()
		c.Sleep(5 * time.Second)
		require.False(c, isServed(), "the unconfirmed copy answered")
		f.acknowledging.Start()
		c.WaitUntil("the confirmed copy answers", isServed)
	})
}

// Only the acknowledging voter has the floor that covers the read. A pre-vote carries no floor, and its vote arrives last.
func TestCopiedLeaderKeepsItsLastCeiling(t *testing.T) {
	runScenario(t, Config{CommonClockError: clockStep, Retention: time.Minute, GCInterval: 10 * time.Second}, func(c *Cluster) {
		f := newSplitFixture(c)
		copied := f.leader
		c.Sleep(time.Second)
		copied.StallDisk(800 * time.Millisecond)
		c.Sleep(790 * time.Millisecond)
		image := copied.CopyDisk()
		c.GetLink(copied, f.acknowledging).IsCut = true
		read := f.client.GetFromNode(copied, f.tenant, "right", Read{At: c.Now().Add(300 * time.Millisecond).Timestamp()})
		require.True(c, read.IsServed())
		copied.RestoreDisk(image, true)
		copied.lostID = 0 // No peer has observed a later sync.
		for _, node := range c.Nodes {
			node.SetClockOffset(-clockStep)
		}
		c.HealNetwork()
		c.Partition(f.acknowledging)
		copied.Start()
		c.Sleep(2 * time.Second)
		c.HealNetwork()
		for _, other := range listOthers(c, f.acknowledging) {
			c.GetLink(f.acknowledging, other).Delay = 30 * time.Millisecond
		}
		c.Sleep(3 * time.Second)
		f.client.ResetSession(0)
		if put := f.client.Write(f.tenant, "right", Write{}); put.IsServed() {
			require.Greater(c, put.Timestamp, read.Timestamp)
		}
	})
}

// The lagging voter wins a pre-vote before the write, and its vote request reaches the copy after the restore.
func TestCopiedDiskDoesNotElectAnEarlierCandidate(t *testing.T) {
	runScenario(t, Config{SyncLatency: 2 * time.Millisecond, Retention: time.Minute, GCInterval: 20 * time.Second}, func(c *Cluster) {
		f := newSettledFixture(c)
		copied := f.leader
		f.client.MustLead(f.tenant.ID, "right", copied)
		c.Sleep(time.Second)
		term := f.getTerm(copied)
		c.Partition(copied)
		candidate, observer := f.lagging, f.acknowledging
		f.waitForStep("a follower wins a pre-vote", func() bool {
			candidate, observer = observer, candidate
			return f.getTerm(candidate) > term
		})
		candidate.StallDisk(time.Hour)
		c.HealNetwork()
		c.Partition(candidate)
		c.Sleep(time.Second)
		require.Equal(c, term, f.getTerm(observer))
		image := f.copyBeforeUnobservedWrite(copied, observer)
		copied.RestoreDisk(image, true)
		copied.lostID = 0 // No peer has observed a later sync.
		copied.Start()
		c.GetLink(copied, observer).heal()
		c.Sleep(300 * time.Millisecond)
		observer.Kill()
		c.HealNetwork()
		c.Sleep(time.Second)
		candidate.StallDisk(0)
		c.Sleep(3 * time.Second)
		f.requireUnavailable()
	})
}

// The copy cannot tell that its shard has gained voters since.
func TestCopiedSoleVoterWaitsForLaterVoters(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		f := newSettledFixture(c)
		copied := f.leader
		f.removeOtherVoters(copied)
		copied.FlushEngine()
		image := copied.CopyDisk()
		c.WaitUntilSettled()
		f.client.MustPut(f.tenant, "right")
		c.Sleep(time.Second)
		f.lagging.Kill()
		f.acknowledging.Kill()
		copied.RestoreDisk(image, true)
		copied.Start()
		c.Sleep(3 * time.Second)
		f.requireUnavailable()
	})
}

func (f *splitFixture) removeOtherVoters(kept *Node) {
	for _, removed := range listOthers(f.Cluster, kept) {
		require.NoError(f, f.client.ChangeReplicas(f.findDescriptor(kept, "right"), 0, removed.id))
		f.waitForStep("the voter is removed", func() bool { return f.findDescriptor(kept, "right").FindByNode(removed.id) == nil })
	}
	require.Len(f, f.findDescriptor(kept, "right").Replicas, 1)
}

// The copy has the disk token under which the node has rejoined since, and its start completes the quarantine.
func TestCopyWithAPendingQuarantineDoesNotVote(t *testing.T) {
	runScenario(t, Config{NodeCount: 9, SyncLatency: 2 * time.Millisecond}, func(c *Cluster) {
		f := newSettledFixture(c)
		spare := f.findSpare(f.acknowledging)
		older := spare.CopyDisk()
		f.replaceReplica("right", spare, f.acknowledging)
		c.Sleep(time.Second)
		spare.RestoreDisk(older, true)
		spare.Start()
		f.waitForStep("the quarantine begins", func() bool {
			_, err := spare.disk.Stat(fmt.Sprintf("%s/engine.quarantine-%d", dataDirectory, spare.lostID))
			return err == nil
		})
		image := spare.CopyDisk()
		c.WaitUntilSettled()
		if f.findDescriptor(f.leader, "right").FindByNode(f.acknowledging.id) == nil {
			for _, member := range f.findDescriptor(f.leader, "right").Replicas {
				if node := c.FindNode(member.Node()); node != f.leader && node != f.lagging {
					f.replaceReplica("right", f.acknowledging, node)
				}
			}
		}
		c.WaitUntilSettled()
		f.client.MustLead(f.tenant.ID, "right", f.leader)
		copied, _ := f.joinShardAfterCopy()
		f.restoreAfterWrite(copied, f.leader, image)
	})
}

// The copy has logged the entry that makes it the sole voter, but not its commit. The outgoing voter has seen no later sync.
func TestCopyThatLoggedTheLastVoterRemovalDoesNotServe(t *testing.T) {
	for _, delay := range []time.Duration{8 * time.Millisecond, 12 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			wasSoleVoter := false
			script := func(c *Cluster) {
				f := newSettledFixture(c)
				copied, outgoing := f.leader, f.acknowledging
				f.client.MustLead(f.tenant.ID, "right", copied)
				require.NoError(c, f.client.ChangeReplicas(f.findDescriptor(copied, "right"), 0, f.lagging.id))
				f.waitForStep("the voter is removed", func() bool { return f.findDescriptor(copied, "right").FindByNode(f.lagging.id) == nil })
				c.Go(func() { _ = c.NewClient().ChangeReplicas(f.findDescriptor(copied, "right"), 0, outgoing.id) })
				var images []DiskImage
				for f.findDescriptor(copied, "right").FindByNode(outgoing.id).IsVoter() {
					images = append(images, copied.CopyDisk())
					require.Less(c, len(images), 2000)
					c.Sleep(time.Millisecond)
				}
				c.Partition(copied)
				f.client.MustPut(f.tenant, "right")
				copied.RestoreDisk(images[len(images)-int(delay.Milliseconds())], true)
				copied.lostID = 0 // No peer has observed a later sync.

				outgoing.CutPower(1) // It loses its commit index.
				outgoing.Start()
				copied.Start()
				c.HealNetwork()
				c.Sleep(5 * time.Second)
				f.requireUnavailable()
				wasSoleVoter = slices.Contains(f.getReplica(copied).AwaitedNodes, copied.id)
			}
			for seed := uint64(1); !wasSoleVoter; seed++ {
				require.Less(t, seed, uint64(20), "the copy did not wait as a sole voter")
				result := RunScript(Config{
					Seed: seed, NetworkLatency: 10 * time.Millisecond, Retention: time.Minute, GCInterval: 20 * time.Second,
				}, script)
				// The only replica with the last write is gone, so the shard must stay unavailable.
				require.ErrorContains(t, result.Err, `no shard that starts at 1/"first" has a serving leader`)
				require.Len(t, result.Err.(interface{ Unwrap() []error }).Unwrap(), 1)
			}
		})
	}
}
