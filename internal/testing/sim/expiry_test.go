package sim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/testing/knownissue"
	"github.com/driftproof/driftproof/internal/wire"
)

const maxExpiryDelay = 2 * time.Second

// putWithTTL returns the true time before which key must not expire.
func putWithTTL(client *Client, tenant kvclient.TenantInfo, key string, ttl time.Duration) history.Time {
	put := client.Write(tenant, key, Write{TTL: ttl})
	require.True(client.cluster, put.IsServed(), put)
	return put.Invoked.Add(ttl)
}

// requireTimelyExpiry reads key until it is absent, which must be from expiry on and within maxDelay. Unlike the checker, it tolerates no clock offset.
func requireTimelyExpiry(c *Cluster, tenant kvclient.TenantInfo, key string, expiry history.Time, maxDelay time.Duration) {
	for client := c.NewClient(); ; c.Sleep(20 * time.Millisecond) {
		get := client.Get(tenant, key, Read{})
		if get.Code == wire.Code_CODE_KEY_NOT_FOUND {
			require.GreaterOrEqual(c, time.Duration(get.Returned-expiry), time.Duration(0), "key %q has expired early", key)
			return
		}
		require.Less(c, time.Duration(get.Invoked-expiry), maxDelay, "key %q has not expired", key)
	}
}

func TestWrongClocksAndTimestampsExpireNothingEarly(t *testing.T) {
	const ttl, clockError = 5 * time.Second, 700 * time.Millisecond
	type fault func(c *Cluster, tenant kvclient.TenantInfo, leader *Node)
	for name, test := range map[string]struct {
		before, after fault
		// commonError is Config.CommonClockError.
		commonError time.Duration
	}{
		"fast leader": {after: func(_ *Cluster, _ kvclient.TenantInfo, leader *Node) { leader.SetClockOffset(clockError) }},
		"fast leader and a dead follower": {after: func(c *Cluster, _ kvclient.TenantInfo, leader *Node) {
			listOthers(c, leader)[0].Kill()
			leader.SetClockOffset(clockError)
		}},
		"slow leader at the put": {
			before: func(_ *Cluster, _ kvclient.TenantInfo, leader *Node) { leader.SetClockOffset(-clockError) },
			after:  func(_ *Cluster, _ kvclient.TenantInfo, leader *Node) { leader.SetClockOffset(0) },
		},
		"step of the leader": {after: func(_ *Cluster, _ kvclient.TenantInfo, leader *Node) { leader.SetClockOffset(time.Hour) }},
		"step of one follower": {after: func(c *Cluster, _ kvclient.TenantInfo, leader *Node) {
			listOthers(c, leader)[0].SetClockOffset(time.Hour)
		}},
		"step of all clocks": {commonError: time.Hour, after: func(c *Cluster, _ kvclient.TenantInfo, _ *Node) { setClockOffsets(c.Nodes, time.Hour) }},
		"future session timestamps": {after: func(c *Cluster, tenant kvclient.TenantInfo, _ *Node) {
			c.Go(func() {
				for client, end := c.NewClient(), c.now+ttl; c.now < end; c.Sleep(50 * time.Millisecond) {
					client.ResetSession(c.Now().Add(clockError).Timestamp())
					client.MustPut(tenant, "other")
				}
			})
		}},
		"failover": {after: func(c *Cluster, _ kvclient.TenantInfo, leader *Node) {
			leader.SetClockOffset(clockError)
			c.Sleep(ttl - time.Second)
			leader.Kill()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, Config{CommonClockError: max(test.commonError, clockError)}, func(c *Cluster) {
				client, tenant, leader := createTenantWithKey(c)
				if test.before != nil {
					test.before(c, tenant, leader)
					c.Sleep(3 * time.Second)
				}
				relative := putWithTTL(client, tenant, "relative", ttl)
				absolute := relative.Add(time.Second) / history.Time(time.Millisecond) * history.Time(time.Millisecond)
				require.True(c, client.Write(tenant, "absolute", Write{ExpiresAt: absolute.Timestamp()}).IsServed())
				test.after(c, tenant, leader)
				requireTimelyExpiry(c, tenant, "relative", relative, maxExpiryDelay)
				requireTimelyExpiry(c, tenant, "absolute", absolute, maxExpiryDelay)
			})
		})
	}
}

func TestOverwriteThatRacesWithAnExpirySurvives(t *testing.T) {
	const keyCount = 40
	for _, cacheBytes := range []int64{0, 1 << 20} {
		t.Run(fmt.Sprint("cache of ", cacheBytes), func(t *testing.T) {
			runScenario(t, Config{SyncLatency: 30 * time.Millisecond, CacheBytes: cacheBytes}, func(c *Cluster) {
				client, tenant, _ := createTenantWithKey(c)
				expiry, overwrites := c.Now().Add(2*time.Second), make([]*history.Record, keyCount)
				require.True(c, client.Write(tenant, "key", Write{ExpiresAt: expiry.Timestamp()}).IsServed())
				task.RunParallel(&c.driver, keyCount, keyCount, func(index int) {
					writer := client.clone()
					require.True(c, writer.Write(tenant, fmt.Sprint(index), Write{ExpiresAt: expiry.Timestamp()}).IsServed())
					c.Sleep(time.Duration(expiry-c.Now()) + time.Duration(index-5)*8*time.Millisecond)
					overwrites[index] = writer.MustPut(tenant, fmt.Sprint(index))
				})
				c.Sleep(10 * time.Second)
				restartAfterPowerLoss(c)
				c.WaitUntilSettled()
				for index, overwrite := range overwrites {
					require.Equal(c, overwrite.Timestamp, client.Get(tenant, fmt.Sprint(index), Read{}).Version, "an expiry has deleted a later put")
				}
				require.Equal(c, wire.Code_CODE_KEY_NOT_FOUND, client.Get(tenant, "key", Read{}).Code, "an older value has returned")
			})
		})
	}
}

func TestExpirySkipsADeletedTenant(t *testing.T) {
	runScenario(t, Config{Retention: 10 * time.Second}, func(c *Cluster) {
		client, deleted, _ := createTenantWithKey(c)
		kept := client.MustCreateTenant("b")
		putWithTTL(client, deleted, "key", 2*time.Second)
		expiry := putWithTTL(client, kept, "key", 2*time.Second)
		require.True(c, client.DeleteTenant(deleted).IsServed())
		requireTimelyExpiry(c, kept, "key", expiry, maxExpiryDelay)
	})
}

// Slow syncs keep the fence uncommitted while keys of its tenant expire.
func TestExpirySkipsATenantWhoseFenceIsPending(t *testing.T) {
	runScenario(t, Config{Retention: 10 * time.Second}, func(c *Cluster) {
		client, deleted, _ := createTenantWithKey(c)
		for index := range 100 {
			putWithTTL(client, deleted, fmt.Sprint("key-", index), time.Second+time.Duration(index)*30*time.Millisecond)
		}
		c.Sleep(time.Second)
		for _, node := range c.Nodes {
			node.SyncDelay = 150 * time.Millisecond
		}
		require.True(c, client.DeleteTenant(deleted).IsServed())
		c.Sleep(3 * time.Second)
		c.Heal()
	})
}

func TestExpiriesContinueAcrossChangesOfTheirShard(t *testing.T) {
	const ttl = 8 * time.Second
	for name, change := range map[string]func(*Client, kvclient.TenantInfo){
		"split": func(client *Client, tenant kvclient.TenantInfo) { client.MustSplit(tenant.ID, "p") },
		"merge": func(client *Client, tenant kvclient.TenantInfo) { client.MustMerge(tenant.ID, "key", "right") },
		"merge into a shard with expiries": func(client *Client, tenant kvclient.TenantInfo) {
			putWithTTL(client, tenant, "key", time.Hour)
			client.cluster.Sleep(time.Second)
			client.MustMerge(tenant.ID, "key", "right")
		},
		"power loss": func(client *Client, _ kvclient.TenantInfo) { restartAfterPowerLoss(client.cluster) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, Config{}, func(c *Cluster) {
				client, tenant, _ := createTenantWithKey(c)
				client.MustSplit(tenant.ID, "middle")
				expiry := putWithTTL(client, tenant, "right", ttl)
				change(client, tenant)
				requireTimelyExpiry(c, tenant, "right", expiry, maxExpiryDelay)
			})
		})
	}
}

func TestExpiriesWaitWhileAShardIsFrozen(t *testing.T) {
	runScenario(t, Config{EngineLatency: 1500 * time.Millisecond}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		client.MustSplit(tenant.ID, "middle")
		c.WaitUntilSettled()
		var last history.Time
		for index := range 30 {
			last = putWithTTL(client, tenant, fmt.Sprint("right-", index), time.Duration(1+index)*100*time.Millisecond)
		}
		client.MustMerge(tenant.ID, "key", "right")
		requireTimelyExpiry(c, tenant, "right-29", last, time.Duration(max(c.Now()-last, 0))+maxExpiryDelay)
		require.Empty(c, client.Scan(tenant, "middle", "", Read{})[0].Items)
	})
}

func TestExpiriesWaitForSpaceOnExhaustedDisks(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		putWithTTL(client, tenant, "key", 8*time.Second)
		for _, node := range c.Nodes {
			node.SetDiskFull(true)
		}
		c.WaitUntil("a delete is refused", func() bool {
			return client.Write(tenant, "other", Write{IsDelete: true}).Code == wire.Code_CODE_DISK_FULL
		})
		c.Sleep(10 * time.Second)
		require.Equal(c, wire.Code_CODE_OK, client.Get(tenant, "key", Read{}).Code, "an expiry was written to exhausted disks")
		c.Heal()
		requireTimelyExpiry(c, tenant, "key", c.Now(), 5*time.Second)
	})
}

func TestRebuiltShardExpiresItsKeys(t *testing.T) {
	runScenario(t, rebuildConfig, func(c *Cluster) {
		f := newSplitFixture(c)
		putWithTTL(f.client, f.tenant, "right", 2*time.Second)
		f.killAndRebuild(f.leader, f.lagging)
		c.WaitUntil("the key expires", func() bool { return f.client.Get(f.tenant, "right", Read{}).Code == wire.Code_CODE_KEY_NOT_FOUND })
	})
}

func TestRepeatedPutKeepsItsFirstExpiry(t *testing.T) {
	runScenario(t, Config{Retention: 30 * time.Second}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		write := Write{TTL: 4 * time.Second, IdempotencyID: c.NewIdempotencyID()}
		first := client.Write(tenant, "key", write)
		c.Sleep(3 * time.Second)
		client.ResetSession(first.After)
		require.Equal(c, first.Timestamp, client.Write(tenant, "key", write).Timestamp)
		requireTimelyExpiry(c, tenant, "key", first.Invoked.Add(write.TTL), maxExpiryDelay)
		require.Equal(c, first.Timestamp, client.Write(tenant, "key", write).Timestamp)
		require.Equal(c, wire.Code_CODE_KEY_NOT_FOUND, client.Get(tenant, "key", Read{}).Code, "a repeat has re-created an expired key")

		for _, other := range []Write{{}, {TTL: time.Hour}, {TTL: time.Second}, {ExpiresAt: first.Timestamp}} {
			other.IdempotencyID = write.IdempotencyID
			_, request := client.prepareWrite(tenant, "key", other)
			_, err := client.openTenant(tenant).Write(context.Background(), request)
			require.ErrorContains(c, err, "the idempotency key was already used", "a repeat with another expiry was accepted")
		}
	})
}

func TestRepeatWithATTLIsRefusedAfterAnAbsoluteExpiry(t *testing.T) {
	runScenario(t, Config{Retention: 30 * time.Second}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		write := Write{ExpiresAt: c.Now().Timestamp().Add(time.Hour), IdempotencyID: c.NewIdempotencyID()}
		require.Equal(c, client.Write(tenant, "key", write).Timestamp, client.Write(tenant, "key", write).Timestamp)
		_, request := client.prepareWrite(tenant, "key", Write{TTL: time.Second, IdempotencyID: write.IdempotencyID})
		_, err := client.openTenant(tenant).Write(context.Background(), request)
		require.ErrorContains(c, err, "the idempotency key was already used")
	})
}

func TestDistantExpiryCausesNoEntryBeforeItsTime(t *testing.T) {
	const ttl = 11 * time.Minute
	runScenario(t, Config{FlushInterval: time.Minute}, func(c *Cluster) {
		client, tenant, leader := createTenantWithKey(c)
		expiry := putWithTTL(client, tenant, "key", ttl)
		descriptor, _ := c.Locate(tenant.ID, "key")
		readAppliedIndex := func() uint64 {
			shards, err := leader.instance.components.Engine.LoadShards()
			require.NoError(c, err)
			return shards[slices.IndexFunc(shards, func(stored mvcc.StoredShard) bool { return stored.State.Shard.ID() == descriptor.ID() })].State.AppliedIndex
		}
		c.Sleep(time.Minute)
		before := readAppliedIndex()
		c.Sleep(time.Duration(expiry-c.Now()) - time.Second)
		require.Equal(c, before, readAppliedIndex())
		c.Sleep(time.Second + maxExpiryDelay/2)
		require.Greater(c, readAppliedIndex(), before, "an idle leader has missed an expiry")
		requireTimelyExpiry(c, tenant, "key", expiry, 0)
		stats := leader.instance.components.Store.Stats()
		require.EqualValues(c, 1, stats.ExpiredKeys)
		require.InDelta(c, 200, stats.ExpiryDelayMilliseconds, 200)
	})
}

// The keys take twice the memory of a leader's schedule, and stay out of the history.
func TestBacklogOfExpiriesDelaysNoOtherShard(t *testing.T) {
	const keyCount = 2000
	runScenario(t, Config{SegmentBytes: 4 << 20}, func(c *Cluster) {
		client, tenant, leader := createTenantWithKey(c)
		client.MustSplit(tenant.ID, "middle")
		client.MustLead(tenant.ID, "right", leader)
		expiry, handle := c.Now().Add(5*time.Second)/history.Time(time.Millisecond)*history.Time(time.Millisecond), client.openTenant(tenant)
		var writes []kvclient.Write
		for index := range keyCount {
			writes = append(writes, kvclient.Write{
				Key: fmt.Appendf(nil, "right-%d-%s", index, strings.Repeat("k", 4000)), Expiry: kvclient.Expiry{At: kvclient.Explicit(expiry.Timestamp())},
			})
		}
		for batch := range slices.Chunk(writes, 100) {
			require.Zero(c, handle.WriteBulk(context.Background(), batch))
		}
		later := expiry.Add(300 * time.Millisecond)
		require.True(c, client.Write(tenant, "key", Write{ExpiresAt: later.Timestamp()}).IsServed())
		hasKeys := func() bool {
			page, err := handle.ScanPage(context.Background(), kvclient.ScanQuery{Prefix: []byte("right"), Limit: 1}, kvclient.ReadOptions{})
			return err != nil || len(page.Items) > 0 || page.NextPageToken != ""
		}
		requireTimelyExpiry(c, tenant, "key", later, 500*time.Millisecond)
		require.True(c, hasKeys(), "the backlog was too short to compete")
		c.WaitUntil("all keys expire", func() bool { return !hasKeys() })
	})
}

func TestTTLDoesNotGrowByTheLeadOfTheTimestamps(t *testing.T) {
	const lead = 20 * time.Second
	runScenarioWithSeeds(t, 1, Config{CommonClockError: lead}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		for _, offset := range []time.Duration{lead, 0} {
			setClockOffsets(c.Nodes, offset)
			restartAfterPowerLoss(c)
			client.MustPut(tenant, "key")
		}
		c.Sleep(80 * time.Second)
		handle, key := client.openTenant(tenant), []byte("unrecorded")
		version, err := handle.Write(context.Background(), kvclient.Write{Key: key, Expiry: kvclient.Expiry{TTL: time.Second, HasTTL: true}})
		require.NoError(c, err)
		require.Greater(c, version.Sub(c.Now().Timestamp()), 2*maxExpiryDelay)
		c.Sleep(time.Second + maxExpiryDelay)
		_, err = handle.Get(context.Background(), key, kvclient.ReadOptions{})
		require.Equal(knownissue.ExpectFailure(t), wire.Code_CODE_KEY_NOT_FOUND, wire.CodeOf(err))
		c.Sleep(lead)
	})
}
