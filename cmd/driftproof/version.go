package main

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"
	"strings"

	"github.com/spf13/cobra"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/cluster/catalog"
	"github.com/driftproof/driftproof/internal/storage/datadir"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
	"github.com/driftproof/driftproof/internal/storage/raftlog"
	"github.com/driftproof/driftproof/internal/tools/backup"
	"github.com/driftproof/driftproof/internal/tools/bulk"
)

// releaseVersion is set by the linker in a release build.
var releaseVersion string

type versionDocument struct {
	Version               string                 `json:"version"`
	Commit                string                 `json:"commit"`
	GoVersion             string                 `json:"go_version"`
	Platform              string                 `json:"platform"`
	HasCgo                bool                   `json:"cgo"`
	Formats               []namedVersion         `json:"data_formats"`
	Protocols             []namedVersion         `json:"protocols"`
	MinimumClusterVersion clusterversion.Version `json:"minimum_cluster_version"`
	MaximumClusterVersion clusterversion.Version `json:"maximum_cluster_version"`
}

type namedVersion struct {
	Name    string `json:"name"`
	Version string `json:"version"`
}

// getBuildName returns the release's version or else the module's, which includes the commit.
func getBuildName() string {
	if build, ok := debug.ReadBuildInfo(); ok && releaseVersion == "" {
		return build.Main.Version
	}
	return releaseVersion
}

func describeBuild(build *debug.BuildInfo) versionDocument {
	settings := map[string]string{}
	for _, setting := range build.Settings {
		settings[setting.Key] = setting.Value
	}
	supported := clusterversion.GetSupported()
	return versionDocument{
		Version: getBuildName(), Commit: settings["vcs.revision"], GoVersion: build.GoVersion,
		Platform: runtime.GOOS + "/" + runtime.GOARCH, HasCgo: settings["CGO_ENABLED"] == "1",
		Formats: []namedVersion{
			{"identity", fmt.Sprint(datadir.FormatVersion)}, {"engine", fmt.Sprint(mvcc.FormatVersion)}, {"log", fmt.Sprint(raftlog.FormatVersion)},
			{"catalog", fmt.Sprint(catalog.FormatVersion)}, {"backup", fmt.Sprint(backup.FormatVersion)}, {"export", fmt.Sprint(bulk.FormatVersion)},
		},
		Protocols:             []namedVersion{{"peer", fmt.Sprint(supported.Maximum)}, {"membership", fmt.Sprint(supported.Maximum)}},
		MinimumClusterVersion: supported.Minimum, MaximumClusterVersion: supported.Maximum,
	}
}

func formatVersions(versions []namedVersion) string {
	parts := make([]string, len(versions))
	for index, version := range versions {
		parts[index] = version.Name + " " + version.Version
	}
	return strings.Join(parts, ", ")
}

func newVersionCommand() *cobra.Command {
	command := &cobra.Command{Use: "version", Short: "Print the versions of this binary, its data formats and its protocols", Args: cobra.NoArgs}
	output := addOutputFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		build, ok := debug.ReadBuildInfo()
		if !ok {
			return errors.New("this binary was built without module information")
		}
		document := describeBuild(build)
		return printer{writer: command.OutOrStdout(), format: *output}.printResult(document, table{
			{fmt.Sprintf("driftproof %s %s %s", document.Version, document.GoVersion, document.Platform)},
			{"Commit:", cmp.Or(document.Commit, "not recorded")},
			{"Cgo:", fmt.Sprint(document.HasCgo)},
			{"Cluster versions:", clusterversion.GetSupported().String()},
			{"Data formats:", formatVersions(document.Formats)},
			{"Protocols:", formatVersions(document.Protocols)},
		})
	}
	return command
}
