package admission

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// maxTurnLength requests of one connection are admitted before the next connection of their owner. A client sends
// each large write of a batch alone, so with turns of one an overloaded node would apply a part of every batch and complete none.
const maxTurnLength = 4

// Queue shares a number of bytes between owners. It is safe for concurrent use.
type Queue struct {
	capacity int64
	// reserveCapacity is in addition to capacity. The largest requests do not fit it, so no number of slow ones exhausts it.
	reserveCapacity int64
	// A connection's bytes, divided by connectionDivisor, count once more against its own reservations.
	connectionDivisor int64
	waitCount         atomic.Uint64

	mutex sync.Mutex
	// heldBytes <= capacity, and heldReserveBytes <= reserveCapacity.
	heldBytes, heldReserveBytes int64
	// shares has the owners that hold bytes or wait. waitingShares has those that wait.
	shares        map[Owner]*share
	waitingShares []*share
	// connectionBytes has no zero value.
	connectionBytes map[connectionKey]int64
	// hasOversized is set while an oversized reservation holds bytes.
	hasOversized bool
	// isBlocked is set while it is the turn of a waiter that does not fit yet. Others get only the reserve.
	isBlocked bool
	// exhaustedAt is when an owner that held nothing last found no room.
	exhaustedAt time.Time
}

// share is the state of one owner.
type share struct {
	owner     Owner
	heldBytes int64
	// waiters has those of each connection together, in their order of arrival. turnLength counts the admissions of the first connection.
	waiters    []*waiter
	turnLength int
	// deficitBytes is what the rounds have credited to waiters. It is 0 without any.
	deficitBytes int64
	// refusedAt is when the owner last found no room.
	refusedAt time.Time
}

type connectionKey struct {
	share      *share
	connection any
}

type waiter struct {
	reservation *Reservation
	connection  any
	byteCount   int64
	arrivedAt   time.Time
	admitted    chan struct{}
}

// NewQueue returns a queue of capacity bytes.
func NewQueue(capacity int64) *Queue {
	return &Queue{capacity: capacity, connectionDivisor: 1, shares: map[Owner]*share{}, connectionBytes: map[connectionKey]int64{}}
}

// GetReserveCapacity returns the bytes beyond the capacity that only owners without another reservation can get.
func (q *Queue) GetReserveCapacity() int64 { return q.reserveCapacity }

func (q *Queue) getHeldBytes() int64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.heldBytes + q.heldReserveBytes
}

// getMaxCharge bounds one reservation, so that it always fits beside what one other owner holds.
func (q *Queue) getMaxCharge() int64 { return q.capacity / 2 }

// cancelWaiter returns false if canceled has been admitted.
func (q *Queue) cancelWaiter(s *share, canceled *waiter) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index := slices.Index(s.waiters, canceled)
	if index >= 0 {
		q.recordRefusal(s, canceled.reservation)
		q.removeWaiter(s, index)
		q.admitWaiters()
		q.closeShare(s)
	}
	return index >= 0
}

// The methods below require q.mutex.

func (q *Queue) openShare(owner Owner) *share {
	s := q.shares[owner]
	if s == nil {
		s = &share{owner: owner}
		q.shares[owner] = s
	}
	return s
}

func (q *Queue) closeShare(s *share) {
	if s.heldBytes == 0 && len(s.waiters) == 0 {
		delete(q.shares, s.owner)
	}
}

func (q *Queue) awaitsOversized(r *Reservation) bool {
	return r.isOversized && r.byteCount == 0 && q.hasOversized
}

// hasRoom is the rule in the package comment, for r with byteCount bytes in place of its present ones.
func (q *Queue) hasRoom(s *share, r *Reservation, byteCount int64) bool {
	if q.awaitsOversized(r) {
		return false
	}
	freeBytes := q.capacity - q.heldBytes + r.byteCount - r.reserveBytes - byteCount
	if s.heldBytes == r.byteCount {
		return freeBytes >= 0
	}
	ownedBytes := s.heldBytes - r.byteCount + byteCount
	if r.connection != nil {
		ownedBytes += (q.connectionBytes[connectionKey{s, r.connection}] - r.byteCount) / q.connectionDivisor
	}
	return ownedBytes <= freeBytes
}

// fitsReserve reports whether r is the only reservation of s, and with byteCount bytes would leave as many free in the reserve.
func (q *Queue) fitsReserve(s *share, r *Reservation, byteCount int64) bool {
	return s.heldBytes == r.byteCount && 2*byteCount <= q.reserveCapacity-q.heldReserveBytes+r.reserveBytes
}

// awaitsOwnConnection reports whether the rule excludes w while its connection holds bytes. It then delays no other connection.
func (q *Queue) awaitsOwnConnection(s *share, w *waiter) bool {
	return q.connectionBytes[connectionKey{s, w.reservation.connection}] > 0 && !q.hasRoom(s, w.reservation, w.byteCount)
}

// findNextWaiter returns the index of the first waiter of the first connection that does not await its own bytes, or -1.
func (q *Queue) findNextWaiter(s *share) int {
	for index, current := range s.waiters {
		if (index == 0 || s.waiters[index-1].connection != current.connection) && !q.awaitsOwnConnection(s, current) {
			return index
		}
	}
	return -1
}

func (q *Queue) hasPrecedingWaiter(s *share, r *Reservation) bool {
	return q.findNextWaiter(s) >= 0 || slices.ContainsFunc(s.waiters, func(w *waiter) bool { return w.reservation.connection == r.connection })
}

func (q *Queue) tryGrow(s *share, r *Reservation, byteCount int64) bool {
	needsReserve := q.isBlocked || !q.hasRoom(s, r, byteCount)
	if q.hasPrecedingWaiter(s, r) || (needsReserve && !q.fitsReserve(s, r, byteCount)) {
		q.recordRefusal(s, r)
		return false
	}
	hasChangedPool := needsReserve != (r.reserveBytes > 0) && r.byteCount > 0
	if q.setBytes(s, r, byteCount, needsReserve); hasChangedPool {
		q.admitWaiters()
	}
	return true
}

func (q *Queue) recordRefusal(s *share, r *Reservation) {
	if s.refusedAt = time.Now(); s.heldBytes == r.byteCount {
		q.exhaustedAt = s.refusedAt
	}
}

func (q *Queue) setBytes(s *share, r *Reservation, byteCount int64, isInReserve bool) {
	addedBytes, addedReserveBytes := byteCount-r.byteCount, -r.reserveBytes
	if isInReserve {
		addedReserveBytes += byteCount
	}
	r.byteCount, s.heldBytes, q.heldBytes = byteCount, s.heldBytes+addedBytes, q.heldBytes+addedBytes-addedReserveBytes
	r.reserveBytes, q.heldReserveBytes = r.reserveBytes+addedReserveBytes, q.heldReserveBytes+addedReserveBytes
	if r.isOversized {
		q.hasOversized = byteCount > 0
	}
	if r.connection != nil {
		key := connectionKey{s, r.connection}
		if q.connectionBytes[key] += addedBytes; q.connectionBytes[key] == 0 {
			delete(q.connectionBytes, key)
		}
	}
}

// admitWaiters runs deficit round robin with a quantum of one byte, by skipping the rounds in which no deficit covers its request.
// An owner that its own bytes or another oversized request exclude gets no turn, so it delays nobody.
func (q *Queue) admitWaiters() {
	countMissingBytes := func(s *share) int64 { return s.waiters[0].byteCount - s.deficitBytes }
	for {
		var next *share
		for _, s := range q.waitingShares {
			if index := q.findNextWaiter(s); index > 0 {
				s.waiters, s.turnLength = slices.Concat(s.waiters[index:], s.waiters[:index]), 0
			}
			first := s.waiters[0]
			isEligible := (s.heldBytes == 0 && !q.awaitsOversized(first.reservation)) || q.hasRoom(s, first.reservation, first.byteCount)
			if isEligible && (next == nil || countMissingBytes(s) < countMissingBytes(next)) {
				next = s
			}
		}
		if q.isBlocked = next != nil; next == nil {
			return
		}
		first, roundCount := next.waiters[0], max(countMissingBytes(next), 0)
		for _, s := range q.waitingShares {
			s.deficitBytes = min(s.deficitBytes+roundCount, q.getMaxCharge())
		}
		needsReserve := !q.hasRoom(next, first.reservation, first.byteCount)
		if needsReserve {
			index := slices.IndexFunc(q.waitingShares, func(s *share) bool {
				return q.fitsReserve(s, s.waiters[0].reservation, s.waiters[0].byteCount)
			})
			if index < 0 {
				return
			}
			next = q.waitingShares[index]
			first = next.waiters[0]
		}
		q.setBytes(next, first.reservation, first.byteCount, needsReserve)
		next.deficitBytes = max(next.deficitBytes-first.byteCount, 0)
		next.turnLength++
		q.removeWaiter(next, 0)
		close(first.admitted)
	}
}

func (q *Queue) addWaiter(s *share, added *waiter) {
	if len(s.waiters) == 0 {
		q.waitingShares = append(q.waitingShares, s)
	}
	s.waiters = slices.Insert(s.waiters, s.findEnd(added.connection), added)
}

func (q *Queue) removeWaiter(s *share, index int) {
	connection := s.waiters[0].connection
	switch s.waiters = slices.Delete(s.waiters, index, index+1); {
	case len(s.waiters) == 0:
		s.deficitBytes, s.turnLength = 0, 0
		q.waitingShares = slices.DeleteFunc(q.waitingShares, func(other *share) bool { return other == s })
	case s.waiters[0].connection != connection || s.turnLength == maxTurnLength:
		end := s.findEnd(connection)
		s.waiters, s.turnLength = slices.Concat(s.waiters[end:], s.waiters[:end]), 0
	}
}

// findEnd returns the index after the waiters of connection, or after all if it has none.
func (s *share) findEnd(connection any) int {
	for index, current := range slices.Backward(s.waiters) {
		if current.connection == connection {
			return index + 1
		}
	}
	return len(s.waiters)
}
