package status

import (
	"fmt"
	"math/bits"
	"strings"
	"time"

	"github.com/driftproof/driftproof/internal/cluster/reporting"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// maxHealthyP99 and maxRefusedShare equal the thresholds in deploy/alerts.yml.
	// maxHealthyP99 is the bound of a latency bucket, so interpolation cannot move an estimate across it.
	maxHealthyP99   = 262144 * time.Microsecond
	maxRefusedShare = 0.05
	// minViolationCount exceeds the number of samples that one report can cover.
	minViolationCount = int(reporting.MaxInterval/SampleInterval) + 2
	// A warning starts if most measurements in the last violationWindow samples violate the limit, and ends after recoveryWindow samples without a violation.
	violationWindow, recoveryWindow = 20, 10
)

// thresholdAlert turns the samples of one limit into a warning, with hysteresis.
type thresholdAlert struct {
	// Each has one bit for each sample, the newest lowest. A sample without a measurement is in neither.
	violations, successes uint32
	// warning has no measured values, because each change of it is logged.
	warning string
	// detail follows warning in a status. It names the nodes of the last violation, and the remedy.
	detail string
}

// recordSample takes the text of a violation, or "".
func (a *thresholdAlert) recordSample(violation string, isMeasured bool) {
	a.violations, a.successes = a.violations<<1%(1<<violationWindow), a.successes<<1%(1<<violationWindow)
	switch {
	case violation != "":
		a.violations |= 1
		if bits.OnesCount32(a.violations) >= max(minViolationCount, bits.OnesCount32(a.successes)) {
			a.warning = violation
		}
	case a.warning != "" && a.violations%(1<<recoveryWindow) == 0:
		*a = thresholdAlert{}
	case isMeasured:
		a.successes |= 1
	}
}

// setDetail keeps the earlier detail if no node violates the limit now.
func (a *thresholdAlert) setDetail(nodeIDs []uint64, remedy string) {
	if len(nodeIDs) > 0 {
		a.detail = fmt.Sprintf(", on %s; %s", describeNodes(nodeIDs), remedy)
	}
}

// violatingNodes lists the nodes that exceed each limit by themselves. If the cluster exceeds one, so does a node.
type violatingNodes struct{ refusals, readLatency, writeLatency []uint64 }

func (v *violatingNodes) add(report *wire.NodeReport) {
	id, metrics := report.Node.Id, report.Metrics
	if metrics.OverloadedRate > maxRefusedShare*metrics.OperationRate {
		v.refusals = append(v.refusals, id)
	}
	if exceedsLatency(reporting.EstimateP99(metrics.ReadRates)) {
		v.readLatency = append(v.readLatency, id)
	}
	if exceedsLatency(reporting.EstimateP99(metrics.WriteRates)) {
		v.writeLatency = append(v.writeLatency, id)
	}
}

func exceedsLatency(p99Milliseconds float32) bool {
	return p99Milliseconds > float32(maxHealthyP99.Seconds()*1000)
}

// thresholdAlerts detects the faults that leave every node live and every shard served.
type thresholdAlerts struct{ refusals, readLatency, writeLatency, clockSpread thresholdAlert }

func (a *thresholdAlerts) recordSample(current Summary) {
	traffic, refusals := current.Traffic, ""
	if traffic.GetOverloadedRate() > maxRefusedShare*current.operationRate {
		refusals = fmt.Sprintf("over %.0f%% of the requests are refused, for lack of capacity or by a rate limit", 100*maxRefusedShare)
	}
	a.refusals.recordSample(refusals, current.operationRate > 0)
	a.readLatency.recordSample(describeLatency("gets", traffic.GetReadP99Ms()), traffic.GetReadRate() > 0)
	a.writeLatency.recordSample(describeLatency("puts and deletes", traffic.GetWriteP99Ms()), traffic.GetWriteRate() > 0)
	a.clockSpread.recordSample(current.clocks.describeViolation(), true)
	a.refusals.setDetail(current.violators.refusals, "raise the limit of the tenant that is refused, or add nodes")
	a.readLatency.setDetail(current.violators.readLatency, "check the CPU load and the disk there, or add nodes")
	a.writeLatency.setDetail(current.violators.writeLatency, "check the CPU load and the disks there and on the peers, or add nodes")
}

func (a *thresholdAlerts) listWarnings(includesDetail bool) (warnings []string) {
	for _, alert := range []thresholdAlert{a.refusals, a.readLatency, a.writeLatency, a.clockSpread} {
		if alert.warning != "" && includesDetail {
			warnings = append(warnings, alert.warning+alert.detail)
		} else if alert.warning != "" {
			warnings = append(warnings, alert.warning)
		}
	}
	return warnings
}

func describeLatency(operations string, p99Milliseconds float32) string {
	if !exceedsLatency(p99Milliseconds) {
		return ""
	}
	return fmt.Sprintf("the p99 latency of %s is above %dms", operations, maxHealthyP99.Milliseconds())
}

// clockRange holds the reports with the extreme clock offsets, and the lowest --max-clock-skew.
type clockRange struct {
	lowest, highest   *wire.NodeReport
	boundMilliseconds int64
}

// add ignores a node that agrees with all its peers. Each offset is from the median of other
// peers, so two of them can differ by twice as much as any two clocks.
func (r *clockRange) add(report *wire.NodeReport) {
	if !report.Metrics.HasSkewedPeer {
		return
	}
	if r.lowest == nil {
		*r = clockRange{report, report, report.Metrics.MaxClockSkewMs}
	}
	if report.ClockOffsetMs < r.lowest.ClockOffsetMs {
		r.lowest = report
	}
	if report.ClockOffsetMs > r.highest.ClockOffsetMs {
		r.highest = report
	}
	r.boundMilliseconds = min(r.boundMilliseconds, report.Metrics.MaxClockSkewMs)
}

func (r *clockRange) describeViolation() string {
	if r.highest.GetClockOffsetMs()-r.lowest.GetClockOffsetMs() <= r.boundMilliseconds {
		return ""
	}
	return fmt.Sprintf("the clock of node %d is ahead of that of node %d by more than --max-clock-skew (%v); fix NTP on their machines",
		r.highest.Node.Id, r.lowest.Node.Id, time.Duration(r.boundMilliseconds)*time.Millisecond)
}

// AssessHealth sets status.Health.State and Summary from the rest of status. A drain and a planned leadership transfer are no faults.
func AssessHealth(status *wire.ClusterStatus) {
	var findings []string
	addFinding := func(count uint64, noun, state string) {
		if count > 0 {
			findings = append(findings, formatQuantity(count, noun)+" "+state)
		}
	}
	health, nodeCounts := status.Health, map[string]uint64{}
	unavailableCount := status.UnavailableShardCount - min(status.UnavailableShardCount, health.HandoverShardCount)
	addFinding(unavailableCount, "shard", "unavailable")
	addFinding(status.UnderReplicatedShardCount, "shard", "under-replicated")
	for _, node := range status.Nodes {
		nodeCounts[findNodeFault(node)]++
	}
	for _, fault := range nodeFaults {
		addFinding(nodeCounts[fault], "node", fault)
	}
	switch health.Summary = strings.Join(findings, ", "); {
	case unavailableCount > 0 || status.CatalogUnavailable:
		health.State = wire.HealthState_HEALTH_STATE_UNAVAILABLE
	case len(findings)+len(health.Warnings) > 0:
		health.State = wire.HealthState_HEALTH_STATE_DEGRADED
	default:
		health.State = wire.HealthState_HEALTH_STATE_HEALTHY
	}
}

const faultDown, faultClock, faultDiskFull, faultSlow = "down", "beyond the clock bound", "out of disk space", "slow"

// faultUnverifiedClock is that of a clock near its peers' that the cluster has not accepted, as after a start.
const faultUnverifiedClock = "awaiting clock verification"

var nodeFaults = []string{faultDown, faultClock, faultUnverifiedClock, faultDiskFull, faultSlow}

func formatQuantity(count uint64, noun string) string {
	if count != 1 {
		noun += "s"
	}
	return fmt.Sprintf("%d %s", count, noun)
}

// findNodeFault returns the most urgent fault, or "".
func findNodeFault(node *wire.NodeStatus) string {
	switch {
	case node.Retired:
		return ""
	case !node.Live:
		return faultDown
	case !node.ClockHealthy && 2*max(node.ClockOffsetMs, -node.ClockOffsetMs) < node.Health.GetMaxClockSkewMs():
		return faultUnverifiedClock
	case !node.ClockHealthy:
		return faultClock
	case node.Health.GetDiskFull():
		return faultDiskFull
	case node.Health.GetDegradation() != nil:
		return faultSlow
	}
	return ""
}
