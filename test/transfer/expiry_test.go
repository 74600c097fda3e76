package transfer

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

// awaitExpiries waits until the tenant with name has exactly the keys of expected, with those expiries.
func (f *fixture) awaitExpiries(name string, expected map[string]client.Timestamp) {
	tenant, err := f.store.Tenant(f.t.Context(), name)
	require.NoError(f.t, err)
	require.Eventually(f.t, func() bool {
		page, err := tenant.ScanPage(f.t.Context(), client.ScanQuery{})
		found := map[string]client.Timestamp{}
		for _, item := range page.Items {
			found[string(item.Key)] = item.ExpiresAt
		}
		return err == nil && fmt.Sprint(found) == fmt.Sprint(expected)
	}, waitTimeout, pollInterval, "tenant %s", name)
}

// requireNoValueWritten checks that key has never had a value in the tenant with name.
func (f *fixture) requireNoValueWritten(name, key string) {
	tenant, err := f.store.Tenant(f.t.Context(), name)
	require.NoError(f.t, err)
	page, err := tenant.History(f.t.Context(), client.HistoryQuery{Key: []byte(key)})
	require.NoError(f.t, err)
	for _, version := range page.Items {
		require.Empty(f.t, version.Value, "tenant %s got an expired value", name)
	}
}

func TestCopiesKeepAbsoluteExpiriesUnlessTheyClearThem(t *testing.T) {
	t.Parallel()
	f, directory, distant := startFixture(t, localcluster.Config{NodeCount: 1}), t.TempDir(), hlc.FromTime(time.Now().Add(time.Hour))
	tenant := f.createTenant("acme", "plain", "v")
	f.requireSuccess("", "backup", directory)
	f.requireSuccess("", "put", "--tenant", "acme", "distant", strings.Repeat("v", 100<<10), "--expires-at", distant.String())
	// The last incremental backup must precede this key's expiry.
	var writtenAt client.Timestamp
	for ttl, isBackedUp := time.Second, false; !isBackedUp; ttl *= 2 {
		var err error
		writtenAt, err = tenant.Put(t.Context(), []byte("passed"), []byte("v"), client.TTL(ttl))
		require.NoError(t, err)
		require.Contains(t, f.requireSuccess("", "backup", directory), "incremental")
		_, isBackedUp = f.readTenant(tenant)["passed"]
	}
	kept, cleared := map[string]client.Timestamp{"plain": 0, "distant": distant}, map[string]client.Timestamp{"plain": 0, "distant": 0, "passed": 0}
	f.awaitExpiries("acme", kept)
	export := f.requireSuccess("", "export", "--tenant", "acme", "--at", writtenAt.String())
	require.Equal(t, 2, strings.Count(export, `"expires_at"`))
	changes := f.requireSuccess("", "export", "--tenant", "acme", "--since", writtenAt.String(), "--since-checksum", "unchecked")
	require.Contains(t, changes, `{"key":"passed","deleted":true`)
	require.NotContains(t, changes, "expires_at")
	manifest, err := os.ReadFile(filepath.Join(directory, "manifest.json"))
	require.NoError(t, err)
	require.Contains(t, string(manifest), `"format_version": 3`, "an earlier build would restore the keys without their expiries")

	for name, expected := range map[string]map[string]client.Timestamp{"kept": kept, "cleared": cleared} {
		flag := fmt.Sprint("--clear-expiry=", name == "cleared")
		f.createTenant(name)
		f.requireSuccess(export, "import", "--tenant", name, flag, "-")
		f.awaitExpiries(name, expected)
		f.requireSuccess("", "restore", directory, "--tenant", "acme", "--as", "restored-"+name, flag)
		f.awaitExpiries("restored-"+name, expected)
		if name == "kept" {
			f.requireNoValueWritten(name, "passed")
			f.requireNoValueWritten("restored-"+name, "passed")
		}
		target := startFixture(t, localcluster.Config{NodeCount: 1})
		target.requireSuccess("", "restore", directory, flag)
		target.awaitExpiries("acme", expected)
	}
	for record, expected := range map[string]string{
		`{"key":"k","value":"v","expires_at":"1900000000"}`:              "not a Unix time",
		`{"key":"k","value":"v","expires_at":1900000000}`:                "not a JSON string",
		`{"key":"k","deleted":true,"expires_at":"2100-01-01T00:00:00Z"}`: "both expires_at and",
	} {
		require.Contains(t, f.requireFailure(record, "import", "--tenant", "acme", "-"), expected)
	}
}
