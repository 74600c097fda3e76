package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
)

func TestReportChecksNamesMismatch(t *testing.T) {
	first := client.ReplicaChecksum{NodeID: 1, Address: "a:1", Checksum: 0xaa, ItemCount: 3}
	second := client.ReplicaChecksum{NodeID: 2, Address: "b:1", Checksum: 0xbb, ItemCount: 2}
	var output strings.Builder
	err := reportChecks(printer{writer: &output, format: outputTable}, []client.ShardCheck{
		{ShardID: 1, Timestamp: 9, Replicas: []client.ReplicaChecksum{first, first}},
		{ShardID: 2, Timestamp: 9, Replicas: []client.ReplicaChecksum{first, second}},
	})
	require.EqualError(t, err, "1 of 2 shards failed the check; the first is shard 2 (mismatch)")
	require.Equal(t, "SHARD  RESULT    NODE  ADDRESS  DETAIL\n"+
		"2      mismatch  1     a:1      checksum 00000000000000aa of 3 keys at 9\n"+
		"2      mismatch  2     b:1      checksum 00000000000000bb of 2 keys at 9\n", output.String())
}
