package sim

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/backup/archive"
	"github.com/driftproof/driftproof/internal/backup/objectstore/storetest"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/wire"
)

const testFlushInterval = 500 * time.Millisecond

// backupScenario has a tenant with "key" in a shard that the first node leads, and "slow" in one of the second, whose clock is behind.
type backupScenario struct {
	*Cluster
	client *Client
	tenant kvclient.TenantInfo
	// from is the start of the first window.
	from hlc.Timestamp
}

func newBackupScenario(c *Cluster) *backupScenario {
	s := &backupScenario{Cluster: c}
	s.client, s.tenant = splitBetweenSkewedLeaders(c)
	c.ObjectStore.Latency = 5 * time.Millisecond
	return s
}

func startBackupScenario(c *Cluster, config kvclient.BackupConfig) *backupScenario {
	s := newBackupScenario(c)
	config.FlushInterval = testFlushInterval
	require.NoError(c, s.client.StartBackup(config))
	s.from = s.client.WaitUntilRestorable(1).RestorableFrom
	return s
}

// writeKeys writes to both shards for duration, and returns the timestamps.
func (s *backupScenario) writeKeys(duration time.Duration) (timestamps []hlc.Timestamp) {
	for end := s.now + duration; s.now < end; s.Sleep(200 * time.Millisecond) {
		for _, key := range []string{"key", "slow"} {
			timestamps = append(timestamps, s.client.MustPut(s.tenant, key).Timestamp)
		}
		if deletion := s.client.Write(s.tenant, "key", Write{IsDelete: true}); deletion.IsServed() {
			timestamps = append(timestamps, deletion.Timestamp)
		}
	}
	return timestamps
}

// requireOneWindow waits for timestamps, and checks the backup at each of them.
func (s *backupScenario) requireOneWindow(timestamps []hlc.Timestamp) {
	status := s.client.WaitUntilRestorable(slices.Max(timestamps))
	require.Equal(s, s.from, status.RestorableFrom, "the backup has a gap")
	for _, timestamp := range timestamps {
		require.NotNil(s, s.CheckBackup(timestamp), "the backup has a gap")
	}
}

func (s *backupScenario) readLatest() *archive.Manifest {
	latest, err := s.ObjectStore.GetArchive().ReadLatest(context.Background())
	require.NoError(s, err)
	return latest
}

func (s *backupScenario) findController() *Node {
	_, leader := s.Locate(keyspace.CatalogTenant, "")
	return leader
}

// failCreations refuses the objects in directory.
func (s *backupScenario) failCreations(directory string) {
	s.ObjectStore.Intercept = func(call StoreCall) error {
		if call.Operation == storetest.Create && strings.HasPrefix(call.Name, directory) {
			return errStoreFault
		}
		return call.Execute()
	}
}

func TestBackupContinuesAcrossChangesOfTheCluster(t *testing.T) {
	for name, transition := range map[string]func(*backupScenario){
		"killed_controller":   func(s *backupScenario) { s.findController().Kill() },
		"isolated_controller": func(s *backupScenario) { s.Partition(s.findController()) },
		"power_loss":          func(s *backupScenario) { restartAfterPowerLoss(s.Cluster) },
		"split":               func(s *backupScenario) { s.client.MustSplit(s.tenant.ID, "boundary") },
		"merge":               func(s *backupScenario) { s.client.MustMerge(s.tenant.ID, "key", "slow") },
		"stop_and_start": func(s *backupScenario) {
			_, err := s.client.session.StopBackup(context.Background())
			require.NoError(s, err)
			s.Sleep(testFlushInterval)
			number := s.readLatest().Number
			s.writeKeys(time.Second)
			require.Equal(s, number, s.readLatest().Number, "the backup has not stopped")
			require.NoError(s, s.client.StartBackup(kvclient.BackupConfig{}))
		},
		"lost_responses": func(s *backupScenario) {
			attempts := map[string]int{}
			s.ObjectStore.Intercept = func(call StoreCall) error {
				err := call.Execute()
				if call.Operation == storetest.Create && strings.HasPrefix(call.Name, "data/") {
					require.NoError(s, err, "two uploads have one name")
				} else if attempts[call.Name]++; call.Operation == storetest.Create && attempts[call.Name] == 1 {
					return errStoreFault
				}
				return err
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, Config{Retention: 5 * time.Second}, func(c *Cluster) {
				s := startBackupScenario(c, kvclient.BackupConfig{})
				timestamps := s.writeKeys(time.Second)
				transition(s)
				s.requireOneWindow(append(timestamps, s.writeKeys(time.Second)...))
			})
		})
	}
}

func TestStoreOutageBeyondTheRetentionStopsNoWriteAndLeavesNoGap(t *testing.T) {
	for _, directory := range []string{"data", "manifests"} {
		t.Run(directory, func(t *testing.T) {
			runScenario(t, Config{}, func(c *Cluster) {
				s := startBackupScenario(c, kvclient.BackupConfig{})
				s.failCreations(directory)
				c.Sleep(time.Second)
				timestamps := s.writeKeys(14 * time.Second)
				status := s.client.GetBackupStatus()
				require.Less(c, status.RestorableUntil, timestamps[0], "a failed upload has advanced the window")
				require.EqualValues(c, "lagging", status.State)
				require.Contains(c, status.Error, errStoreFault.Error())
				cluster, err := s.client.session.Status(context.Background())
				require.NoError(c, err)
				require.Contains(c, strings.Join(cluster.Health.Warnings, ""), "the continuous backup is lagging")
				require.Equal(c, "the continuous backup", cluster.Health.WatermarkCause, "the backup has a gap")

				c.ObjectStore.Intercept = nil
				s.requireOneWindow(timestamps)
				c.WaitUntil("the status recovers", func() bool {
					status := s.client.GetBackupStatus()
					return status.State == "running" && status.Error == ""
				})
			})
		})
	}
}

func TestReleasedHoldLeavesAGapThatIsNotRestorable(t *testing.T) {
	for name, maxLag := range map[string]time.Duration{"max_lag": 3 * time.Second, "low_disk": time.Hour} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, Config{}, func(c *Cluster) {
				s := startBackupScenario(c, kvclient.BackupConfig{MaxLag: maxLag})
				early := s.writeKeys(time.Second)
				s.requireOneWindow(early)
				s.failCreations("")
				if name == "low_disk" { // It still takes writes.
					c.Nodes[2].usedBytes.Store(diskBytes - 3<<30)
				}
				c.Sleep(time.Second)
				lost := s.writeKeys(time.Second)
				c.WaitUntil("cleanup stops waiting for the backup", func() bool { return s.client.ReadWatermark(s.tenant).Timestamp > slices.Max(lost) })

				c.Heal()
				status := s.client.WaitUntilRestorable(c.Now().Timestamp())
				late := s.writeKeys(time.Second)
				s.client.WaitUntilRestorable(slices.Max(late))
				for _, timestamp := range lost {
					_, err := c.ReadBackup(timestamp)
					require.ErrorIs(c, err, archive.ErrNotRestorable, "a gap counts as restorable")
				}
				require.Len(c, status.EarlierWindows, 1, "a gap counts as restorable")
				require.NotNil(c, c.CheckBackup(slices.Max(early)))
				require.NotNil(c, c.CheckBackup(slices.Max(late)))
			})
		})
	}
}

func TestOtherNodesUploadForAMisconfiguredOne(t *testing.T) {
	otherKey, err := archive.NewKey(make([]byte, 32))
	require.NoError(t, err)
	for name, misconfigure := range map[string]func(*archive.Archive){
		"other_key":   func(opened *archive.Archive) { opened.Key = otherKey },
		"other_store": func(opened *archive.Archive) { opened.Store = &storetest.Memory{} },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, Config{}, func(c *Cluster) {
				s := startBackupScenario(c, kvclient.BackupConfig{})
				s.client.MustLead(keyspace.CatalogTenant, "", c.Nodes[2])
				c.ObjectStore.Open = func(node *Node, opened *archive.Archive) {
					if node == c.Nodes[0] {
						misconfigure(opened)
					}
				}
				s.requireOneWindow(s.writeKeys(time.Second))
				require.ErrorContains(c, s.client.StartBackup(kvclient.BackupConfig{}), "was not started: node 1: ")
			})
		})
	}
}

func TestNodeWhoseUploadsHangDelaysOnlyOneRound(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		s := startBackupScenario(c, kvclient.BackupConfig{})
		s.client.MustLead(keyspace.CatalogTenant, "", c.Nodes[2])
		c.ObjectStore.Intercept = func(call StoreCall) error {
			if call.Node == c.Nodes[0] {
				return call.Sleep(time.Hour)
			}
			return call.Execute()
		}
		timestamps := s.writeKeys(15 * time.Second)
		require.Less(c, s.client.GetBackupStatus().Lag, 2*time.Second, "the node delays every round")
		s.requireOneWindow(timestamps)
	})
}

func TestStoreThatIsSlowerThanTheFirstTimeoutGetsItsObjects(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		s := startBackupScenario(c, kvclient.BackupConfig{})
		c.ObjectStore.Intercept = func(call StoreCall) error {
			if call.Operation == storetest.Create && strings.HasPrefix(call.Name, "data/") {
				if err := call.Sleep(12 * time.Second); err != nil {
					return err
				}
			}
			return call.Execute()
		}
		s.requireOneWindow([]hlc.Timestamp{s.client.MustPut(s.tenant, "key").Timestamp})
	})
}

func TestUnavailableShardMakesTheBackupLag(t *testing.T) {
	runScenario(t, Config{NodeCount: 6}, func(c *Cluster) {
		client, tenant, leader := createTenantWithKey(c)
		require.NoError(c, client.StartBackup(kvclient.BackupConfig{FlushInterval: testFlushInterval}))
		client.WaitUntilRestorable(1)
		descriptor, _ := c.Locate(tenant.ID, "key")
		c.Partition(leader, c.listFollowers(descriptor, leader)[0])
		c.listFollowers(descriptor, leader)[0].Kill()
		c.WaitUntil("the backup lags", func() bool { return client.GetBackupStatus().State == "lagging" })
		require.Contains(c, client.GetBackupStatus().Error, "cannot read a shard")
	})
}

func TestFailingFirstFullBackupMakesTheBackupLag(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, _, _ := createTenantWithKey(c)
		c.ObjectStore.Intercept = func(call StoreCall) error {
			if call.Operation == storetest.Create && strings.HasPrefix(call.Name, "data/") {
				return errors.New("the object is too large")
			}
			return call.Execute()
		}
		require.NoError(c, client.StartBackup(kvclient.BackupConfig{FlushInterval: testFlushInterval}))
		c.Sleep(30 * time.Second)
		require.EqualValues(c, "starting", client.GetBackupStatus().State)
		c.Sleep(40 * time.Second)
		require.EqualValues(c, "lagging", client.GetBackupStatus().State)
		c.ObjectStore.Intercept = nil
		c.WaitUntil("the backup runs", func() bool { return client.GetBackupStatus().State == "running" })
	})
}

// The window of the stopped backup ended less than two flush intervals ago.
func TestFailingFullBackupAfterARestartMakesTheBackupLag(t *testing.T) {
	runScenarioWithSeeds(t, 1, Config{}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		config := kvclient.BackupConfig{FlushInterval: 5 * time.Minute}
		require.NoError(c, client.StartBackup(config))
		c.WaitUntil("the backup runs", func() bool { return client.GetBackupStatus().State == "running" })
		_, err := client.session.StopBackup(context.Background())
		require.NoError(c, err)
		client.MustPut(tenant, "later")
		c.Sleep(20 * time.Second)
		c.ObjectStore.Intercept = func(call StoreCall) error {
			if call.Operation == storetest.Create && strings.HasPrefix(call.Name, "data/") {
				return errors.New("the object is too large")
			}
			return call.Execute()
		}
		require.NoError(c, client.StartBackup(config))
		c.Sleep(90 * time.Second)
		require.EqualValues(c, "lagging", client.GetBackupStatus().State)
		c.ObjectStore.Intercept = nil
	})
}

// The old controller's request reaches the store after its successor has written that number and later ones.
func TestDeposedControllerCannotForkTheManifests(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		s := startBackupScenario(c, kvclient.BackupConfig{})
		old := s.findController()
		var delayed func() error
		c.ObjectStore.Intercept = func(call StoreCall) error {
			if call.Node == old && call.Operation == storetest.Create && strings.HasPrefix(call.Name, "manifests/") {
				delayed = call.Execute
				return call.Sleep(time.Hour)
			}
			return call.Execute()
		}
		timestamps := s.writeKeys(time.Second)
		require.NotNil(c, delayed)
		c.Partition(old)
		timestamps = append(timestamps, s.writeKeys(2*time.Second)...)
		s.client.WaitUntilRestorable(slices.Max(timestamps))
		require.Error(c, delayed())
		c.Heal()
		s.requireOneWindow(append(timestamps, s.writeKeys(time.Second)...))
	})
}

func TestRolledBackClusterStartsANewWindow(t *testing.T) {
	runScenario(t, Config{Retention: time.Minute}, func(c *Cluster) {
		s := startBackupScenario(c, kvclient.BackupConfig{})
		var images []DiskImage
		for _, node := range c.Nodes {
			images = append(images, node.CopyDisk())
		}
		// The history must not have the write, whose loss the checker would report.
		recordCount := len(c.records)
		undone := s.client.MustPut(s.tenant, "undone").Timestamp
		c.records = c.records[:recordCount]
		s.client.WaitUntilRestorable(undone)
		for index, node := range c.Nodes {
			node.RestoreDisk(images[index], false)
			node.lostID = 0
		}
		c.Heal()
		// The cluster cannot tell itself from a clone whose original is running.
		client, number := c.NewClient(), s.readLatest().Number
		client.MustPut(s.tenant, "key")
		c.Sleep(15 * time.Second)
		require.Equal(c, number, s.readLatest().Number, "two histories write to one backup")
		require.Contains(c, client.GetBackupStatus().Error, "another history of this cluster")
		require.EqualValues(c, "lagging", client.GetBackupStatus().State)
		require.NoError(c, client.StartBackup(kvclient.BackupConfig{}))
		status := client.WaitUntilRestorable(c.Now().Add(time.Second).Timestamp())
		hasUndoneWrite := func(at hlc.Timestamp) bool {
			state, err := c.ReadBackup(at)
			require.NoError(c, err)
			return slices.ContainsFunc(state.Items, func(item *wire.Item) bool { return string(item.Key) == "undone" })
		}
		require.False(c, hasUndoneWrite(status.RestorableUntil), "the backup continues a history that was rolled back")
		require.True(c, hasUndoneWrite(undone))
	})
}

func TestRebuildStartsANewWindow(t *testing.T) {
	runScenario(t, Config{NodeCount: 6, Retention: time.Minute}, func(c *Cluster) {
		c.monitor.rebuilds.mayRefuseReads = true
		client, tenant, leader := createTenantWithKey(c)
		require.NoError(c, client.StartBackup(kvclient.BackupConfig{FlushInterval: testFlushInterval}))
		client.WaitUntilRestorable(1)
		descriptor, _ := c.Locate(tenant.ID, "key")
		lost := c.listFollowers(descriptor, leader)
		for _, node := range lost {
			node.WipeDisk()
		}
		c.WaitUntil("the shard is rebuilt", func() bool {
			_, err := client.Rebuild(true, lost...)
			return err == nil
		})
		status := client.WaitUntilRestorable(client.MustPut(tenant, "key").Timestamp)
		require.Len(c, status.EarlierWindows, 1)
		require.NotNil(c, c.CheckBackup(status.RestorableUntil))
	})
}

// The first shard's objects take seconds each, so its keys are read at several timestamps, while they change, and by two controllers.
func TestFullBackupContinuesUnderWritesAndAfterAFailover(t *testing.T) {
	runScenario(t, Config{SegmentBytes: 1 << 20}, func(c *Cluster) {
		s := newBackupScenario(c)
		keys := strings.Split("a b c d e f g h i j", " ")
		for _, key := range keys {
			require.True(c, s.client.Write(s.tenant, key, Write{PaddingBytes: 1200 << 10}).IsServed())
		}
		s.client.MustLead(keyspace.CatalogTenant, "", c.Nodes[2])
		c.ObjectStore.Intercept = func(call StoreCall) error {
			if call.Node == c.Nodes[0] && call.Operation == storetest.Create && strings.HasPrefix(call.Name, "data/") {
				_ = call.Sleep(2 * time.Second)
			}
			return call.Execute()
		}
		require.NoError(c, s.client.StartBackup(kvclient.BackupConfig{FlushInterval: testFlushInterval}))
		c.WaitUntil("a manifest lists the first object", func() bool {
			latest, err := c.ObjectStore.GetArchive().ReadLatest(context.Background())
			return err == nil && latest.Generations[0].FullBytes > 8<<20
		})
		require.EqualValues(c, "starting", s.client.GetBackupStatus().State, "an incomplete full backup counts as restorable")
		c.Nodes[2].Kill()
		s.client.MustPut(s.tenant, "a")
		s.client.MustPut(s.tenant, "h")
		s.client.Write(s.tenant, "b", Write{IsDelete: true})
		s.client.Write(s.tenant, "i", Write{IsDelete: true})
		require.NotNil(c, c.CheckBackup(s.client.WaitUntilRestorable(1).RestorableFrom))
		generation := s.readLatest().Generations[0]
		require.EqualValues(c, 1, generation.FirstNumber)
		require.Less(c, generation.FullBytes, uint64((len(keys)+1)*1200<<10), "the full backup has started again")
	})
}

func TestBackupHoldsWholeTransactions(t *testing.T) {
	runTwoPhase(t, twoPhaseConfig, func(f *twoPhaseFixture) {
		require.NoError(f, f.client.StartBackup(kvclient.BackupConfig{FlushInterval: 100 * time.Millisecond}))
		f.client.WaitUntilRestorable(1)
		a := f.prepareBoth()
		commit := hlc.Timestamp(a.commit)
		f.put("y")
		f.Sleep(time.Second)
		require.Less(f, f.client.GetBackupStatus().RestorableUntil, commit, "the window has passed a lock")
		a.mustCommit()
		f.client.WaitUntilRestorable(commit)
		for at, expectedCount := range map[hlc.Timestamp]int{commit - 1: 0, commit: 2} {
			state, err := f.ReadBackup(at)
			require.NoError(f, err)
			require.Len(f, slices.DeleteFunc(state.Items, func(item *wire.Item) bool { return item.Timestamp != a.commit }), expectedCount)
		}
	})
}

func TestPruningKeepsWhatTheWindowNeedsAndNothingElse(t *testing.T) {
	const keep = 3 * time.Second
	runScenario(t, Config{}, func(c *Cluster) {
		foreignNames := []string{"data/0-notes", "manifests/README"}
		for _, name := range foreignNames {
			require.NoError(c, c.ObjectStore.Create(context.Background(), name, []byte("foreign")))
		}
		s := startBackupScenario(c, kvclient.BackupConfig{Keep: keep})
		first := c.ObjectStore.ListAll()
		for range 15 {
			s.writeKeys(time.Second)
			window := archive.ListWindows(s.readLatest().Manifest)[0]
			require.True(c, window.From == s.from || window.Until.Sub(window.From) >= keep, "the window is shorter than keep")
			require.NotNil(c, c.CheckBackup(window.From))
		}
		remaining := c.ObjectStore.ListAll()
		require.Equal(c, foreignNames, slices.DeleteFunc(first, func(name string) bool { return !slices.Contains(remaining, name) }))
		require.LessOrEqual(c, len(s.readLatest().Generations), 3)
	})
}

func TestBackupRefusesAnUnsafeStore(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client := c.NewClient()
		c.ObjectStore.Intercept = func(call StoreCall) error {
			if call.Operation == storetest.Create {
				require.NoError(c, c.ObjectStore.Delete(context.Background(), call.Name))
			}
			return call.Execute()
		}
		require.ErrorContains(c, client.StartBackup(kvclient.BackupConfig{}), "despite If-None-Match")
		require.Empty(c, c.ObjectStore.ListAll())

		c.ObjectStore.Intercept = nil
		_, err := c.ObjectStore.GetArchive().WriteManifest(context.Background(), &wire.Manifest{Number: 1, ClusterId: "other", Generations: []*wire.Generation{{FirstNumber: 1}}})
		require.NoError(c, err)
		require.ErrorContains(c, client.StartBackup(kvclient.BackupConfig{}), "another cluster", "the backup of another cluster is continued")
		require.EqualValues(c, "stopped", client.GetBackupStatus().State)
	})
}
