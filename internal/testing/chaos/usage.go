package chaos

import (
	"context"
	"io/fs"
	"path/filepath"
	"time"
)

const (
	samplesPerInterval = 12
	minSamplePeriod    = time.Second
)

// Usage is the mean of one node's samples in an interval.
type Usage struct {
	DiskBytes      float64 `json:"disk_bytes"`
	ResidentBytes  float64 `json:"resident_bytes"`
	GoroutineCount float64 `json:"goroutine_count"`
	// UnsweptWrites are the writes that no sweep has visited.
	UnsweptWrites float64 `json:"gc_backlog_writes"`
}

// resource describes one field of Usage.
type resource struct {
	// name includes the unit, by which a value is divided for display.
	name        string
	unit        float64
	selectField func(*Usage) *float64
	read        func(*node, context.Context) (float64, error)
}

var resources = []resource{
	{"disk MiB", 1 << 20, func(u *Usage) *float64 { return &u.DiskBytes }, (*node).sumFileSizes},
	{"memory MiB", 1 << 20, func(u *Usage) *float64 { return &u.ResidentBytes }, makeMetricReader("process_resident_memory_bytes")},
	{"goroutines", 1, func(u *Usage) *float64 { return &u.GoroutineCount }, makeMetricReader("go_goroutines")},
	{"garbage backlog", 1, func(u *Usage) *float64 { return &u.UnsweptWrites }, makeMetricReader("driftproof_gc_backlog_writes")},
}

func makeMetricReader(series string) func(*node, context.Context) (float64, error) {
	return func(n *node, ctx context.Context) (float64, error) { return n.ReadMetric(ctx, series) }
}

// sumFileSizes fails if the node removes a file meanwhile.
func (n *node) sumFileSizes(context.Context) (byteCount float64, err error) {
	err = filepath.Walk(n.DataDirectory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			byteCount += float64(info.Size())
		}
		return err
	})
	return byteCount, err
}

func (n *node) sampleUsage(ctx context.Context) (usage Usage, err error) {
	for _, r := range resources {
		if *r.selectField(&usage), err = r.read(n, ctx); err != nil {
			break
		}
	}
	return usage, err
}

// measureMeanUsage samples until ctx is done, and omits the samples that a fault prevents. It returns nil if none is left.
func (n *node) measureMeanUsage(ctx context.Context, intervalLength time.Duration) *Usage {
	var mean Usage
	sampleCount := 0.0
	for sleep(ctx, max(intervalLength/samplesPerInterval, minSamplePeriod)) {
		sample, err := n.sampleUsage(ctx)
		if err != nil {
			continue
		}
		sampleCount++
		for _, r := range resources {
			*r.selectField(&mean) += (*r.selectField(&sample) - *r.selectField(&mean)) / sampleCount
		}
	}
	if sampleCount == 0 {
		return nil
	}
	return &mean
}
