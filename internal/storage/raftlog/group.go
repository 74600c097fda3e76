package raftlog

import (
	"fmt"
	"slices"
	"sync"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Group is the log of one replica. It is safe for concurrent use. Its mutators
// only buffer and are visible to reads at once. They return the Sequence that
// makes them, and all earlier ones, durable.
type Group struct {
	log *Log
	id  GroupID

	mutex                         sync.Mutex
	state                         HardState
	truncatedIndex, truncatedTerm uint64          // of the entry before the first
	slots                         []slot          // slots[i] is entry truncatedIndex+1+i
	cache                         []*raftpb.Entry // the last len(cache) entries; includes all that are not synced
	releasedIndex                 uint64          // releasedIndex <= last index
	isReleaseQueued               bool            // the group is in log.releaseGroups
	sequence                      Sequence        // of the last mutation that needs a sync
	isRemoved                     bool
}

// Append atomically replaces the hard state, unless state is nil, and the
// entries from the first of entries on. Those must be consecutive and leave no
// gap, and the caller must not modify them afterwards. Entries below FirstIndex
// are ignored. A change of Commit alone becomes durable with a later write:
// Append then returns the Sequence of the group's previous mutation, as it does
// if nothing changes.
func (g *Group) Append(state *HardState, entries []*raftpb.Entry) Sequence {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.assertNotRemoved()
	for len(entries) > 0 && entries[0].GetIndex() <= g.truncatedIndex {
		entries = entries[1:]
	}
	previous := g.state
	if state != nil {
		g.state = *state
	}
	header := recordHeader{kind: kindAppend}
	if len(entries) > 0 {
		header.index = min(entries[0].GetIndex()-1, g.getLastIndex())
		for offset, entry := range entries {
			if expected := header.index + 1 + uint64(offset); entry.GetIndex() != expected {
				panic(fmt.Sprintf("raft log group %v: appended entry has index %d, expected %d", g.id, entry.GetIndex(), expected))
			}
		}
		g.discardSuffix(header.index)
		g.cache = append(g.cache, entries...)
	} else if g.state == previous {
		return g.sequence
	}
	var sequence Sequence
	needsSync := len(entries) > 0 || g.state.Term != previous.Term || g.state.Vote != previous.Vote
	if g.slots, sequence = g.bufferRecord(header, entries, g.slots, needsSync); needsSync {
		g.sequence = sequence
	}
	return g.sequence
}

// Reset atomically discards all entries and replaces the hard state. The log continues after (index, term).
func (g *Group) Reset(index, term uint64, state HardState) Sequence {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.assertNotRemoved()
	g.state, g.truncatedIndex, g.truncatedTerm = state, index, term
	g.slots, g.cache, g.releasedIndex = nil, nil, 0
	_, g.sequence = g.bufferRecord(recordHeader{kind: kindReset, index: index, term: term}, nil, nil, true)
	return g.sequence
}

// Release evicts the entries up to index from the cache, each as soon as it is
// synced. Later reads of them come from the segment files.
func (g *Group) Release(index uint64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.releasedIndex = max(g.releasedIndex, min(index, g.getLastIndex()))
	g.evictReleased()
}

// IsEvicted reports whether the log has entry index, and would read it from a file.
func (g *Group) IsEvicted(index uint64) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return index > g.truncatedIndex && index < g.getFirstCachedIndex()
}

// HardState returns the hard state, which is zero in a new group.
func (g *Group) HardState() HardState {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.state
}

// FirstIndex implements the method of raft.Storage. It never fails.
func (g *Group) FirstIndex() (uint64, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.truncatedIndex + 1, nil
}

// LastIndex implements the method of raft.Storage. It never fails.
func (g *Group) LastIndex() (uint64, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.getLastIndex(), nil
}

// Term implements the method of raft.Storage. It does no I/O.
func (g *Group) Term(index uint64) (uint64, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch {
	case index < g.truncatedIndex:
		return 0, raft.ErrCompacted
	case index > g.getLastIndex():
		return 0, raft.ErrUnavailable
	}
	return g.getTerm(index), nil
}

// The remaining methods require g.mutex.

func (g *Group) assertNotRemoved() {
	if g.isRemoved {
		panic(fmt.Sprintf("raft log group %v: mutation after RemoveGroup", g.id))
	}
}

func (g *Group) getLastIndex() uint64 { return g.truncatedIndex + uint64(len(g.slots)) }

func (g *Group) getFirstCachedIndex() uint64 { return g.getLastIndex() + 1 - uint64(len(g.cache)) }

func (g *Group) getSlot(index uint64) *slot { return &g.slots[index-g.truncatedIndex-1] }

func (g *Group) getTerm(index uint64) uint64 {
	if index == g.truncatedIndex {
		return g.truncatedTerm
	}
	return g.getSlot(index).term
}

// bufferRecord adds a record with the group's ID and hard state to the pending
// frame. It returns slots extended by those of entries, and the frame's Sequence.
func (g *Group) bufferRecord(header recordHeader, entries []*raftpb.Entry, slots []slot, needsSync bool) ([]slot, Sequence) {
	header.group, header.state = g.id, g.state
	g.log.mutex.Lock()
	defer g.log.mutex.Unlock()
	g.log.needsSync = g.log.needsSync || needsSync
	return g.log.pending.appendRecord(header, entries, slots), g.log.pending.sequence
}

// discardSuffix removes the entries above index.
func (g *Group) discardSuffix(index uint64) {
	count := int(g.getLastIndex() - index)
	g.slots = g.slots[:len(g.slots)-count]
	g.cache = slices.Delete(g.cache, max(len(g.cache)-count, 0), len(g.cache))
	g.releasedIndex = min(g.releasedIndex, index)
}

// discardPrefix removes the entries up to index.
func (g *Group) discardPrefix(index uint64) {
	if index == g.truncatedIndex {
		return
	}
	g.truncatedIndex, g.truncatedTerm, g.slots = index, g.getTerm(index), slices.Clone(g.slots[index-g.truncatedIndex:])
	g.cache = slices.Delete(g.cache, 0, max(len(g.cache)-len(g.slots), 0))
}

// evictReleased evicts the released entries that are synced, and has Sync call it again for the others.
func (g *Group) evictReleased() {
	first := g.getFirstCachedIndex()
	next := first
	for next <= g.releasedIndex && !g.mustStayCached(next) {
		next++
	}
	g.cache = slices.Delete(g.cache, 0, int(next-first))
}

// mustStayCached reports whether entry index is not synced. If so, the group is in log.releaseGroups on return.
func (g *Group) mustStayCached(index uint64) bool {
	isSynced := func() bool { return g.getSlot(index).position < position(g.log.syncedPosition.Load()) }
	if isSynced() {
		return false
	}
	if !g.isReleaseQueued {
		g.isReleaseQueued = true
		g.log.mutex.Lock()
		g.log.releaseGroups = append(g.log.releaseGroups, g)
		g.log.mutex.Unlock()
	}
	return !isSynced() // A Sync may have completed before the group was queued.
}
