package localcluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodesInheritNoCertificatesOfAnotherCluster(t *testing.T) {
	t.Setenv("DRIFTPROOF_NODE_CERT_DIR", "/etc/driftproof/certs")
	t.Setenv("DRIFTPROOF_NODE_MERGE_DELAY", "1s")
	require.NotContains(t, listNodeEnvironment(), "DRIFTPROOF_NODE_CERT_DIR=/etc/driftproof/certs")
	require.Contains(t, listNodeEnvironment(), "DRIFTPROOF_NODE_MERGE_DELAY=1s")
}

func TestNodesDoNotInheritInsecure(t *testing.T) {
	t.Setenv("DRIFTPROOF_NODE_INSECURE", "true")
	require.NotContains(t, listNodeEnvironment(), "DRIFTPROOF_NODE_INSECURE=true")
}
