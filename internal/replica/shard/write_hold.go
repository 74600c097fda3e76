package shard

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// writeHolds delays the writes to keys that a repeated multi-get is reading (T13), or that an import repeats (A4). It is only in
// the leader's memory and may end at any time, because both check their keys afterwards: a hold affects progress, and no result.
type writeHolds struct {
	byID       map[writeHoldID]writeHold
	holdCounts map[holdTarget]int
	// latestExpiry is at or above every hold's expiry, and at most wire.MaxWriteHold or wire.MaxImportHold ahead.
	latestExpiry time.Duration
	// flushAt is when all writes that wait now proceed, even if later readers hold their keys. One common
	// time lets those readers succeed between two flushes, where separate times would interrupt them all.
	flushAt time.Duration
}

type writeHoldID struct {
	tenant keyspace.TenantID
	reader uint64
}

// heldKey keeps the tenant beside the hash, so that no collision lets one tenant delay another.
type heldKey struct {
	tenant keyspace.TenantID
	hash   uint64
}

func makeHeldKey(call *Call, key []byte) heldKey {
	return heldKey{call.tenant(), hashKey(call.tenant(), key)}
}

// holdTarget is a key, and whether its hold lets the attempts that have locks finish. The reader may be waiting for those.
type holdTarget struct {
	heldKey
	drainsLocks bool
}

type writeHold struct {
	keys   []holdTarget
	expiry time.Duration
}

// updateWriteHold ends the previous hold of call's reader, and starts the one that call asks for.
// call has its timestamp, so the writes that this releases are stamped above it.
func (r *Replica) updateWriteHold(call *Call) {
	if len(call.Request.CheckedKeys) == 0 {
		return
	}
	keys := make([][]byte, len(call.Request.CheckedKeys))
	for index, checked := range call.Request.CheckedKeys {
		keys[index] = checked.Key
	}
	if r.leader.writeHolds.replace(call, keys, r.now(), wire.MaxWriteHold) {
		r.leader.unblockHeldWrites()
	}
}

// updateImportHold is updateWriteHold for a bulk write that has skipped skippedKeys.
func (r *Replica) updateImportHold(call *Call, skippedKeys [][]byte) {
	// The released writes go last, because fillProposal is visiting the first ones.
	if l := r.leader; l.importHolds.replace(call, skippedKeys, r.now(), wire.MaxImportHold) {
		l.writes, l.heldWrites = append(l.writes, l.heldWrites...), nil
	}
}

// replace holds keys for call's HoldMs, or at most for maxDuration. It reports whether that has ended a hold with call's ReaderId.
func (h *writeHolds) replace(call *Call, keys [][]byte, now, maxDuration time.Duration) (hasEnded bool) {
	request := call.Request
	id := writeHoldID{call.tenant(), request.ReaderId}
	if hasEnded = h.remove(id); request.HoldMs == 0 || len(keys) == 0 {
		return hasEnded
	}
	if h.byID == nil {
		h.byID, h.holdCounts = map[writeHoldID]writeHold{}, map[holdTarget]int{}
	}
	hold := writeHold{expiry: now + min(time.Duration(request.HoldMs)*time.Millisecond, maxDuration)}
	for _, key := range keys {
		target := holdTarget{makeHeldKey(call, key), request.DrainsLocks}
		hold.keys = append(hold.keys, target)
		h.holdCounts[target]++
	}
	h.byID[id], h.latestExpiry = hold, max(h.latestExpiry, hold.expiry)
	return hasEnded
}

// remove reports whether the hold existed.
func (h *writeHolds) remove(id writeHoldID) bool {
	hold, isFound := h.byID[id]
	if !isFound {
		return false
	}
	for _, key := range hold.keys {
		if h.holdCounts[key]--; h.holdCounts[key] == 0 {
			delete(h.holdCounts, key)
		}
	}
	if delete(h.byID, id); len(h.byID) == 0 {
		*h = writeHolds{}
	}
	return true
}

// removeExpired does not depend on the order of the map.
func (h *writeHolds) removeExpired(now time.Duration) {
	for id, hold := range h.byID {
		if hold.expiry <= now {
			h.remove(id)
		}
	}
}

// delaysWrite reports whether call must wait. Its first wait fixes the end of all, within half of its remaining time.
func (h *writeHolds) delaysWrite(call *Call, now time.Duration) bool {
	if len(h.byID) == 0 || !call.Request.MayStore() || !h.coversWrite(call) {
		return false
	}
	// safeguard: T13-hold-limit
	if call.heldUntil == 0 {
		if h.flushAt <= now {
			h.flushAt = h.latestExpiry
		}
		call.heldUntil = min(h.flushAt, now+(call.Deadline-now)/2)
	}
	// safeguard: T13-hold
	return now < call.heldUntil
}

func (h *writeHolds) coversWrite(call *Call) bool {
	isHeld := func(key []byte) bool {
		held := makeHeldKey(call, key)
		// safeguard: T13-drain-locks
		return h.holdCounts[holdTarget{held, false}] > 0 || (h.holdCounts[holdTarget{held, true}] > 0 && !call.Request.Attempt.GetHasLocks())
	}
	return isHeld(call.Request.Key) || slices.ContainsFunc(call.Request.Steps, func(step *wire.TransactionStep) bool { return isHeld(step.Key) })
}

// unblockHeldWrites lets the held writes try again, ahead of newer ones.
func (l *leadership) unblockHeldWrites() {
	if len(l.heldWrites) > 0 {
		l.writes, l.heldWrites = append(l.heldWrites, l.writes...), nil
	}
}
