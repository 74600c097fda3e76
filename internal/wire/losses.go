package wire

import (
	"maps"
	"slices"
)

// LossRecord is a message with the fields lost_node_ids and reinstated_node_ids of AbsentNodes.
type LossRecord interface {
	GetLostNodeIds() []uint64
	GetReinstatedNodeIds() []uint64
}

// LossRanks orders what is known about each node ID. A rank is twice the number of the ID's reinstatements, plus 1 if it is lost.
// Records merge by the maximum, so a reinstatement supersedes each earlier loss of that ID, in any order of arrival.
type LossRanks map[uint64]int

// RankLosses returns the merge of records.
func RankLosses[Record LossRecord](records ...Record) LossRanks {
	merged := LossRanks{}
	for _, record := range records {
		ranks := LossRanks{}
		for _, id := range record.GetReinstatedNodeIds() {
			ranks[id] += 2
		}
		for _, id := range record.GetLostNodeIds() {
			ranks[id] |= 1
		}
		merged.Merge(ranks)
	}
	return merged
}

// Merge raises r to other, and reports whether that has changed r.
func (r LossRanks) Merge(other LossRanks) (hasChanged bool) {
	for id, rank := range other {
		if rank > r[id] {
			r[id], hasChanged = rank, true
		}
	}
	return hasChanged
}

// Includes reports whether r has or supersedes all that other has.
func (r LossRanks) Includes(other LossRanks) bool {
	for id, rank := range other {
		if rank > r[id] {
			return false
		}
	}
	return true
}

// IsLost reports whether no reinstatement follows the last loss of id.
func (r LossRanks) IsLost(id uint64) bool { return r[id]%2 == 1 }

// MarkLost raises id to the next rank at which it is lost.
func (r LossRanks) MarkLost(id uint64) { r[id] |= 1 }

// Reinstate raises id to the next rank at which it is not lost.
func (r LossRanks) Reinstate(id uint64) { r[id] += r[id] % 2 }

// Encode returns the fields of a LossRecord, in ascending order.
func (r LossRanks) Encode() (lostIDs, reinstatedIDs []uint64) {
	for _, id := range slices.Sorted(maps.Keys(r)) {
		if r.IsLost(id) {
			lostIDs = append(lostIDs, id)
		}
		reinstatedIDs = append(reinstatedIDs, slices.Repeat([]uint64{id}, r[id]/2)...)
	}
	return lostIDs, reinstatedIDs
}
