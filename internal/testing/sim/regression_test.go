package sim

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/replica/store"
	"github.com/driftproof/driftproof/internal/testing/checker"
	"github.com/driftproof/driftproof/internal/wire"
)

// failedSeeds holds every seed that has ever failed. A change of the code changes what a seed
// does, so each bug also has a scenario below.
var failedSeeds = []uint64{
	// TestSweepAfterSplit
	1, 3, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16,
	// TestRepairOnNodeThatWasCopiedBeforeJoining
	25, 31, 38, 92, 93, 103, 105, 125, 141, 175, 217, 248, 250, 252, 269, 270,
	// Errors in the checks: a snapshot from before its tenant, and a full disk that was not polled yet.
	142, 173, 10515,
	// TestOrphanOfMergedShardIsRemoved
	315, 373, 703, 885, 1175, 1290, 1690, 2104, 3285, 3844, 3978, 4314, 4403, 4462, 4513, 4523, 4548,
	// TestReplicasAgreeDuringAPurge
	1920, 14669,
	// TestPauseDoesNotInflateTheCeiling
	6760,
	// TestRollbackIsDetectedAfterAnIsolatedRun; the seeds after the first two were matched by their symptom only.
	19490, 81641, 47629, 50739, 69170, 86875,
	// TestElectionAfterTheLeaderOfAReplacementIsLost
	53487,
	// TestSuccessiveClockStepsLeaveNoDemand; the seeds after the first were matched by their symptom only.
	13633, 61889, 99959,
	// TestSnapshotExpiresAfterAClockStepOfTheController
	94021,
	// TestAgentAsksAboutAReplicaThatStaysInAMerge in package controller
	48029,
	// TestRepairOnNodeThatCrashedBeforeSavingItsFingerprint
	406670,
	// TestOutdatedRouteWithNewerTermKeepsOtherSpans in package router
	431459,
	// TestStepToAnOutdatedMeasurementIsNotVerified in package clustertime
	1001661,
	// TestRightHalfSurvivesSnapshotOverSplitAndDiskLoss
	449198,
	// TestLostNodeIsDeclaredAlthoughAVoterHasYetToReceiveTheRightHalf
	501339,
	// TestDriftJustAfterAStartAtTheBoundIsNoStep in package clustertime
	501455,
	// TestPollCountsAMemberThatHasMissedAMergeAndASplit in package controller
	602347,
}

func TestSweepAfterSplit(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client := c.NewClient()
		tenant := client.MustCreateTenant("a")
		client.MustPut(tenant, "right")
		client.MustPut(tenant, "right")
		client.MustSplit(tenant.ID, "middle")
	})
}

// The learners on a directory that was copied before it joined waited for the dead voter that they were to replace.
func TestRepairOnNodeThatWasCopiedBeforeJoining(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		node := c.Nodes[2]
		node.WipeDisk()
		node.Start()
		c.Sleep(500 * time.Millisecond)
		node.MoveDisk()
	})
}

// The same directory was accepted only in the background. A crash after a learner's snapshot
// and before that write left a replica on a suspected copy, which waited for the dead voter.
func TestRepairOnNodeThatCrashedBeforeSavingItsFingerprint(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		node := c.Nodes[2]
		node.WipeDisk()
		c.Partition(node)
		node.Start()
		c.Sleep(500 * time.Millisecond)
		node.MoveDisk()
		c.HealNetwork()
		node.Start()
		for !node.IsOpen() {
			c.Sleep(time.Millisecond)
		}
		c.Sleep(50 * time.Millisecond)
		node.StallDisk(time.Minute) // The engine's syncs do not stall, so a snapshot is still installed.
		c.WaitUntil("a learner is installed", func() bool { return len(node.ListReplicas()) > 0 })
		node.CutPower(1)
		node.StallDisk(0)
	})
}

// The controller answered a leaderless replica only with a newer descriptor of the same shard.
func TestOrphanOfMergedShardIsRemoved(t *testing.T) {
	runScenario(t, Config{NodeCount: 4, ZoneCount: 1}, func(c *Cluster) {
		client := c.NewClient()
		tenant := client.MustCreateTenant("a")
		client.MustSplit(tenant.ID, "middle")
		c.WaitUntilSettled()
		descriptor, _ := c.Locate(tenant.ID, "right")
		absent := c.FindNode(descriptor.Replicas[0].Node())
		absent.Stop() // An orderly stop flushes the split.
		c.WaitUntil("the node stops", func() bool { return !absent.IsOpen() })
		spare := c.Nodes[slices.IndexFunc(c.Nodes, func(node *Node) bool { return descriptor.FindByNode(node.ID()) == nil })]
		for _, key := range []string{"left", "right"} {
			client.MustChange(tenant.ID, key, func(current *wire.Descriptor) bool { return current.FindByNode(absent.ID()) == nil },
				func(current *wire.Descriptor) error { return client.ChangeReplicas(current, spare.ID(), absent.ID()) })
		}
		client.MustMerge(tenant.ID, "left", "right")
		merged, _ := c.Locate(tenant.ID, "right")
		require.NotEqual(c, descriptor.ID(), merged.ID())
		c.Sleep(2 * time.Second)
	})
}

// Followers can apply a purge before a leader with a slow disk does, which looked like a checksum mismatch.
func TestReplicasAgreeDuringAPurge(t *testing.T) {
	runScenario(t, Config{GCInterval: 100 * time.Millisecond}, func(c *Cluster) {
		client := c.NewClient()
		for range 30 {
			tenant := client.MustCreateTenant("a")
			client.MustPut(tenant, "key")
			client.DeleteTenant(tenant)
			c.Sleep(100 * time.Millisecond)
		}
		_, leader := c.Locate(1, "key")
		// The leader stalls after it has hashed, and a follower's answer is delayed past the next watermark.
		client.InterceptResponse = func(request *wire.Request, _ *wire.Response) bool {
			if request.Operation == wire.Operation_OPERATION_CHECKSUM && request.TenantId != 0 && leader.stalledUntil < c.now {
				leader.StallDisk(280 * time.Millisecond)
				c.Sleep(250 * time.Millisecond)
			}
			return true
		}
		for range 8 {
			require.NoError(c, client.compareReplicas())
			c.Sleep(50 * time.Millisecond)
		}
	})
}

// The heartbeats that queue up during a pause look like round trips of seconds. The node added those
// to the ceiling that it requested, and its successor then started that far ahead of real time.
func TestPauseDoesNotInflateTheCeiling(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		tenant := c.NewClient().MustCreateTenant("a")
		first, second := c.Nodes[0], c.Nodes[1]
		resumeFirst := first.Pause()
		c.Sleep(2 * time.Second)
		resumeSecond := second.Pause()
		c.Sleep(3 * time.Second)
		resumeFirst()
		c.Sleep(150 * time.Millisecond)
		resumeSecond()
		c.Sleep(150 * time.Millisecond)
		for _, node := range c.Nodes {
			node.Kill()
			node.Start()
		}
		put := c.NewClient().MustPut(tenant, "key")
		require.Less(c, put.Timestamp.Sub(put.Returned.Timestamp()), maxClockSkew+checker.DefaultOptions().CeilingWindow)
	})
}

// An isolated node keeps syncing, so its sequence number passed the one that its peers remembered,
// and its next start looked current. Recovery requires that it rejoins under a new ID.
func TestRollbackIsDetectedAfterAnIsolatedRun(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, damaged := c.NewClient(), c.Nodes[2]
		tenant := client.MustCreateTenant("a")
		image := damaged.CopyDisk()
		client.MustPut(tenant, "key")
		c.Sleep(time.Second)
		damaged.RestoreDisk(image, true)
		c.Partition(damaged)
		damaged.Start()
		c.Sleep(10 * time.Second)
		// A leader that remembered the node's acknowledgements would notice the short log.
		for _, node := range c.Nodes {
			node.Kill()
		}
	})
}

// Only the departing replica knows that the replacement is committed, and it has the longest log.
// It cannot campaign, and it refused the vote that the others still needed under the older configuration.
func TestElectionAfterTheLeaderOfAReplacementIsLost(t *testing.T) {
	runScenario(t, Config{NodeCount: 5, ZoneCount: 1, NetworkLatency: 10 * time.Millisecond}, func(c *Cluster) {
		client := c.NewClient()
		tenant := client.MustCreateTenant("a")
		descriptor, leader := c.Locate(tenant.ID, "key")
		var members, spares []*Node
		for _, node := range listOthers(c, leader) {
			if descriptor.FindByNode(node.ID()) != nil {
				members = append(members, node)
			} else {
				spares = append(spares, node)
			}
		}
		departing, lagging, incoming := members[0], members[1], spares[0]
		c.GetLink(leader, lagging).IsCut = true
		require.NoError(c, client.ChangeReplicas(descriptor, incoming.ID(), departing.ID()))
		// The incoming replica has the entry that ends the joint configuration, and must not learn that it is committed.
		for !slices.ContainsFunc(leader.ListReplicas(), hasDepartingMember) {
			c.Sleep(100 * time.Microsecond)
		}
		incoming.CutPower(1)
		c.Go(func() { client.Write(tenant, "key", Write{}) })
		c.WaitUntil("the departing replica applies its role", func() bool {
			return slices.ContainsFunc(departing.ListReplicas(), hasDepartingMember)
		})
		leader.WipeDisk()
	})
}

func hasDepartingMember(replica store.ReplicaStatus) bool {
	return slices.ContainsFunc(replica.Route.Shard.Replicas, func(member *wire.Replica) bool { return member.Role == wire.Role_ROLE_DEPARTING })
}

// The leader's clock jumps to where its last measurement puts a peer's, so for a moment a majority seems
// to agree. A read that was blocked in that moment left its timestamp in every later ceiling request.
func TestSuccessiveClockStepsLeaveNoDemand(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client := c.NewClient()
		tenant := client.MustCreateTenant("a")
		_, leader := c.Locate(tenant.ID, "key")
		peer := listOthers(c, leader)[0]
		peer.SetClockOffset(time.Hour)
		c.Sleep(time.Second)
		peer.SetClockOffset(0)
		leader.SetClockOffset(time.Hour)
		client.Timeout = 300 * time.Millisecond
		require.False(c, client.GetFromNode(leader, tenant, "key", Read{}).IsServed())
		leader.SetClockOffset(0)
		c.Sleep(time.Second)
		for _, node := range c.Nodes {
			node.Kill()
		}
	})
}

// A controller finishes its requests through the next leader. It took a snapshot's expiry from its own
// clock, which held back cleanup for as long as that clock was ahead.
func TestSnapshotExpiresAfterAClockStepOfTheController(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client := c.NewClient()
		tenant := client.MustCreateTenant("a")
		for range 8 {
			client.MustPut(tenant, "key")
			_, leader := c.Locate(keyspace.CatalogTenant, "")
			leader.SetClockOffset(time.Hour)
			client.CreateSnapshot(kvclient.TenantInfo{}, time.Second, 0)
			leader.SetClockOffset(0)
			c.Sleep(time.Second)
		}
	})
}

func TestPausedControllerReportsNoCompleteDrain(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		_, controller := c.Locate(keyspace.CatalogTenant, "")
		client, id := c.NewClient(), listOthers(c, controller)[0].id
		_, err := client.session.SetNodeMode(context.Background(), id, new(wire.NodeMode_NODE_MODE_DRAINED))
		require.NoError(c, err)
		resume := controller.Pause()
		c.Partition(controller)
		c.Sleep(10 * time.Second)
		_, err = c.NewClient().session.SetNodeMode(context.Background(), id, new(wire.NodeMode_NODE_MODE_ACTIVE))
		require.NoError(c, err)
		resume()
		progress, err := client.session.SetNodeMode(context.Background(), id, nil)
		// The partitioned node cannot check its epoch, and may use up the timeout.
		if wire.CodeOf(err) != wire.Code_CODE_UNAVAILABLE {
			require.NoError(c, err)
			require.Equal(c, wire.NodeMode_NODE_MODE_ACTIVE, progress.Mode)
		}
	})
}
