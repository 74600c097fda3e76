package knownfailures

import (
	"bytes"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/wire"
	"github.com/driftproof/driftproof/test/harness"
)

const sectorBytes = 512

// modifyLargestFile rewrites in place the largest file of node that matches pattern.
func modifyLargestFile(t *testing.T, node *localcluster.Node, pattern string, modify func(data []byte)) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, pattern))
	require.NoError(t, err)
	var largestPath string
	var largest []byte
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		if len(data) > len(largest) {
			largestPath, largest = path, data
		}
	}
	require.NotEmpty(t, largest, "%s has no file that matches %s", node.Name, pattern)
	modify(largest)
	require.NoError(t, os.WriteFile(largestPath, largest, 0o600))
}

// requireStopAndRepair requires that damaged exits and names the cause (S6), and that an empty disk restores it.
func (f *fixture) requireStopAndRepair(damaged *localcluster.Node, expectedMessage string, expected map[string]harness.Version) {
	f.t.Helper()
	harness.WaitUntil(f.t, damaged.Name+" exits", func() bool { return !damaged.IsRunning() })
	require.Regexp(f.t, expectedMessage, damaged.ReadLogTail())
	healthy := harness.ListOtherNodes(f.Cluster, damaged)
	f.owner.RequireContents(f.t, healthy[0], 0, expected)

	formerID := f.findNodeID(damaged)
	require.NoError(f.t, damaged.Wipe())
	harness.RestartNodes(f.t, f.Cluster, damaged)
	harness.WaitUntil(f.t, damaged.Name+" has a new ID", func() bool {
		return f.operator.Refresh(f.withTimeout(attemptTimeout)) == nil && f.findNodeID(damaged) != formerID
	})
	f.requireContentsOn(damaged, expected)
}

func TestFlippedBitInRaftLogStopsTheNode(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{})
	damaged := f.Nodes[2]
	expected := f.owner.PutKeys(t, damaged, "key-", 200, 64)
	f.requireReplicasAgree()
	damaged.Kill()
	modifyLargestFile(t, damaged, "log/0*", func(data []byte) {
		offset := bytes.Index(data, []byte("key-0001"))
		require.Positive(t, offset, "the log holds no key")
		data[offset] ^= 1
	})
	require.NoError(t, damaged.Restart())
	f.requireStopAndRepair(damaged, "is damaged", expected)
}

func TestFlippedBitInTableNeverGivesWrongAnswer(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{})
	damaged := f.Nodes[2]
	expected := f.owner.PutKeys(t, damaged, "key-", 2000, 64)
	at := f.owner.MakeDelete("absent").RequireSuccess(t, damaged).Timestamp
	f.requireReplicasAgree()
	damagedID, shard := f.findNodeID(damaged), f.locate("key").Shard.ShardId
	require.NoError(t, damaged.Stop()) // It flushes, so the log will not be replayed over the table.
	modifyLargestFile(t, damaged, "engine/*.sst", func(data []byte) { data[len(data)/2] ^= 1 })
	require.NoError(t, damaged.Restart())

	harness.WaitUntil(t, "a read finds the damage", func() bool {
		for key, version := range expected {
			get := f.makeRequest(wire.Operation_OPERATION_GET, key)
			get.ShardId, get.At, get.AllowFollower = shard, uint64(at), true
			response := f.operator.DoOnNode(f.withTimeout(attemptTimeout), damagedID, get)
			if response.Code != wire.Code_CODE_OK {
				require.NotEqual(t, wire.Code_CODE_KEY_NOT_FOUND, response.Code, "key %s", key)
				break
			}
			require.Equal(t, version, harness.Version{Value: string(response.Value), Timestamp: hlc.Timestamp(response.VersionTimestamp)}, "key %s", key)
		}
		return !damaged.IsRunning()
	})
	f.requireStopAndRepair(damaged, "checksum mismatch", expected)
}

// A sync blocks after its write, so that write was never acknowledged. A power loss may leave part of it unwritten.
func TestTornLogTailIsDroppedWithoutLosingTheNode(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{})
	torn, healthy := f.Nodes[2], f.Nodes[0]
	expected := f.owner.PutKeys(t, torn, "early-", 100, 64)
	f.transferLeader("key", torn)
	formerID := f.findNodeID(torn)
	harness.SetDiskStall(t, time.Hour, torn)
	maps.Copy(expected, f.owner.PutKeys(t, healthy, "late-", 100, 64))
	harness.WaitUntil(t, "the blocked sync has caused a handoff", func() bool { return f.findLeader("key") != torn })
	torn.Kill()
	modifyLargestFile(t, torn, "log/0*", func(data []byte) {
		lastByte := len(bytes.TrimRight(data, "\x00")) - 1
		clear(data[lastByte/sectorBytes*sectorBytes:])
	})

	harness.RestartNodes(t, f.Cluster, torn)
	log, err := os.ReadFile(torn.LogPath)
	require.NoError(t, err)
	require.Contains(t, string(log), "dropping the Raft log's last write")
	f.requireContentsOn(torn, expected)
	require.Equal(t, formerID, f.findNodeID(torn))
	require.True(t, f.locate("key").Shard.FindByNode(formerID).IsVoter(), "node %d is no longer a voter", formerID)
	f.requireReplicasAgree()
}
