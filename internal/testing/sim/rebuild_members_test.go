package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

func listRebuiltIDs(result *wire.RebuildResult) (ids []uint64) {
	for _, shard := range result.Shards {
		ids = append(ids, shard.Shard.ShardId)
	}
	return ids
}

func TestRebuildDoesNotCountAMemberThatWasRemoved(t *testing.T) {
	runScenario(t, rebuildConfig, func(c *Cluster) {
		f := newSettledFixture(c)
		c.Sleep(time.Second)
		c.Partition(f.lagging)
		added := f.findSpare(f.acknowledging)
		f.replaceReplica("right", added, f.acknowledging)
		c.WaitUntil("the removed replica is destroyed", func() bool { return f.findDescriptor(f.acknowledging, "right") == nil })
		require.NotEmpty(c, listRebuilt(f.killAndRebuild(f.leader, added), f.original.Span()), "a removed member counted toward the majority")
	})
}

func TestRebuildKeepsAWriteThatFollowsALoggedChangeOfMembers(t *testing.T) {
	runScenario(t, rebuildConfig, func(c *Cluster) {
		f := newSplitFixture(c)
		c.GetLink(f.acknowledging, f.leader).Delay = 100 * time.Millisecond
		administrator := f.client.clone()
		c.Go(func() {
			require.NoError(c, administrator.ChangeReplicas(f.original, f.findSpare(f.lagging).id, f.lagging.id))
		})
		c.Go(func() {
			c.Sleep(80 * time.Millisecond)
			c.GetLink(f.leader, f.acknowledging).IsCut = true
		})
		c.Sleep(20 * time.Millisecond)
		f.findSpare(f.lagging).DropsSnapshot = func(descriptor *wire.Descriptor) bool { return descriptor.ID() == f.original.ID() }
		put := f.client.MustPut(f.tenant, "right")
		require.GreaterOrEqual(c, listRebuilt(f.killAndRebuild(f.leader, f.lagging), f.original.Span())[0].Survivor.AppliedTimestamp, uint64(put.Timestamp), "the rebuild lost a write after a change of members")
	})
}

func TestLoggedEndOfAJointConfigurationRestoresTheMajority(t *testing.T) {
	config := rebuildConfig
	config.NetworkLatency = 20 * time.Millisecond
	runScenario(t, config, func(c *Cluster) {
		f := newSettledFixture(c)
		added := f.findSpare(f.acknowledging)
		f.client.MustLead(f.tenant.ID, "right", f.leader)
		require.NoError(c, f.client.ChangeReplicas(f.original, added.id, f.acknowledging.id))
		f.waitForStep("the leader's configuration is joint", func() bool { return f.findDescriptor(f.leader, "right").IsJoint() })
		for _, follower := range listOthers(c, f.leader) {
			c.GetLink(follower, f.leader).Delay = 100 * time.Millisecond
		}
		c.Sleep(100 * time.Millisecond)
		c.GetLink(f.leader, f.lagging).IsCut, c.GetLink(f.leader, added).IsCut = true, true
		f.waitForStep("the leader leaves the joint configuration", func() bool { return !f.findDescriptor(f.leader, "right").IsJoint() })
		require.True(c, f.findDescriptor(f.lagging, "right").IsJoint())
		require.Empty(c, listRebuilt(f.killAndRebuild(f.leader, f.acknowledging), f.original.Span()))
		f.client.MustPut(f.tenant, "right")
	})
}

func TestRepeatedRebuildReplacesAnOnlyVoterThatHasRebooted(t *testing.T) {
	runScenario(t, rebuildConfig, func(c *Cluster) {
		f := newSettledFixture(c)
		c.Sleep(time.Second)
		for _, node := range c.Nodes {
			node.DropsSnapshot = func(*wire.Descriptor) bool { return true }
		}
		first := f.killAndRebuild(f.leader, f.acknowledging)
		f.lagging.FailsExchanges = true // The voter would otherwise confirm its disk by asking all nodes.
		f.lagging.CutPower(1)
		f.lagging.Start()
		second := f.killAndRebuild(f.leader, f.acknowledging)
		require.Subset(c, listRebuiltIDs(second), listRebuiltIDs(first))
		second.Shards = slices.DeleteFunc(second.Shards, func(shard *wire.RebuiltShard) bool {
			return slices.Contains(listRebuiltIDs(first), shard.Shard.ShardId)
		})
		require.NotEmpty(c, listRebuilt(second, f.original.Span()), "the rebooted voter was not replaced")
		require.True(c, f.client.Get(f.tenant, "right", Read{}).IsServed())
	})
}

// The left half keeps a majority, which waits for the lost leader after a reboot. The right half survives only unsplit.
func TestRebuildDeclaresNodesLostBeforeItWaitsForASurvivor(t *testing.T) {
	runScenario(t, rebuildConfig, func(c *Cluster) {
		f := newSettledFixture(c)
		c.Sleep(time.Second)
		c.Partition(f.lagging)
		f.client.MustSplit(f.tenant.ID, "unused")
		added := f.findSpare(f.acknowledging)
		f.replaceReplica("right", added, f.acknowledging)
		c.Sleep(time.Second)
		added.CutPower(0)
		added.Start()
		f.killAndRebuild(f.leader, f.acknowledging)
	})
}

// The two surviving voters are a majority until they commit the logged promotion of a lost learner.
func TestRebuildWaitsForALoggedChangeThatEndsAMajority(t *testing.T) {
	runScenario(t, rebuildConfig, func(c *Cluster) {
		f := newSplitFixture(c)
		added := f.findSpare(f.lagging)
		require.NoError(c, f.client.ChangeReplicas(f.original, added.id, f.lagging.id))
		c.GetLink(f.leader, f.acknowledging).BulkDelay = 2 * time.Second
		c.Sleep(time.Second)
		f.acknowledging.Kill()
		added.Kill()
		c.HealNetwork()
		c.GetLink(f.leader, f.lagging).BulkDelay = 15 * time.Second
		c.Sleep(3 * time.Second)
		require.NotEmpty(c, listRebuilt(f.killAndRebuild(f.acknowledging, added), f.original.Span()), "the rebuild ignored a logged promotion")
	})
}

func TestRebuildCountsAMemberThatAwaitsTheSnapshotOfASplit(t *testing.T) {
	runScenario(t, makeTruncatingConfig(3), func(c *Cluster) {
		f := newSplitFixture(c)
		f.client.MustSplit(f.tenant.ID, "middle")
		f.skipSplit()
		f.leader.Kill()
		c.Sleep(3 * time.Second)
		plan, err := f.client.Rebuild(false, f.leader)
		require.NoError(c, err)
		f.lagging.DropsSnapshot = nil
		f.waitForWrite("two of three voters take a write without a rebuild")
		require.Empty(c, plan.Shards)
	})
}

func TestAcceptedRebuildWaitsForTheSnapshotOfASplit(t *testing.T) {
	for name, rebootsHolder := range map[string]bool{"running holder": false, "rebooted holder": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, makeTruncatingConfig(3), func(c *Cluster) {
				f := newSplitFixture(c)
				f.client.MustSplit(f.tenant.ID, "middle")
				f.skipSplit()
				c.Sleep(2 * time.Second)
				f.leader.Kill()
				if rebootsHolder {
					f.acknowledging.CutPower(0)
					f.acknowledging.Start()
				}
				c.Go(func() {
					c.Sleep(25 * time.Second)
					f.lagging.DropsSnapshot = nil
				})
				require.Empty(c, f.killAndRebuild(f.leader).Shards)
				require.Nil(c, f.lagging.DropsSnapshot, "the rebuild has returned before the snapshot could arrive")
				f.waitForWrite("two of three voters take a write")
			})
		})
	}
}

func TestRebuildReportsTheShardsOfAnAttemptWhoseResponseIsLost(t *testing.T) {
	runScenario(t, rebuildConfig, func(c *Cluster) {
		f, expected := newSettledFixture(c), &wire.RebuildResult{}
		c.Sleep(time.Second) // The survivor catches up.
		f.client.InterceptResponse = func(request *wire.Request, response *wire.Response) bool {
			return request.Operation != wire.Operation_OPERATION_REBUILD || len(expected.Shards) > 0 || response.DecodeResult(expected) != nil
		}
		result := f.killAndRebuild(f.leader, f.acknowledging)
		require.NotEmpty(c, result.Shards)
		require.Equal(c, expected.String(), result.String())
		require.Equal(c, expected.String(), f.killAndRebuild(f.leader, f.acknowledging).String(), "the result of another command")
	})
}

func TestRebuildReportsTheShardsOfAnAttemptBeforeARestart(t *testing.T) {
	runScenario(t, rebuildConfig, func(c *Cluster) {
		f, expected := newSettledFixture(c), &wire.RebuildResult{}
		c.Sleep(time.Second) // The survivor catches up.
		f.client.InterceptResponse = func(request *wire.Request, response *wire.Response) bool {
			if request.Operation != wire.Operation_OPERATION_REBUILD || len(expected.Shards) > 0 || response.DecodeResult(expected) != nil {
				return true
			}
			for _, node := range listOthers(c, f.leader) {
				if node != f.acknowledging {
					node.Kill()
					node.Start()
				}
			}
			return false
		}
		result := f.killAndRebuild(f.leader, f.acknowledging)
		require.NotEmpty(c, expected.Shards)
		require.ElementsMatch(c, listRebuiltIDs(expected), append(listRebuiltIDs(result), result.EarlierShardIds...))
	})
}

func TestRebuildReportsBothHalvesOfAnEarlierShardThatHasSplit(t *testing.T) {
	runScenario(t, rebuildConfig, func(c *Cluster) {
		f := newSettledFixture(c)
		c.Sleep(time.Second) // The survivor catches up.
		require.Empty(c, f.killAndRebuild(f.leader, f.acknowledging).EarlierShardIds)
		f.waitForWrite("the new shard takes a write")
		f.client.MustSplit(f.tenant.ID, "middle")
		result := f.killAndRebuild(f.leader)
		require.Empty(c, result.Shards, "the record is for other node IDs")
		for _, key := range []string{"left", "right"} {
			descriptor, _ := c.Locate(f.tenant.ID, key)
			require.Contains(c, result.EarlierShardIds, descriptor.ShardId)
		}
	})
}

func TestRefusedRepeatOfARebuildHasAnUnknownOutcome(t *testing.T) {
	runScenario(t, rebuildConfig, func(c *Cluster) {
		f := newSettledFixture(c)
		f.lagging.Kill()
		c.Sleep(3 * time.Second)
		f.client.InterceptResponse = func(request *wire.Request, response *wire.Response) bool {
			if request.Operation != wire.Operation_OPERATION_REBUILD || response.Err() != nil {
				return true
			}
			f.client.InterceptResponse = nil
			f.findSpare(f.lagging).Kill()
			return false
		}
		_, err := f.client.Rebuild(true, f.lagging)
		require.ErrorContains(c, err, "does not answer")
		require.Equal(c, wire.Code_CODE_OUTCOME_UNKNOWN, wire.CodeOf(err))
	})
}

func TestRebuildThatFailsAfterItsDeclarationHasAnUnknownOutcome(t *testing.T) {
	runScenario(t, rebuildConfig, func(c *Cluster) {
		f := newSettledFixture(c)
		f.lagging.Kill()
		c.Sleep(3 * time.Second)
		spare := f.findSpare(f.lagging)
		c.Go(func() {
			c.WaitUntil("the node is declared lost", func() bool { return spare.instance.core.Membership().IsLost(f.lagging.id) })
			spare.Kill()
		})
		_, err := f.client.Rebuild(true, f.lagging)
		require.Equal(c, wire.Code_CODE_OUTCOME_UNKNOWN, wire.CodeOf(err), "%v", err)
	})
}

func TestSecondRebuildCommandReportsTheShardsOfTheFirst(t *testing.T) {
	runScenario(t, rebuildConfig, func(c *Cluster) {
		f := newSettledFixture(c)
		c.Sleep(time.Second) // The survivor catches up.
		f.leader.Kill()
		f.acknowledging.Kill()
		c.Sleep(4 * time.Second)
		f.client.InterceptResponse = func(request *wire.Request, _ *wire.Response) bool {
			return request.Operation != wire.Operation_OPERATION_REBUILD
		}
		_, err := f.client.Rebuild(true, f.leader, f.acknowledging)
		require.Equal(c, wire.Code_CODE_OUTCOME_UNKNOWN, wire.CodeOf(err))
		f.client.InterceptResponse = nil
		f.waitForWrite("the first command has replaced the shard")
		require.NotEmpty(c, f.killAndRebuild(f.leader, f.acknowledging).Shards)
	})
}
