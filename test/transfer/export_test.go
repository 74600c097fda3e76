package transfer

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/tools/bulk"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

// makeRecords returns count lines whose keys ascend.
func makeRecords(count, valueBytes int) string {
	var records strings.Builder
	for index := range count {
		fmt.Fprintf(&records, `{"key":"%06d","value":"%0*d"}`+"\n", index, valueBytes, index)
	}
	return records.String()
}

func TestExportAndImportRoundTrip(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{})
	source, target := f.createTenant("source"), f.createTenant("target")
	textAt := f.put(source, "parcel/1", "Zürich <a&b>\n")
	require.Regexp(t, fmt.Sprintf(`^\{"key":"parcel/1","value":"Zürich <a&b>\\n"\t {5}\t [ \t]{32}\t\t,"timestamp":"%d"\}\n$`, textAt),
		f.requireSuccess("", "export", "-t", "source"))
	since := f.put(source, "\xff\x00", "\x00\xfe", "empty", "", "largest", strings.Repeat("\"", client.MaxValueBytes))
	full := f.requireSuccess("", "export", "-t", "source")
	f.requireSuccess(full, "import", "-t", "target", "-")
	require.Equal(t, f.readTenant(source), f.readTenant(target))

	f.delete(source, "\xff\x00")
	at := f.put(source, "empty", "filled")
	changes := f.requireSuccess("", "export", "-t", "source", "--since", since.String(), uncheckedFlag)
	require.Equal(t, 2, strings.Count(changes, "\n"))
	f.requireSuccess(changes, "import", "-t", "target", "-")
	require.Equal(t, f.readTenant(source), f.readTenant(target))

	f.deleteTenant(source)
	require.Equal(t, full, f.requireSuccess("", "export", "-t", "source", "--at", since.String()),
		"the output is repeatable, also after the deletion")
	unusedAt := f.store.SessionTimestamp()
	f.createTenant("source", "successor", "1")
	require.Equal(t, changes, f.requireSuccess("", "export", "-t", "source", "--since", since.String(), uncheckedFlag, "--at", at.String()))
	require.Contains(t, f.requireFailure("", "export", "-t", "source", "--since", since.String(), uncheckedFlag), "re-created")
	require.Equal(t, f.requireSuccess("", "export", "-t", "source"), f.requireSuccess("", "export", "-t", "source", "--since", unusedAt.String(), uncheckedFlag))
	require.Empty(t, f.listSnapshots())
}

func TestImportKeepsOrderAndReportsFailures(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{})
	tenant := f.createTenant("acme")
	var input strings.Builder
	for index := range 50 {
		fmt.Fprintf(&input, `{"key":"a","value":"%d"}`+"\n"+`{"key":"b","value":"%[1]d"}`+"\n"+`{"key":"b","deleted":true}`+"\n", index)
	}
	diagnostics := f.requireFailure(input.String()+"\n{\"key\":\"c\"}\n{\"key\":\"d\",\"value\":\"\"}", "import", "-t", "acme", "-")
	require.Contains(t, diagnostics, "line 152: ")
	require.Contains(t, diagnostics, "Written: the first 150 records")
	require.Equal(t, map[string]string{"a": "49"}, f.readTenant(tenant))
	require.Contains(t, f.requireFailure("", "import", "-t", "missing", "-"), "tenant create missing")

	command := f.newCommand("import", "-t", "acme", "-")
	var stderr strings.Builder
	command.Stderr = &stderr
	stdin, err := command.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	fmt.Fprint(stdin, makeRecords(3, 1))
	require.Eventually(t, func() bool { return len(f.readTenant(tenant)) == 4 }, waitTimeout, pollInterval)
	f.deleteTenant(tenant)
	fmt.Fprint(stdin, makeRecords(1, 1))
	require.NoError(t, stdin.Close())
	require.Error(t, command.Wait())
	require.Contains(t, stderr.String(), "line 4: tenant_not_found")
	require.Contains(t, stderr.String(), "Written: every record before line 4")
}

// startBlockedExport returns once the export has printed a line. It then blocks until output is read.
func (f *fixture) startBlockedExport(arguments ...string) (command *exec.Cmd, output *bufio.Reader, closeOutput func() error) {
	command = f.newCommand(append([]string{"export"}, arguments...)...)
	pipe, err := command.StdoutPipe()
	require.NoError(f.t, err)
	require.NoError(f.t, command.Start())
	output = bufio.NewReader(pipe)
	_, err = output.Peek(1)
	require.NoError(f.t, err)
	return command, output, pipe.Close
}

func TestSlowExportOutlastsRetention(t *testing.T) {
	t.Parallel()
	f := startFixture(t, fastCleanup)
	tenant := f.createTenant("acme")
	f.requireSuccess(makeRecords(600, 10_000), "import", "-t", "acme", "-")
	expected := f.requireSuccess("", "export", "-t", "acme")

	command, output, _ := f.startBlockedExport("-t", "acme")
	changedAt := f.delete(tenant, "000599")
	require.Eventually(t, func() bool {
		status, err := f.store.Status(t.Context())
		return err == nil && status.SafePoint > changedAt.Add(time.Second)
	}, waitTimeout, pollInterval)
	actual, err := io.ReadAll(output)
	require.NoError(t, err)
	require.NoError(t, command.Wait())
	require.True(t, expected == string(actual), "the export differs")

	command, _, closeOutput := f.startBlockedExport("-t", "acme")
	require.NoError(t, closeOutput())
	require.EqualError(t, command.Wait(), "exit status 1")
	command, _, _ = f.startBlockedExport("-t", "acme")
	require.NoError(t, command.Process.Signal(os.Interrupt))
	require.EqualError(t, command.Wait(), "exit status 1")
	require.Empty(t, f.listSnapshots())

	command, output, _ = f.startBlockedExport("-t", "acme", "--timeout", "2s")
	f.Kill()
	actual, err = io.ReadAll(output)
	require.NoError(t, err)
	require.Equal(t, 1, bytes.Count(actual, []byte("\t")), "a failed export has only the start marker")
	require.EqualError(t, command.Wait(), "exit status 1", "a truncated export fails")
}

func TestHoldOutlastsItsTTL(t *testing.T) { checkHoldRenewal(t, func(*fixture, *client.Tenant) {}) }

func TestHoldOutlastsItsTenant(t *testing.T) { checkHoldRenewal(t, (*fixture).deleteTenant) }

// checkHoldRenewal calls change during a hold, and reads at the hold after its first snapshot has expired.
func checkHoldRenewal(t *testing.T, change func(*fixture, *client.Tenant)) {
	t.Parallel()
	f := startFixture(t, fastCleanup)
	tenant, ttl := f.createTenant("acme", "key", "old"), 2*time.Second
	job := bulk.Job{Cluster: f.store, Timeout: waitTimeout, Progress: bulk.StartProgress(io.Discard, false)}
	defer job.Progress.Stop()
	hold, err := job.StartHold(t.Context(), tenant, 0, ttl)
	require.NoError(t, err)
	f.put(tenant, "key", "new")
	change(f, tenant)
	f.waitForWatermark(tenant, hold.Timestamp.Add(2*ttl))
	require.Equal(t, map[string]string{"key": "old"}, f.readTenant(tenant, client.At(hold.Timestamp)))
	hold.Release()
	require.Empty(t, f.listSnapshots())
}
