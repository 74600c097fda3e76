package demo_test

import (
	"bufio"
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// newDemoCommand also checks, at the end of the test, that the demo removed its files.
func newDemoCommand(t *testing.T) *exec.Cmd {
	directory := t.TempDir()
	command := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "demo", "--output", "json")
	command.Env = append(os.Environ(), "TMPDIR="+directory)
	t.Cleanup(func() {
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		require.Empty(t, entries)
	})
	return command
}

func TestDemoKeepsEveryPromise(t *testing.T) {
	command := newDemoCommand(t)
	var progress strings.Builder
	command.Stderr = &progress
	output, err := command.Output()
	require.NoError(t, err, "%s\n%s", &progress, output)
	require.Contains(t, progress.String(), "restarting node-")

	var result struct {
		Summary struct {
			RecreationCount int `json:"tenant_recreation_count"`
		}
		Report struct {
			Results []struct{ Promise, Verdict string }
		}
	}
	require.NoError(t, json.Unmarshal(output, &result))
	require.Positive(t, result.Summary.RecreationCount)
	require.Len(t, result.Report.Results, 6)
	for _, promise := range result.Report.Results {
		require.Equal(t, "pass", promise.Verdict, promise.Promise)
	}
}

func TestInterruptedDemoCleansUp(t *testing.T) {
	command := newDemoCommand(t)
	progress, err := command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	for lines := bufio.NewScanner(progress); lines.Scan(); {
		if strings.HasPrefix(lines.Text(), "run:") {
			break
		}
	}
	require.NoError(t, command.Process.Signal(os.Interrupt))
	remainder, err := io.ReadAll(progress)
	require.NoError(t, err)
	require.Error(t, command.Wait())
	require.Contains(t, string(remainder), "interrupted by a signal")
}
