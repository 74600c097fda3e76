// Command safeguards shows that the checks can fail. It removes each safeguard in turn, with a build
// overlay that leaves the source files unchanged, and requires that the guarding test fails for the expected reason.
//
// Run it from the repository root: go run ./test/safeguards
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

func main() {
	pattern := flag.String("run", "", "check only the safeguards whose name matches this regular expression")
	isVerbose := flag.Bool("v", false, "print the output of each test that catches a removal")
	seedCount := flag.Int("random", 0, "instead of the guarding tests, run this many seeds of the random simulation and report how many fail")
	flag.Parse()
	check := func(s safeguard, editedFiles map[string]string) (string, error) {
		return checkGuard(s, editedFiles, *isVerbose)
	}
	if *seedCount > 0 {
		check = newSeedCounter(*seedCount)
	}
	if err := checkSafeguards(*pattern, check); err != nil {
		fmt.Fprintln(os.Stderr, "safeguards:", err)
		os.Exit(1)
	}
}

// checkFunc checks s, given the files that its removal changes, and returns a result to print.
type checkFunc func(s safeguard, editedFiles map[string]string) (string, error)

// checkSafeguards calls check for each safeguard that pattern selects, and prints its result.
func checkSafeguards(pattern string, check checkFunc) error {
	filter, err := regexp.Compile(pattern)
	if err != nil {
		return fmt.Errorf("-run: %w", err)
	}
	selected := slices.DeleteFunc(slices.Clone(safeguards), func(s safeguard) bool { return !filter.MatchString(s.name) })
	if len(selected) == 0 {
		return fmt.Errorf("-run %q matches no safeguard", pattern)
	}
	anchors, err := findAnchors(".")
	if err != nil {
		return err
	}
	var group errgroup.Group
	var failureCount atomic.Int64
	group.SetLimit(max(1, runtime.GOMAXPROCS(0)/threadsPerTest))
	for _, s := range selected {
		group.Go(func() error {
			var result string
			editedFiles, err := anchors.applyEdits(s)
			if err == nil {
				result, err = check(s, editedFiles)
			}
			if err != nil {
				failureCount.Add(1)
				result = "FAILED: " + err.Error()
			}
			fmt.Printf("%-32s %s\n", s.name, result)
			return err
		})
	}
	if group.Wait() != nil {
		return fmt.Errorf("%d of %d checks failed", failureCount.Load(), len(selected))
	}
	return nil
}

// checkGuard requires that the guarding test passes with the safeguard, and fails with the expected message without it.
func checkGuard(s safeguard, editedFiles map[string]string, isVerbose bool) (string, error) {
	intact, err := runTest(s.guard, nil)
	if err != nil {
		return "", err
	}
	if !intact.hasVerdict("PASS") {
		return "", fmt.Errorf("%s does not pass on the unmodified code:\n%s", s.guard.name, intact.output)
	}
	removed, err := runTest(s.guard, editedFiles)
	if err != nil {
		return "", err
	}
	if err := removed.checkFailure(s.expected); err != nil {
		return "", fmt.Errorf("%w:\n%s", err, removed.output)
	}
	if isVerbose {
		return "caught:\n" + removed.output, nil
	}
	return "caught by " + s.guard.name, nil
}

var (
	failedSeedPattern = regexp.MustCompile(`(?m)^seed \d+ FAILED`)
	violationPattern  = regexp.MustCompile(`[a-z-]+ violated`)
)

// runSeeds returns the report of each seed that fails with editedFiles.
func runSeeds(editedFiles map[string]string, seedCount int) (failures []string, err error) {
	run, err := runTest(inSimulation("TestSeeds"), editedFiles, "-timeout=1h", "-seeds", strconv.Itoa(seedCount))
	if err != nil {
		return nil, err
	}
	if !run.hasVerdict("PASS") && !run.hasVerdict("FAIL") {
		return nil, errors.New("the simulation did not finish:\n" + run.output)
	}
	return failedSeedPattern.Split(run.output, -1)[1:], nil
}

// newSeedCounter returns a check that measures the random simulation. A count of 0 is a result, not an error.
func newSeedCounter(seedCount int) checkFunc {
	runUnmodified := sync.OnceValues(func() ([]string, error) { return runSeeds(nil, seedCount) })
	return func(_ safeguard, editedFiles map[string]string) (string, error) {
		unmodified, err := runUnmodified()
		if err != nil {
			return "", err
		}
		failures, err := runSeeds(editedFiles, seedCount)
		violations := slices.DeleteFunc(slices.Clone(failures), func(report string) bool { return !violationPattern.MatchString(report) })
		return fmt.Sprintf("%d of %d seeds fail, %d in the history checker; %d fail on the unmodified code",
			len(failures), seedCount, len(violations), len(unmodified)), err
	}
}
