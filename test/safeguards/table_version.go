package main

var versionGuard = test{"internal/cluster/catalog", "TestVersionRisesOnlyWithEveryMember"}

// versionSafeguards keep a build from the messages and formats of a cluster version that it does not support.
var versionSafeguards = []safeguard{
	{
		name: "version-every-build", guard: versionGuard, expected: `an older build is a member`,
		edits: []edit{replace("supported.Maximum < version", "false")},
	},
	{
		name: "version-every-disk", guard: versionGuard, expected: `a member lacks the version`,
		edits: []edit{replace("!hasStored[node.Id]", "false")},
	},
	{
		name: "version-registration", guard: versionGuard, expected: `an older build registers`,
		edits: []edit{replace("t.root.ClusterVersion.GetState()); err != nil", "t.root.ClusterVersion.GetState()); false")},
	},
}
