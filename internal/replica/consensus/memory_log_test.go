package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/storage/raftlog"
)

// memoryLog implements Log. It never modifies entries in place, so a copy of the struct is independent.
type memoryLog struct {
	hardState raftlog.HardState
	// entries starts with the entry that the log continues. It is empty before the first Reset.
	entries []*raftpb.Entry
	// writtenSequence <= syncedSequence + 1 is the sync that covers the last entry, term and vote.
	writtenSequence, syncedSequence raftlog.Sequence
	// evictedIndex is the last entry that was released in this run. fileReadCount counts the reads of such entries.
	evictedIndex  uint64
	fileReadCount int
}

func (l *memoryLog) getOffset(index uint64) uint64 { return index - l.entries[0].GetIndex() }

func (l *memoryLog) Append(state *raftlog.HardState, entries []*raftpb.Entry) raftlog.Sequence {
	previous := l.hardState
	if state != nil {
		l.hardState = *state
	}
	if len(entries) > 0 {
		l.entries = slices.Concat(l.entries[:l.getOffset(entries[0].GetIndex())], entries)
	}
	if len(entries) > 0 || l.hardState.Term != previous.Term || l.hardState.Vote != previous.Vote {
		l.writtenSequence = l.syncedSequence + 1
	}
	return l.writtenSequence
}

func (l *memoryLog) Reset(index, term uint64, state raftlog.HardState) raftlog.Sequence {
	l.hardState, l.entries, l.writtenSequence = state, []*raftpb.Entry{{Index: &index, Term: &term}}, l.syncedSequence+1
	return l.writtenSequence
}

func (l *memoryLog) Term(index uint64) (uint64, error) {
	switch {
	case len(l.entries) == 0 || index < l.entries[0].GetIndex():
		return 0, raft.ErrCompacted
	case l.getOffset(index) >= uint64(len(l.entries)):
		return 0, raft.ErrUnavailable
	}
	return l.entries[l.getOffset(index)].GetTerm(), nil
}

func (l *memoryLog) Entries(low, high, _ uint64) ([]*raftpb.Entry, error) {
	if low <= l.entries[0].GetIndex() {
		return nil, raft.ErrCompacted
	}
	if l.IsEvicted(low) {
		l.fileReadCount++
	}
	return slices.Clip(l.entries[l.getOffset(low):l.getOffset(high)]), nil
}

func (l *memoryLog) IsEvicted(index uint64) bool {
	return index > l.entries[0].GetIndex() && index <= l.evictedIndex
}

func (l *memoryLog) Release(index uint64)         { l.evictedIndex = index }
func (l *memoryLog) HardState() raftlog.HardState { return l.hardState }
func (l *memoryLog) FirstIndex() (uint64, error)  { return l.entries[0].GetIndex() + 1, nil }
func (l *memoryLog) LastIndex() (uint64, error)   { return l.entries[len(l.entries)-1].GetIndex(), nil }
