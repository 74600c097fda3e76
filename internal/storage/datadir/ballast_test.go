package datadir

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestBallastLetsANodeStartOnAFullVolume(t *testing.T) {
	const totalBytes = 1 << 30
	memory, hasBallast, isFull := vfs.NewMem(), false, false
	fileSystem := errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		switch operation.Kind {
		case errorfs.OpFilePreallocate:
			hasBallast = true
		case errorfs.OpRemove:
			if hasBallast && operation.Path == testPath+"/"+ballastName {
				hasBallast, isFull = false, false
			}
		case errorfs.OpFileWrite:
			if isFull {
				return syscall.ENOSPC
			}
		}
		return nil
	}))
	memory.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: totalBytes, AvailBytes: totalBytes})
	require.NoError(t, createMember(t, fileSystem).Close())

	memory.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: totalBytes})
	isFull = true
	directory := openDirectory(t, fileSystem)
	require.False(t, hasBallast)

	memory.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: totalBytes, AvailBytes: totalBytes / 2})
	require.NoError(t, directory.AdjustBallast())
	require.True(t, hasBallast)
}
