package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/storage/diskspace"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
	"github.com/driftproof/driftproof/internal/testing/knownissue"
	"github.com/driftproof/driftproof/internal/wire"
)

// putUntil requires that every put succeeds, and reports whether isDone held within timeout.
func putUntil(client *Client, tenant kvclient.TenantInfo, timeout time.Duration, isDone func() bool) bool {
	c := client.cluster
	for deadline := c.now + timeout; c.now < deadline; c.Sleep(100 * time.Millisecond) {
		result := client.Write(tenant, fmt.Sprint("key", c.now%7), Write{PaddingBytes: 1 << 10})
		require.True(c, result.IsServed(), "a put got %v", result.Code)
		if isDone() {
			return true
		}
	}
	return false
}

func isNever() bool { return false }

// findMember returns node's replica in the shard of "key", according to the shard's leader.
func findMember(node *Node, tenant kvclient.TenantInfo) *wire.Replica {
	descriptor, _ := node.cluster.Locate(tenant.ID, "key")
	return descriptor.FindByNode(node.id)
}

func TestLeaderWithAFullDiskTransfersLeadershipWithoutRefusingAPut(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, full := createTenantWithKey(c)
		full.SetDiskFull(true)
		putUntil(client, tenant, 3*time.Second, isNever)
		_, leader := c.Locate(tenant.ID, "key")
		require.NotEqual(c, full.id, leader.id)
	})
}

func TestPutsAreRefusedOnceTheMajorityNeedsAFullNode(t *testing.T) {
	for name, injectFault := range map[string]func(*Node) (undo func()){
		"down": func(node *Node) func() { node.Kill(); return node.Start },
		"full": func(node *Node) func() { return reportFreeSpace(node, 6<<20, 10<<20) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, retainingConfig, func(c *Cluster) {
				client, tenant, _ := createTenantWithKey(c)
				client.MustLead(tenant.ID, "key", c.Nodes[0])
				defer reportFreeSpace(c.Nodes[2], 6<<20, 10<<20)()
				putUntil(client, tenant, 5*time.Second, isNever)
				defer injectFault(c.Nodes[1])()
				waitForDeleteCommit(client, tenant)
				c.Sleep(time.Minute)
				require.Equal(c, wire.Code_CODE_DISK_FULL, client.Write(tenant, "key", Write{}).Code)
				require.True(c, findMember(c.Nodes[2], tenant).IsVoter(), "a voter that the majority needs was removed")
				require.True(c, isKeyRemovedWithin(c.Nodes[2], tenant, "key", time.Minute))
			})
		})
	}
}

// countVoters returns the voters of the shard of "key" before and after a change in progress, or 3 while it has no leader.
func countVoters(c *Cluster, tenant kvclient.TenantInfo) int {
	descriptor, _ := c.Locate(tenant.ID, "key")
	if descriptor == nil {
		return 3
	}
	return len(slices.DeleteFunc(slices.Clone(descriptor.Replicas), func(member *wire.Replica) bool { return !member.IsLastingVoter() }))
}

func TestPausedVoterIsReplacedOnlyWithoutLosingAZone(t *testing.T) {
	for name, test := range map[string]struct {
		nodeCount, zoneCount int
		isReplaced           bool
	}{
		"no other node":       {3, 3, false},
		"only in other zones": {5, 3, false},
		"a node in its zone":  {6, 3, true},
		"an unused zone":      {4, 4, true},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, Config{NodeCount: test.nodeCount, ZoneCount: test.zoneCount}, func(c *Cluster) {
				client, tenant, full := createTenantWithKey(c)
				if test.nodeCount == 5 {
					full = c.Nodes[2]
				}
				require.True(c, findMember(full, tenant).IsVoter())
				full.SetDiskFull(true)
				isRemoved := func() bool {
					require.Equal(c, 3, countVoters(c, tenant))
					return findMember(full, tenant) == nil && countStoredVersions(full, tenant, "key") == 0
				}
				require.False(c, putUntil(client, tenant, 10*time.Second, isRemoved))
				require.Equal(c, test.isReplaced, putUntil(client, tenant, 30*time.Second, isRemoved))
			})
		})
	}
}

func TestPowerLossDuringTheReplacementOfAPausedVoterLosesNothing(t *testing.T) {
	for _, role := range []wire.Role{wire.Role_ROLE_OUTGOING, wire.Role_ROLE_DEPARTING} {
		t.Run(role.String(), func(t *testing.T) {
			runScenario(t, Config{NodeCount: 4, ZoneCount: 4, NetworkLatency: 10 * time.Millisecond}, func(c *Cluster) {
				client, tenant, full := createTenantWithKey(c)
				full.SetDiskFull(true)
				putUntil(client, tenant, 10*time.Second, isNever)
				for deadline := c.now + 20*time.Second; findMember(full, tenant).GetRole() != role; c.Sleep(time.Millisecond) {
					require.Less(c, c.now, deadline, "the replica never became %v", role)
				}
				restartAfterPowerLoss(c)
				c.WaitUntil("puts resume", func() bool { return client.Write(tenant, "key", Write{}).IsServed() })
			})
		})
	}
}

func countPrunedReplicas(node *Node) (count int) {
	if node.IsOpen() {
		shards, err := node.instance.components.Engine.LoadShards()
		require.NoError(node.cluster, err)
		count = len(slices.DeleteFunc(shards, func(stored mvcc.StoredShard) bool { return !stored.State.IsPruned }))
	}
	return count
}

// pruneFollower returns once c.Nodes[2], which is below the floor of replication, has pruned "deleted" and kept "key".
func pruneFollower(c *Cluster) (client *Client, tenant kvclient.TenantInfo, written hlc.Timestamp, restoreFreeSpace func()) {
	client, tenant, _ = createTenantWithKey(c)
	client.MustLead(tenant.ID, "key", c.Nodes[0])
	written = client.Write(tenant, "deleted", Write{}).Timestamp
	waitForStoredVersions(c, tenant, "deleted", 1)
	restoreFreeSpace = reportFreeSpace(c.Nodes[2], 6<<20, 10<<20)
	client.MustPut(tenant, "missed")
	require.True(c, client.Write(tenant, "deleted", Write{IsDelete: true}).IsServed())
	require.True(c, isKeyRemovedWithin(c.Nodes[2], tenant, "deleted", time.Minute))
	require.Equal(c, 1, countPrunedReplicas(c.Nodes[2]))
	require.Equal(c, 1, countStoredVersions(c.Nodes[2], tenant, "key"))
	return client, tenant, written, restoreFreeSpace
}

func TestShardWithAFullVoterSurvivesAnotherFailure(t *testing.T) {
	for name, injectFault := range map[string]func(*Node){"kill": (*Node).Kill, "lost disk": func(node *Node) { node.WipeDisk(); node.Start() }} {
		for failedIndex := range 2 {
			t.Run(fmt.Sprint(name, " of node ", failedIndex), func(t *testing.T) {
				runScenario(t, Config{}, func(c *Cluster) {
					client, tenant, _, restoreFreeSpace := pruneFollower(c)
					defer restoreFreeSpace()
					putUntil(client, tenant, 30*time.Second, isNever)
					injectFault(c.Nodes[failedIndex])
					require.True(c, isTrueWithin(c, 10*time.Second, func() bool { return client.Get(tenant, "missed", Read{}).IsServed() }))
					require.True(c, isTrueWithin(c, 10*time.Second, func() bool { return client.Write(tenant, "key", Write{IsDelete: true}).IsServed() }))
					require.Zero(c, countPrunedReplicas(c.Nodes[2]))
				})
			})
		}
	}
}

// The new leader can commit no entry of its term, since the only other voter takes neither the backlog nor a snapshot.
func TestReadsContinueBesideAFullVoterThatHasMissedMoreThanItsFreeSpace(t *testing.T) {
	const freeBytes = 4 << 20
	runScenario(t, retainingConfig, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		client.MustLead(tenant.ID, "key", c.Nodes[0])
		_, removeLimit := limitDiskCapacity(c.Nodes[2], c.Nodes[2].disk.measureUsedBytes()+freeBytes)
		putValues(client, tenant, 2*freeBytes)
		c.Nodes[0].Kill()
		isReadable := func() bool { return client.Get(tenant, "key", Read{}).IsServed() }
		require.True(knownissue.ExpectFailure(t), isTrueWithin(c, 30*time.Second, isReadable))
		removeLimit()
		c.WaitUntil("gets resume once the volume has space", isReadable)
	})
}

func TestPrunedReplicaAnswersNothingUntilItHasASnapshot(t *testing.T) {
	runScenario(t, retainingConfig, func(c *Cluster) {
		client, tenant, written, restoreFreeSpace := pruneFollower(c)
		pruned := c.Nodes[2]
		descriptor, _ := c.Locate(tenant.ID, "key")
		requireRedirect := func() {
			var code wire.Code
			pruned.instance.components.Store.Submit([]*wire.Request{{
				Operation: wire.Operation_OPERATION_CHECKSUM, ShardId: descriptor.ShardId, TenantId: uint64(tenant.ID), At: uint64(written), TimeoutMs: 1000,
			}}, func(response *wire.Response) { code = response.Code })
			c.Sleep(time.Second)
			require.Equal(c, wire.Code_CODE_REDIRECT, code)
		}
		requireRedirect()

		pruned.SetDiskFull(true)
		restoreFreeSpace()
		pruned.CutPower(1)
		pruned.Start()
		c.Sleep(5 * time.Second)
		require.Equal(c, 1, countPrunedReplicas(pruned))
		requireRedirect()

		pruned.SetDiskFull(false)
		require.True(c, isTrueWithin(c, 3*time.Second, func() bool { return countStoredVersions(pruned, tenant, "missed") == 1 }))
		require.Zero(c, countPrunedReplicas(pruned))
		client.MustLead(tenant.ID, "key", pruned)
		client.Scan(tenant, "", "", Read{})
	})
}

func TestFullNodeFreesAnOrphanedSpanWhoseSnapshotDoesNotFit(t *testing.T) {
	runScenario(t, makeTruncatingConfig(3), func(c *Cluster) {
		client, tenant, lagging := isolateFollower(c)
		client.MustSplit(tenant.ID, "j")
		overwriteUntilTruncated(client, tenant)
		c.HealNetwork()
		for deadline := c.now + time.Minute; len(lagging.instance.components.Store.ListOrphanedSpans()) == 0; c.Sleep(100 * time.Microsecond) {
			require.Less(c, c.now, deadline, "the node has installed no snapshot of the left half")
		}
		defer reportFreeSpace(lagging, 6<<20, 10<<20)()
		c.Sleep(5 * time.Second)
		require.Equal(c, 1, countStoredVersions(lagging, tenant, "key"))
		require.True(c, client.Write(tenant, "key", Write{IsDelete: true}).IsServed())
		require.True(c, isKeyRemovedWithin(lagging, tenant, "key", time.Minute))
		require.Len(c, lagging.instance.components.Store.ListOrphanedSpans(), 1)
	})
}

// One disk stays full for long enough that its replicas are pruned. A second one then fills, and at last a node is killed or loses its disk.
func TestSeedsWithAFullDisk(t *testing.T) {
	t.Parallel()
	const duration = 18 * time.Second
	transientFaults := allFaults[:slices.IndexFunc(allFaults, func(fault action[*swarm]) bool { return fault.name == "full disk" })]
	totals := runSeeds(t, func(seed uint64, trace io.Writer) Result {
		config := drawConfig(rand.New(rand.NewPCG(seed, 1)))
		config.NodeCount, config.LogRetention = 3, time.Duration(seed%2)*time.Minute
		return runSwarm(config, seed, trace, func(s *swarm) {
			full := s.drawNode()
			// The node misses the delete of a value that is worth pruning without free space. The watermark passes it before the workers take snapshots.
			for _, write := range []Write{{PaddingBytes: 256 << 10}, {IsDelete: true}} {
				full.SetDiskFull(write.IsDelete)
				s.Sleep(time.Second)
				s.NewClient().Write(s.tenants[0], "large", write)
				s.Sleep(config.Retention + time.Second)
			}
			s.runMixedFaults(duration, nil)
			s.counts["pruned replica"] += uint64(countPrunedReplicas(full))
			s.runMixedFaults(duration, transientFaults)
			listOthers(s.Cluster, full)[0].SetDiskFull(true)
			s.runMixedFaults(maxFaultDuration, transientFaults)
			if failed := drawElement(s.random, listOthers(s.Cluster, full)...); seed%4 == 0 {
				failed.Kill()
			} else {
				failed.WipeDisk()
				failed.Start()
			}
			full.SetDiskFull(s.drawBool(0.5))
			s.runMixedFaults(maxFaultDuration, nil)
			for _, route := range s.ListRoutes() {
				require.GreaterOrEqual(s.Cluster, len(route.Shard.Replicas), 3, "shard %d has lost a voter", route.Shard.ShardId)
			}
		})
	}, listSeeds(*firstSeed, getSeedCount(8, 2)))
	if !isQuickRun() {
		require.Positive(t, totals["pruned replica"])
		require.Positive(t, totals["outcome disk_full"])
	}
}

func TestBriefStallBesideAFullNodeRefusesNoPut(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		client.MustLead(tenant.ID, "key", c.Nodes[0])
		c.Nodes[2].SetDiskFull(true)
		c.Sleep(time.Second)
		for range 2 {
			c.Nodes[1].StallDisk(700 * time.Millisecond)
			putUntil(client, tenant, 4*time.Second, isNever)
		}
	})
}

// The writers offer twice the capacity between two samples of the free space.
func TestPutsOfALeaderDoNotExhaustItsDisk(t *testing.T) {
	const freeBytes, writerCount, putCount = 8 << 20, 16, 16
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, leader := createTenantWithKey(c)
		capacityBytes := leader.disk.measureUsedBytes() + freeBytes
		isExhausted, removeLimit := limitDiskCapacity(leader, capacityBytes)
		defer removeLimit()
		c.Sleep(time.Second)
		servedCount, finishedCount := 0, 0
		for writer := range writerCount {
			c.Go(func() {
				defer func() { finishedCount++ }()
				writerClient := client.clone()
				for index := 0; index < putCount && writerClient.Write(tenant, fmt.Sprint(writer, "/", index), Write{PaddingBytes: 64 << 10}).IsServed(); index++ {
					servedCount++
				}
			})
		}
		c.WaitUntil("the writers finish", func() bool { return finishedCount == writerCount })
		leader.FlushEngine()
		c.Sleep(time.Second)
		require.False(c, isExhausted.Load(), "the node wrote more than its capacity of %d bytes", capacityBytes)
		require.Equal(c, writerCount*putCount, servedCount)
	})
}

// Each delete stores a tombstone, so deletes alone can exhaust a disk.
func TestDeletesDoNotExhaustFullDisks(t *testing.T) {
	for name, fullIndexes := range map[string][]int{"all": {0, 1, 2}, "followers": {1, 2}, "one follower": {2}} {
		t.Run(name, func(t *testing.T) { runDeletesOnFullDisks(t, fullIndexes, false) })
		t.Run(name+" with a snapshot", func(t *testing.T) { runDeletesOnFullDisks(t, fullIndexes, true) })
	}
}

// runDeletesOnFullDisks gives the log the segments of a real node on such a volume. A snapshot keeps the tombstones, which cleanup otherwise removes meanwhile.
func runDeletesOnFullDisks(t *testing.T, fullIndexes []int, hasSnapshot bool) {
	const freeBytes, totalBytes, keyBytes = 4 << 20, 32 << 20, 4000
	runScenario(t, Config{SegmentBytes: int64(diskspace.Usage{TotalBytes: totalBytes}.GetSegmentBytes())}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		client.MustLead(tenant.ID, "key", c.Nodes[0])
		if hasSnapshot {
			snapshot := client.CreateSnapshot(tenant, time.Hour, 0)
			defer func() { require.True(c, client.DeleteSnapshot(tenant, snapshot.SnapshotID).IsServed()) }()
		}
		var checks, restores []func()
		for _, index := range fullIndexes {
			node := c.Nodes[index]
			capacityBytes := node.disk.measureUsedBytes() + freeBytes
			getAvailableBytes := func() uint64 { return capacityBytes - min(capacityBytes, node.disk.measureUsedBytes()) }
			node.disk.getUsage = func() vfs.DiskUsage { return vfs.DiskUsage{TotalBytes: totalBytes, AvailBytes: getAvailableBytes()} }
			checks = append(checks, func() { require.NotZero(c, getAvailableBytes(), "node %d has exhausted its disk", node.id) })
			restores = append(restores, func() { node.disk.getUsage = node.instance.getDiskUsage })
		}
		c.Sleep(5 * time.Second)
		codeCounts := map[wire.Code]int{}
		for range 2 * freeBytes / keyBytes {
			key := make([]byte, keyBytes/2)
			for index := range key {
				key[index] = byte(c.random.Uint32())
			}
			codeCounts[client.Write(tenant, fmt.Sprintf("key%x", key), Write{IsDelete: true}).Code]++
			c.Sleep(10 * time.Millisecond)
			for _, check := range checks {
				check()
			}
		}
		require.Positive(c, codeCounts[wire.Code_CODE_OK])
		require.Equal(c, len(fullIndexes) > 1, codeCounts[wire.Code_CODE_DISK_FULL] > 0, "the deletes got %v", codeCounts)
		for _, restore := range restores {
			restore()
		}
		waitForDeleteCommit(client, tenant)
	})
}
