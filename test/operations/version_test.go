package operations

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestUnknownVersionsAreRefused(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 1})
	node := cluster.Nodes[0]
	connection, err := grpc.NewClient(node.Address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer connection.Close()
	sender := &wire.Node{Address: node.Address, DiskToken: "token", Build: &wire.Build{MinimumVersion: 99, MaximumVersion: 99}}
	_, err = wire.NewMembershipClient(connection).Exchange(t.Context(), &wire.Announcement{MinimumVersion: 99, Sender: sender})
	require.ErrorContains(t, err, "the sender can use cluster versions 99-99 and the receiver")
	status, err := node.GetStatus(t.Context())
	require.NoError(t, err)
	_, err = wire.NewPeerClient(connection).Call(metadata.AppendToOutgoingContext(t.Context(), "driftproof-cluster-versions", "99-99",
		"driftproof-cluster-id", status.ClusterID, "driftproof-receiver", "1"), &wire.CallRequest{})
	require.ErrorContains(t, err, "the sender can use cluster versions 99-99 and the receiver")
	requireCLI(t, cluster, "tenant create still-serving")

	require.NoError(t, node.Stop())
	path := filepath.Join(node.DataDirectory, "identity")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	// The file is a magic string without a zero byte, a big-endian version, a payload and a checksum.
	content = content[:len(content)-crc32.Size]
	binary.BigEndian.PutUint32(content[bytes.IndexByte(content, 0):], 99)
	require.NoError(t, os.WriteFile(path, binary.BigEndian.AppendUint32(content, crc32.Checksum(content, crc32.MakeTable(crc32.Castagnoli))), 0o600))
	output, err := exec.CommandContext(t.Context(), node.Command[0], node.Command[1:]...).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "identity has format version 99, but this binary supports versions 1 to")
}
