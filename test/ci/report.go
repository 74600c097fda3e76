//go:build linux

package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"
)

const (
	tailLineCount = 40
	maxLineLength = 400
)

var (
	errChecksFailed = errors.New("some checks failed")
	// causePattern matches the first line of a failure. A failed cluster test prints its nodes' logs after that.
	causePattern = regexp.MustCompile(`Error Trace:|^panic: |^fatal error: |WARNING: DATA RACE|FAILED| crashed:|--- FAIL`)
)

// report collects results, and prints those that are slow or have failed.
type report struct {
	output    io.Writer
	startedAt time.Time
	mutex     sync.Mutex
	results   []result
}

func newReport(output io.Writer) *report { return &report{output: output, startedAt: time.Now()} }

func (r *report) add(added result) {
	if errors.Is(added.err, errNotStarted) {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.results = append(r.results, added)
	verdict := "ok"
	if added.err != nil {
		verdict = "FAIL"
	} else if max(added.getDuration(), added.cpuTime) < minRecordedSeconds*time.Second {
		return
	}
	fmt.Fprintf(r.output, "%6s %-4s %4.0f s, CPU %4.0f s  %s\n",
		formatDuration(time.Since(r.startedAt)), verdict, added.getDuration().Seconds(), added.cpuTime.Seconds(), added.getID())
}

func formatDuration(d time.Duration) string {
	return fmt.Sprintf("%d:%02d", d/time.Minute, d%time.Minute/time.Second)
}

// printSummary returns errChecksFailed if a job has failed.
func (r *report) printSummary() error {
	var failures []result
	passedCount := 0
	for _, finished := range r.results {
		if finished.err != nil {
			failures = append(failures, finished)
			fmt.Fprintf(r.output, "\n===== %s: %v\n%s", finished.getID(), finished.err, readExcerpt(finished.logPath))
		} else if !finished.isSkipped && finished.stage != stageBuild {
			passedCount++
		}
	}
	r.printStages()
	for _, failure := range failures {
		fmt.Fprintf(r.output, "FAIL %s\n     %s\n", failure.getID(), failure.logPath)
	}
	fmt.Fprintf(r.output, "%d passed, %d failed\n", passedCount, len(failures))
	if len(failures) > 0 {
		return errChecksFailed
	}
	return nil
}

func (r *report) printStages() {
	table := tabwriter.NewWriter(r.output, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "\nstage\tjobs\tskipped\tfailed\tstart\tend\tCPU time\treserved core time\t")
	for _, stage := range append([]string{stageBuild}, allStages...) {
		results := slices.DeleteFunc(slices.Clone(r.results), func(finished result) bool { return finished.stage != stage })
		if len(results) == 0 {
			continue
		}
		var skippedCount, failedCount int
		var end, cpuTime, reservedTime time.Duration
		start := time.Since(r.startedAt)
		for _, finished := range results {
			start, end = min(start, finished.startedAt.Sub(r.startedAt)), max(end, finished.endedAt.Sub(r.startedAt))
			cpuTime += finished.cpuTime
			if !finished.isDeterministic {
				reservedTime += finished.getDuration() * time.Duration(finished.coreCount)
			}
			if finished.err != nil {
				failedCount++
			} else if finished.isSkipped {
				skippedCount++
			}
		}
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%s\t%s\t%s\t%s\t\n", stage, len(results), skippedCount, failedCount,
			formatDuration(start), formatDuration(end), formatDuration(cpuTime), formatDuration(reservedTime))
	}
	_ = table.Flush()
	fmt.Fprintf(r.output, "The run took %s.\n\n", formatDuration(time.Since(r.startedAt)))
}

// readExcerpt returns the lines of a log from its first failure on, and its last lines.
func readExcerpt(logPath string) string {
	content, err := os.ReadFile(logPath)
	if err != nil {
		return err.Error() + "\n"
	}
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	tailStart := max(0, len(lines)-tailLineCount)
	selected := lines[tailStart:]
	if cause := slices.IndexFunc(lines[:tailStart], causePattern.MatchString); cause >= 0 {
		selected = slices.Concat(lines[cause:min(cause+tailLineCount, tailStart)], []string{"[...]"}, selected)
	}
	var excerpt strings.Builder
	for _, line := range selected {
		fmt.Fprintf(&excerpt, "    %.*s\n", maxLineLength, line)
	}
	return excerpt.String()
}
