package reporting

import (
	"time"
)

const (
	// SteadyInterval is the interval between a node's reports in a steady cluster of up to 250 nodes.
	SteadyInterval = time.Second
	// BusyInterval is the interval between reports and planning passes for a few seconds after a start, an action or the jump of a high rate.
	BusyInterval = 200 * time.Millisecond
	// Spacing limits all reports to 250 a second, unless a node's interval would exceed MaxInterval.
	// At 1,000 a second, a catalog leader with one core missed its heartbeats: see journal/measurements/fleet.md.
	Spacing = 4 * time.Millisecond
	// MaxInterval is the longest interval between two reports of a node.
	MaxInterval = 2500 * time.Millisecond
	// MinInterval bounds the catalog's write rate however short the GC interval is.
	MinInterval = 20 * time.Millisecond
	// MaxBatchSize bounds the reports that a relay forwards in one message.
	MaxBatchSize = 64
	// LargeClusterSize is the node count from which the catalog's five nodes are at most 5% of the cluster.
	LargeClusterSize = 100
	// LogStallTimeout is far above the interval between syncs of an idle node, which records the ceilings that it grants.
	LogStallTimeout = 3 * time.Second
	// RateJumpRatio is the change of a rate above which it is a new load, which starts a new average.
	RateJumpRatio = 2
	// MinSplitShare is the least share of the requests that each side of a split key must get.
	MinSplitShare = 0.2
)
