package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/driftproof/driftproof/internal/testing/workload"
)

const (
	// maxLoadUtilization is the share of the load cores above which the generator may limit the result.
	maxLoadUtilization = 0.8
	// The keys of workload.Summary.Classes.
	writeClass, currentReadClass = "write", "current_read"
)

// runResult is one run over all load processes.
type runResult struct {
	seed uint64
	// throughput counts successful operations a second.
	throughput float64
	// classes holds, for each percentile, the worst value among the processes.
	classes     map[string]workload.ClassSummary
	errorCounts map[string]uint64
	// missedLimits is empty if the run counts.
	missedLimits    []string
	serverBusyCores []float64
	loadUtilization float64
	// billingBytes is the mean of what billing scanned for each operation.
	billingBytes float64
	// end is when the arrivals stopped.
	end time.Time
}

func mergeSummaries(summaries []*workload.Summary) *runResult {
	result := &runResult{seed: summaries[0].Seed, classes: map[string]workload.ClassSummary{}, errorCounts: map[string]uint64{}}
	for _, summary := range summaries {
		result.throughput += summary.Throughput
		result.billingBytes += summary.BillingBytesPerOperation / float64(len(summaries))
		for name, class := range summary.Classes {
			merged := result.classes[name]
			result.classes[name] = workload.ClassSummary{
				Count: merged.Count + class.Count, P50: max(merged.P50, class.P50), P99: max(merged.P99, class.P99),
				P999: max(merged.P999, class.P999), WorstNodeP99: max(merged.WorstNodeP99, class.WorstNodeP99),
			}
		}
		for name, count := range summary.Errors {
			result.errorCounts[name] += count
		}
		if len(summary.MissedLimits) > len(result.missedLimits) {
			result.missedLimits = summary.MissedLimits
		}
	}
	return result
}

func (r *runResult) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%.0f operations/s, ", r.throughput)
	if len(r.serverBusyCores) > 0 {
		fmt.Fprintf(&text, "%.1f µs server CPU each, busiest node %.2f cores, ", 1e6*sum(r.serverBusyCores)/r.throughput, slices.Max(r.serverBusyCores))
	}
	fmt.Fprintf(&text, "load cores %.0f%% busy, seed %d\n", 100*r.loadUtilization, r.seed)
	for _, name := range slices.Sorted(maps.Keys(r.classes)) {
		class := r.classes[name]
		fmt.Fprintf(&text, "    %-17s p50 %6.2f  p99 %6.2f  p99.9 %7.2f ms", name, class.P50, class.P99, class.P999)
		if class.WorstNodeP99 > 0 {
			fmt.Fprintf(&text, ", worst node's p99 %.2f ms", class.WorstNodeP99)
		}
		text.WriteByte('\n')
	}
	if r.billingBytes > 0 {
		fmt.Fprintf(&text, "    billing: %.0f bytes an operation\n", r.billingBytes)
	}
	if len(r.errorCounts) > 0 {
		fmt.Fprintf(&text, "    errors: %v\n", r.errorCounts)
	}
	if r.loadUtilization > maxLoadUtilization {
		text.WriteString("    WARNING: the load generators are nearly saturated and may limit this run\n")
	}
	if len(r.missedLimits) > 0 {
		return text.String() + "    limits missed: " + strings.Join(r.missedLimits, "; ")
	}
	return text.String() + "    limits met"
}

func (r *runResult) countFailures() (count uint64) {
	for _, errorCount := range r.errorCounts {
		count += errorCount
	}
	return count
}

// formatFigures returns the run's name=value lines, each name with prefix.
func (r *runResult) formatFigures(prefix string) string {
	return fmt.Sprintf("%[1]s_write_p99_ms=%.2[2]f\n%[1]s_read_p99_ms=%.2[3]f\n%[1]s_failed_requests=%[4]d\n%[1]s_limits_met=%[5]t\n",
		prefix, r.classes[writeClass].P99, r.classes[currentReadClass].P99, r.countFailures(), len(r.missedLimits) == 0)
}

func sum(values []float64) (total float64) {
	for _, value := range values {
		total += value
	}
	return total
}

// printLatencies prints the median and the worst of at least one value.
func printLatencies(name string, milliseconds []float64) {
	fmt.Printf("%s_median_ms=%.2f\n%s_worst_ms=%.2f\n", name, computeMedian(milliseconds), name, slices.Max(milliseconds))
}

func toMilliseconds(duration time.Duration) float64 { return 1000 * duration.Seconds() }

// computeMedian needs at least one value.
func computeMedian(values []float64) float64 {
	sorted := slices.Sorted(slices.Values(values))
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}
