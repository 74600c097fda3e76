package diskspace

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const mebibyte, gibibyte = 1 << 20, 1 << 30

func sampleUsage(t *testing.T, allocator *Allocator, availableBytes, totalBytes uint64) {
	allocator.fileSystem.(*vfs.MemFS).TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: availableBytes, TotalBytes: totalBytes})
	require.NoError(t, allocator.Sample())
}

func TestReserveScalesWithVolume(t *testing.T) {
	for totalBytes, reserveBytes := range map[uint64]uint64{
		512 * mebibyte: 128 * mebibyte, 8 * gibibyte: gibibyte, 400 * gibibyte: 4 * gibibyte, 8000 * gibibyte: 16 * gibibyte,
	} {
		allocator := New(vfs.NewMem(), "")
		for _, step := range []struct {
			availableBytes uint64
			isFull         bool
		}{{reserveBytes, false}, {reserveBytes - 1, true}, {reserveBytes, true}, {2 * reserveBytes, false}} {
			sampleUsage(t, allocator, step.availableBytes, totalBytes)
			require.Equal(t, step.isFull, allocator.IsFull(), "%d of %d bytes are available", step.availableBytes, totalBytes)
		}
	}
}

func TestVolumeWithoutCapacityIsNeverFull(t *testing.T) {
	allocator := New(vfs.NewMem(), "")
	require.NoError(t, allocator.Sample())
	require.False(t, allocator.IsFull())
	require.True(t, allocator.Allocate(Optional, 1<<50))
}

func TestEachClassLeavesSpaceForTheNext(t *testing.T) {
	for _, totalBytes := range []uint64{256 * mebibyte, 8 * gibibyte, 8000 * gibibyte} {
		allocator := New(vfs.NewMem(), "")
		availableBytes := 2 * Usage{TotalBytes: totalBytes}.ReserveBytes()
		for class := Optional; class <= Cleanup; class++ {
			sampleUsage(t, allocator, availableBytes, totalBytes)
			require.Equal(t, class > Replication, allocator.IsFull())
			require.GreaterOrEqual(t, allocator.ReadFreeBytes(class), uint64(4*mebibyte), "class %d on %d bytes", class, totalBytes)
			availableBytes -= allocator.ReadFreeBytes(class)
		}
		require.GreaterOrEqual(t, availableBytes, uint64(4*mebibyte))
	}
}

func TestAllocationsCountUntilASampleIncludesThem(t *testing.T) {
	allocator := New(vfs.NewMem(), "")
	const availableBytes = 768*mebibyte + 100
	sampleUsage(t, allocator, availableBytes, 8*gibibyte)
	require.False(t, allocator.Allocate(Replication, 101))
	require.True(t, allocator.Allocate(Replication, 50))
	for range pendingSampleCount + 1 {
		require.False(t, allocator.Allocate(Replication, 1))
		sampleUsage(t, allocator, availableBytes, 8*gibibyte)
	}
	require.True(t, allocator.Allocate(Replication, 100))
}

func TestNoClassTakesTheSpaceOfDeferredWrites(t *testing.T) {
	allocator := New(vfs.NewMem(), "")
	sampleUsage(t, allocator, 128*mebibyte+100, 8*gibibyte)
	allocator.TrackDeferredWrites(func() uint64 { return 60 })
	require.EqualValues(t, 40, allocator.ReadFreeBytes(Quorum))
	require.False(t, allocator.Allocate(Quorum, 41))
}
