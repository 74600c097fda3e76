package sim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/backup/objectstore/storetest"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/wire"
)

// writeBacklog writes the changes of four objects to one shard, and returns the first timestamp and the last.
func (s *backupScenario) writeBacklog() []hlc.Timestamp {
	var timestamps []hlc.Timestamp
	for index := range 24 {
		written := s.client.Write(s.tenant, fmt.Sprint("backlog", index), Write{PaddingBytes: 1200 << 10})
		require.True(s, written.IsServed())
		timestamps = append(timestamps, written.Timestamp)
	}
	return []hlc.Timestamp{slices.Min(timestamps), slices.Max(timestamps)}
}

// delayObjects makes the upload of each data object take getDelay.
func (s *backupScenario) delayObjects(getDelay func() time.Duration) {
	s.ObjectStore.Intercept = func(call StoreCall) error {
		if call.Operation == storetest.Create && strings.HasPrefix(call.Name, "data/") {
			if err := call.Sleep(getDelay()); err != nil {
				return err
			}
		}
		return call.Execute()
	}
}

func TestOutageJustBelowMaxLagLeavesNoGapAfterASlowCatchUp(t *testing.T) {
	const maxLag = 30 * time.Second
	runScenario(t, Config{SegmentBytes: 1 << 20}, func(c *Cluster) {
		s := startBackupScenario(c, kvclient.BackupConfig{MaxLag: maxLag})
		s.failCreations("")
		returnsAt := c.now + maxLag - 100*time.Millisecond
		timestamps := s.writeBacklog()
		c.Sleep(returnsAt - c.now)
		objectCount := 0
		s.delayObjects(func() time.Duration {
			objectCount++
			return time.Duration(min(objectCount-1, 1)) * 9 * time.Second
		})
		s.requireOneWindow(timestamps)
	})
}

func TestCatchUpContinuesAfterEachChangeOfTheController(t *testing.T) {
	runScenario(t, Config{SegmentBytes: 1 << 20}, func(c *Cluster) {
		s := startBackupScenario(c, kvclient.BackupConfig{})
		s.failCreations("")
		timestamps := s.writeBacklog()
		s.delayObjects(func() time.Duration { return 3 * time.Second })
		for index := range 8 {
			s.client.MustLead(keyspace.CatalogTenant, "", c.Nodes[1+index%2])
			c.Sleep(6 * time.Second)
		}
		require.GreaterOrEqual(c, hlc.Timestamp(s.readLatest().Until), timestamps[1], "each controller starts the catch-up again")
		s.requireOneWindow(timestamps)
	})
}

func TestUnavailableShardLeavesOtherTenantsRestorable(t *testing.T) {
	const maxLag = 15 * time.Second
	runScenario(t, Config{NodeCount: 6, ShardCount: 16}, func(c *Cluster) {
		client, blocked, leader := createTenantWithKey(c)
		descriptor, _ := c.Locate(blocked.ID, "key")
		stopped := []*Node{leader, c.listFollowers(descriptor, leader)[0]}
		var healthy kvclient.TenantInfo
		for index := 0; healthy.ID == 0; index++ {
			require.Less(c, index, 16, "every tenant needs both stopped nodes")
			tenant := client.OpenTenant(fmt.Sprint("healthy", index))
			descriptor, leader := c.Locate(tenant.ID, "key")
			if voters := append(c.listFollowers(descriptor, leader), leader); !slices.Contains(voters, stopped[0]) || !slices.Contains(voters, stopped[1]) {
				healthy = tenant
			}
		}
		require.NoError(c, client.StartBackup(kvclient.BackupConfig{FlushInterval: testFlushInterval, MaxLag: maxLag}))
		client.WaitUntilRestorable(1)
		for _, node := range stopped {
			node.Kill()
		}
		verify := func(tenant kvclient.TenantInfo, at kvclient.OptionalTimestamp) kvclient.Restore {
			return client.WaitForRestore(client.StartRestore(kvclient.RestoreOptions{Tenant: tenant.Name, At: at, IsVerifyOnly: true}), nil)
		}
		c.Sleep(2 * maxLag)
		at := client.MustPut(healthy, "key").Timestamp
		expected := client.listContent(healthy)
		c.Sleep(3 * time.Second)
		require.NoError(c, verify(healthy, kvclient.Explicit(at)).Err, "one shard stops the backup of all tenants")
		require.Greater(c, verify(healthy, kvclient.OptionalTimestamp{}).At, at)
		require.ErrorContains(c, verify(blocked, kvclient.Explicit(at)).Err, "not restorable", "a tenant is restorable without its shard")
		require.Less(c, verify(blocked, kvclient.OptionalTimestamp{}).At, at)
		require.Less(c, client.GetBackupStatus().RestorableUntil, at, "the window has passed an unavailable shard")

		c.Heal()
		client.WaitUntilRestorable(client.MustPut(healthy, "key").Timestamp)
		restore := client.WaitForRestore(client.StartRestore(kvclient.RestoreOptions{Tenant: healthy.Name, NewName: "copy", At: kvclient.Explicit(at)}), nil)
		require.NoError(c, restore.Err)
		restored, err := client.session.GetTenant(context.Background(), "copy")
		require.NoError(c, err)
		require.Equal(c, expected, client.listContent(restored))
		client.deleteUnrecordedTenant(restored)
	})
}

func TestStoreOutageFillsNoQuota(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		s := startBackupScenario(c, kvclient.BackupConfig{})
		setQuota(s.client, s.tenant, kvclient.LimitChange{StoredBytes: new(uint64(100 * quotaValueBytes))})
		overwriteKey := func(duration time.Duration, failure string) {
			for end := c.now + duration; c.now < end; c.Sleep(500 * time.Millisecond) {
				require.Equal(c, wire.Code_CODE_OK, s.client.Write(s.tenant, "key", Write{PaddingBytes: quotaValueBytes}).Code, failure)
			}
		}
		overwriteKey(80*time.Second, "the steady state exceeds the quota")
		s.failCreations("")
		overwriteKey(80*time.Second, "the versions that the backup holds fill the quota")
		c.ObjectStore.Intercept = nil
		overwriteKey(20*time.Second, "the versions that the backup has released fill the quota")
	})
}
