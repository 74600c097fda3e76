//go:build linux

package main

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
)

const (
	durationsPath = "test/ci/durations.txt"
	// minRecordedSeconds keeps the short jobs, whose order does not matter, out of the file.
	minRecordedSeconds = 10
)

// durationTable has the seconds of each long job, by ID. It only orders the jobs.
type durationTable map[string]int

func readDurations(path string) (durationTable, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	table := durationTable{}
	for line := range strings.Lines(string(content)) {
		id, seconds, _ := strings.Cut(strings.TrimSpace(line), "\t")
		if table[id], err = strconv.Atoi(seconds); err != nil {
			return nil, fmt.Errorf("%s: line %q is not a job, a tab and a number of seconds", path, line)
		}
	}
	return table, nil
}

// sortLongestFirst orders by core time, because cores stay idle while a job waits for many. The jobs that are not in the table come last.
func (t durationTable) sortLongestFirst(jobs []job) {
	slices.SortStableFunc(jobs, func(a, b job) int {
		return cmp.Or(t[b.getID()]*b.coreCount-t[a.getID()]*a.coreCount, b.coreCount-a.coreCount)
	})
}

func (t durationTable) update(results []result) {
	for _, r := range results {
		if r.err != nil || r.stage == stageBuild {
			continue
		}
		duration := r.getDuration()
		if r.isDeterministic {
			// At idle priority, the elapsed time depends on the other jobs.
			duration = r.cpuTime
		}
		if t[r.getID()] = int(duration.Seconds()); t[r.getID()] < minRecordedSeconds {
			delete(t, r.getID())
		}
	}
}

func (t durationTable) write(path string) error {
	var content []byte
	for _, id := range slices.Sorted(maps.Keys(t)) {
		content = fmt.Appendf(content, "%s\t%d\n", id, t[id])
	}
	return os.WriteFile(path, content, 0o644)
}
