//go:build linux

// Command ci runs all checks, each test as a job of its own, on the cores that it may use. .ci/run installs what they need, and calls it.
// docs/testing.md describes the stages.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"slices"
	"strings"
	"syscall"
)

const (
	stageBuild      = "build"
	stageLint       = "lint"
	stageReadme     = "readme"
	stageTest       = "test"
	stageRace       = "race"
	stageSafeguards = "safeguards"
	stageModel      = "model"
	stageRelease    = "release"
)

var (
	packageStages = []string{stageTest, stageRace, stageSafeguards}
	allStages     = append([]string{stageLint, stageReadme, stageModel, stageRelease}, packageStages...)
)

// selection is the subset of the checks to run.
type selection struct {
	stages          []string
	packages, names *regexp.Regexp
}

func main() {
	stages := flag.String("stages", "", "comma-separated stages of "+strings.Join(allStages, ",")+"; the default is all that the other flags apply to")
	packages := flag.String("packages", "", "only the tests and safeguards of the directories that match this regular expression")
	names := flag.String("run", "", "only the tests and safeguards whose name matches this regular expression")
	recordsDurations := flag.Bool("record", false, "update "+durationsPath+" with the durations of this run")
	flag.Parse()
	selected, err := parseSelection(*stages, *packages, *names, flag.Args())
	if err == nil {
		err = runChecks(selected, *recordsDurations)
	}
	if err != nil {
		if !errors.Is(err, errChecksFailed) {
			fmt.Fprintln(os.Stderr, "ci:", err)
		}
		os.Exit(1)
	}
}

func parseSelection(stages, packages, names string, arguments []string) (s selection, err error) {
	switch {
	case len(arguments) > 0:
		return s, fmt.Errorf("unexpected argument %q: select with -stages, -packages and -run", arguments[0])
	case stages != "":
		s.stages = strings.Split(stages, ",")
	case packages != "" || names != "":
		s.stages = packageStages
	default:
		s.stages = allStages
	}
	for _, stage := range s.stages {
		if !slices.Contains(allStages, stage) {
			return s, fmt.Errorf("-stages: %q is not one of %s", stage, strings.Join(allStages, ","))
		}
	}
	if s.packages, err = regexp.Compile(strings.TrimPrefix(packages, "./")); err != nil {
		return s, fmt.Errorf("-packages: %w", err)
	}
	if s.names, err = regexp.Compile(names); err != nil {
		return s, fmt.Errorf("-run: %w", err)
	}
	return s, nil
}

func (s selection) hasStage(stage string) bool { return slices.Contains(s.stages, stage) }

func runChecks(selected selection, recordsDurations bool) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	cores, err := listCores()
	if err != nil {
		return err
	}
	durations, err := readDurations(durationsPath)
	if err != nil {
		return err
	}
	binaryDirectory, err := os.MkdirTemp("", "driftproof-ci-binaries-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(binaryDirectory)
	logDirectory, err := os.MkdirTemp("", "driftproof-ci-logs-")
	if err != nil {
		return err
	}
	fmt.Printf("Running on %d cores, with logs in %s\n", len(cores), logDirectory)

	report := newReport(os.Stdout)
	s := scheduler{cores: cores, run: func(j job, cores []int) { report.add(j.run(ctx, cores, logDirectory)) }}
	p := planner{selection: selected, binaryDirectory: binaryDirectory, coreCount: len(cores)}
	jobs, err := p.buildAndListJobs(s.runJobs)
	if err != nil {
		return errors.Join(err, report.printSummary())
	}
	durations.sortLongestFirst(jobs)
	s.runJobs(jobs)

	if recordsDurations {
		durations.update(report.results)
		if err := durations.write(durationsPath); err != nil {
			return err
		}
	}
	if err := errors.Join(report.printSummary(), ctx.Err()); err != nil {
		return err
	}
	return os.RemoveAll(logDirectory)
}
