package e2e

import (
	"encoding/base64"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
	"github.com/driftproof/driftproof/test/harness"
)

// findTool returns a function that runs the tool and returns its standard output as the body. A
// missing tool skips the test, except in CI.
func findTool(t *testing.T, name string, commonArguments ...string) func(arguments ...string) harness.Response {
	path, err := exec.LookPath(name)
	if err != nil && os.Getenv("CI") == "" {
		t.Skipf("%s is not installed", name)
	}
	require.NoError(t, err)
	return func(arguments ...string) harness.Response {
		t.Helper()
		command := exec.CommandContext(t.Context(), path, commonArguments...)
		command.Args = append(command.Args, arguments...)
		var standardError strings.Builder
		command.Stderr = &standardError
		output, err := command.Output()
		require.NoError(t, err, "%s: %s%s", command, output, &standardError)
		return harness.Response{Body: string(output)}
	}
}

type writeResult struct{ Timestamp hlc.Timestamp }

func TestCurlWritesKeyAndReadsItAtTimestamp(t *testing.T) {
	t.Parallel()
	runCurl := findTool(t, "curl", "--silent", "--show-error", "--noproxy", "127.0.0.1")
	cluster := clustertest.Start(t, localcluster.Config{})
	makeURL := func(nodeIndex int, suffix string) string {
		return "http://" + cluster.Nodes[nodeIndex].HTTPAddress + "/v1/tenants" + suffix
	}
	const keyPath = "/acme/keys/parcel%2F1"

	require.Equal(t, "acme", harness.DecodeBody[harness.Tenant](t, runCurl("-d", `{"name": "acme"}`, makeURL(0, ""))).Name)
	first := harness.DecodeBody[writeResult](t, runCurl("-X", "PUT", "-d", "in transit", makeURL(1, keyPath))).Timestamp
	second := harness.DecodeBody[writeResult](t, runCurl("-X", "PUT", "-d", "delivered", makeURL(2, keyPath))).Timestamp
	require.Greater(t, second, first)

	require.Equal(t, "delivered", runCurl(makeURL(0, keyPath)).Body)
	require.Equal(t, "in transit", runCurl(makeURL(0, keyPath+"?at="+first.String())).Body)
	require.Equal(t, "in transit", runCurl(makeURL(1, keyPath+"?at="+(second-1).String())).Body)
	require.Contains(t, runCurl(makeURL(2, keyPath+"?at="+(first-1).String())).Body, "key_not_found")
}

func TestGrpcurlWritesKeyAndReadsItAtTimestamp(t *testing.T) {
	t.Parallel()
	runGrpcurl := findTool(t, "grpcurl", "-plaintext")
	cluster := clustertest.Start(t, localcluster.Config{})
	callMethod := func(nodeIndex int, method, bodyFormat string, arguments ...any) harness.Response {
		return runGrpcurl("-d", fmt.Sprintf(bodyFormat, arguments...), cluster.Nodes[nodeIndex].Address, "driftproof.v1.Driftproof/"+method)
	}
	encodeBytes := func(text string) string { return base64.StdEncoding.EncodeToString([]byte(text)) }
	key := encodeBytes("parcel/1")

	require.Contains(t, runGrpcurl(cluster.Nodes[0].Address, "list").Body, "driftproof.v1.Driftproof")
	health := runGrpcurl(cluster.Nodes[0].Address, "grpc.health.v1.Health/Check")
	require.Equal(t, "SERVING", harness.DecodeBody[struct{ Status string }](t, health).Status)

	callMethod(0, "CreateTenant", `{"name": "acme"}`)
	const putFormat = `{"tenant": "acme", "key": %q, "value": %q}`
	first := harness.DecodeBody[writeResult](t, callMethod(1, "Put", putFormat, key, encodeBytes("in transit"))).Timestamp
	second := harness.DecodeBody[writeResult](t, callMethod(2, "Put", putFormat, key, encodeBytes("delivered"))).Timestamp

	type getResult struct {
		Value            []byte
		VersionTimestamp hlc.Timestamp
	}
	require.Equal(t, getResult{[]byte("in transit"), first},
		harness.DecodeBody[getResult](t, callMethod(0, "Get", `{"tenant": "acme", "key": %q, "at": "%s"}`, key, second-1)))
	require.Equal(t, getResult{[]byte("delivered"), second},
		harness.DecodeBody[getResult](t, callMethod(0, "Get", `{"tenant": "acme", "key": %q}`, key)))
}
