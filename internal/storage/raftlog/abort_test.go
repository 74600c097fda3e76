package raftlog

import (
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestFailedReadCallsAbort(t *testing.T) {
	fs := vfs.NewMem()
	log := openLog(t, fs)
	syncEntries(t, log.OpenGroup(firstGroup), 2, 100)
	require.NoError(t, log.Close())

	var abortError error
	options := makeOptions(fs)
	options.Abort = func(err error) { abortError = err }
	log, err := Open(testDirectory, options)
	require.NoError(t, err)
	getFileData(t, fs, formatSegmentName(1))[50] ^= 1
	_, err = log.OpenGroup(firstGroup).Entries(1, 2, math.MaxUint64)
	require.ErrorIs(t, err, ErrCorrupt)
	require.Equal(t, err, abortError)
}
