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

var (
	namePattern     = flag.String("run", "", "check only the safeguards whose name matches this regular expression")
	isVerbose       = flag.Bool("v", false, "print the output of each test that catches a removal")
	isListed        = flag.Bool("list", false, "only print each safeguard with the directory and name of its test")
	randomSeedCount = flag.Int("random", 0, "instead of the guarding tests, run this many seeds of the random simulation and report how many fail")
	binaryDirectory = flag.String("binaries", "", "the absolute path of a directory with the unmodified tests of each package, as PACKAGE.test; by default they are built")
)

func main() {
	flag.Parse()
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "safeguards:", err)
		os.Exit(1)
	}
}

func run() error {
	filter, err := regexp.Compile(*namePattern)
	if err != nil {
		return fmt.Errorf("-run: %w", err)
	}
	selected := slices.DeleteFunc(slices.Clone(safeguards), func(s safeguard) bool { return !filter.MatchString(s.name) })
	switch {
	case len(selected) == 0:
		return fmt.Errorf("-run %q matches no safeguard", filter)
	case *isListed:
		for _, s := range selected {
			fmt.Printf("%-36s %-32s %s\n", s.name, s.guard.directory, s.guard.name)
		}
		return nil
	case *randomSeedCount > 0:
		return checkSafeguards(selected, newSeedCounter(*randomSeedCount))
	case *binaryDirectory == "":
		if *binaryDirectory, err = os.MkdirTemp("", "driftproof-safeguards-"); err != nil {
			return err
		}
		defer os.RemoveAll(*binaryDirectory)
		if err := buildTestBinaries(selected, *binaryDirectory); err != nil {
			return err
		}
	}
	return checkSafeguards(selected, checkGuard)
}

// checkFunc checks s, given the files that its removal changes, and returns a result to print.
type checkFunc func(s safeguard, editedFiles map[string]string) (string, error)

// checkSafeguards calls check for each of selected, and prints its result.
func checkSafeguards(selected []safeguard, check checkFunc) error {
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
func checkGuard(s safeguard, editedFiles map[string]string) (string, error) {
	intact, err := runPrebuiltTest(s.guard, *binaryDirectory)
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
	if *isVerbose {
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
