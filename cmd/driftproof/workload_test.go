package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/testing/workload"
)

func TestScheduleSkipsBlankLines(t *testing.T) {
	path, config, command := filepath.Join(t.TempDir(), "runs"), workload.DefaultParcelConfig().Config, &cobra.Command{}
	require.NoError(t, os.WriteFile(path, []byte("\n50 0s 1s\r\n  \r\n70 0s 1s\n\n"), 0o600))
	command.SetContext(t.Context())
	var rates []float64
	require.NoError(t, runSchedule(command, path, &config, nil, func() (*workload.Summary, error) {
		for config.PlanRun(nil, &config) {
			rates = append(rates, config.Rate)
		}
		return nil, nil
	}))
	require.Equal(t, []float64{50, 70}, rates)
}
