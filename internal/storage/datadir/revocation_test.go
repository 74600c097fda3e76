package datadir

import (
	"math/big"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestRevokedIDsAreLoadedOnlyWithTheirSequence(t *testing.T) {
	file := openDirectory(t, vfs.NewMem()).RevocationFile()
	require.NoError(t, file.SaveRevocations(3, big.NewInt(0b10)))
	sequence, revokedIDs, err := file.LoadRevocations()
	require.NoError(t, err)
	require.EqualValues(t, 3, sequence)
	require.EqualValues(t, 0b10, revokedIDs.Int64())

	require.NoError(t, writeRecord(file.fileSystem, file.sequencePath, []byte("4"))) // As a build of cluster version 2 does.
	sequence, revokedIDs, err = file.LoadRevocations()
	require.NoError(t, err)
	require.EqualValues(t, 4, sequence)
	require.Nil(t, revokedIDs)
}
