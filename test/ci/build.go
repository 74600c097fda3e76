//go:build linux

package main

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
)

// By default the detector calls mmap for each large allocation, which is a third of the CPU time of tests with large values.
// It also sleeps for a second before each exit, which delays every CLI command of a test.
const raceOptions = "GORACE=clear_shadow_mmap_threshold=1073741824 atexit_sleep_ms=0"

// testBinary is a package as stageTest or stageRace builds it. Both paths are relative to the repository root.
type testBinary struct{ stage, moduleDirectory, directory string }

// listBinaries returns the selected packages of every module, and of the root module again with the race detector.
func (p planner) listBinaries() (binaries []testBinary, err error) {
	if p.hasStage(stageRace) {
		if binaries, err = p.listModuleBinaries(stageRace, "."); err != nil {
			return nil, err
		}
		binaries = slices.DeleteFunc(binaries, func(binary testBinary) bool {
			return p.coreCount < minCoresForFullRace && !concurrentPackages.MatchString(binary.directory)
		})
	}
	if !p.hasStage(stageTest) && !p.hasStage(stageSafeguards) {
		return binaries, nil
	}
	moduleFiles, err := readLines(".", "find", ".", "-name", "go.mod", "-not", "-path", "./.*")
	if err != nil {
		return nil, err
	}
	// The other modules import the root module, so that is compiled first.
	slices.SortFunc(moduleFiles, func(a, b string) int { return len(a) - len(b) })
	for _, moduleFile := range moduleFiles {
		moduleBinaries, err := p.listModuleBinaries(stageTest, filepath.Dir(moduleFile))
		if err != nil {
			return nil, err
		}
		binaries = append(binaries, moduleBinaries...)
	}
	return binaries, nil
}

func (p planner) listModuleBinaries(stage, moduleDirectory string) (binaries []testBinary, err error) {
	const format = `{{if or .TestGoFiles .XTestGoFiles}}{{slice .Dir (len .Module.Dir)}}/{{end}}`
	paths, err := readLines(moduleDirectory, "go", "list", "-race="+strconv.FormatBool(stage == stageRace), "-f", format, "./...")
	for _, path := range paths {
		if directory := filepath.Join(moduleDirectory, path); p.packages.MatchString(directory) {
			binaries = append(binaries, testBinary{stage, moduleDirectory, directory})
		}
	}
	return binaries, err
}

func (p planner) getTestBinaryPath(binary testBinary) string {
	return filepath.Join(p.binaryDirectory, binary.stage, binary.directory+".test")
}

func (p planner) getNodeBinaryPath(stage string) string {
	return filepath.Join(p.binaryDirectory, stage, "driftproof")
}

// getEnvironment applies to the builds and the tests of stage. GOFLAGS also reaches a binary that a test builds.
func (p planner) getEnvironment(stage string) []string {
	environment := []string{clustertest.BinaryVariable + "=" + p.getNodeBinaryPath(stage)}
	if stage == stageRace {
		environment = append(environment, "GOFLAGS=-race "+os.Getenv("GOFLAGS"), raceOptions)
	}
	return environment
}

// listCompileJobs fills the build cache with one command for each stage and module, so that no two commands compile the same package.
func (p planner) listCompileJobs(binaries []testBinary) (jobs []job) {
	for _, binary := range binaries {
		name := "compile " + binary.stage + " " + binary.moduleDirectory
		if !slices.ContainsFunc(jobs, func(j job) bool { return j.name == name }) {
			jobs = append(jobs, job{
				stage: stageBuild, name: name, directory: binary.moduleDirectory, environment: p.getEnvironment(binary.stage),
				resources: resources{coreCount: (p.coreCount + 1) / 2}, command: []string{"go", "list", "-export", "-test"},
			})
		}
		j := &jobs[slices.IndexFunc(jobs, func(j job) bool { return j.name == name })]
		if binary.moduleDirectory == "." && !slices.Contains(j.command, "./cmd/driftproof") {
			j.command = append(j.command, "./cmd/driftproof")
		}
		j.command = append(j.command, "."+strings.TrimPrefix("/"+binary.directory, "/"+binary.moduleDirectory))
	}
	return jobs
}

func (p planner) listLinkJobs(binaries []testBinary) (jobs []job) {
	addJob := func(stage, directory string, command ...string) {
		jobs = append(jobs, job{
			stage: stageBuild, name: strings.Join([]string{command[1], stage, directory}, " "), directory: directory,
			environment: p.getEnvironment(stage), resources: resources{coreCount: 1}, command: append(command, "-ldflags=-s", "-buildvcs=false"),
		})
	}
	for _, stage := range []string{stageRace, stageTest} {
		if slices.ContainsFunc(binaries, func(binary testBinary) bool { return binary.stage == stage }) {
			addJob(stage, "cmd/driftproof", "go", "build", "-o", p.getNodeBinaryPath(stage))
		}
	}
	if p.hasStage(stageSafeguards) {
		addJob(stageTest, "test/safeguards", "go", "build", "-o", filepath.Join(p.binaryDirectory, "safeguards"))
	}
	for _, binary := range binaries {
		addJob(binary.stage, binary.directory, "go", "test", "-c", "-vet=off", "-o", p.getTestBinaryPath(binary))
	}
	return jobs
}
