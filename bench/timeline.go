package main

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/driftproof/driftproof/internal/testing/workload"
)

// timeline holds consecutive seconds of one run, over all load processes.
type timeline []workload.SecondSummary

// buildTimeline returns the seconds of the last run, which had loadSpec.NeedsTimeline.
func (s *loadSession) buildTimeline() timeline {
	var total workload.Measurement
	for _, process := range s.processes {
		total.Add(process.measurement)
	}
	return total.BuildTimeline()
}

// selectSeconds returns the seconds that lie wholly between start and end.
func (t timeline) selectSeconds(start, end time.Time) timeline {
	return slices.DeleteFunc(slices.Clone(t), func(second workload.SecondSummary) bool {
		return second.Time.Before(start) || second.Time.Add(time.Second).After(end)
	})
}

func (t timeline) listP99s() (milliseconds []float64) {
	for _, second := range t {
		milliseconds = append(milliseconds, second.P99)
	}
	return milliseconds
}

func (t timeline) countFailures() (count uint64) {
	for _, second := range t {
		count += second.FailureCount
	}
	return count
}

// String lists each second's p99 in milliseconds, with its failures in parentheses.
func (t timeline) String() string {
	var cells []string
	for _, second := range t {
		cell := fmt.Sprintf("%.1f", second.P99)
		if second.FailureCount > 0 {
			cell += fmt.Sprintf("(%d)", second.FailureCount)
		}
		cells = append(cells, cell)
	}
	return strings.Join(cells, " ")
}
