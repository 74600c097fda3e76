package operations

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
)

const exampleDirectory = repositoryRoot + "/examples/nodejs/"

func TestNodeJSExampleOnSecuredCluster(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{IsSecure: true})
	output := runNodeScript(t, exampleDirectory+"example.js", listAdminVariables(cluster))
	require.Contains(t, output, "stale update: condition_failed\nearlier: in transit\nparcel/1: delivered\nparcel/2: sorted\n")
}

func TestNodeJSSessionCarriesTimestamp(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{})
	runNodeScript(t, exampleDirectory+"session_test.js", nil, cluster.Nodes[0].Address)
}

func runPythonScript(t *testing.T, script string, environment []string, arguments ...string) string {
	t.Helper()
	const directory = "examples/python/"
	for _, name := range []string{"driftproof.py", script} {
		require.NotEmpty(t, readRepositoryFile(t, directory+name)) // A change of the file invalidates a cached result.
	}
	return runProgram(t, findProgram(t, "python3"), environment, append([]string{"-B", repositoryRoot + "/" + directory + script}, arguments...)...)
}

func listAdminVariables(cluster *localcluster.Cluster) []string {
	return []string{
		"DRIFTPROOF_ENDPOINTS=" + strings.Join(cluster.Endpoints(), ","),
		"DRIFTPROOF_CA_FILE=" + cluster.Security.CAFile, "DRIFTPROOF_TOKEN_FILE=" + cluster.Security.AdminTokenFile,
	}
}

func runAdminCLI(t *testing.T, cluster *localcluster.Cluster, line string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), strings.Fields(line)...)
	command.Env, command.Stderr = append(os.Environ(), listAdminVariables(cluster)...), t.Output()
	output, err := command.Output()
	require.NoError(t, err)
	return strings.TrimSpace(string(output))
}

func TestPythonExampleOnSecuredCluster(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 1, IsSecure: true})
	runAdminCLI(t, cluster, "tenant create acme")
	output := runPythonScript(t, "example.py", listAdminVariables(cluster), "acme", "https://"+cluster.Nodes[0].HTTPAddress)
	require.Equal(t, "stale update: condition_failed\nearlier: in transit\nnow: delivered\n", output)
}

func TestPythonSessionCarriesTimestampAndRetries(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 1})
	requireCLI(t, cluster, "tenant create acme")
	require.Contains(t, runPythonScript(t, "driftproof_test.py", nil, cluster.Nodes[0].HTTPAddress), "\nOK")
}

// The module test/kubernetes checks the rest of the manifest.
func TestKubernetesManifestUsesRealFlags(t *testing.T) {
	t.Parallel()
	help := runProgram(t, clustertest.BuildBinary(t), nil, "node", "--help")
	flags := regexp.MustCompile(`- (--[\w-]+)=`).FindAllStringSubmatch(readRepositoryFile(t, "deploy/kubernetes.yml"), -1)
	require.NotEmpty(t, flags)
	for _, flag := range flags {
		require.Contains(t, help, flag[1]+" ")
	}
}
