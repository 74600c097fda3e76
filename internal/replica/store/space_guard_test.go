package store

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/replica/consensus"
	"github.com/driftproof/driftproof/internal/wire"
)

// The deletes that would free the follower's disk come after the puts in its backlog.
func TestFullFollowerRequestsASnapshotOrItsRemoval(t *testing.T) {
	for _, version := range []clusterversion.Version{clusterversion.Fenced, clusterversion.Extended} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			fileSystem, hasRequested := vfs.NewMem(), false
			runWithEngineFS(t, fileSystem, func(f *storeFixture) {
				f.runUnlocked(f.store.Close)
				f.config.VersionGate = func() clusterversion.State { return clusterversion.State{Required: version, Active: version} }
				f.openStore()
				f.advanceTime()
				fileSystem.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 512 << 20, AvailBytes: 64 << 20})
				require.NoError(f, f.config.Space.Sample())
				for deadline := f.Read().Monotonic + 8*removalDelay; !hasRequested && f.Read().Monotonic < deadline; f.advanceTime() {
					hasRequested = slices.ContainsFunc(f.deliverCommittedPut(), func(control *wire.ReplicaMessage) bool {
						return control.SnapshotRequest != nil || control.GetNoSpace().GetRequestsRemoval()
					})
				}
			})
			require.True(t, hasRequested, "the follower only drops its backlog")
		})
	}
}

// deliverCommittedPut sends the next entry of testShard from node 2, and returns the control messages that the store then sends.
func (f *storeFixture) deliverCommittedPut() []*wire.ReplicaMessage {
	log := f.store.workers[0].slots[testShard].log
	index, err := log.LastIndex()
	require.NoError(f, err)
	term, err := log.Term(index)
	require.NoError(f, err)
	command := &wire.Command{Mutations: []*wire.Mutation{{Kind: wire.MutationKind_MUTATION_KIND_PUT, Key: []byte("key"), Value: []byte("value")}}}
	return f.deliverMessage(testShard, f.livePeers[2].GetBoot(), consensus.Message{Raft: &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(uint64(2)), To: new(uint64(1)), Term: new(term + 1), Index: &index, LogTerm: &term, Commit: new(index + 1),
		Entries: []*raftpb.Entry{{Index: new(index + 1), Term: new(term + 1), Data: wire.Marshal(command)}},
	}})
}
