// Package clients runs one conformance suite against the Python and Node.js clients, on secured clusters.
package clients

import (
	"context"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
	"github.com/driftproof/driftproof/test/harness"
)

const (
	repositoryRoot = "../.."
	// callTimeout only ends a call that would hang.
	callTimeout = 3 * time.Minute
)

func TestMain(m *testing.M) { clustertest.Main(m) }

type language struct {
	// name marks the language's example in docs/client.md.
	name, program, driverPath string
	// installPackage makes the client importable by the scripts in directory.
	installPackage func(t testing.TB, directory string)
	// foreignCondition is the other language's spelling of if_absent.
	foreignCondition string
}

var python = &language{name: "python", program: "python3", driverPath: "driver.py", foreignCondition: "ifAbsent", installPackage: func(t testing.TB, directory string) {
	require.NoError(t, os.CopyFS(directory, os.DirFS(repositoryRoot+"/clients/python/tests")))
	require.NoError(t, os.CopyFS(filepath.Join(directory, "driftproof"), os.DirFS(repositoryRoot+"/clients/python/driftproof")))
}}

var nodeJS = &language{name: "js", program: "node", driverPath: "driver.js", foreignCondition: "if_absent", installPackage: func(t testing.TB, directory string) {
	const source = repositoryRoot + "/clients/nodejs"
	const compiler = source + "/node_modules/.bin/tsc"
	harness.RequireFile(t, compiler, "'make install-npm-packages'")
	_, err := fs.Glob(os.DirFS(source), "src/*") // go test reuses a cached result unless a directory that the test has read has changed.
	require.NoError(t, err)
	output, err := exec.CommandContext(t.Context(), compiler, "--project", source, "--outDir", filepath.Join(directory, "dist")).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.NoError(t, os.CopyFS(directory, os.DirFS(source+"/test")))
	// A package can import itself by its name.
	manifest, err := os.ReadFile(source + "/package.json")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "package.json"), manifest, 0o600))
}}

func (l *language) makeCommand(ctx context.Context, directory, script string) *exec.Cmd {
	command := exec.CommandContext(ctx, l.program, script)
	command.Dir = directory
	return command
}

// fixture is a cluster, with one language's client installed in directory.
type fixture struct {
	*localcluster.Cluster
	language  *language
	directory string
	admin     *client.Client
}

func startFixture(t testing.TB, tested *language, flags ...string) *fixture {
	clustertest.SkipIfShort(t)
	harness.FindProgram(t, tested.program)
	f := &fixture{language: tested, directory: t.TempDir()}
	tested.installPackage(t, f.directory)
	f.Cluster = clustertest.Start(t, localcluster.Config{IsSecure: true, ExtraFlags: append(flags, "--shutdown-delay", "0s")})
	var err error
	f.admin, err = client.Connect(newContext(t), f.Endpoints(), client.WithCAFile(f.Security.CAFile), client.WithTokenFile(f.Security.AdminTokenFile))
	require.NoError(t, err)
	t.Cleanup(func() { f.admin.Close() })
	return f
}

func newContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
	t.Cleanup(cancel)
	return ctx
}

func (f *fixture) listURLs() (urls []string) {
	for _, node := range f.Nodes {
		urls = append(urls, "https://"+node.HTTPAddress)
	}
	return urls
}

// connect returns an admin's client in a new driver. overrides replace its options.
func (f *fixture) connect(t testing.TB, urls []string, overrides fields) remote {
	options := fields{"ca_file": f.Security.CAFile, "token_file": f.Security.AdminTokenFile, "timeout": callTimeout}
	maps.Copy(options, overrides)
	return f.startDriver(t).openObject("Client", urls, options)
}

func getTenantName(t testing.TB) string { return strings.ReplaceAll(t.Name(), "/", ".") }

// createTenant returns the test's own tenant through the tested client, and through the Go client. Its keys from "m" on are in a second shard.
func (f *fixture) createTenant(t testing.TB, store remote) (remote, *client.Tenant) {
	tenant := store.openObject("create_tenant", getTenantName(t), fields{"group_delimiter": "/", "group_depth": 1})
	reference, err := f.admin.Tenant(newContext(t), tenant.Name)
	require.NoError(t, err)
	require.EqualValues(t, reference.Info().ID, tenant.ID)
	require.NoError(t, localcluster.PollUntilNil(newContext(t), func(ctx context.Context) error {
		_, err := reference.SplitShard(ctx, []byte("m"))
		return err
	}))
	return tenant, reference
}

func runConformanceSuite(t *testing.T, tested *language) {
	t.Parallel()
	f := startFixture(t, tested)
	for name, check := range map[string]func(*testing.T){
		"BinaryData": f.checkBinaryData, "Conditions": f.checkConditions, "Expiry": f.checkExpiry, "Scans": f.checkScans, "Snapshots": f.checkSnapshots,
		"Batches": f.checkBatches, "RangeDeletion": f.checkRangeDeletion, "Tenants": f.checkTenants, "Watches": f.checkWatches, "ManualExample": f.checkManualExample,
		"BadArguments": f.checkBadArguments, "BadConfiguration": f.checkBadConfiguration, "Tokens": f.checkTokens,
		"Counters": f.checkCounters, "TransactionConflicts": f.checkTransactionConflicts, "TransactionScans": f.checkTransactionScans,
		"TransactionFailures": f.checkTransactionFailures,
		"Session":             f.checkSession, "Connections": f.checkConnections, "LostResponses": f.checkLostResponses, "UnknownOutcomes": f.checkUnknownOutcomes,
		"PartialBatch": f.checkPartialBatch, "CountPages": f.checkCountPages, "Failover": f.checkFailover, "BrokenWatch": f.checkBrokenWatch,
		"DelayedRangeDeletion": f.checkDelayedRangeDeletion, "LateCreation": f.checkLateCreation, "KeysForProxies": f.checkKeysForProxies,
		"ForeignResponses": f.checkForeignResponses, "EarlyRefusal": f.checkEarlyRefusal, "SlowTransfers": f.checkSlowTransfers, "TransactionExpiry": f.checkTransactionExpiry,
		"BatchKeepsItsFirstAttempt": f.checkBatchKeepsItsFirstAttempt, "FirstWriteAfterALostResponse": f.checkFirstWriteAfterALostResponse,
		"CreationAfterAFailedAttempt": f.checkCreationAfterAFailedAttempt, "RotationDuringABatch": f.checkRotationDuringABatch,
		"SilentWatchStart": f.checkSilentWatchStart, "FailoverOfOneCall": f.checkFailoverOfOneCall, "FailoverAfterTimeout": f.checkFailoverAfterTimeout,
	} {
		t.Run(name, check)
	}
	if tested == python {
		t.Run("ForkDuringTLSCalls", f.checkForkDuringTLSCalls)
		t.Run("SignalHandlers", f.checkSignalHandlers)
		t.Run("PatchedSocketClass", f.checkPatchedSocketClass)
	}
}

func TestPythonClient(t *testing.T) { runConformanceSuite(t, python) }

func TestNodeJSClient(t *testing.T) { runConformanceSuite(t, nodeJS) }
