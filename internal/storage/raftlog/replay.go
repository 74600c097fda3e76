package raftlog

import (
	"bytes"
	"maps"
	"slices"
	"sort"
)

// replay rebuilds the groups from records. The segments that held a group's
// early records may be gone, so its entries can have gaps until the checkpoint
// that was written before those segments were dropped.
type replay struct {
	groups   map[GroupID]*replayedGroup
	metadata []byte
}

type replayedGroup struct {
	state                         HardState
	truncatedIndex, truncatedTerm uint64
	slots                         []indexedSlot // in ascending index order
}

type indexedSlot struct {
	index uint64
	slot
}

func (r *replay) applyRecord(next *record) {
	switch next.kind {
	case kindMetadata:
		r.metadata = bytes.Clone(next.metadata)
	case kindRemove:
		delete(r.groups, next.group)
	default:
		if r.groups[next.group] == nil {
			r.groups[next.group] = &replayedGroup{}
		}
		r.groups[next.group].applyRecord(next)
	}
}

func (g *replayedGroup) applyRecord(next *record) {
	g.state = next.state
	if next.kind == kindAppend {
		if len(next.slots) > 0 {
			g.slots = appendIndexedSlots(g.slots[:g.countSlotsUpTo(next.index)], next)
		}
		return
	}
	var following []indexedSlot
	if next.kind == kindCheckpoint {
		following = g.slots[g.countSlotsUpTo(next.index+uint64(len(next.slots))):]
	}
	g.truncatedIndex, g.truncatedTerm = next.index, next.term
	g.slots = slices.Insert(following, 0, appendIndexedSlots(nil, next)...)
}

func (g *replayedGroup) countSlotsUpTo(index uint64) int {
	return sort.Search(len(g.slots), func(offset int) bool { return g.slots[offset].index > index })
}

func appendIndexedSlots(destination []indexedSlot, source *record) []indexedSlot {
	for offset, next := range source.slots {
		destination = append(destination, indexedSlot{source.index + 1 + uint64(offset), next})
	}
	return destination
}

// install moves the result into l, after checking that no gap is left.
func (r *replay) install(l *Log) error {
	l.metadata = r.metadata
	for _, id := range slices.SortedFunc(maps.Keys(r.groups), compareGroupIDs) {
		replayed, group := r.groups[id], l.OpenGroup(id)
		group.state, group.sequence = replayed.state, l.SyncedSequence()
		group.truncatedIndex, group.truncatedTerm = replayed.truncatedIndex, replayed.truncatedTerm
		group.slots = make([]slot, 0, len(replayed.slots))
		for _, next := range replayed.slots {
			if expected := group.getLastIndex() + 1; next.index != expected {
				return newCorruptionError("group %v has entry %d but not entry %d", id, next.index, expected)
			}
			group.slots = append(group.slots, next.slot)
		}
	}
	return nil
}
