package blackbox

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	goclient "github.com/driftproof/driftproof/client"
)

// A copy is a scan of changes, an export or a restored tenant. Its client also scans the tenant at the copy's
// timestamps, so that no write with an unknown outcome leaves the expected content open.

// runCopyStep reads one tenant's changes over a random interval, or exports them, or exports the tenant.
func (c *client) runCopyStep(ctx context.Context, source *cluster) {
	o := operation{
		Kind:   chooseElement(c.random, []operationKind{kindChanges, kindExport}),
		Tenant: chooseElement(c.random, []string{queueTenant, stableTenants[2]}),
	}
	if !c.chooseInterval(ctx, &o) {
		return
	}
	if o.Kind == kindExport {
		o.Since *= uint64(c.random.IntN(2))
	}
	c.sendCopy(ctx, source, o)
}

// sendCopy records a scan of changes, or an export from source.
func (c *client) sendCopy(ctx context.Context, source *cluster, o operation) {
	o.Start = c.recorder.readClock()
	if o.Kind == kindChanges {
		o.AllowFollower, o.IsReverse, o.IsKeysOnly = c.random.IntN(2) == 0, c.random.IntN(3) == 0, c.random.IntN(4) == 0
		storeError(&o, c.scanChanges(ctx, &o))
	} else {
		output, err := source.captureCommand(appendInterval(&o, "export", "--tenant", o.Tenant)...)
		storeExport(&o, output, err)
	}
	o.End = c.recorder.readClock()
	c.recorder.appendOperation(&o)
}

// chooseInterval sets o.Since and o.At, and reports whether the tenant was scanned at both.
func (c *client) chooseInterval(ctx context.Context, o *operation) bool {
	for _, timestamp := range []*uint64{&o.Since, &o.At} {
		sleepWithContext(ctx, time.Duration(c.random.IntN(500))*time.Millisecond)
		*timestamp = c.send(operation{Kind: kindGet, Tenant: o.Tenant, Key: formatKey(0), After: c.session}, time.Second).Timestamp
		if *timestamp == 0 || !c.scanTenant(o.Tenant, *timestamp) {
			return false
		}
	}
	return true
}

// runExportAllStep exports all tenants or their changes, and records the file of one.
func (c *client) runExportAllStep(ctx context.Context, source *cluster) {
	defer sleepWithContext(ctx, time.Second)
	o := operation{Kind: kindExportAll, Tenant: chooseElement(c.random, append([]string{queueTenant}, stableTenants...))}
	if !c.chooseInterval(ctx, &o) {
		return
	}
	o.Since *= uint64(c.random.IntN(2))
	o.Start = c.recorder.readClock()
	output, err := exportAllTenants(source, &o)
	storeExport(&o, output, err)
	o.End = c.recorder.readClock()
	c.recorder.appendOperation(&o)
	for err != nil && ctx.Err() == nil {
		sleepWithContext(ctx, 100*time.Millisecond)
		err = c.releaseResumeSnapshots(ctx)
	}
}

// releaseResumeSnapshots deletes the snapshots that a failed export-all leaves for an hour.
func (c *client) releaseResumeSnapshots(ctx context.Context) error {
	snapshots, err := c.listSnapshots()
	for _, snapshot := range snapshots {
		if time.Until(time.UnixMilli(int64(snapshot.ExpiresAt>>logicalBits))) > 30*time.Minute {
			c.sendUntil(ctx, operation{Kind: kindDeleteSnapshot, SnapshotID: snapshot.ID}, codeOK, "snapshot_not_found")
		}
	}
	return err
}

// exportAllTenants returns the file of o.Tenant.
func exportAllTenants(source *cluster, o *operation) ([]byte, error) {
	outputDirectory := filepath.Join(source.directory, "export-all")
	defer os.RemoveAll(outputDirectory)
	if err := source.runCommand(appendInterval(o, "export-all", outputDirectory)...); err != nil {
		return nil, err
	}
	paths, err := filepath.Glob(filepath.Join(outputDirectory, "*-"+o.Tenant+".jsonl"))
	if err != nil || len(paths) != 1 {
		source.t.Errorf("export-all wrote the files %v for tenant %s, expected one", paths, o.Tenant)
		return nil, err
	}
	return os.ReadFile(paths[0])
}

func (c *client) scanChanges(ctx context.Context, o *operation) error {
	tenant, err := c.openTenant(ctx, o)
	if err != nil {
		return err
	}
	query := goclient.ScanQuery{UncheckedSince: goclient.Timestamp(o.Since), Limit: 10, IsReverse: o.IsReverse, IsKeysOnly: o.IsKeysOnly}
	o.Copy, err = collectItems(ctx, tenant, query, listReadOptions(o)...)
	return err
}

func collectItems(ctx context.Context, tenant *goclient.Tenant, query goclient.ScanQuery, options ...goclient.ReadOption) ([]item, error) {
	var all goclient.Page
	for entry, err := range tenant.Scan(ctx, query, options...) {
		if err != nil {
			return nil, err
		}
		all.Items = append(all.Items, entry)
	}
	return convertItems(all), nil
}

func appendInterval(o *operation, arguments ...string) []string {
	arguments = append(arguments, "--at", formatDecimal(o.At))
	if o.Since != 0 {
		arguments = append(arguments, "--since", formatDecimal(o.Since), "--since-checksum=unchecked")
	}
	return arguments
}

func storeExport(o *operation, output []byte, err error) {
	if err != nil {
		o.Code, o.Message = codeCommandFailed, err.Error()
		if strings.Contains(o.Message, "below_watermark") {
			o.Code = "below_watermark"
		}
		return
	}
	o.Code = codeOK
	for line := range bytes.Lines(output) {
		var entry struct {
			Key, Value, Timestamp string
			Deleted               bool
			BinaryValue           []byte `json:"value_base64"`
		}
		if err := json.Unmarshal(line, &entry); err != nil {
			o.Code, o.Message = codeMalformed, err.Error()
		}
		o.Copy = append(o.Copy, item{entry.Key, decodeValue(append(entry.BinaryValue, entry.Value...)), parseDecimal(entry.Timestamp), entry.Deleted})
	}
}

// backupSeries is one directory of backups.
type backupSeries struct {
	source    *cluster
	directory string
	// selected is the newest backup at whose timestamp the stable tenants were scanned, and tenants are all that were.
	selected *operation
	tenants  []string
}

// runStep adds an incremental backup, or a full one if cleanup has passed the previous one.
func (s *backupSeries) runStep(ctx context.Context, c *client) {
	defer sleepWithContext(ctx, time.Second)
	o := &operation{Kind: kindBackup, Start: c.recorder.readClock(), Code: codeOK}
	defer c.recorder.appendOperation(o)
	err := s.source.runCommand("backup", s.directory)
	if err != nil {
		err = s.source.runCommand("backup", s.directory, "--full")
	}
	o.End = c.recorder.readClock()
	if err != nil {
		o.Code, o.Message = codeCommandFailed, err.Error()
		return
	}
	if err := s.readManifest(o); err != nil {
		o.Code, o.Message = codeMalformed, err.Error()
		return
	}
	tenants := slices.DeleteFunc(append(slices.Clone(allTenants), queueTenant), func(name string) bool { return !c.scanTenant(name, o.Timestamp) })
	if !slices.ContainsFunc(stableTenants, func(name string) bool { return !slices.Contains(tenants, name) }) {
		s.selected, s.tenants = o, tenants
		s.restoreTenant(ctx, c)
	}
}

// restoreTenant restores one tenant of the selected backup into the source cluster, records the copy and deletes it.
func (s *backupSeries) restoreTenant(ctx context.Context, c *client) {
	o := &operation{Kind: kindRestoreTenant, Tenant: chooseElement(c.random, stableTenants), At: s.selected.Timestamp, Start: c.recorder.readClock()}
	defer c.recorder.appendOperation(o)
	name := "restored-" + c.makeValue()
	err := s.source.runCommand("restore", s.directory, "--number", formatDecimal(s.selected.ID), "--tenant", o.Tenant, "--as", name)
	o.End = c.recorder.readClock()
	if err != nil {
		o.Code, o.Message = codeCommandFailed, err.Error()
		return
	}
	tenant, err := c.goClient.Tenant(ctx, name)
	if err == nil {
		o.Copy, err = collectItems(ctx, tenant, goclient.ScanQuery{})
		c.send(operation{Kind: kindDeleteTenant, Tenant: name, TenantID: uint64(tenant.Info().ID)}, time.Second)
	}
	storeError(o, err)
}

// readManifest stores the number and the timestamps of the newest backup in o.
func (s *backupSeries) readManifest(o *operation) error {
	content, err := os.ReadFile(filepath.Join(s.directory, "manifest.json"))
	var manifest struct {
		Backups []struct {
			Number           uint64
			Timestamp, Since string
		}
	}
	if err := errors.Join(err, json.Unmarshal(content, &manifest)); err != nil {
		return err
	}
	newest := manifest.Backups[len(manifest.Backups)-1]
	o.ID, o.Timestamp, o.Since = newest.Number, parseDecimal(newest.Timestamp), parseDecimal(newest.Since)
	return nil
}

// restoreSelected restores the selected backup into a new cluster, and records its tenants with the times of the backup.
func (s *backupSeries) restoreSelected(t *testing.T, r *recorder) {
	require.NotNil(t, s.selected, "no backup succeeded")
	directory := filepath.Join(s.source.directory, "restored")
	require.NoError(t, os.Mkdir(directory, 0o700))
	target := startCluster(t, directory, 3, time.Hour)
	require.NoError(t, target.runCommand("restore", s.directory, "--number", strconv.FormatUint(s.selected.ID, 10)))
	ctx, cancel := context.WithTimeout(t.Context(), recoveryTimeout)
	defer cancel()
	restored := target.connectGoClient()
	for _, name := range s.tenants {
		o := &operation{Kind: kindRestore, Start: s.selected.Start, End: s.selected.End, Tenant: name, At: s.selected.Timestamp}
		tenant, err := restored.Tenant(ctx, name)
		if err == nil {
			o.ID = uint64(tenant.Info().ID)
			o.Copy, err = collectItems(ctx, tenant, goclient.ScanQuery{})
		}
		storeError(o, err)
		r.appendOperation(o)
	}
	limited, err := restored.Tenant(ctx, limitedTenant)
	require.NoError(t, err)
	settings, err := restored.GetSettings(ctx)
	require.NoError(t, err)
	require.Equal(t, goclient.Settings{Retention: retention, TenantLimits: map[goclient.TenantID]float64{limited.Info().ID: limitedRate}}, settings)
}
