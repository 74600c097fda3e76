package sim

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/backup/archive"
	"github.com/driftproof/driftproof/internal/backup/objectstore/storetest"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	backupURL         = "s3://bucket/simulation"
	backupRunDuration = 20 * time.Second
)

// StartBackup sets config.URL.
func (c *Client) StartBackup(config kvclient.BackupConfig) (err error) {
	ctx, cancel := c.cluster.driver.WithTimeout(context.Background(), c.Timeout)
	defer cancel()
	config.URL = backupURL
	_, err = c.session.StartBackup(ctx, config)
	return err
}

// GetBackupStatus returns the zero value after an error.
func (c *Client) GetBackupStatus() (status kvclient.BackupStatus) {
	ctx, cancel := c.cluster.driver.WithTimeout(context.Background(), c.Timeout)
	defer cancel()
	if received, err := c.session.GetBackupStatus(ctx); err == nil {
		status = received
	}
	return status
}

// WaitUntilRestorable waits until the newest window reaches timestamp.
func (c *Client) WaitUntilRestorable(timestamp hlc.Timestamp) (status kvclient.BackupStatus) {
	c.cluster.WaitUntil("the backup reaches a timestamp", func() bool {
		status = c.GetBackupStatus()
		return status.RestorableUntil >= timestamp
	})
	return status
}

// BackupState is what a restore at one timestamp would write.
type BackupState struct {
	*archive.Catalog
	Items []*wire.Item
}

// ReadBackup reads the backup at timestamp at, without letting other tasks run. It returns archive.ErrNotRestorable outside the windows.
func (c *Cluster) ReadBackup(at hlc.Timestamp) (*BackupState, error) {
	ctx, runtime, source := context.Background(), task.System{}, c.ObjectStore.GetArchive()
	plan, err := source.PlanRestore(ctx, runtime, at)
	if err != nil {
		return nil, err
	}
	for index, section := range plan.Full {
		require.True(c, index == 0 || bytes.Compare(plan.Full[index-1].LastKey, section.FirstKey) < 0, "the sections of a full backup overlap")
	}
	state := &BackupState{}
	var itemsErr error
	state.Items, itemsErr = source.ReadState(ctx, runtime, plan, keyspace.Span{Start: keyspace.TenantSpan(keyspace.CatalogTenant).End})
	state.Catalog, err = source.ReadCatalog(ctx, runtime, plan)
	return state, cmp.Or(err, itemsErr)
}

// CheckBackup adds a scan of each tenant in the backup at timestamp at to the history, so that the checker judges it.
// It returns nil if that timestamp is in no window.
func (c *Cluster) CheckBackup(at hlc.Timestamp) *BackupState {
	state, err := c.ReadBackup(at)
	if errors.Is(err, archive.ErrNotRestorable) || errors.Is(err, archive.ErrNoBackup) {
		return nil
	}
	require.NoError(c, err, "timestamp %d is in a window, and cannot be restored", at)
	c.counts["backup checked at a timestamp"]++
	for _, tenant := range state.Tenants {
		c.recordBackupScan(tenant, at, state.Items)
	}
	return state
}

func (c *Cluster) recordBackupScan(tenant *wire.Tenant, at hlc.Timestamp, items []*wire.Item) {
	// The scan counts as begun before any watermark has passed it.
	r := &history.Record{
		Kind: history.KindScan, Tenant: keyspace.TenantID(tenant.Id), At: at, Timestamp: at, Invoked: history.Time(startTime), Returned: c.Now(), Detail: &history.Detail{},
	}
	for _, item := range items {
		if item.TenantId == tenant.Id {
			r.Items = append(r.Items, history.Item{Key: string(item.Key), Timestamp: hlc.Timestamp(item.Timestamp), Digest: history.ComputeDigest(item.Value)})
		}
	}
	c.records = append(c.records, r)
}

// checkTenantWindows is CheckBackup at the newest timestamp of each tenant.
func (c *Cluster) checkTenantWindows() {
	ctx, runtime, source := context.Background(), task.System{}, c.ObjectStore.GetArchive()
	readTenants := func(spans ...keyspace.Span) (*archive.Plan, []*wire.Tenant) {
		plan, err := source.PlanSpans(ctx, runtime, 0, append(spans, keyspace.TenantSpan(keyspace.CatalogTenant)))
		require.NoError(c, err)
		catalog, err := source.ReadCatalog(ctx, runtime, plan)
		require.NoError(c, err)
		return plan, catalog.Tenants
	}
	_, newest := readTenants()
	for _, tenant := range newest {
		span := keyspace.TenantSpan(keyspace.TenantID(tenant.Id))
		if plan, tenants := readTenants(span); slices.ContainsFunc(tenants, func(other *wire.Tenant) bool { return other.Id == tenant.Id }) {
			items, err := source.ReadState(ctx, runtime, plan, span)
			require.NoError(c, err)
			c.recordBackupScan(tenant, plan.Timestamp, items)
			if !plan.Covers(keyspace.Span{}) {
				c.counts["tenant checked beyond the window"]++
			}
		}
	}
}

// tenantSample is the source's list of tenants at one timestamp.
type tenantSample struct {
	timestamp hlc.Timestamp
	tenants   []kvclient.TenantInfo
}

type backupSwarm struct {
	*swarm
	config  kvclient.BackupConfig
	samples []tenantSample
}

var backupFaults = []action[*backupSwarm]{
	{name: "object store down", weight: 2, run: func(s *backupSwarm) { s.interceptStore(func(StoreCall) error { return errStoreFault }) }},
	{name: "object store full", weight: 1, run: func(s *backupSwarm) {
		s.interceptStore(func(call StoreCall) error {
			if call.Operation == storetest.Create {
				return errStoreFault
			}
			return call.Execute()
		})
	}},
	{name: "object store slow", weight: 1, run: func(s *backupSwarm) {
		s.interceptStore(func(call StoreCall) error {
			return errors.Join(call.Sleep(s.drawDuration(0, 3*time.Second)), call.Execute()) // It also applies what the caller has given up.
		})
	}},
	{name: "object store loses responses", weight: 2, run: func(s *backupSwarm) {
		s.interceptStore(func(call StoreCall) error {
			if err := call.Execute(); s.drawBool(0.6) {
				return err
			}
			return errStoreFault
		})
	}},
	{name: "backup restarted", weight: 1, run: func(s *backupSwarm) { s.restartBackup(func() { s.sleepUpTo(4 * time.Second) }) }},
	// The other faults cause a gap in only about one seed of twenty.
	{name: "backup stopped beyond the retention", weight: 2, run: func(s *backupSwarm) {
		s.restartBackup(func() { s.Sleep(s.Cluster.config.Retention + 6*time.Second) })
	}},
}

// restartBackup calls wait while the backup is stopped.
func (s *backupSwarm) restartBackup(wait func()) {
	ctx, cancel := s.driver.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_, _ = s.NewClient().session.StopBackup(ctx) // The run starts it again at its end.
	wait()
	_ = s.NewClient().StartBackup(s.config)
}

// interceptStore applies fault to one node or to all, for a while.
func (s *backupSwarm) interceptStore(fault func(StoreCall) error) {
	affected := drawElement(s.random, nil, nil, s.drawNode())
	s.ObjectStore.Intercept = func(call StoreCall) error {
		if affected == nil || call.Node == affected {
			return fault(call)
		}
		return call.Execute()
	}
	s.sleepUpTo(8 * time.Second)
	s.ObjectStore.Intercept = nil
}

// runBackupSeed is RunSeed with a continuous backup, faults of its store, and restores at random timestamps. trace may be nil.
func runBackupSeed(seed uint64, trace io.Writer) Result {
	return runSwarm(drawConfig(rand.New(rand.NewPCG(seed, 40))), seed, trace, func(base *swarm) {
		s := &backupSwarm{swarm: base, config: kvclient.BackupConfig{
			FlushInterval: drawElement[time.Duration](base.random, 100, 500) * time.Millisecond,
			Keep:          drawElement[time.Duration](base.random, 2, 6, 3600) * time.Second, MaxLag: drawElement[time.Duration](base.random, 1, 3600) * time.Second,
		}}
		s.ObjectStore.Latency = drawElement[time.Duration](s.random, 1, 20, 100) * time.Millisecond
		s.waitForSuccess("the backup starts", func() error { return s.NewClient().StartBackup(s.config) })
		s.end = s.now + backupRunDuration
		tasks, faults := task.NewGroup(&s.driver), drawActions(s.random, backupFaults, 0.3)
		tasks.Go(func() { repeatActions(base, s, faults, func() { s.sleepUpTo(5 * time.Second) }) })
		finished := s.driver.NewSignal()
		s.Go(func() {
			defer finished.Set()
			repeatActions(base, s, []action[*backupSwarm]{{run: (*backupSwarm).checkWindows}}, func() { s.sleepUpTo(time.Second) })
		})
		s.runMixedFaults(backupRunDuration, allFaults)
		tasks.Wait()
		_ = finished.Wait(context.Background()) // The background context is never done.

		s.Heal()
		client := s.NewClient()
		s.waitForSuccess("the backup starts again", func() error { return client.StartBackup(s.config) })
		status := client.WaitUntilRestorable(s.Now().Timestamp())
		require.NotNil(s, s.CheckBackup(status.RestorableUntil), "the status shows a timestamp that is not restorable")
		s.checkWindows()
		if s.Cluster.config.Placement.SplitBytes == 0 {
			return
		}
		// Each merge leaves a rescan to sweep. With a split size below the meter's tolerance, which no node accepts, idle shards can merge and split forever.
		s.waitForSuccess("the balancing pauses", func() error {
			return client.session.ChangeSettings(context.Background(), &wire.ChangeSettingsRequest{Change: &wire.ChangeSettingsRequest_BalancingPaused{BalancingPaused: true}})
		})
	})
}

// checkWindows samples the source's tenants, and checks the backup at the bounds of its windows and at some timestamps of reads and writes.
func (s *backupSwarm) checkWindows() {
	ctx, cancel := s.driver.WithTimeout(context.Background(), 300*time.Millisecond)
	defer cancel()
	session := s.NewClient().session
	if tenants, err := session.ListTenantsAt(ctx, kvclient.OptionalTimestamp{}); err == nil {
		s.samples = append(s.samples, tenantSample{session.Timestamp(), tenants})
	}
	latest, err := s.ObjectStore.GetArchive().ReadLatest(context.Background())
	if errors.Is(err, archive.ErrNoBackup) {
		return
	}
	require.NoError(s, err)
	if latest.Generations[0].FirstNumber > 1 {
		s.counts["backup checked after pruning"]++
	}
	windows := archive.ListWindows(latest.Manifest)
	if len(windows) > 1 { // With a short keep, pruning removes the earlier window before the run ends.
		s.counts["gap in the backup"]++
	}
	if latest.RoundUntil != 0 && len(windows) > 0 {
		s.checkTenantWindows()
	}
	for _, window := range windows {
		require.NotNil(s, s.CheckBackup(drawElement(s.random, window.From, window.Until)))
	}
	if len(s.timestamps) > 0 {
		s.CheckBackup(drawRecent(s.random, s.timestamps, 200) - hlc.Timestamp(s.random.IntN(2)))
	}
	s.samples = slices.DeleteFunc(s.samples, func(sample tenantSample) bool {
		state := s.CheckBackup(sample.timestamp)
		if state != nil {
			require.True(s, slices.EqualFunc(state.Tenants, sample.tenants, func(stored *wire.Tenant, listed kvclient.TenantInfo) bool {
				return stored.Id == uint64(listed.ID) && stored.Name == listed.Name && stored.CreatedAt == uint64(listed.CreatedAt) && stored.Deleting == listed.IsDeleting
			}), "the backup has the tenants %v at timestamp %d, expected %v", state.Tenants, sample.timestamp, sample.tenants)
		}
		return state != nil
	})
}

const defaultBackupSeedCount = 20

func TestBackupSeeds(t *testing.T) {
	totals := runSeeds(t, runBackupSeed, listSeeds(*firstSeed, getSeedCount(defaultBackupSeedCount, 1)))
	if *seedCount > 0 || isQuickRun() {
		return
	}
	for _, name := range []string{"backup checked at a timestamp", "backup checked after pruning", "gap in the backup", "tenant checked beyond the window", "split", "merge", "tenant deleted"} {
		require.NotZero(t, totals[name], "no seed had the event %q", name)
	}
}
