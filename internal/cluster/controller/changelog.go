package controller

import (
	"slices"
	"sort"
)

// changeLog lists the IDs that changed after a sequence number, at a cost that does not depend on how many did not.
type changeLog[ID comparable] struct {
	// entries is in sequence order, and has at most twice as many elements as newest.
	entries []changeEntry[ID]
	// newest holds each ID's last sequence number. An entry with an earlier one is superseded.
	newest   map[ID]uint64
	sequence uint64
}

type changeEntry[ID comparable] struct {
	id       ID
	sequence uint64
}

func (l *changeLog[ID]) record(id ID) {
	if l.newest == nil {
		l.newest = map[ID]uint64{}
	}
	l.sequence++
	l.newest[id] = l.sequence
	l.entries = append(l.entries, changeEntry[ID]{id: id, sequence: l.sequence})
	if len(l.entries) > 2*len(l.newest) {
		l.entries = slices.DeleteFunc(l.entries, l.isSuperseded)
	}
}

func (l *changeLog[ID]) isSuperseded(entry changeEntry[ID]) bool {
	return l.newest[entry.id] != entry.sequence
}

// listAfter returns at most limit IDs that changed after sequence, and the sequence to continue from.
func (l *changeLog[ID]) listAfter(sequence uint64, limit int) (ids []ID, next uint64) {
	start := sort.Search(len(l.entries), func(index int) bool { return l.entries[index].sequence > sequence })
	for _, entry := range l.entries[start:] {
		if len(ids) == limit {
			break
		}
		if sequence = entry.sequence; !l.isSuperseded(entry) {
			ids = append(ids, entry.id)
		}
	}
	return ids, sequence
}
