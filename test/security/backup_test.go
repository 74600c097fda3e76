package security_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/backup/archive"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/server/apijson"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
)

func (f *fixture) waitForBackup(description string, condition func(client.BackupStatus) bool) (status client.BackupStatus) {
	require.Eventually(f.t, func() bool {
		var err error
		status, err = f.admin.GetBackupStatus(f.ctx)
		return err == nil && condition(status)
	}, testTimeout, pollInterval, description)
	return status
}

func (f *fixture) runBackupCommand(arguments ...string) (string, error) {
	output, err := exec.CommandContext(f.ctx, clustertest.BuildBinary(f.t), append(append([]string{"backup"}, arguments...),
		"--endpoints", f.Nodes[0].Address, "--ca-file", f.Security.CAFile, "--token-file", f.Security.AdminTokenFile)...).CombinedOutput()
	return string(output), err
}

func TestContinuousBackupOverEveryInterfaceRevealsNoCredentials(t *testing.T) {
	t.Parallel()
	store, directory := clustertest.StartObjectStore(t), t.TempDir()
	configPath, keySecret, url := filepath.Join(directory, "store.json"), strings.Repeat("5a", 32), "s3://"+store.Bucket+"/fleet"
	require.NoError(t, os.WriteFile(filepath.Join(directory, "key"), []byte(keySecret+"\n"), 0o600))
	require.NoError(t, store.WriteConfig(configPath, "key"))
	f := startFixture(t, localcluster.Config{ExtraFlags: []string{"--object-store-file", configPath}})
	admin, _ := f.createToken(client.RoleAdmin, "")
	monitor, _ := f.createToken(client.RoleMonitor, "")
	service, first := pb.NewDriftproofClient(f.dial(admin)), f.createTenant("first")
	var answers []string

	for body, expected := range map[string]string{
		`{"url": "s3://absent-bucket"}`: "NoSuchBucket", `{"url": "file:///backups"}`: "no directory that contains", `{}`: "url must have the form",
		`{"url": "s3://id:` + store.SecretAccessKey + `@bucket"}`: "invalid bucket name", `{"url": "` + url + `", "keep": "0s"}`: "expected a positive duration",
		`{"url": "` + url + `", "max_lag": "15s"}`: "max_lag is 15s, expected 20s", `{"url": "` + url + `", "endpoint": "x"}`: "endpoint",
	} {
		code, answer := f.sendHTTP(f.Nodes[1], admin, "PUT /v1/backup "+body)
		require.NotEqual(t, "ok", code, body)
		require.Contains(t, answer, expected)
		answers = append(answers, answer)
	}
	output, err := f.runBackupCommand("start", url+"/", "--flush-interval", "200ms", "--keep", "100h")
	require.NoError(t, err, output)
	f.waitForBackup("the first full backup", func(status client.BackupStatus) bool { return status.State == client.BackupRunning })
	_, err = f.admin.StartBackup(f.ctx, client.BackupConfig{URL: url + "-other"})
	require.ErrorIs(t, err, client.ErrConditionFailed)
	changed, err := service.StartBackup(f.ctx, &pb.StartBackupRequest{Url: url, MaxLag: new("2h")})
	require.NoError(t, err)
	require.Equal(t, []string{url, "200ms", "100h0m0s", "2h0m0s"}, []string{changed.Url, changed.FlushInterval, changed.Keep, changed.MaxLag})

	// The nodes read their file for each request, so wrong credentials stop the uploads, and right ones resume them.
	wrong := *store
	wrong.SecretAccessKey += "-wrong"
	require.NoError(t, wrong.WriteConfig(configPath, "key"))
	second := f.createTenant("second")
	require.NoError(t, f.admin.SetTenantLimit(f.ctx, second.ID, 500))
	failed := f.waitForBackup("the refusal", func(status client.BackupStatus) bool { return strings.Contains(status.Error, "403") })
	require.NoError(t, store.WriteConfig(configPath, "key"))
	last := f.createTenant("last").CreatedAt
	status := f.waitForBackup("the changes", func(status client.BackupStatus) bool { return status.RestorableUntil >= last && status.Error == "" })

	source, err := archive.NewOpener(configPath)(url)
	require.NoError(t, err)
	plan, err := source.PlanRestore(f.ctx, task.System{}, last-1)
	require.NoError(t, err)
	catalog, err := source.ReadCatalog(f.ctx, task.System{}, plan)
	require.NoError(t, err)
	require.Len(t, catalog.Tenants, 2)
	require.EqualValues(t, 500, catalog.Settings.Limits[0].Rate)
	for _, tenant := range []client.TenantInfo{first, second} {
		items, err := source.ReadState(f.ctx, task.System{}, plan, keyspace.TenantSpan(tenant.ID))
		require.NoError(t, err)
		require.Equal(t, tenant.Name, string(items[0].Value))
	}

	var document apijson.BackupStatus
	_, answer := f.sendHTTP(f.Nodes[2], admin, "GET /v1/backup")
	require.NoError(t, json.Unmarshal([]byte(answer), &document))
	require.Equal(t, status.RestorableFrom, document.From)
	clusterStatus, err := f.connect(monitor).Status(f.ctx)
	require.NoError(t, err)
	require.Equal(t, client.BackupStatus{
		State: client.BackupRunning, RestorableFrom: status.RestorableFrom, RestorableUntil: clusterStatus.Backup.RestorableUntil, Lag: clusterStatus.Backup.Lag,
	}, clusterStatus.Backup)
	_, summary := f.sendHTTP(f.Nodes[0], monitor, "GET /v1/status")
	require.Contains(t, summary, fmt.Sprintf(`"backup":{"state":"running","restorable_from":"%d"`, status.RestorableFrom))
	require.NotContains(t, summary, url)
	var reportedUntil float64
	for _, node := range f.Nodes {
		value, err := node.ReadMetric(f.ctx, "driftproof_backup_restorable_until_timestamp_seconds")
		require.NoError(t, err)
		reportedUntil += value
	}
	require.InDelta(t, float64(time.Now().Unix()), reportedUntil, testTimeout.Seconds())

	code, _ := f.sendDestructiveHTTP(f.Nodes[0], admin, "DELETE /v1/backup")
	require.Equal(t, "ok", code)
	stopped, err := service.StopBackup(f.ctx, &pb.StopBackupRequest{FirstAttempt: f.readFirstAttempt()})
	require.NoError(t, err)
	output, err = f.runBackupCommand("status")
	require.NoError(t, err, output)
	require.Regexp(t, fmt.Sprintf(`State: +stopped\n.*\nRestorable: +%d .* to %d `, stopped.RestorableFrom, stopped.RestorableUntil), output)

	answers = append(answers, failed.Error, answer, output)
	for _, node := range f.Nodes {
		log, err := os.ReadFile(node.LogPath)
		require.NoError(t, err)
		answers = append(answers, string(log))
	}
	require.Contains(t, strings.Join(answers, ""), "a step of the continuous backup failed")
	require.NotRegexp(t, store.AccessKeyID+"|"+store.SecretAccessKey+"|"+keySecret, strings.Join(answers, "\n"))
}
