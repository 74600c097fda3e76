package workload

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// Limits decide whether a rate counts. A zero field sets no limit.
type Limits struct {
	// SuccessRate is a fraction of 1.
	SuccessRate                           float64
	WriteP99, CurrentReadP99, PastReadP99 time.Duration
	// P999 applies to each class.
	P999 time.Duration
}

// ClassSummary holds the latencies of one class of operations, in milliseconds.
type ClassSummary struct {
	Count        uint64  `json:"count"`
	P50          float64 `json:"p50_ms"`
	P99          float64 `json:"p99_ms"`
	P999         float64 `json:"p999_ms"`
	WorstNode    string  `json:"worst_node,omitempty"`
	WorstNodeP99 float64 `json:"worst_node_p99_ms,omitempty"`
}

// SecondSummary describes the operations of all classes that were scheduled in one second. Latencies are in milliseconds.
type SecondSummary struct {
	Time         time.Time `json:"time"`
	Count        uint64    `json:"count"`
	FailureCount uint64    `json:"failure_count"`
	P50          float64   `json:"p50_ms"`
	P99          float64   `json:"p99_ms"`
	Max          float64   `json:"max_ms"`
}

// Summary describes the measured part of a run.
type Summary struct {
	Workload string  `json:"workload"`
	Seed     uint64  `json:"seed,string"`
	Seconds  float64 `json:"seconds"`
	// OfferedRate is 0 in a closed loop.
	OfferedRate    float64 `json:"offered_rate"`
	OperationCount uint64  `json:"operation_count"`
	// Throughput counts successful operations only.
	Throughput  float64 `json:"operations_per_second"`
	SuccessRate float64 `json:"success_rate"`
	// Classes has the keys write, current_read and read_at_timestamp, for the classes that ran.
	Classes map[string]ClassSummary `json:"classes"`
	Errors  map[string]uint64       `json:"errors"`
	// BackgroundErrors are those of the warm-up, billing, churn and audit calls.
	BackgroundErrors         map[string]uint64 `json:"background_errors"`
	BillingBytesPerOperation float64           `json:"billing_bytes_per_operation,omitempty"`
	TenantRecreationCount    uint64            `json:"tenant_recreation_count,omitempty"`
	WrongAnswerCount         uint64            `json:"wrong_answer_count"`
	WrongAnswers             []string          `json:"wrong_answers,omitempty"`
	AreLimitsMet             bool              `json:"limits_met"`
	MissedLimits             []string          `json:"missed_limits,omitempty"`
	// Timeline is set only by the caller, from Measurement.BuildTimeline.
	Timeline []SecondSummary `json:"timeline,omitempty"`

	hasLimits bool
}

// minNodeSamples is the least number of samples that gives a node a p99.
const minNodeSamples = 100

func toMilliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

// Summarize computes the percentiles and checks the limits.
func (m *Measurement) Summarize() *Summary {
	summary := &Summary{
		Workload: m.Workload, Seed: m.Seed, Seconds: m.Elapsed.Seconds(), OfferedRate: m.OfferedRate,
		OperationCount: m.DroppedCount, Classes: map[string]ClassSummary{},
		Errors: m.Errors, BackgroundErrors: m.BackgroundErrors, WrongAnswerCount: m.WrongAnswerCount, WrongAnswers: m.WrongAnswers,
		BillingBytesPerOperation: float64(m.BilledBytes) / float64(max(m.CompletedCount, 1)), TenantRecreationCount: m.TenantRecreationCount,
	}
	limits := m.Limits
	summary.hasLimits = limits != Limits{}
	for class, p99Limit := range [classCount]time.Duration{limits.WriteP99, limits.CurrentReadP99, limits.PastReadP99} {
		result := m.summarizeClass(class)
		if result.Count == 0 {
			continue
		}
		summary.Classes[classNames[class]] = result
		summary.OperationCount += result.Count
		summary.checkLatency(classNames[class]+" p99", result.P99, p99Limit)
		summary.checkLatency(classNames[class]+" p99.9", result.P999, limits.P999)
	}
	if successCount := float64(summary.OperationCount - m.FailureCount); successCount > 0 {
		summary.Throughput, summary.SuccessRate = successCount/m.Elapsed.Seconds(), successCount/float64(summary.OperationCount)
	}
	if summary.SuccessRate < limits.SuccessRate || summary.SuccessRate == 0 {
		summary.MissedLimits = append(summary.MissedLimits,
			fmt.Sprintf("success rate %.4f%% < %g%%", 100*summary.SuccessRate, 100*limits.SuccessRate))
	}
	if summary.WrongAnswerCount > 0 {
		summary.MissedLimits = append(summary.MissedLimits, fmt.Sprintf("%d wrong answers", summary.WrongAnswerCount))
	}
	summary.AreLimitsMet = len(summary.MissedLimits) == 0
	return summary
}

func (m *Measurement) summarizeClass(class int) ClassSummary {
	latencies := m.Latencies[class]
	result := ClassSummary{
		Count: latencies.countSamples(),
		P50:   toMilliseconds(latencies.computeQuantile(0.5)),
		P99:   toMilliseconds(latencies.computeQuantile(0.99)),
		P999:  toMilliseconds(latencies.computeQuantile(0.999)),
	}
	for address, classes := range m.NodeLatencies {
		node := classes[class]
		if p99 := toMilliseconds(node.computeQuantile(0.99)); p99 > result.WorstNodeP99 && node.countSamples() >= minNodeSamples {
			result.WorstNode, result.WorstNodeP99 = address, p99
		}
	}
	return result
}

// BuildTimeline returns each second of the warm-up and the measured period, in order.
func (m *Measurement) BuildTimeline() (timeline []SecondSummary) {
	for _, unixTime := range slices.Sorted(maps.Keys(m.Seconds)) {
		second := m.Seconds[unixTime]
		timeline = append(timeline, SecondSummary{
			Time: time.Unix(unixTime, 0).UTC(), Count: second.Latencies.countSamples(), FailureCount: second.FailureCount,
			P50: toMilliseconds(second.Latencies.computeQuantile(0.5)), P99: toMilliseconds(second.Latencies.computeQuantile(0.99)),
			Max: toMilliseconds(second.Latencies.computeQuantile(1)),
		})
	}
	return timeline
}

func (s *Summary) checkLatency(name string, milliseconds float64, limit time.Duration) {
	if limit > 0 && milliseconds > toMilliseconds(limit) {
		s.MissedLimits = append(s.MissedLimits, fmt.Sprintf("%s %.1f ms > %s", name, milliseconds, limit))
	}
}

// String formats the summary as a table.
func (s *Summary) String() string {
	var text strings.Builder
	loop := "closed loop"
	if s.OfferedRate > 0 {
		loop = fmt.Sprintf("open loop at %.0f/s", s.OfferedRate)
	}
	fmt.Fprintf(&text, "%s, seed %d, %s, %.1f s\n", s.Workload, s.Seed, loop, s.Seconds)
	fmt.Fprintf(&text, "throughput: %.0f operations/s, %.4f%% of %d succeeded\n\n", s.Throughput, 100*s.SuccessRate, s.OperationCount)
	fmt.Fprintf(&text, "%-17s %10s %9s %9s %9s  %s\n", "CLASS", "COUNT", "P50 MS", "P99 MS", "P99.9 MS", "WORST NODE P99 MS")
	for _, name := range classNames {
		if class, isFound := s.Classes[name]; isFound {
			worstNode := "-"
			if class.WorstNode != "" {
				worstNode = fmt.Sprintf("%.2f (%s)", class.WorstNodeP99, class.WorstNode)
			}
			fmt.Fprintf(&text, "%-17s %10d %9.2f %9.2f %9.2f  %s\n", name, class.Count, class.P50, class.P99, class.P999, worstNode)
		}
	}
	fmt.Fprintf(&text, "\nerrors: %s\nbackground errors: %s\n", formatCounts(s.Errors), formatCounts(s.BackgroundErrors))
	if s.BillingBytesPerOperation > 0 || s.TenantRecreationCount > 0 {
		fmt.Fprintf(&text, "billing: %.0f bytes per operation; tenants re-created: %d\n", s.BillingBytesPerOperation, s.TenantRecreationCount)
	}
	for _, message := range s.WrongAnswers {
		fmt.Fprintf(&text, "WRONG ANSWER: %s\n", message)
	}
	switch {
	case !s.hasLimits:
	case s.AreLimitsMet:
		text.WriteString("limits: met\n")
	default:
		fmt.Fprintf(&text, "limits: missed (%s)\n", strings.Join(s.MissedLimits, "; "))
	}
	if len(s.Timeline) > 0 {
		fmt.Fprintf(&text, "\n%-8s %10s %9s %9s %9s %9s\n", "UTC", "COUNT", "FAILED", "P50 MS", "P99 MS", "MAX MS")
	}
	for _, second := range s.Timeline {
		fmt.Fprintf(&text, "%-8s %10d %9d %9.2f %9.2f %9.2f\n",
			second.Time.Format(time.TimeOnly), second.Count, second.FailureCount, second.P50, second.P99, second.Max)
	}
	return text.String()
}

func formatCounts(counts map[string]uint64) string {
	if len(counts) == 0 {
		return "none"
	}
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%s=%d", name, counts[name]))
	}
	return strings.Join(parts, " ")
}

// Err returns an error if an online check refuted an answer.
func (s *Summary) Err() error {
	if s.WrongAnswerCount > 0 {
		return fmt.Errorf("%d answers were wrong; the first: %s", s.WrongAnswerCount, s.WrongAnswers[0])
	}
	return nil
}
