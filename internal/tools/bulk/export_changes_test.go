package bulk

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
)

// fixedScope answers each creation of a snapshot with err.
type fixedScope struct {
	SnapshotScope
	err error
}

func (s fixedScope) CreateSnapshot(context.Context, time.Duration, ...client.ReadOption) (client.Snapshot, error) {
	return client.Snapshot{}, s.err
}

func (fixedScope) DeleteSnapshot(context.Context, uint64) error { return nil }

func TestNewDirectoryIsAdvisedOnlyIfTheBaseIsLost(t *testing.T) {
	job := Job{Timeout: time.Minute, Progress: &Progress{}}
	for expected, scope := range map[string]fixedScope{restartHint: {err: client.ErrBelowWatermark}, "Repeat the command": {}} {
		err := job.explainBelowWatermark(t.Context(), scope, 1, client.ErrBelowWatermark)
		require.ErrorIs(t, err, client.ErrBelowWatermark)
		require.ErrorContains(t, err, expected)
	}
}
