package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestCheckpointIsReplacedOnlyByALaterSyncOfTheSameDisk(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		// A sequence of 0 only reads. The result is the stored sequence.
		var readSequence uint64
		updateCheckpoint := func(node uint64, runs lease.RunHistory, sequence uint64) uint64 {
			request := &wire.CheckpointRequest{NodeId: node, Runs: runs, ExpectedSequence: readSequence}
			if sequence != 0 {
				request.Checkpoint = &wire.Checkpoint{ObservedSync: &wire.ObservedSync{NodeId: node, BootId: uint64(runs.GetBoot()), Sequence: sequence}}
			}
			stored, err := f.catalog.UpdateCheckpoint(f.ctx, request)
			require.NoError(f, err)
			readSequence = stored.ObservedSync.GetSequence()
			return readSequence
		}
		runs := lease.RunHistory{}.Append(100, 0)
		require.Zero(f, updateCheckpoint(1, runs, 0))
		require.EqualValues(f, 10, updateCheckpoint(1, runs, 10))
		require.EqualValues(f, 20, updateCheckpoint(1, runs, 20))
		require.EqualValues(f, 20, updateCheckpoint(1, runs, 15), "a delayed request replaced the checkpoint")
		require.EqualValues(f, 20, updateCheckpoint(1, runs.Append(101, 19), 30), "a rolled-back disk replaced the checkpoint")
		readSequence = 10
		require.EqualValues(f, 20, updateCheckpoint(1, runs, 30), "a request after an outdated read replaced the checkpoint")
		require.Zero(f, updateCheckpoint(2, runs, 0))

		f.takeOver()
		require.EqualValues(f, 20, updateCheckpoint(1, runs, 0))
		require.EqualValues(f, 25, updateCheckpoint(1, runs.Append(102, 20), 25))
		require.EqualValues(f, 25, updateCheckpoint(1, runs.Append(103, 20), 40), "a second copy of the disk replaced the checkpoint")
	})
}
