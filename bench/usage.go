package main

import (
	"context"
	"fmt"
	"io/fs"
	"path/filepath"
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

// measureDiskBytes returns the size of the largest data directory. It skips files that a compaction removes meanwhile.
func (s *servers) measureDiskBytes() (largest int64) {
	for _, node := range s.cluster.Nodes {
		var size int64
		_ = filepath.Walk(node.DataDirectory, func(_ string, info fs.FileInfo, err error) error {
			if err == nil {
				size += info.Size()
			}
			return nil
		})
		largest = max(largest, size)
	}
	return largest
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
