package main

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/prometheus/procfs/blockdevice"
	"golang.org/x/sys/unix"

	"github.com/driftproof/driftproof/internal/testing/workload"
)

// storageSamples describes the storage of all nodes during one run.
type storageSamples struct {
	// backlogs counts unswept writes. It and diskBytes are sampled together.
	backlogs, diskBytes []float64
	writtenBytes        float64
}

// sampleStorage takes at least minRetentionPeriods evenly spaced samples.
func sampleStorage(ctx context.Context, target *servers, duration time.Duration) (samples storageSamples, err error) {
	directory := target.cluster.Nodes[0].DataDirectory
	initialBytes, err := readDeviceWrites(directory)
	if err != nil {
		return samples, err
	}
	sampleCount, start := max(duration/backlogSampleInterval, minRetentionPeriods), time.Now()
	for index := range sampleCount {
		if err := sleep(ctx, duration*(index+1)/sampleCount-time.Since(start)); err != nil {
			return samples, err
		}
		backlog, err := target.sumMetric(ctx, "gc_backlog_writes")
		if err != nil {
			return samples, err
		}
		samples.backlogs, samples.diskBytes = append(samples.backlogs, backlog), append(samples.diskBytes, sum(target.measureDirectories()))
	}
	finalBytes, err := readDeviceWrites(directory)
	samples.writtenBytes = finalBytes - initialBytes
	return samples, err
}

// readDeviceWrites returns the bytes that all processes have written to the block device of path, or NaN if it has none.
// A process's own counter is too high: the kernel charges it a whole folio for each dirtied block.
func readDeviceWrites(path string) (float64, error) {
	const sectorBytes = 512
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return 0, err
	}
	fileSystem, err := blockdevice.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	devices, err := fileSystem.ProcDiskstats()
	for _, device := range devices {
		if unix.Mkdev(device.MajorNumber, device.MinorNumber) == status.Dev {
			return float64(device.WriteSectors * sectorBytes), nil
		}
	}
	return math.NaN(), err
}

// formatFigures relates the samples to the values of a parcel run with writeCount writes.
func (s storageSamples) formatFigures(spec loadSpec, writeCount float64, retention time.Duration) string {
	bytesPerWrite := float64(spec.ValueBytes) * (1 - workload.DefaultParcelConfig().DeleteFraction)
	storedBytes, liveBytes := replicaCount*writeCount*bytesPerWrite, float64(replicaCount*spec.KeyCount*spec.ValueBytes)
	peakBytes := slices.Max(s.diskBytes)
	return fmt.Sprintf("    garbage backlog over time, in writes: %.0f\nwrite_amplification=%.2f\npeak_disk_mib=%.0f\ndisk_ratio=%.2f\nunswept_disk_ratio=%.2f\n",
		s.backlogs, s.writtenBytes/storedBytes, peakBytes/(1<<20),
		peakBytes/(liveBytes+storedBytes*retention.Seconds()/spec.Duration.Seconds()), peakBytes/(liveBytes+slices.Max(s.backlogs)*bytesPerWrite))
}
