package main

import (
	"context"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// readPeakResidentMiB returns the highest resident memory that any current server process has had.
func (s *servers) readPeakResidentMiB() (peak uint64, err error) {
	for _, pid := range s.listPIDs() {
		process, err := procfs.NewProc(pid)
		if err != nil {
			return 0, err
		}
		status, err := process.NewStatus()
		if err != nil {
			return 0, err
		}
		peak = max(peak, status.VmHWM>>20)
	}
	return peak, nil
}

// measureDiskBytes returns the size of the largest data directory.
func (s *servers) measureDiskBytes() int64 { return int64(slices.Max(s.measureDirectories())) }

// measureDirectories returns the size of each data directory. It counts a file with several hard links
// once, and skips files that a compaction removes meanwhile.
func (s *servers) measureDirectories() []float64 {
	sizes := make([]float64, len(s.cluster.Nodes))
	for index, node := range s.cluster.Nodes {
		sizeByInode := map[uint64]float64{}
		_ = filepath.Walk(node.DataDirectory, func(_ string, info fs.FileInfo, err error) error {
			if err == nil {
				sizeByInode[info.Sys().(*syscall.Stat_t).Ino] = float64(info.Size())
			}
			return nil
		})
		sizes[index] = sum(slices.Collect(maps.Values(sizeByInode)))
	}
	return sizes
}

// measureRestart kills all nodes, and prints the time from their start until confirmService returns.
func (s *servers) measureRestart(ctx context.Context, confirmService func() error) error {
	for _, node := range s.cluster.Nodes {
		node.Kill()
	}
	start := time.Now()
	for _, node := range s.cluster.Nodes {
		if err := node.Restart(); err != nil {
			return err
		}
	}
	waiting, cancel := context.WithTimeout(ctx, serviceTimeout)
	defer cancel()
	if err := s.cluster.WaitUntilServing(waiting); err != nil {
		return err
	}
	if err := confirmService(); err != nil {
		return err
	}
	fmt.Printf("restart_seconds=%.2f\n", time.Since(start).Seconds())
	return nil
}
