//go:build linux

package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSchedulerStartsTheLongestJobFirstOnCoresOfItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		jobs := []job{
			{name: "unknown", resources: resources{coreCount: 9}},
			{name: "short", resources: resources{coreCount: 2}},
			{name: "medium", resources: resources{coreCount: 2}},
			{name: "long", resources: resources{coreCount: 2}},
			{name: "simulation", resources: resources{4, true}},
		}
		durations := durationTable{" short": 10, " medium": 20, " long": 40, " simulation": 100}
		durations.sortLongestFirst(jobs)
		startedAt, starts := time.Now(), make(chan string, len(jobs))
		scheduler{cores: []int{3, 4, 5, 6}, run: func(j job, cores []int) {
			starts <- fmt.Sprintf("%s at %v on %s", j.name, time.Since(startedAt), formatCores(cores))
			time.Sleep(time.Duration(durations[j.getID()]) * time.Second)
		}}.runJobs(jobs)
		close(starts)
		var actual []string
		for start := range starts {
			actual = append(actual, start)
		}
		require.ElementsMatch(t, []string{
			"simulation at 0s on 3,4,5,6", "long at 0s on 3,4", "medium at 0s on 5,6", "short at 20s on 5,6", "unknown at 40s on 5,6,3,4",
		}, actual)
	})
}

func TestOnlyAVerdictAndStatusZeroPass(t *testing.T) {
	cores, err := listCores()
	require.NoError(t, err)
	var output strings.Builder
	report, logDirectory := newReport(&output), t.TempDir()
	for name, script := range map[string]string{
		"passing": "echo '--- PASS: TestA (0s)'; test $(nproc) = 1",
		"skipped": "echo '--- SKIP: TestA (0s)'",
		"absent":  "echo '--- PASS: TestAB (0s)'",
		"failing": "echo '--- PASS: TestA (0s)'; echo 'WARNING: DATA RACE'; seq 1000; exit 66",
	} {
		report.add(job{stage: stageTest, name: name, testName: "TestA", command: []string{"sh", "-c", script}}.run(t.Context(), cores[:1], logDirectory))
	}
	require.ErrorIs(t, report.printSummary(), errChecksFailed)
	for _, expected := range []string{"test absent: the output has no verdict on TestA", "test failing: exit status 66", "DATA RACE", " 1000\n"} {
		require.Contains(t, output.String(), expected)
	}
	require.NotContains(t, output.String(), " 500\n")
	require.True(t, strings.HasSuffix(output.String(), "\n1 passed, 2 failed\n"), output.String())
}

func TestRecordedDurationsReplaceOnlyThoseOfPassedJobs(t *testing.T) {
	makeResult := func(name string, duration time.Duration, err error) result {
		return result{job: job{stage: stageTest, name: name}, endedAt: time.Time{}.Add(duration), err: err}
	}
	table, path := durationTable{"test a": 20, "test b": 20, "test c": 20, "test d": 20}, filepath.Join(t.TempDir(), "durations")
	table.update([]result{makeResult("a", time.Minute, nil), makeResult("b", time.Second, nil), makeResult("c", time.Hour, errors.New("timeout"))})
	require.NoError(t, table.write(path))
	actual, err := readDurations(path)
	require.NoError(t, err)
	require.Equal(t, durationTable{"test a": 60, "test c": 20, "test d": 20}, actual)
}

func TestSelection(t *testing.T) {
	selected, err := parseSelection("", "./test/e2e", "", nil)
	require.NoError(t, err)
	require.Equal(t, packageStages, selected.stages)
	require.Regexp(t, selected.packages, "test/e2e")
	_, err = parseSelection("test,tset", "", "", nil)
	require.ErrorContains(t, err, `"tset" is not one of`)
	_, err = parseSelection("", "", "", []string{"./test/e2e"})
	require.ErrorContains(t, err, "unexpected argument")
}

func TestReadmeHasTheCheckedCommand(t *testing.T) {
	readme, err := os.ReadFile("../../README.md")
	require.NoError(t, err)
	require.True(t, strings.Contains(string(readme), "\n"+readmeCommand), "README.md has no line that starts with %q", readmeCommand)
}
