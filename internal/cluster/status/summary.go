package status

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/driftproof/driftproof/internal/cluster/reporting"
	"github.com/driftproof/driftproof/internal/wire"
)

// Summary is the part of a wire.ClusterHealth that follows from the last reports.
type Summary struct {
	*wire.ClusterHealth
	safePoint, WatermarkShard uint64
	isWatermarkShardIdle      bool
	operationRate             float32
	violators                 violatingNodes
	// clocks covers the nodes whose clocks are accepted.
	clocks clockRange
}

// SummarizeReports sums the metrics of the live nodes' reports, and includes shardWarnings in its warnings.
func SummarizeReports(reports []*wire.NodeReport, safePoint uint64, shardWarnings []string) Summary {
	traffic := &wire.Traffic{}
	result := Summary{ClusterHealth: &wire.ClusterHealth{Traffic: traffic}, safePoint: safePoint}
	var reads, writes reporting.BucketRates
	var stalledNodes []uint64
	var timeCorrections []int64
	nodesBySkew := map[int64][]uint64{}
	for _, report := range reports {
		metrics := report.Metrics
		reads.Add(metrics.ReadRates)
		writes.Add(metrics.WriteRates)
		traffic.OverloadedRate += metrics.OverloadedRate
		traffic.ResponseRate += metrics.ResponseRate
		traffic.FailedRate += metrics.FailedRate
		result.operationRate += metrics.OperationRate
		result.violators.add(report)
		result.GarbageWriteCount += metrics.GarbageWriteCount
		if metrics.WatermarkShardId != 0 && (result.WatermarkShard == 0 || metrics.Watermark < result.Watermark) {
			result.Watermark, result.WatermarkShard, result.isWatermarkShardIdle = metrics.Watermark, metrics.WatermarkShardId, metrics.WatermarkShardIdle
		}
		if metrics.LogStalled && report.ClockHealthy {
			stalledNodes = append(stalledNodes, report.Node.Id)
		}
		if report.ClockHealthy {
			timeCorrections = append(timeCorrections, metrics.TimeCorrectionMs)
			result.clocks.add(report)
		}
		nodesBySkew[metrics.MaxClockSkewMs] = append(nodesBySkew[metrics.MaxClockSkewMs], report.Node.Id)
	}
	traffic.ReadRate, traffic.ReadP50Ms, traffic.ReadP99Ms = reporting.SumRates(reads[:]), reads.EstimateQuantile(0.5), reads.EstimateQuantile(0.99)
	traffic.WriteRate, traffic.WriteP50Ms, traffic.WriteP99Ms = reporting.SumRates(writes[:]), writes.EstimateQuantile(0.5), writes.EstimateQuantile(0.99)
	if len(stalledNodes) > 0 {
		result.Warnings = append(result.Warnings,
			fmt.Sprintf("no log sync for over %v on %s: a stalled disk, or no reachable peer; check the volume, the kernel's log and the network", reporting.LogStallTimeout, describeNodes(stalledNodes)))
	}
	result.Warnings = append(result.Warnings, shardWarnings...)
	slices.Sort(timeCorrections)
	if len(timeCorrections) > 0 {
		result.TimeCorrectionMs = timeCorrections[len(timeCorrections)/2]
	}
	result.Warnings = append(result.Warnings, describeTimeCorrection(time.Duration(result.TimeCorrectionMs)*time.Millisecond)...)
	if len(nodesBySkew) > 1 {
		result.Warnings = append(result.Warnings, describeSkewBounds(nodesBySkew))
	}
	return result
}

// describeTimeCorrection returns a warning if the median node stamps with another time than its clock's.
func describeTimeCorrection(correction time.Duration) (warnings []string) {
	switch {
	case correction > 0:
		return []string{fmt.Sprintf("timestamps are %v ahead of the clocks, which were ahead earlier; they run 10%% slow until the clocks catch up, so only check NTP on all machines", roundUpCorrection(correction))}
	case correction < 0:
		return []string{fmt.Sprintf("timestamps are %v behind the clocks, which have just stepped; they follow within about a minute unless the step is undone, so check NTP on all machines", roundUpCorrection(-correction))}
	}
	return nil
}

// roundUpCorrection is coarse, because each change of a warning is logged.
func roundUpCorrection(correction time.Duration) time.Duration {
	unit := time.Second
	if correction > time.Minute {
		unit = time.Minute
	}
	return (correction + unit - 1).Truncate(unit)
}

// nodeListPattern matches a result of describeNodes in a warning. The warning continues while only that list changes.
var nodeListPattern = regexp.MustCompile(` on nodes? \d+((, | and )\d+)*( more)?`)

// describeNodes names the first few of ids, which must not be empty.
func describeNodes(ids []uint64) string {
	const maxNamedCount = 5
	var names []string
	for _, id := range ids[:min(len(ids), maxNamedCount)] {
		names = append(names, fmt.Sprint(id))
	}
	if len(ids) > maxNamedCount {
		names = append(names, fmt.Sprint(len(ids)-maxNamedCount, " more"))
	}
	if last := len(names) - 1; last > 0 {
		return "nodes " + strings.Join(names[:last], ", ") + " and " + names[last]
	}
	return "node " + names[0]
}

func describeSkewBounds(nodesBySkew map[int64][]uint64) string {
	var parts []string
	for _, skew := range slices.Sorted(maps.Keys(nodesBySkew)) {
		parts = append(parts, fmt.Sprintf("%v on %s", time.Duration(skew)*time.Millisecond, describeNodes(nodesBySkew[skew])))
	}
	return "--max-clock-skew differs between nodes: " + strings.Join(parts, "; ") + "; restart them with one value"
}
