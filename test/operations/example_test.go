package operations

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/localcluster"
	"github.com/driftproof/driftproof/internal/localcluster/clustertest"
)

const exampleDirectory = repositoryRoot + "/examples/nodejs/"

func TestNodeJSExampleOnSecuredCluster(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{IsSecure: true})
	output := runNodeScript(t, exampleDirectory+"example.js", []string{
		"DRIFTPROOF_ENDPOINTS=" + strings.Join(cluster.Endpoints(), ","),
		"DRIFTPROOF_CA_FILE=" + cluster.Security.CAFile, "DRIFTPROOF_TOKEN_FILE=" + cluster.Security.AdminTokenFile,
	})
	require.Contains(t, output, "stale update: condition_failed\nearlier: in transit\nparcel/1: delivered\nparcel/2: sorted\n")
}

func TestNodeJSSessionCarriesTimestamp(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{})
	runNodeScript(t, exampleDirectory+"session_test.js", nil, cluster.Nodes[0].Address)
}
