//go:build linux

package main

import "regexp"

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
	{regexp.MustCompile(`^(test|race) internal/testing/sim .*Seeds`), resources{8, true}},
	{regexp.MustCompile(` internal/testing/sim `), resources{1, true}},
	{regexp.MustCompile(`UnderTheRaceDetector`), resources{16, false}},
	{regexp.MustCompile(`OnThousandsOfShards`), resources{8, false}},
	{regexp.MustCompile(` (test/(blackbox|limits|placement|knownissues)|internal/testing/(chaos|demo)) `), resources{4, false}},
}

func getTestResources(stage, directory, testName string) resources {
	for _, rule := range resourceRules {
		if rule.pattern.MatchString(stage + " " + directory + " " + testName) {
			return rule.resources
		}
	}
	return resources{coreCount: 2}
}

var (
	// skippedUnderRace names two tests that compare one goroutine with a model, for many minutes under the detector.
	// TestIdleConnectionsUnderTheRaceDetector replaces the third.
	skippedUnderRace = regexp.MustCompile(`TestScansAcrossDeletedRunsMatchModel|TestPermittedReadsAgreeWithModel|BeyondTheDescriptorLimit`)
	// concurrentPackages have their own goroutines, or run whole nodes under faults. A small machine runs only these under the detector.
	concurrentPackages = regexp.MustCompile(`^(client|internal/(security/auth|rpc/(batchconn|framing|transport)|testing/chaos|node(/.*)?|server))$`)
)

const minCoresForFullRace = 8
