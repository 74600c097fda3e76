package store

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
	"github.com/driftproof/driftproof/internal/wire"
)

// exportParts returns a transfer of testShard from node 2.
func (f *storeFixture) exportParts() []*wire.SnapshotPart {
	export, err := f.config.Engine.NewExport(testShard)
	require.NoError(f, err)
	defer func() { require.NoError(f, export.Close()) }()
	parts := []*wire.SnapshotPart{{Header: &wire.SnapshotHeader{State: export.Shard.State, FromReplicaId: 2, ToReplicaId: 1}}}
	for {
		chunk, err := export.Next()
		if errors.Is(err, io.EOF) {
			return append(parts, &wire.SnapshotPart{PartIndex: uint64(len(parts)), IsLast: true})
		}
		require.NoError(f, err)
		parts = append(parts, &wire.SnapshotPart{PartIndex: uint64(len(parts)), Chunk: slices.Clone(chunk)})
	}
}

// exportLargeShard returns a transfer with four chunks.
func (f *storeFixture) exportLargeShard() []*wire.SnapshotPart {
	batch := f.config.Engine.NewBatch()
	for index := range 7 {
		batch.PutVersion(testShard, 1, fmt.Append(nil, index), mvcc.Version{Timestamp: 1, Value: make([]byte, 512<<10)}, keyspace.RequestID{})
	}
	require.NoError(f, batch.Commit())
	parts := f.exportParts()
	require.Len(f, parts, 6)
	return parts
}

// startPart returns once the call has ended or blocks. The channel receives its result.
func (f *storeFixture) startPart(part *wire.SnapshotPart) chan error {
	result := make(chan error, 1)
	f.runUnlocked(func() { go func() { result <- f.store.receiver.receivePart(2, 0, part) }() })
	return result
}

func TestReceiverOrdersParts(t *testing.T) {
	runWithStore(t, func(f *storeFixture) {
		parts := f.exportLargeShard()
		require.NoError(f, <-f.startPart(parts[0]))
		var results []chan error
		for _, index := range []int{5, 3, 2, 4} {
			results = append(results, f.startPart(parts[index]))
			require.Empty(f, results[len(results)-1], "part %d has not waited for part 1", index)
		}
		require.Error(f, <-f.startPart(&wire.SnapshotPart{PartIndex: 1 + maxEarlyParts}), "a part beyond every window")
		for _, result := range append(results, f.startPart(parts[1])) {
			require.NoError(f, <-result)
		}
	})
}

func TestEarlyPartsEndWithTheirTransfer(t *testing.T) {
	runWithStore(t, func(f *storeFixture) {
		parts := f.exportLargeShard()
		for name, endTransfer := range map[string]func(){
			"damaged chunk": func() { require.Error(f, <-f.startPart(&wire.SnapshotPart{PartIndex: 1})) },
			"lost chunk":    func() { f.runUnlocked(func() { time.Sleep(2 * transferIdleTimeout) }) },
			"new transfer":  func() { require.NoError(f, <-f.startPart(&wire.SnapshotPart{TransferId: 1, Header: parts[0].Header})) },
		} {
			require.NoError(f, <-f.startPart(parts[0]))
			results := []chan error{f.startPart(parts[2]), f.startPart(parts[5])}
			endTransfer()
			for _, result := range results {
				require.Len(f, result, 1, name)
				require.ErrorContains(f, <-result, "no snapshot transfer expects part", name)
			}
		}
	})
}

// stagingBlocker blocks the creation of staged tables until released is closed.
type stagingBlocker struct {
	vfs.FS
	released     chan struct{}
	blockedCount atomic.Int32
}

func (b *stagingBlocker) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.Contains(name, "staging") {
		b.blockedCount.Add(1)
		<-b.released
	}
	return b.FS.Create(name, category)
}

func TestStalledDiskHoldsOneHeaderOfAShard(t *testing.T) {
	fileSystem := vfs.NewMem()
	blocker := &stagingBlocker{FS: fileSystem}
	runWithEngineFS(t, blocker, func(f *storeFixture) {
		blocker.released = make(chan struct{}) // Only a wait for a channel of the bubble counts as idle.
		header := f.exportParts()[0].Header
		f.setAvailableBytes(fileSystem, testReserveBytes+1<<20) // Even a small snapshot is then staged in tables.
		first := f.startPart(&wire.SnapshotPart{Header: header})
		var results []chan error
		for id := range uint64(3) {
			results = append(results, f.startPart(&wire.SnapshotPart{TransferId: 1 + id, Header: header}))
		}
		blockedCount := blocker.blockedCount.Load()
		f.runUnlocked(func() { close(blocker.released) })
		require.EqualValues(f, 1, blockedCount)
		require.NoError(f, <-first)
		for _, result := range results {
			require.ErrorContains(f, <-result, "still writing an earlier snapshot")
		}
	})
}

func TestOnlyAVotersSnapshotDelaysTheCatchUp(t *testing.T) {
	runWithStore(t, func(f *storeFixture) {
		header := f.exportParts()[0].Header
		for _, role := range []wire.Role{wire.Role_ROLE_LEARNER, wire.Role_ROLE_VOTER} {
			header.State.Shard.FindByNode(1).Role = role
			require.NoError(f, <-f.startPart(&wire.SnapshotPart{Header: header}))
			require.Equal(f, role == wire.Role_ROLE_VOTER, f.store.receiver.isReceivingVoter())
		}
	})
}

func TestEarlyPartWaitsWhileItsTransferAdvances(t *testing.T) {
	runWithStore(t, func(f *storeFixture) {
		parts := f.exportLargeShard()
		require.NoError(f, <-f.startPart(parts[0]))
		result := f.startPart(parts[5])
		for _, part := range parts[1:5] {
			f.runUnlocked(func() { time.Sleep(transferIdleTimeout - time.Second) })
			require.NoError(f, <-f.startPart(part))
		}
		require.NoError(f, <-result)
	})
}

func TestIdleTransferDoesNotDelayTheCatchUpForItsWholeWindow(t *testing.T) {
	runWithStore(t, func(f *storeFixture) {
		for _, part := range f.exportLargeShard()[:4] {
			require.NoError(f, <-f.startPart(part))
			f.store.receiver.makeAnswer(part.TransferId)
		}
		f.runUnlocked(func() { time.Sleep(2 * transferIdleTimeout) })
		require.False(f, f.store.receiver.isReceivingVoter())
	})
}

func TestIdleTransferOfADegradedSenderDefersNoOther(t *testing.T) {
	for _, isDegraded := range []bool{false, true} {
		runWithStore(t, func(f *storeFixture) {
			f.arePeersDegraded = isDegraded
			parts, boot := f.exportLargeShard(), f.livePeers[2].GetBoot()
			for _, part := range parts[:5] {
				f.runUnlocked(func() { require.NoError(f, f.store.receiver.receivePart(2, boot, part)) })
				f.store.receiver.makeAnswer(part.TransferId)
			}
			isDeferred := func() bool { return f.store.receiver.deferToRunningTransfer(snapshotOrigin{node: 3}, parts[0].Header) }
			require.True(f, isDeferred())
			for end := f.Read().Monotonic + transferIdleTimeout; f.Read().Monotonic <= end; {
				f.advanceTime()
			}
			require.Equal(f, !isDegraded, isDeferred())
		})
	}
}
