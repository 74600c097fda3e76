package conformance

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
)

// commandLine runs the binary with DRIFTPROOF_ENDPOINTS set to a cluster.
type commandLine struct {
	binary string
	http   *httpClient
}

type commandResult struct {
	stdout, stderr string
	exitCode       int
}

func newCommandLine(t testing.TB, cluster *localcluster.Cluster) commandLine {
	return commandLine{binary: clustertest.BuildBinary(t), http: &httpClient{cluster: cluster}}
}

// run splits line at spaces and appends arguments unchanged.
func (c commandLine) run(t testing.TB, stdin, line string, arguments ...string) commandResult {
	t.Helper()
	command := exec.CommandContext(t.Context(), c.binary, append(strings.Fields(line), arguments...)...)
	command.Env = append(os.Environ(), "DRIFTPROOF_ENDPOINTS="+strings.Join(c.http.cluster.Endpoints(), ","))
	var stdout, stderr strings.Builder
	command.Stdin, command.Stdout, command.Stderr = strings.NewReader(stdin), &stdout, &stderr
	if err := command.Run(); err != nil {
		require.IsType(t, &exec.ExitError{}, err)
	}
	return commandResult{stdout: stdout.String(), stderr: stderr.String(), exitCode: command.ProcessState.ExitCode()}
}

func (r commandResult) requireSuccess(t testing.TB) string {
	t.Helper()
	require.Zero(t, r.exitCode, r.stderr+r.stdout)
	require.Empty(t, r.stderr)
	return r.stdout
}

func (c commandLine) readText(t testing.TB, line string, arguments ...string) string {
	t.Helper()
	return c.run(t, "", line, arguments...).requireSuccess(t)
}

func (c commandLine) readJSON(t testing.TB, line string, arguments ...string) object {
	t.Helper()
	return decodeObject(t, []byte(c.readText(t, line, append(arguments, "--output", "json")...)))
}

func TestCLI(t *testing.T) {
	cli := newCommandLine(t, clustertest.Start(t, localcluster.Config{}))
	t.Run("administration", func(t *testing.T) { testCLIAdministration(t, cli) })
	t.Run("keys", func(t *testing.T) { testCLIKeys(t, cli) })
	t.Run("scan", func(t *testing.T) { testCLIScan(t, cli) })
	t.Run("bad input", func(t *testing.T) { testCLIBadInput(t, cli) })
	t.Run("ambiguous input", func(t *testing.T) { testCLIAmbiguousInput(t, cli) })
	t.Run("cluster check", func(t *testing.T) { testCLIClusterCheck(t, cli) })
}

func testCLIAdministration(t *testing.T, cli commandLine) {
	require.Regexp(t, `^driftproof \S+ go`, cli.readText(t, "version"))
	tenant := cli.readJSON(t, "tenant create admin")
	require.Equal(t, cli.http.send(t, "GET", "/v1/tenants/admin", "").requireJSON(t, 200), tenant)
	require.Equal(t, cli.http.send(t, "GET", "/v1/tenants", "").requireJSON(t, 200), cli.readJSON(t, "tenant list"))
	require.Regexp(t, `^NAME +ID .*\nadmin +`+tenant["id"].(string)+` .* active\n$`, cli.readText(t, "tenant list"))

	for _, scope := range []string{"", " --tenant admin"} {
		snapshot := cli.readJSON(t, "snapshot create --ttl 1m"+scope)
		require.Equal(t, []object{snapshot}, cli.http.send(t, "GET", "/v1/snapshots", "").requireJSON(t, 200).getList(t, "snapshots"))
		require.Contains(t, cli.readText(t, "snapshot list"+scope), snapshot["timestamp"])
		cli.readText(t, "snapshot delete"+scope, snapshot["id"].(string))
		require.Empty(t, cli.readJSON(t, "snapshot list"+scope).getList(t, "snapshots"))
	}

	for _, snapshot := range []object{
		cli.readJSON(t, "snapshot create --exact"), cli.http.send(t, "POST", "/v1/snapshots", `{"ttl":"1m","exact":true}`).requireJSON(t, 201),
	} {
		require.Equal(t, true, snapshot["exact"])
		require.Contains(t, cli.readJSON(t, "snapshot list").getList(t, "snapshots"), snapshot)
		cli.readText(t, "snapshot delete", snapshot["id"].(string))
	}

	status := cli.readJSON(t, "cluster status")
	require.Equal(t, 4.0, status["shard_count"])
	require.Len(t, status.getList(t, "nodes"), 3)
	require.Regexp(t, cli.http.cluster.Nodes[0].Address+` .* live `, cli.readText(t, "cluster status"))

	written := cli.readJSON(t, "put -t admin k old")["timestamp"].(string)
	require.Greater(t, parseDecimal(t, cli.readJSON(t, "tenant delete admin")["deleted_at"]), parseDecimal(t, written))
	require.Equal(t, "old", cli.readText(t, "get -t admin k --at", written))
	require.Equal(t, []object{tenant}, cli.readJSON(t, "tenant list --at "+written).getList(t, "tenants"))
	snapshot := cli.readJSON(t, "snapshot create -t admin --at "+written)
	require.Equal(t, tenant["id"], snapshot["tenant_id"])
	cli.readText(t, "snapshot delete", snapshot["id"].(string))
}

func testCLIKeys(t *testing.T, cli commandLine) {
	path, id := cli.http.createTenant(t, "keys")
	first := strings.TrimSpace(cli.readText(t, "put --tenant keys k one --if-absent --idempotency-key a --tenant-id", id))
	require.Equal(t, object{"timestamp": first}, cli.readJSON(t, "put -t keys k one --if-absent --idempotency-key a"))
	after := parseDecimal(t, first) + 200<<18
	second := cli.readJSON(t, "put -t keys k --if-match "+first+" --after "+formatDecimal(after), "")["timestamp"]
	require.Greater(t, parseDecimal(t, second), after)
	require.Empty(t, cli.readText(t, "get -t keys k --consistency quorum"))
	require.Equal(t, "one", cli.readText(t, "get -t keys k --at", first))
	require.Equal(t, object{"key": "aw==", "value": "b25l", "timestamp": first, "read_at": formatDecimal(after)},
		cli.readJSON(t, "get -t keys k --at", formatDecimal(after)))
	cli.readText(t, "delete -t keys k --if-match", second.(string))
	require.Equal(t, cli.http.readPages(t, path+"/history/k?limit=1"), cli.readJSON(t, "history -t keys k").getList(t, "items"))
	require.Regexp(t, `(?s) delete .* put +""\n.* put +one\nComplete since [^\n]*\n$`, cli.readText(t, "history -t keys k"))

	value := strings.Repeat("\x00\xff\r\n", maxValueBytes/4)
	file := filepath.Join(t.TempDir(), "value")
	require.NoError(t, os.WriteFile(file, []byte(value), 0o600))
	cli.readText(t, "put -t keys from-file --file", file)
	cli.http.send(t, "GET", path+"/keys/from-file", "").requireValue(t, value)
	cli.run(t, value, "put -t keys --base64-keys AP8=").requireSuccess(t)
	cli.http.send(t, "GET", path+"/keys/%00%FF", "").requireValue(t, value)
	require.True(t, value == cli.readText(t, "get -t keys from-file"))
}

func testCLIScan(t *testing.T, cli commandLine) {
	path, _ := cli.http.createTenant(t, "scan")
	require.Empty(t, cli.readJSON(t, "scan -t scan").getList(t, "items"))
	for index := range 6 { // Large enough for several pages.
		cli.http.send(t, "PUT", fmt.Sprintf("%s/keys/p%d", path, index), strings.Repeat("v", maxValueBytes/4)).requireWrite(t)
	}
	cli.http.send(t, "PUT", path+"/keys/%1B%5B2J", "a\tb\n\xff\u202e").requireWrite(t)
	expected := cli.http.readPages(t, path+"/keys?limit=2")
	require.Len(t, expected, 7)
	require.Equal(t, expected, cli.readJSON(t, "scan -t scan").getList(t, "items"))
	require.Equal(t, expected[2:4], cli.readJSON(t, "scan -t scan --prefix p --start p1 --end p3").getList(t, "items"))
	head := cli.readJSON(t, "scan -t scan --limit 6")
	require.Equal(t, expected[:6], head.getList(t, "items"))
	require.Equal(t, expected[6:], cli.readJSON(t, "scan -t scan --page-token", head["next_page_token"].(string)).getList(t, "items"))

	table := cli.readText(t, "scan -t scan")
	require.Regexp(t, `^([ -~]+\n){8}$`, table)
	require.Less(t, len(table), 4096)
	require.Contains(t, table, `"\x1b[2J"`)
	require.Contains(t, table, `"a\tb\n\xff\u202e"`)
	require.Contains(t, table, "(1048576 bytes)")

	slices.Reverse(expected)
	require.Equal(t, expected, cli.readJSON(t, "scan -t scan --reverse").getList(t, "items"))
	for _, item := range expected {
		delete(item, "value")
	}
	require.Equal(t, expected, cli.readJSON(t, "scan -t scan --reverse --keys-only").getList(t, "items"))
	require.Equal(t, expected, cli.http.readPages(t, path+"/keys?reverse=true&keys_only=true&limit=3"))
	require.Regexp(t, `^KEY +TIMESTAMP\np0 +\d+\n$`, cli.readText(t, "scan -t scan --keys-only --prefix p0"))
}

func testCLIBadInput(t *testing.T, cli commandLine) {
	path, _ := cli.http.createTenant(t, "bad")
	cli.http.send(t, "PUT", path+"/keys/k", "original", "Idempotency-Key", "used").requireWrite(t)
	before := dumpState(t, cli.http, path)
	unusedAddress := fmt.Sprintf("127.0.0.1:%d", clustertest.ReservePorts(t))
	for line, messagePart := range map[string]string{
		"putt":                                                     "unknown command",
		"tenant remove bad":                                        "unknown command",
		"put k v":                                                  "--tenant is required",
		"put -t bad":                                               "put KEY [VALUE]",
		"put -t bad k v extra":                                     "got 3 arguments",
		"put -t absent k v":                                        "tenant_not_found",
		"put -t bad k v --tenant-id 999":                           "tenant_not_found",
		"put -t bad k v --file x":                                  "both VALUE and --file",
		"put -t bad k --file absent-file":                          "absent-file",
		"put -t bad k -":                                           "4194304",
		"put -t bad k v --if-absent":                               "condition_failed",
		"put -t bad k v --if-match 0":                              "condition_failed",
		"put -t bad k v --if-match=":                               "--if-match",
		"put -t bad k v --idempotency-key=":                        "--idempotency-key",
		"put -t bad k v --idempotency-key used":                    "idempotency key",
		"delete -t bad k --idempotency-key used":                   "idempotency key",
		"put -t bad k v --at 5":                                    "--at",
		"put -t bad k v --timeout 0":                               "--timeout",
		"put -t bad k v --output xml":                              "table or json",
		"put -t bad ! v --base64-keys":                             "base64",
		"put -t bad k v --endpoints http://x:1":                    "HOST:PORT",
		"delete -t bad k --if-absent --if-match 5":                 "contradict",
		"get -t bad absent":                                        "key_not_found",
		"get -t bad k --at -5m":                                    "tenant_not_found",
		"get -t bad k --at 1799331000":                             "(1970-01-01T00:00:06.863Z)",
		"cert create-node":                                         "expected 'driftproof cert create-node HOST...",
		"status":                                                   "Did you mean this?\n\tcluster",
		"get -t bad k --at 0":                                      "timestamp 0",
		"export -t bad --at 0":                                     "timestamp 0",
		"snapshot create -t bad --at 0":                            "timestamp 0",
		"delete -t bad k --if-match 0":                             "version 0,",
		"delete -t bad k --if-match 1":                             "version 1,",
		"get -t bad k --at 5m":                                     "such as -5m",
		"get -t bad k --at 2027-01-08":                             "such as 2027-01-31T00:00:00Z",
		"get -t bad k --at 2200-01-01T00:00:00Z":                   "future_timestamp",
		"get -t bad k --consistency any":                           "lease or quorum",
		"scan -t bad --limit -1":                                   "--limit is -1, expected a positive number",
		"export bad":                                               "got 1 argument, expected 'driftproof export [flags]'; name the tenant with --tenant",
		"scan -t bad --page-token x":                               "page_token",
		"tenant create a/b":                                        "invalid_argument",
		"tenant create bad":                                        "tenant_exists",
		"tenant delete bad --id 999":                               "tenant_not_found",
		"tenant delete bad --id 0":                                 "invalid_argument",
		"snapshot create --tenant=":                                "--tenant",
		"snapshot create --ttl -1h":                                "--ttl",
		"snapshot delete x":                                        "snapshot ID",
		"snapshot delete 999":                                      "snapshot_not_found",
		"tenant list --timeout 200ms --endpoints " + unusedAddress: "cannot reach a cluster at " + unusedAddress,
	} {
		result := cli.run(t, strings.Repeat("v", maxValueBytes+1), line)
		require.Equal(t, 1, result.exitCode, line)
		require.Empty(t, result.stdout, line)
		require.Contains(t, result.stderr, messagePart, line)
		require.NotContains(t, result.stderr, "Usage:", line)
	}
	require.Equal(t, before, dumpState(t, cli.http, path))
}

// Each line is what an unset shell variable, or a flag that a wrapper script also sets, turns a valid command into.
func testCLIAmbiguousInput(t *testing.T, cli commandLine) {
	path, _ := cli.http.createTenant(t, "unset")
	cli.readText(t, "put -t unset k original --idempotency-key=--if-absent")
	cli.readText(t, "put -t unset empty -")
	require.Len(t, cli.readJSON(t, "scan -t unset -t unset --prefix= --start= --end= --page-token= -o table").getList(t, "items"), 2)
	before := dumpState(t, cli.http, path)
	for line, messagePart := range map[string]string{
		"get -t unset k --at=":                           "--at",
		"get -t unset k --at -1ms --at -2ms":             "--at is given twice",
		"put -t other -t unset k v":                      "--tenant is given twice",
		"put -t unset k v --endpoints=":                  "--endpoints is empty",
		"put -t unset k v --token=":                      "--token is empty",
		"put -t unset k v --token-file=":                 "--token-file is empty",
		"put -t unset k v --ca-file=":                    "--ca-file is empty",
		"put -t unset k v --idempotency-key --if-absent": "--idempotency-key has no value",
		"put -t unset k":                                 "standard input is empty",
		"scan -t unset --prefix --at=-1ms":               "--prefix has no value",
		"scan -t unset --limit 0":                        "--limit is 0",
		"export -t unset --since=":                       "--since",
	} {
		t.Run(line, func(t *testing.T) {
			result := cli.run(t, "", line)
			require.Equal(t, 1, result.exitCode)
			require.Contains(t, result.stderr, messagePart)
		})
	}
	require.Equal(t, before, dumpState(t, cli.http, path))
}

func testCLIClusterCheck(t *testing.T, cli commandLine) {
	require.Contains(t, cli.readText(t, "cluster check"), "all 5 shards agree")
	var itemCount float64
	for _, shard := range cli.readJSON(t, "cluster check").getList(t, "shards") {
		require.Equal(t, "ok", shard["result"])
		require.Len(t, shard.getList(t, "replicas"), 3)
		itemCount += shard.getList(t, "replicas")[0]["item_count"].(float64)
	}
	require.Positive(t, itemCount)

	killed := cli.http.cluster.Nodes[2]
	killed.Kill()
	require.NoError(t, cli.http.cluster.WaitUntilServing(t.Context()))
	result := cli.run(t, "", "cluster check --timeout 2s")
	require.Equal(t, 1, result.exitCode)
	require.Contains(t, result.stderr, "5 of 5 shards failed")
	require.Regexp(t, `unchecked +\d+ +`+killed.Address+` +unavailable`, result.stdout)
}

func TestTenantDeleteWithAnUnknownOutcomePrintsItsRetry(t *testing.T) {
	cli := newCommandLine(t, clustertest.Start(t, localcluster.Config{}))
	_, id := cli.http.createTenant(t, "stalled")
	setDiskStall := func(milliseconds int) {
		for range cli.http.cluster.Nodes {
			cli.http.send(t, "PUT", "/debug/faults", fmt.Sprintf(`{"disk_stall_ms":%d}`, milliseconds)).requireJSON(t, 200)
		}
	}
	setDiskStall(60_000)
	defer setDiskStall(0)
	result := cli.run(t, "", "tenant delete stalled --timeout 2s --id", id)
	require.Contains(t, result.stderr, "outcome_unknown")
	require.Contains(t, result.stderr, "driftproof tenant delete stalled --id "+id)
}
