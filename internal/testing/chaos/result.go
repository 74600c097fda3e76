package chaos

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/driftproof/driftproof/internal/testing/checker"
	"github.com/driftproof/driftproof/internal/testing/workload"
)

const (
	// minSuccessRate is the share of the operations that must succeed for a pass to be evidence.
	minSuccessRate = 0.2
	// maxIneffectiveAttempts is how often a kind of fault may be attempted without ever taking effect.
	maxIneffectiveAttempts = 30
)

// FaultCount counts one kind of fault. A shard may refuse a split, a merge or a transfer, so not each attempt has an effect.
type FaultCount struct {
	AttemptCount int `json:"attempt_count"`
	EffectCount  int `json:"effect_count"`
}

// Check is the verdict on one requirement.
type Check struct {
	Name string `json:"name"`
	// Error is empty if the check passed.
	Error string `json:"error,omitempty"`
}

// Result is what a run did and found.
type Result struct {
	Seed uint64 `json:"seed,string"`
	// Directory holds the nodes' data and logs, the timeline and the histories. It is empty, and removed, after a pass.
	Directory string                `json:"directory,omitempty"`
	Faults    map[string]FaultCount `json:"faults"`
	// Summary is nil if the workload did not start.
	Summary *workload.Summary `json:"summary"`
	Report  *checker.Report   `json:"report"`
	Checks  []Check           `json:"checks"`
	// OverloadedAddCount is the number of additions over gRPC that were refused as overloaded.
	OverloadedAddCount int `json:"overloaded_add_count"`
	// FastMergeCount is the number of merges that completed within maxFastMergeDuration.
	FastMergeCount int `json:"fast_merge_count"`
	// Intervals divide the time under faults.
	Intervals []Interval `json:"intervals"`
	// Trends is empty if there are too few intervals.
	Trends []Trend `json:"trends"`
}

func (r *Result) addCheck(name string, err error) {
	check := Check{Name: name}
	if err != nil {
		check.Error = err.Error()
	}
	r.Checks = append(r.Checks, check)
}

// checkCoverage fails a run that proves nothing, because few operations succeeded or a fault never took effect.
// requiredFaults are those of --faults. Without any, a short run covers only some kinds.
func (r *Result) checkCoverage(requiredFaults []string) error {
	if r.Summary == nil {
		return errors.New("the workload did not start")
	}
	if r.Summary.SuccessRate < minSuccessRate {
		return fmt.Errorf("%.1f%% of %d operations succeeded, below the minimum of %g%%",
			100*r.Summary.SuccessRate, r.Summary.OperationCount, 100*minSuccessRate)
	}
	effectCount := 0
	for _, name := range ListFaults() {
		count := r.Faults[name]
		if count.EffectCount == 0 && (count.AttemptCount > maxIneffectiveAttempts || slices.Contains(requiredFaults, name)) {
			return fmt.Errorf("fault %s had no effect in %d attempts", name, count.AttemptCount)
		}
		effectCount += count.EffectCount
	}
	if effectCount == 0 {
		return errors.New("no fault took effect; raise --duration")
	}
	return nil
}

// Err returns nil if every check passed.
func (r *Result) Err() error {
	index := slices.IndexFunc(r.Checks, func(check Check) bool { return check.Error != "" })
	if index < 0 {
		return nil
	}
	return fmt.Errorf("check %q failed with --seed %d; the data, logs and histories are in %s", r.Checks[index].Name, r.Seed, r.Directory)
}

// String formats the fault counts, the workload's summary, the trends and the verdicts.
func (r *Result) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "\n%-20s %9s %12s\n", "FAULT", "ATTEMPTS", "TOOK EFFECT")
	for _, name := range ListFaults() {
		if count, isAttempted := r.Faults[name]; isAttempted {
			fmt.Fprintf(&text, "%-20s %9d %12d\n", name, count.AttemptCount, count.EffectCount)
		}
	}
	if r.Summary != nil {
		fmt.Fprintf(&text, "\n%s", r.Summary)
	}
	text.WriteString(formatTrends(r.Trends))
	fmt.Fprintf(&text, "\n%s\n%-20s VERDICT\n", r.Report, "CHECK")
	for _, check := range r.Checks {
		verdict := "pass"
		if check.Error != "" {
			verdict = "FAIL: " + check.Error
		}
		fmt.Fprintf(&text, "%-20s %s\n", check.Name, verdict)
	}
	return text.String()
}
