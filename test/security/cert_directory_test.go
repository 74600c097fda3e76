package security_test

import (
	"fmt"
	"io"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
)

func TestCommandWithCertDirectoryFollowsCAReplacement(t *testing.T) {
	t.Parallel()
	const largeValueCount = 16 // More than the export buffers while its output is blocked.
	f := startFixture(t, localcluster.Config{NodeCount: 1, ShardCount: 1})
	tenant := f.admin.OpenTenant(f.createTenant("own"))
	for index := range largeValueCount {
		_, err := tenant.Put(f.ctx, fmt.Append(nil, index), []byte(strings.Repeat("v", 1<<20)))
		require.NoError(t, err)
	}
	export := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "export", "--tenant", "own",
		"--endpoints", f.Nodes[0].Address, "--cert-dir", f.Security.CertDirectory, "--timeout", testTimeout.String())
	var messages strings.Builder
	export.Stderr = &messages
	output, err := export.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, export.Start())
	_, err = output.Read(make([]byte, 1))
	require.NoError(t, err)

	// Neither end trusts the old CA afterwards, so the command needs both the new CA and the new certificate.
	caDirectory := t.TempDir()
	runCertCommand(t, "create-ca", "--ca-dir", caDirectory)
	runCertCommand(t, "create-node", "--ca-dir", caDirectory, "--cert-dir", f.Security.CertDirectory, "127.0.0.1")
	require.NoError(t, f.Nodes[0].Restart())

	_, err = io.Copy(io.Discard, output)
	require.NoError(t, err)
	require.NoError(t, export.Wait(), "%s", &messages)
	require.Contains(t, messages.String(), fmt.Sprintf("Exported %d records", largeValueCount+1))
}
