package sim

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/backup/archive"
	"github.com/driftproof/driftproof/internal/backup/objectstore/storetest"
	"github.com/driftproof/driftproof/internal/backup/restore"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/kvclient/loading"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/wire"
)

const defaultRestoreSeedCount = 12

func TestRestoreSeeds(t *testing.T) {
	totals := runSeeds(t, RunRestoreSeed, listSeeds(*firstSeed, getSeedCount(defaultRestoreSeedCount, 1)))
	if *seedCount == 0 && !isQuickRun() {
		require.NotZero(t, totals["tenant rolled back"], "no seed rolled a tenant back")
	}
}

// storeBackup writes a full backup of tenant ID 1 with keyCount keys, each section in an object of its own.
func storeBackup(c *Cluster, keyCount int) []history.Item {
	return storeBackupAt(c, uint64(c.Now().Timestamp()), keyCount, func(*wire.Item) {})
}

// storeBackupAt passes each of the tenant's items to modify first.
func storeBackupAt(c *Cluster, at uint64, keyCount int, modify func(*wire.Item)) (content []history.Item) {
	source := c.ObjectStore.GetArchive()
	var sections []*wire.Section
	upload := func(items ...*wire.Item) {
		object := source.NewObjectWriter(2, 0, uint64(len(sections)))
		for _, item := range items {
			object.Add(item)
		}
		uploaded, err := object.Upload(context.Background())
		require.NoError(c, err)
		sections = append(sections, uploaded...)
	}
	upload(&wire.Item{Key: []byte(keyspace.TenantNamePrefix + "acme"), Value: wire.Marshal(&wire.Tenant{Id: 1, Name: "acme"}), Timestamp: 1})
	var items []*wire.Item
	for index := range keyCount {
		item := &wire.Item{TenantId: 1, Key: fmt.Appendf(nil, "%05d", index), Value: fmt.Append(nil, index), Timestamp: 1}
		modify(item)
		content = append(content, history.Item{Key: string(item.Key), Digest: history.ComputeDigest(item.Value)})
		if items = append(items, item); len(items) == 4096 || index == keyCount-1 {
			upload(items...)
			items = nil
		}
	}
	first, err := source.WriteManifest(context.Background(), &wire.Manifest{Number: 1, ClusterId: "source", Until: at - 1, Generations: []*wire.Generation{{FirstNumber: 1}}})
	require.NoError(c, err)
	_, err = source.WriteManifest(context.Background(), &wire.Manifest{
		Number: 2, ClusterId: first.ClusterId, PreviousSha256: first.SHA256, Since: at - 1, Until: at, Full: sections, LastTenantId: 1,
		Generations: []*wire.Generation{{FirstNumber: 1, CompleteNumber: 2, RestorableFrom: at, RestorableUntil: at}},
	})
	require.NoError(c, err)
	return content
}

// failReads lets the nodes read the object whose name has suffix only allowedCount times, until the returned function is called.
func failReads(c *Cluster, suffix string, allowedCount int) (heal func()) {
	c.ObjectStore.Intercept = func(call StoreCall) error {
		if strings.HasPrefix(call.Name, "data/") && strings.HasSuffix(call.Name, suffix) {
			if allowedCount--; allowedCount < 0 {
				return errStoreFault
			}
		}
		return call.Execute()
	}
	return func() { c.ObjectStore.Intercept = nil }
}

func hasWarning(restore kvclient.Restore) bool { return restore.Warning != "" }

func restartController(c *Cluster) {
	_, controller := c.Locate(keyspace.CatalogTenant, "")
	controller.CutPower(1)
	c.Sleep(2 * time.Second)
	controller.Start()
}

func TestRestoreOfAClusterContinuesAfterItsCompletedTasks(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, expected := c.NewClient(), storeBackup(c, 4*4096+100)
		failReads(c, "05", 1) // The verification passes, and the second task fails.
		id := client.StartRestore(kvclient.RestoreOptions{})
		client.WaitForRestore(id, func(restore kvclient.Restore) bool { return hasWarning(restore) && restore.RecordCount > 0 })
		tenants, err := client.session.ListTenants(context.Background())
		require.NoError(c, err)
		require.Empty(c, tenants)
		_, controller := c.Locate(keyspace.CatalogTenant, "")
		controller.CutPower(1)
		failReads(c, "01", 0) // Only the first task reads this.
		restore := client.WaitForRestore(id, nil)
		require.NoError(c, restore.Err)
		require.EqualValues(c, len(expected), restore.RecordCount)
		tenant := kvclient.TenantInfo{ID: 1, Name: "acme"}
		require.Equal(c, expected, client.listContent(tenant))
		client.deleteUnrecordedTenant(tenant)
	})
}

func TestRollbackOutlastsTheRetentionAndItsController(t *testing.T) {
	runScenario(t, Config{Retention: time.Second}, func(c *Cluster) {
		client, expected, tenant := c.NewClient(), storeBackup(c, 3), kvclient.TenantInfo{ID: 1, Name: "acme"}
		require.NoError(c, client.WaitForRestore(client.StartRestore(kvclient.RestoreOptions{}), nil).Err)
		put := func(key string) {
			_, err := client.session.PinTenant(tenant).Write(context.Background(), kvclient.Write{Key: []byte(key), Value: []byte("client")})
			require.NoError(c, err)
		}
		put("00000")
		put("added")
		heal := failReads(c, "01", 1)
		id := client.StartRestore(kvclient.RestoreOptions{Tenant: tenant.Name, IsInPlace: true})
		client.WaitForRestore(id, hasWarning)
		for range 10 {
			put("00001")
			c.Sleep(time.Second)
		}
		restartController(c)
		heal()
		require.NoError(c, client.WaitForRestore(id, nil).Err, "the rollback did not succeed")
		expected[1].Digest = history.ComputeDigest([]byte("client"))
		require.Equal(c, expected, client.listContent(tenant))
		client.deleteUnrecordedTenant(tenant)
	})
}

func TestCanceledRestoreOfATenantLeavesNoData(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client := c.NewClient()
		storeBackup(c, 3)
		failReads(c, "01", 1)
		id := client.StartRestore(kvclient.RestoreOptions{Tenant: "acme"})
		reservedID := client.WaitForRestore(id, hasWarning).TenantID
		_, err := client.session.StartRestore(context.Background(), kvclient.RestoreOptions{URL: backupURL})
		require.ErrorContains(c, err, "restore 1 is running")
		_, err = client.session.CancelRestore(context.Background(), id)
		require.NoError(c, err)
		restartController(c)
		restore := client.WaitForRestore(id, nil)
		require.Equal(c, "canceled", restore.State)
		require.ErrorContains(c, restore.Err, "No tenant was created")
		c.WaitUntil("the reserved ID is fenced", func() bool {
			return client.Do(&wire.Request{Operation: wire.Operation_OPERATION_GET, TenantId: uint64(reservedID), Key: []byte("00000")}).Code == wire.Code_CODE_TENANT_NOT_FOUND
		})
	})
}

func TestRestoreRepeatsEachReadOfItsPlan(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, expected, attemptCounts := c.NewClient(), storeBackup(c, 3), map[string]int{}
		c.ObjectStore.Intercept = func(call StoreCall) error {
			switch attemptCounts[call.Name]++; {
			case call.Name == archive.MakeManifestName(1) && attemptCounts[call.Name] == 1:
				return call.Sleep(time.Hour)
			case call.Operation == storetest.Open && attemptCounts[call.Name] <= 2:
				return errStoreFault
			}
			return call.Execute()
		}
		require.NoError(c, client.WaitForRestore(client.StartRestore(kvclient.RestoreOptions{}), nil).Err)
		client.requireRestoredContent(expected)
	})
}

// requireRestoredContent checks and deletes the tenant of storeBackup.
func (c *Client) requireRestoredContent(expected []history.Item) {
	tenant := kvclient.TenantInfo{ID: 1, Name: "acme"}
	require.Equal(c.cluster, expected, c.listContent(tenant))
	c.deleteUnrecordedTenant(tenant)
}

func TestOtherNodesRestoreForThoseWithoutTheStore(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, expected := c.NewClient(), storeBackup(c, 4*4096+100)
		client.MustLead(keyspace.CatalogTenant, "", c.Nodes[2])
		c.ObjectStore.Open = func(node *Node, opened *archive.Archive) {
			if node != c.Nodes[2] {
				opened.Store = &storetest.Memory{}
			}
		}
		require.NoError(c, client.WaitForRestore(client.StartRestore(kvclient.RestoreOptions{}), nil).Err)
		client.requireRestoredContent(expected)
	})
}

// startRollbackScenario restores the tenant of storeBackup, and overwrites its key "00000".
func startRollbackScenario(c *Cluster) (client *Client, backedUp []history.Item, put func(key string)) {
	client, backedUp = c.NewClient(), storeBackup(c, 3)
	require.NoError(c, client.WaitForRestore(client.StartRestore(kvclient.RestoreOptions{}), nil).Err)
	put = func(key string) {
		// A new client has no session, so only the shard's own timestamps order the write.
		_, err := c.NewClient().session.PinTenant(kvclient.TenantInfo{ID: 1}).Write(context.Background(), kvclient.Write{Key: []byte(key), Value: []byte("client")})
		require.NoError(c, err)
	}
	put("00000")
	return client, backedUp, put
}

// sendLateRollbackWrite is the request of a task that has outlived its rollback.
func (c *Client) sendLateRollbackWrite(startedAt hlc.Timestamp) error {
	return c.session.PinTenant(kvclient.TenantInfo{ID: 1}).WriteBulk(router.WithFirstAttempt(context.Background(), startedAt),
		[]kvclient.Write{{Key: []byte("00002"), Value: []byte("late"), IdempotencyKey: "late", SkipsChangedKey: true}}).Err
}

func TestCanceledRollbackWritesNothingMore(t *testing.T) {
	runScenario(t, Config{Retention: time.Minute}, func(c *Cluster) {
		client, expected, _ := startRollbackScenario(c)
		failReads(c, "01", 1)
		id := client.StartRestore(kvclient.RestoreOptions{Tenant: "acme", IsInPlace: true})
		client.WaitForRestore(id, hasWarning)
		_, err := client.session.CancelRestore(context.Background(), id)
		require.NoError(c, err)
		restore := client.WaitForRestore(id, nil)
		require.Equal(c, "canceled", restore.State)
		require.ErrorContains(c, client.sendLateRollbackWrite(restore.StartedAt), "a rollback of tenant")
		expected[0].Digest = history.ComputeDigest([]byte("client"))
		client.requireRestoredContent(expected)
	})
}

func TestRollbackEndsTheWritesOfAKilledOne(t *testing.T) {
	runScenario(t, Config{Retention: time.Minute}, func(c *Cluster) {
		client, expected, _ := startRollbackScenario(c)
		require.NoError(c, client.session.ObserveTenant(context.Background(), 1))
		killedStartedAt := client.session.Timestamp()
		id := client.StartRestore(kvclient.RestoreOptions{Tenant: "acme", IsInPlace: true})
		require.ErrorContains(c, client.sendLateRollbackWrite(killedStartedAt), "a rollback of tenant")
		require.NoError(c, client.WaitForRestore(id, nil).Err)
		client.requireRestoredContent(expected)
	})
}

// A rollback from a directory is running, and the request's URL or timestamp is mistyped.
func TestRefusedRollbackDoesNotEndARunningOne(t *testing.T) {
	for name, test := range map[string]struct {
		at            kvclient.OptionalTimestamp
		hasEmptyStore bool
		expectedError string
	}{
		"no_backup":       {hasEmptyStore: true, expectedError: archive.ErrNoBackup.Error()},
		"early_timestamp": {at: kvclient.Explicit(1), expectedError: archive.ErrNotRestorable.Error()},
		"late_timestamp":  {at: kvclient.Explicit(1 << 61), expectedError: archive.ErrNotRestorable.Error()},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, Config{Retention: time.Minute}, func(c *Cluster) {
				client, expected, _ := startRollbackScenario(c)
				require.NoError(c, client.session.ObserveTenant(context.Background(), 1))
				runningStartedAt := client.session.Timestamp()
				if test.hasEmptyStore {
					c.ObjectStore.Open = func(_ *Node, opened *archive.Archive) { opened.Store = &storetest.Memory{} }
				}
				restore := client.WaitForRestore(client.StartRestore(kvclient.RestoreOptions{Tenant: "acme", IsInPlace: true, At: test.at}), nil)
				require.ErrorContains(c, restore.Err, test.expectedError)
				require.NoError(c, client.sendLateRollbackWrite(runningStartedAt))
				expected[0].Digest, expected[2].Digest = history.ComputeDigest([]byte("client")), history.ComputeDigest([]byte("late"))
				client.requireRestoredContent(expected)
			})
		})
	}
}

func TestRollbackStartsWithinItsRequestWhileTheStoreHangs(t *testing.T) {
	runScenario(t, Config{Retention: time.Minute}, func(c *Cluster) {
		client, expected, put := startRollbackScenario(c)
		recoveryTime := c.now + 3*wire.DefaultTimeout
		c.ObjectStore.Intercept = func(call StoreCall) error {
			if err := call.Sleep(max(0, recoveryTime-c.now)); err != nil {
				return err
			}
			return call.Execute()
		}
		id := client.StartRestore(kvclient.RestoreOptions{Tenant: "acme", IsInPlace: true})
		require.Greater(c, recoveryTime-c.now, 2*wire.DefaultTimeout, "the request waited for the store")
		put("00001")
		require.NoError(c, client.WaitForRestore(id, nil).Err)
		expected[1].Digest = history.ComputeDigest([]byte("client"))
		client.requireRestoredContent(expected)
	})
}

func TestRollbackKeepsAWriteThatFollowsItsStartOnASlowClock(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, expected, put := startRollbackScenario(c)
		client.MustLead(keyspace.CatalogTenant, "", c.Nodes[0])
		client.MustLead(1, "00001", c.Nodes[1])
		skewClocks(c, c.Nodes[0])
		c.ObjectStore.Latency = time.Second
		id := client.StartRestore(kvclient.RestoreOptions{Tenant: "acme", IsInPlace: true})
		put("00001")
		require.NoError(c, client.WaitForRestore(id, nil).Err)
		expected[1].Digest = history.ComputeDigest([]byte("client"))
		client.requireRestoredContent(expected)
	})
}

func TestEveryRestoreJudgesExpiriesByTheWallClocks(t *testing.T) {
	runScenario(t, Config{CommonClockError: time.Hour}, func(c *Cluster) {
		client, now := c.NewClient(), c.Now().Timestamp()
		expected := storeBackupAt(c, uint64(now.Add(time.Hour)), 2, func(item *wire.Item) {
			if item.ExpiresAt = uint64(now.Add(30 * time.Minute)); string(item.Key) == "00001" {
				item.ExpiresAt = uint64(now.Add(-time.Second))
			}
		})[:1]
		for _, options := range []kvclient.RestoreOptions{{}, {Tenant: "acme", IsInPlace: true}, {Tenant: "acme", NewName: "copy"}} {
			restore := client.WaitForRestore(client.StartRestore(options), nil)
			require.NoError(c, restore.Err)
			tenant := kvclient.TenantInfo{ID: max(restore.TenantID, 1), Name: options.NewName}
			require.Equal(c, expected, client.listContent(tenant), "%+v", options)
			require.LessOrEqual(c, restore.RecordCount, uint64(1), "an expired key was written")
			if tenant.Name != "" {
				client.deleteUnrecordedTenant(tenant)
			}
		}
		client.requireRestoredContent(expected)
	})
}

func TestVerificationCoversEveryGenerationAndDeletedTenants(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		s := startBackupScenario(c, kvclient.BackupConfig{Keep: 5 * time.Second})
		verify := func() error {
			return s.client.WaitForRestore(s.client.StartRestore(kvclient.RestoreOptions{IsVerifyOnly: true}), nil).Err
		}
		deleted := s.client.MustCreateTenant("deleted")
		s.client.WaitUntilRestorable(s.client.MustPut(s.tenant, "key").Timestamp)
		s.client.WaitUntilRestorable(s.client.MustPut(deleted, "key").Timestamp)
		changes := s.readLatest().Changes
		require.Len(c, changes, 1)
		require.True(c, s.client.DeleteTenant(deleted).IsServed())
		c.WaitUntil("a second generation is complete", func() bool {
			generations := s.readLatest().Generations
			return len(generations) == 2 && generations[1].CompleteNumber != 0
		})
		require.NoError(c, verify())
		c.ObjectStore.Damage(changes[0].ObjectName, func([]byte) []byte { return nil })
		require.ErrorContains(c, verify(), changes[0].ObjectName)

		// Pruning overtakes this verification, and the damage has then left the window.
		c.ObjectStore.Intercept = func(call StoreCall) error {
			if call.Operation == storetest.Open && call.Name == changes[0].ObjectName {
				_ = call.Sleep(7 * time.Second)
			}
			return call.Execute()
		}
		require.NoError(c, verify())
	})
}

// The other rollback starts between this one's first fence and its start, so it could write above that start.
func TestRollbackYieldsToOneThatStartsAtTheSameTime(t *testing.T) {
	checkRollbackYields(t, false)
}

func TestRollbackYieldsToOneWithTheSameStartTimestamp(t *testing.T) {
	checkRollbackYields(t, true)
}

// The controller fails after it has held the tenant, so its successor must know the first fence.
func TestResumedRollbackYieldsToOneThatStartedAtTheSameTime(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, expected, _ := startRollbackScenario(c)
		ctx, runner := context.Background(), restore.Node{Runtime: &c.driver, Logger: slog.New(slog.DiscardHandler)}
		source := &restore.Source{Plan: archive.Plan{ClusterID: "source"}, Catalog: archive.Catalog{Tenants: []*wire.Tenant{{Id: 1, Name: "acme"}}}}
		var first *restore.Run
		var saved *wire.RestoreProgress
		config := restore.Config{
			Target: loading.Target{Caller: runner, Session: client.session, Runtime: &c.driver}, Options: &wire.RestoreOptions{Tenant: "acme", InPlace: true},
			Save: func(context.Context) error {
				saved = first.GetProgress()
				return nil
			},
			Hold: func(context.Context, keyspace.TenantID) (hlc.Timestamp, error) {
				return 0, wire.Errorf(wire.Code_CODE_CONDITION_FAILED, "deposed")
			},
		}
		first = restore.NewRun(config, nil)
		require.ErrorContains(c, first.Restore(ctx, source), "deposed")
		start := client.session.Timestamp() + 1
		_, err := client.session.FenceRollbacks(ctx, 1, 7, start)
		require.NoError(c, err)

		saved.TenantId = 1
		config.Hold = func(context.Context, keyspace.TenantID) (hlc.Timestamp, error) { return start, nil }
		require.ErrorContains(c, restore.NewRun(config, saved).Restore(ctx, source), "has started at the same time")
		expected[0].Digest = history.ComputeDigest([]byte("client"))
		client.requireRestoredContent(expected)
	})
}

func checkRollbackYields(t *testing.T, hasSameStart bool) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, expected, _ := startRollbackScenario(c)
		ctx, runner := context.Background(), restore.Node{Runtime: &c.driver, Logger: slog.New(slog.DiscardHandler)}
		err := restore.NewRun(restore.Config{
			Target: loading.Target{Caller: runner, Session: client.session, Runtime: &c.driver}, Options: &wire.RestoreOptions{Tenant: "acme", InPlace: true},
			Hold: func(context.Context, keyspace.TenantID) (hlc.Timestamp, error) {
				otherStart := client.session.Timestamp() + 1
				_, err := client.session.FenceRollbacks(ctx, 1, 7, otherStart)
				if hasSameStart {
					return otherStart, err
				}
				return client.session.Timestamp(), err
			},
		}, nil).Restore(ctx, &restore.Source{Plan: archive.Plan{ClusterID: "source"}, Catalog: archive.Catalog{Tenants: []*wire.Tenant{{Id: 1, Name: "acme"}}}})
		require.ErrorContains(c, err, "has started at the same time")
		expected[0].Digest = history.ComputeDigest([]byte("client"))
		client.requireRestoredContent(expected)
	})
}

func TestIncompleteRestoreIsNeitherBackedUpNorReconfigured(t *testing.T) {
	runScenario(t, Config{Retention: time.Minute}, func(c *Cluster) {
		client, ctx := c.NewClient(), context.Background()
		require.NoError(c, client.StartBackup(kvclient.BackupConfig{FlushInterval: testFlushInterval}))
		client.WaitUntilRestorable(1)
		require.NoError(c, client.session.CommitRestoreStep(ctx, &wire.RestoreRequest{RunId: []byte("run"), BackupTimestamp: 1}))
		during := client.session.Timestamp()
		c.Sleep(3 * time.Second)
		require.Contains(c, client.GetBackupStatus().Error, "incomplete restore")
		require.ErrorContains(c, client.StartBackup(kvclient.BackupConfig{}), "incomplete restore")
		change := &wire.ChangeSettingsRequest{Change: &wire.ChangeSettingsRequest_RetentionNs{RetentionNs: int64(time.Hour)}}
		require.ErrorContains(c, client.session.ChangeSettings(ctx, change), "during a restore")

		require.NoError(c, client.session.CommitRestoreStep(ctx, &wire.RestoreRequest{RunId: []byte("run"), Step: 1, IsLast: true}))
		client.WaitUntilRestorable(client.session.Timestamp())
		_, err := c.ReadBackup(during)
		require.ErrorIs(c, err, archive.ErrNotRestorable)
	})
}
