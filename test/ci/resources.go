//go:build linux

package main

import (
	"path/filepath"
	"regexp"
)

// resources is what a job needs. A smaller machine gives it all of its cores.
type resources struct {
	coreCount int
	// isDeterministic is true if the result does not depend on real time.
	isDeterministic bool
}

// resourceRules match "STAGE DIRECTORY TEST", and the first match applies.
var resourceRules = []struct {
	pattern *regexp.Regexp
	resources
}{
	{regexp.MustCompile(`^test internal/testing/sim .*Seeds`), resources{4, true}},
	{regexp.MustCompile(` internal/testing/sim `), resources{1, true}},
	{regexp.MustCompile(` internal/replica/clustertime TestTwoIsolatedNodes`), resources{4, true}},
	{regexp.MustCompile(`UnderTheRaceDetector`), resources{16, false}},
	{regexp.MustCompile(`OnThousandsOfShards|^race test/blackbox TestPromises`), resources{8, false}},
	{regexp.MustCompile(`^race test/placement | (test/(blackbox|limits|knownissues)|internal/testing/(chaos|demo)) `), resources{4, false}},
	// These packages start no nodes.
	{regexp.MustCompile(` internal/(cluster/(catalog|controller|placement|rebuild)|replica/(clustertime|consensus|lease|shard)|storage/mvcc) `), resources{1, false}},
	// These compile a program, or run their nodes under the detector.
	{regexp.MustCompile(`^(race|safeguards) | (bench|test/compatibility) |CompilesFor`), resources{2, false}},
}

func getTestResources(stage, directory, testName string) resources {
	for _, rule := range resourceRules {
		if rule.pattern.MatchString(stage + " " + directory + " " + testName) {
			return rule.resources
		}
	}
	return resources{coreCount: 1}
}

// splitTest returns the subtests that get a job each, or only testName.
func splitTest(directory, testName string) (names []string) {
	if testName != "TestDataDirectoriesStayReadable" {
		return []string{testName}
	}
	archivePaths, _ := filepath.Glob(filepath.Join(directory, "testdata", "*.zip")) // The pattern is valid.
	for _, path := range archivePaths {
		names = append(names, testName+"/"+filepath.Base(path))
	}
	if len(names) == 0 {
		return []string{testName}
	}
	return names
}

// isolationPrefix runs a command with a loopback interface and a boot memory of its own.
var isolationPrefix = []string{"unshare", "--map-root-user", "--net", "--mount", "sh", "-c", `ip link set lo up && mount -t tmpfs tmpfs /dev/shm && exec "$@"`, "sh"}

var (
	// needsIsolation names the tests that start archived nodes, whose data fixes their ports and IDs. They would otherwise run in turn.
	needsIsolation = regexp.MustCompile(`^test/compatibility Test(DataDirectoriesStayReadable|\w*FutureData)`)
	// skippedUnderRace names three tests of logic without concurrency, which take many minutes under the detector.
	// TestIdleConnectionsUnderTheRaceDetector replaces the fourth.
	skippedUnderRace = regexp.MustCompile(`TestScansAcrossDeletedRunsMatchModel|TestPermittedReadsAgreeWithModel|TestTwoIsolatedNodesNeverVerifyEachOther|BeyondTheDescriptorLimit`)
	// concurrentPackages have their own goroutines, or run whole nodes under faults. A small machine runs only these under the detector.
	concurrentPackages = regexp.MustCompile(`^(client|internal/(security/auth|admission|rpc/(batchconn|batchserver|framing|transport)|testing/chaos|node(/.*)?|server))$`)
)

const minCoresForFullRace = 8
