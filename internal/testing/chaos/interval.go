package chaos

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/testing/history"
)

const (
	// A run has at most maxIntervalCount intervals: one a minute in two hours.
	maxIntervalCount  = 120
	minIntervalLength = 5 * time.Second
)

// Interval holds the measurements of one part of a run.
type Interval struct {
	// EndSeconds counts from the start of the faults.
	EndSeconds float64 `json:"end_seconds"`
	// ShardCount is the number of routes that one node knows at the end, without the catalog.
	ShardCount int `json:"shard_count"`
	// LiveKeyCount is from keys-only scans of all tenants. It is nil if no count finished in the interval.
	LiveKeyCount *int64 `json:"live_key_count"`
	Operations
	// Nodes is in the order of the nodes' names. An element is nil if the node answered no sample.
	Nodes []*Usage `json:"nodes"`
}

// measureIntervals writes each interval to the timeline as it ends, and returns the complete ones when ctx is done.
func (c *cluster) measureIntervals(ctx context.Context) (intervals []Interval) {
	var running sync.WaitGroup
	defer running.Wait()
	start, length := time.Now(), max(c.config.Duration/maxIntervalCount, minIntervalLength)
	operations := operationMeter{start: history.Time(start.UnixNano())}
	running.Go(func() { c.recorder.fail(operations.followHistory(ctx, filepath.Join(c.directory, parcelHistoryName))) })
	var liveKeyCount atomic.Pointer[int64]
	running.Go(func() { c.sampleLiveKeys(ctx, length, &liveKeyCount) })

	for elapsed := length; elapsed <= c.config.Duration; elapsed += length {
		interval := Interval{EndSeconds: elapsed.Seconds(), Nodes: make([]*Usage, len(c.nodes))}
		sampling, cancel := context.WithDeadline(ctx, start.Add(elapsed))
		var samplers sync.WaitGroup
		for index, n := range c.nodes {
			samplers.Go(func() { interval.Nodes[index] = n.measureMeanUsage(sampling, length) })
		}
		samplers.Wait()
		cancel()
		if ctx.Err() == context.Canceled {
			break
		}
		interval.ShardCount, interval.Operations = max(len(c.operator.Directory().Routes)-1, 0), operations.takeSummary()
		interval.LiveKeyCount = liveKeyCount.Swap(nil)
		c.recorder.logf("interval", "%s", &interval)
		intervals = append(intervals, interval)
	}
	return intervals
}

// String formats the interval on one line, with one value of each resource for each node.
func (i *Interval) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%.1f%% of %d succeeded; p50/p99 ms: write %.1f/%.1f, read %.1f/%.1f; %d shards",
		i.SuccessPercent, i.Count, i.Write.P50, i.Write.P99, i.Read.P50, i.Read.P99, i.ShardCount)
	if i.LiveKeyCount != nil {
		fmt.Fprintf(&text, "; %d live keys", *i.LiveKeyCount)
	}
	for _, r := range resources {
		fmt.Fprintf(&text, "; %s", r.name)
		for _, usage := range i.Nodes {
			if usage == nil {
				text.WriteString(" -")
			} else {
				fmt.Fprintf(&text, " %.0f", *r.selectField(usage)/r.unit)
			}
		}
	}
	return text.String()
}
