package checker

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/driftproof/driftproof/internal/testing/history"
)

// Promise is one property that a history is checked against.
type Promise int

const (
	// Durability means that an acknowledged write survives, and that no write takes effect twice or after a refusal.
	Durability Promise = iota
	// TimestampOrder means that write timestamps rise on each shard and in each session.
	TimestampOrder
	// ExactReads means that a read at T shows exactly the writes at or below T, or is refused below the watermark.
	// A watch delivers each of them once and in order before it resolves T.
	ExactReads
	// Cleanup means that cleanup and tenant deletion remove nothing that a permitted read could see, and that no key expires early or returns.
	Cleanup
	// ClockBound means that no timestamp is further from real time than the bound.
	ClockBound
	// CurrentReads means that a read without a timestamp shows every write that completed before it,
	// and that such a multi-get shows writes in their real order.
	CurrentReads
	// Linearizability is the optional per-key check that does not trust the store's timestamps.
	Linearizability

	promiseCount
)

var promiseNames = [promiseCount]string{
	"durability", "timestamp-order", "exact-reads", "cleanup", "clock-bound", "current-reads", "linearizability",
}

func (p Promise) String() string { return promiseNames[p] }

// MarshalText encodes p as its name.
func (p Promise) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// ParsePromise is the inverse of Promise.String.
func ParsePromise(name string) (Promise, error) {
	index := slices.Index(promiseNames[:], name)
	if index < 0 {
		return 0, fmt.Errorf("promise %q is not one of %s", name, strings.Join(promiseNames[:], ", "))
	}
	return Promise(index), nil
}

// Verdict is the outcome for one promise.
type Verdict string

const (
	// Passed means that at least one check was made, and that none failed or was impossible.
	Passed Verdict = "pass"
	// Violated means that the history contradicts the promise.
	Violated Verdict = "VIOLATED"
	// Unchecked means that evidence is missing. It fails the report.
	Unchecked Verdict = "UNCHECKED"
	// NotExercised replaces Unchecked for a promise in Options.NotExercised.
	NotExercised Verdict = "not exercised"
)

// maxFindings bounds the examples kept in each list of a Result.
const maxFindings = 10

// Finding is a violation or a check that could not be made, with the operations behind it.
type Finding struct {
	Message    string   `json:"message"`
	Operations []string `json:"operations"`
}

// Findings counts findings and keeps the first few.
type Findings struct {
	Count    int       `json:"count"`
	Examples []Finding `json:"examples,omitempty"`
}

// add skips the nil elements of operations.
func (f *Findings) add(message string, operations ...*history.Record) {
	f.Count++
	if len(f.Examples) == maxFindings {
		return
	}
	finding := Finding{Message: message}
	for _, operation := range operations {
		if operation != nil {
			finding.Operations = append(finding.Operations, operation.String())
		}
	}
	f.Examples = append(f.Examples, finding)
}

func (f *Findings) merge(other Findings) {
	f.Count += other.Count
	f.Examples = append(f.Examples, other.Examples[:min(len(other.Examples), maxFindings-len(f.Examples))]...)
}

// Result is the verdict on one promise.
type Result struct {
	Promise    Promise  `json:"promise"`
	Verdict    Verdict  `json:"verdict"`
	CheckCount int      `json:"check_count"`
	Violations Findings `json:"violations"`
	Unchecked  Findings `json:"unchecked"`
}

// results accumulates the findings of one goroutine.
type results [promiseCount]Result

// check counts one check of promise and returns whether it failed.
func (r *results) check(promise Promise, isKept bool) (isViolated bool) {
	r[promise].CheckCount++
	return !isKept
}

func (r *results) violate(promise Promise, message string, operations ...*history.Record) {
	r[promise].Violations.add(message, operations...)
}

func (r *results) merge(other *results) {
	for promise := range r {
		r[promise].CheckCount += other[promise].CheckCount
		r[promise].Violations.merge(other[promise].Violations)
		r[promise].Unchecked.merge(other[promise].Unchecked)
	}
}

// Report is the outcome of Check.
type Report struct {
	// IsPassed means that there is no defect and that no verdict is Violated or Unchecked.
	IsPassed       bool `json:"passed"`
	OperationCount int  `json:"operation_count"`
	// Results is indexed by Promise. It includes Linearizability only if that was requested.
	Results []Result `json:"results"`
	// Defects lists what is wrong with the history itself.
	Defects Findings `json:"defects"`
}

func (r *Report) decideVerdicts(found *results, options Options) {
	r.IsPassed = r.Defects.Count == 0
	for promise := range promiseCount {
		if promise == Linearizability && options.LinearizabilityTimeout == 0 {
			continue
		}
		result := found[promise]
		result.Promise = promise
		if result.CheckCount == 0 && result.Unchecked.Count == 0 {
			result.Unchecked.add("the history has no operation that exercises this promise")
		}
		switch {
		case result.Violations.Count > 0:
			result.Verdict, r.IsPassed = Violated, false
		case result.Unchecked.Count == 0 && r.Defects.Count == 0:
			result.Verdict = Passed
		case slices.Contains(options.NotExercised, promise):
			result.Verdict = NotExercised
		default:
			result.Verdict, r.IsPassed = Unchecked, false
		}
		r.Results = append(r.Results, result)
	}
}

// Err returns nil if the report passed.
func (r *Report) Err() error {
	if r.IsPassed {
		return nil
	}
	return errors.New("the history did not pass: a promise is violated or could not be checked")
}

// String formats the verdicts as a table, followed by the findings.
func (r *Report) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%-17s %-14s %12s %11s\n", "PROMISE", "VERDICT", "CHECKS", "VIOLATIONS")
	for _, result := range r.Results {
		fmt.Fprintf(&text, "%-17s %-14s %12d %11d\n", result.Promise, result.Verdict, result.CheckCount, result.Violations.Count)
	}
	writeFindings(&text, "defective history", r.Defects)
	for _, result := range r.Results {
		writeFindings(&text, result.Promise.String()+" violated", result.Violations)
		if result.Verdict == Unchecked {
			writeFindings(&text, result.Promise.String()+" unchecked", result.Unchecked)
		}
	}
	outcome := "FAIL"
	if r.IsPassed {
		outcome = "PASS"
	}
	fmt.Fprintf(&text, "\n%s: %d operations\n", outcome, r.OperationCount)
	return text.String()
}

func writeFindings(text *strings.Builder, title string, findings Findings) {
	for _, finding := range findings.Examples {
		fmt.Fprintf(text, "\n%s: %s\n", title, finding.Message)
		for _, operation := range finding.Operations {
			fmt.Fprintf(text, "    %s\n", operation)
		}
	}
	if omitted := findings.Count - len(findings.Examples); omitted > 0 {
		fmt.Fprintf(text, "\n%s: %d more\n", title, omitted)
	}
}
