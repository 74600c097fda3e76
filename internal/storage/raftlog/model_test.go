package raftlog

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"
)

const modelSegmentBytes = 4 * blockBytes

var modelGroupIDs = []GroupID{firstGroup, secondGroup, {Shard: 2, Replica: 300}}

// modelGroup is a group that is never truncated. Its slices are immutable.
type modelGroup struct {
	state                 HardState
	resetIndex, resetTerm uint64
	entries               []*raftpb.Entry
}

func (g modelGroup) getLastIndex() uint64 { return g.resetIndex + uint64(len(g.entries)) }

func (g modelGroup) getTerm(index uint64) uint64 {
	if index == g.resetIndex {
		return g.resetTerm
	}
	return g.entries[index-g.resetIndex-1].GetTerm()
}

type model struct {
	groups   map[GroupID]modelGroup
	metadata string
}

func (m model) clone() model { return model{maps.Clone(m.groups), m.metadata} }

// modelMachine runs random operations against a Log and a model. During the
// log's I/O it runs further mutations, as other goroutines would, or ends the process.
type modelMachine struct {
	t       *rapid.T
	fs      *vfs.MemFS
	log     *Log
	current model
	// history[s] is the model when the write with sequence s began.
	history      []model
	acknowledged Sequence

	interleave bool
	// remainingOperations counts down to the crash, after which all I/O fails. It is negative if none is planned.
	remainingOperations int
}

func (m *modelMachine) interceptOperation(errorfs.Op) error {
	if m.remainingOperations == 0 {
		return errorfs.ErrInjected
	}
	m.remainingOperations--
	if m.interleave && rapid.IntRange(0, 3).Draw(m.t, "interleave") == 3 {
		m.mutate()
	}
	return nil
}

// extendHistory records the model as the contents of the pending write.
func (m *modelMachine) extendHistory() {
	m.history = m.history[:min(len(m.history), int(m.log.pending.sequence))]
	for len(m.history) < int(m.log.pending.sequence) {
		m.history = append(m.history, m.history[len(m.history)-1])
	}
	m.history = append(m.history, m.current.clone())
}

func (m *modelMachine) mutate() {
	id := rapid.SampledFrom(modelGroupIDs).Draw(m.t, "group")
	group, expected := m.log.OpenGroup(id), m.current.groups[id]
	switch choice := rapid.IntRange(0, 29).Draw(m.t, "mutation"); {
	case choice < 17:
		previousIndex := expected.getLastIndex()
		if choice >= 14 {
			previousIndex = rapid.Uint64Range(expected.state.Commit, previousIndex).Draw(m.t, "conflict")
			expected.state.Term++
		}
		entries := m.drawEntries(previousIndex, expected.state.Term)
		expected.entries = slices.Concat(expected.entries[:previousIndex-expected.resetIndex], entries)
		require.Equal(m.t, m.log.pending.sequence, group.Append(&expected.state, entries))
	case choice < 22:
		expected.state.Commit = rapid.Uint64Range(expected.state.Commit, expected.getLastIndex()).Draw(m.t, "commit")
		group.Append(&expected.state, nil)
	case choice < 26:
		group.Release(rapid.Uint64Range(0, expected.getLastIndex()+1).Draw(m.t, "release"))
	case choice == 26:
		expected.state.Vote++
		require.Equal(m.t, m.log.pending.sequence, group.Append(&expected.state, nil))
	case choice == 27:
		m.current.metadata = rapid.StringN(0, 20, -1).Draw(m.t, "metadata")
		m.log.SetMetadata([]byte(m.current.metadata))
	case choice == 28:
		expected.state.Commit += rapid.Uint64Range(1, 20).Draw(m.t, "snapshot")
		expected = modelGroup{expected.state, expected.state.Commit, expected.state.Term, nil}
		group.Reset(expected.resetIndex, expected.resetTerm, expected.state)
	default:
		expected = modelGroup{}
		m.log.RemoveGroup(id)
	}
	m.current.groups[id] = expected
	m.extendHistory()
}

func (m *modelMachine) drawEntries(previousIndex, term uint64) (entries []*raftpb.Entry) {
	sizes := rapid.SampledFrom([]int{0, 1, 10, 30, 100, sectorPayloadBytes, 3000, 6000, modelSegmentBytes})
	for offset, size := range rapid.SliceOfN(sizes, 1, 3).Draw(m.t, "sizes") {
		entries = append(entries, makeEntry(previousIndex+1+uint64(offset), term, size))
	}
	return entries
}

// prepareSpare may stop before either of its steps, as when the task that syncs the spares is behind.
func (m *modelMachine) prepareSpare() (err error) {
	stepCount := rapid.IntRange(0, 2).Draw(m.t, "spare steps")
	if stepCount > 0 {
		_, err = m.log.PrepareSpare()
	}
	if stepCount > 1 && err == nil {
		err = m.log.SyncSpares()
	}
	return err
}

// write calls Sync a few times, with mutations in between, and then perhaps Truncate.
func (m *modelMachine) write() (err error) {
	m.interleave = true
	defer func() { m.interleave, m.acknowledged = false, m.log.SyncedSequence() }()
	for range rapid.IntRange(1, 8).Draw(m.t, "sync count") {
		m.mutate()
		if _, err := m.log.Sync(); err != nil {
			return err
		}
		if err := m.prepareSpare(); err != nil {
			return err
		}
	}
	if rapid.Bool().Draw(m.t, "truncate") {
		m.log.SetSegmentDivisor(rapid.SampledFrom([]int64{1, 1, 1, 2, 16}).Draw(m.t, "segment divisor"))
		limit := func(id GroupID) uint64 { return m.current.groups[id].state.Commit }
		_, err = m.log.Truncate(limit, rapid.Int64Range(0, 3).Draw(m.t, "kept segments")*modelSegmentBytes)
	}
	return err
}

// crash ends the process in the middle of a write, and perhaps during recovery too.
func (m *modelMachine) crash() {
	m.remainingOperations = rapid.IntRange(0, 40).Draw(m.t, "operations before the crash")
	for range 3 {
		if m.write() != nil {
			break
		}
	}
	m.remainingOperations = 0
	hasNothingToWrite := m.log.pending.sequence == 1 && len(m.log.pending.data) == 0 && len(m.log.segments) == 0
	isIntact := m.log.recordError(nil) == nil // The sync of a spare can fail before the first record.
	require.Equal(m.t, hasNothingToWrite && isIntact, m.log.Close() == nil, "only an intact log that never had a record closes without I/O")
	m.restart()
}

func (m *modelMachine) restart() {
	for {
		if rapid.Bool().Draw(m.t, "power loss") {
			m.fs = m.fs.CrashClone(vfs.CrashCloneCfg{
				UnsyncedDataPercent: rapid.SampledFrom([]int{50, 0, 90, 10}).Draw(m.t, "surviving percent"),
				RNG:                 rand.New(rand.NewPCG(rapid.Uint64().Draw(m.t, "seed"), 0)),
			})
		}
		m.remainingOperations = -1
		if rapid.Bool().Draw(m.t, "crash in Open") {
			m.remainingOperations = rapid.IntRange(0, 50).Draw(m.t, "operations before the crash")
		}
		options := makeOptions(errorfs.Wrap(m.fs, errorfs.InjectorFunc(m.interceptOperation)))
		options.SegmentBytes = modelSegmentBytes
		log, err := Open(testDirectory, options)
		if err == nil {
			m.log, m.remainingOperations = log, -1
			break
		}
		require.NotErrorIs(m.t, err, ErrCorrupt)
		require.ErrorIs(m.t, err, errorfs.ErrInjected)
	}
	recovered := m.log.SyncedSequence()
	require.Contains(m.t, []Sequence{m.acknowledged, m.acknowledged + 1}, recovered)
	m.history = m.history[:min(len(m.history), int(recovered)+1)]
	m.current, m.acknowledged = m.history[len(m.history)-1].clone(), recovered
}

func (m *modelMachine) check() {
	require.Equal(m.t, m.current.metadata, string(m.log.Metadata()))
	for _, id := range modelGroupIDs {
		group, expected := m.log.OpenGroup(id), m.current.groups[id]
		require.Equal(m.t, expected.state, group.HardState())
		firstIndex, _ := group.FirstIndex()
		lastIndex, _ := group.LastIndex()
		require.Equal(m.t, expected.getLastIndex(), lastIndex)
		require.LessOrEqual(m.t, firstIndex-1, expected.state.Commit, "truncated beyond the limit")
		remaining := expected.entries[firstIndex-1-expected.resetIndex:]
		requireContents(m.t, remaining, group)
		for index := firstIndex - 1; index <= lastIndex; index++ {
			term, err := group.Term(index)
			require.NoError(m.t, err)
			require.Equal(m.t, expected.getTerm(index), term)
		}
		_, err := group.Entries(firstIndex-1, lastIndex+1, 0)
		require.ErrorIs(m.t, err, raft.ErrCompacted)
		if len(remaining) > 0 {
			m.checkRange(group, remaining)
		}
	}
}

func (m *modelMachine) checkRange(group *Group, entries []*raftpb.Entry) {
	entries = entries[rapid.IntRange(0, len(entries)-1).Draw(m.t, "range start"):]
	entries = entries[:rapid.IntRange(1, len(entries)).Draw(m.t, "range length")]
	maxSize := rapid.IntRange(0, 20000).Draw(m.t, "maxSize")
	actual, err := group.Entries(entries[0].GetIndex(), entries[len(entries)-1].GetIndex()+1, uint64(maxSize))
	require.NoError(m.t, err)
	count, totalSize := 1, proto.Size(entries[0])
	for ; count < len(entries) && totalSize+proto.Size(entries[count]) <= maxSize; count++ {
		totalSize += proto.Size(entries[count])
	}
	requireSameEntries(m.t, entries[:count], actual)
}

// After any crash, the log must equal the model at the last acknowledged write or the one in progress.
func TestLogMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &modelMachine{t: t, fs: vfs.NewCrashableMem(), history: []model{{groups: map[GroupID]modelGroup{}}}}
		m.restart()
		t.Repeat(map[string]func(*rapid.T){
			"":       func(*rapid.T) { m.check() },
			"mutate": func(*rapid.T) { m.mutate() },
			"write":  func(t *rapid.T) { require.NoError(t, m.write()) },
			"crash":  func(*rapid.T) { m.crash() },
			"close": func(t *rapid.T) {
				expected := m.current.clone()
				require.NoError(t, m.log.Close())
				m.acknowledged = m.log.SyncedSequence()
				m.restart()
				require.Equal(t, expected.metadata, m.current.metadata)
				for _, id := range modelGroupIDs {
					require.Equal(t, expected.groups[id], m.current.groups[id])
				}
			},
		})
	})
}
