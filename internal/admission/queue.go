package admission

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/base/task"
)

// maxTurnLength requests of one connection are admitted before the next connection of their owner. A client sends
// each large write of a batch alone, so with turns of one an overloaded node would apply a part of every batch and complete none.
const maxTurnLength = 4

// Queue shares a number of bytes between owners. It is safe for concurrent use.
type Queue struct {
	runtime  task.Runtime
	capacity int64
	// reserveCapacity is in addition to capacity. The largest requests do not fit it, so no number of slow ones exhausts it.
	reserveCapacity int64
	// uploadCapacity is in addition to both. It admits the only request of an owner while slow transfers hold the others.
	uploadCapacity int64
	// A connection's bytes, divided by connectionDivisor, count once more against its own reservations.
	connectionDivisor int64
	waitCount         atomic.Uint64

	mutex sync.Mutex
	// heldBytes <= capacity + reserveCapacity omits lent bytes. passedBytes is the part of it that was admitted while isBlocked.
	heldBytes, passedBytes int64
	// watchBytes is the part of heldBytes that watches have. uploadBytes <= uploadCapacity is not in heldBytes.
	watchBytes, uploadBytes int64
	// shares has the owners that hold bytes or wait. waitingShares has those that wait.
	shares        map[Owner]*share
	waitingShares []*share
	// lenders are the uploads that wait for their lent bytes. They precede all other waiters.
	lenders []*waiter
	// connectionBytes has no zero value.
	connectionBytes map[connectionKey]int64
	// oversizedCount <= 1 counts the oversized reservations that hold bytes and lend none.
	oversizedCount int64
	// isBlocked is set while it is the turn of a waiter that does not fit yet. Others then need mayPass.
	isBlocked bool
	// exhaustedAt is when an owner that held nothing last found no room.
	exhaustedAt time.Time
}

// share is the state of one owner.
type share struct {
	owner Owner
	// heldBytes includes lentBytes, so that lending admits no further upload of the same owner.
	heldBytes, lentBytes int64
	// waiters has those of each connection together, in their order of arrival. turnLength counts the admissions of the first connection.
	waiters    []*waiter
	turnLength int
	// deficitBytes is what the rounds have credited to waiters, less their admissions. It is 0 without any.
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
	admitted    task.Signal
	// isComplete is set for a lender whose upload has arrived.
	isComplete bool
}

// NewQueue returns a queue of capacity bytes.
func NewQueue(runtime task.Runtime, capacity int64) *Queue {
	return &Queue{runtime: runtime, capacity: capacity, connectionDivisor: 1, shares: map[Owner]*share{}, connectionBytes: map[connectionKey]int64{}}
}

// HasWaiter reports whether a request of owner waits.
func (q *Queue) HasWaiter(owner Owner) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.shares[owner] != nil && len(q.shares[owner].waiters) > 0
}

func (q *Queue) getHeldBytes() int64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.heldBytes + q.uploadBytes
}

// getMaxCharge bounds one reservation, so that it always fits beside what one other owner holds.
func (q *Queue) getMaxCharge() int64 { return q.capacity / 2 }

// cancelWaiter returns false if canceled has been admitted.
func (q *Queue) cancelWaiter(canceled *waiter) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	s := q.openShare(canceled.reservation.owner)
	defer q.closeShare(s)
	if index := slices.Index(s.waiters, canceled); index >= 0 {
		q.removeWaiter(s, index)
	} else if index := slices.Index(q.lenders, canceled); index >= 0 {
		q.lenders = slices.Delete(q.lenders, index, index+1)
	} else {
		return false
	}
	q.recordRefusal(s, canceled.reservation)
	q.admitWaiters()
	return true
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
	return r.isOversized && (r.byteCount == 0 || r.lentBytes > 0) && q.oversizedCount > 0
}

// fitsAlone reports whether an owner's only reservation may have byteCount bytes that leave freeBytes. It must leave as much of the reserve as it has.
func (q *Queue) fitsAlone(byteCount, freeBytes int64) bool {
	return freeBytes >= 0 || freeBytes+q.reserveCapacity >= byteCount
}

// hasRoom is the rule in the package comment, for r with byteCount bytes in place of its present ones.
func (q *Queue) hasRoom(s *share, r *Reservation, byteCount int64) bool {
	if q.awaitsOversized(r) || !q.fitsWatchLimit(s, r, byteCount) {
		return false
	}
	freeBytes := q.capacity - q.heldBytes + r.getSharedBytes() - byteCount
	if s.heldBytes == r.byteCount {
		return q.fitsAlone(byteCount, freeBytes)
	}
	ownedBytes := s.heldBytes - r.byteCount + byteCount
	if r.connection != nil {
		ownedBytes += (q.connectionBytes[connectionKey{s, r.connection}] - r.byteCount) / q.connectionDivisor
	}
	return ownedBytes <= freeBytes-s.lentBytes
}

func (q *Queue) fitsWatchLimit(s *share, r *Reservation, byteCount int64) bool {
	limit := s.owner.Class.getWatchLimit(q.capacity)
	freeBytes, otherBytes := limit-q.watchBytes+r.byteCount-byteCount, s.heldBytes-r.byteCount
	return limit == 0 || (freeBytes >= 0 && (otherBytes == 0 || otherBytes+byteCount <= watchShareFactor*freeBytes))
}

// fitsUploadReserve is hasRoom for the upload reserve.
func (q *Queue) fitsUploadReserve(s *share, r *Reservation, byteCount int64) bool {
	return r.isUpload && s.heldBytes == r.byteCount && r.getSharedBytes() == 0 && !q.awaitsOversized(r) &&
		q.uploadBytes-(r.byteCount-r.lentBytes)+byteCount <= q.uploadCapacity
}

// mayPass reports whether r may precede a waiter that does not fit. Those that do so leave room for the largest request, so it waits only for earlier ones.
func (q *Queue) mayPass(s *share, r *Reservation, byteCount int64) bool {
	return s.heldBytes == r.byteCount && q.hasRoom(s, r, byteCount) && q.fitsAlone(byteCount, q.capacity-q.getMaxCharge()-q.passedBytes-byteCount)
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
	switch isFirst := !q.hasPrecedingWaiter(s, r); {
	case isFirst && !q.isBlocked && q.hasRoom(s, r, byteCount):
		q.setBytes(s, r, byteCount, 0, inTurn)
	case isFirst && q.isBlocked && q.mayPass(s, r, byteCount):
		q.setBytes(s, r, byteCount, 0, byPassing)
	case isFirst && q.fitsUploadReserve(s, r, byteCount):
		q.setBytes(s, r, byteCount, 0, fromUploadReserve)
	default:
		q.recordRefusal(s, r)
		return false
	}
	return true
}

func (q *Queue) recordRefusal(s *share, r *Reservation) {
	if s.refusedAt = q.runtime.Now(); s.heldBytes == r.byteCount {
		q.exhaustedAt = s.refusedAt
	}
}

func (q *Queue) setBytes(s *share, r *Reservation, byteCount, lentBytes int64, from source) {
	q.countBytes(s, r, -1)
	r.byteCount, r.lentBytes, r.source = byteCount, lentBytes, from
	q.countBytes(s, r, 1)
}

// countBytes adds r to all sums, or with a sign of -1 subtracts it.
func (q *Queue) countBytes(s *share, r *Reservation, sign int64) {
	if r.byteCount == 0 {
		return
	}
	s.heldBytes, s.lentBytes = s.heldBytes+sign*r.byteCount, s.lentBytes+sign*r.lentBytes
	byteCount := sign * (r.byteCount - r.lentBytes)
	switch r.source {
	case inTurn:
		q.heldBytes += byteCount
	case byPassing:
		q.heldBytes, q.passedBytes = q.heldBytes+byteCount, q.passedBytes+byteCount
	case fromUploadReserve:
		q.uploadBytes += byteCount
	}
	if s.owner.Class.getWatchLimit(q.capacity) > 0 {
		q.watchBytes += byteCount
	}
	if r.isOversized && r.lentBytes == 0 {
		q.oversizedCount += sign
	}
	if r.connection != nil {
		key := connectionKey{s, r.connection}
		if q.connectionBytes[key] += sign * r.byteCount; q.connectionBytes[key] == 0 {
			delete(q.connectionBytes, key)
		}
	}
}

// tryReclaim admits lender if all of its lent bytes are free. One in the upload reserve must leave that, unless it is complete.
func (q *Queue) tryReclaim(lender *waiter) bool {
	r := lender.reservation
	switch s, isReserved := q.shares[r.owner], r.source == fromUploadReserve; {
	case q.awaitsOversized(r):
		return false
	case !isReserved && q.fitsAlone(r.byteCount, q.capacity-q.heldBytes-r.lentBytes),
		isReserved && lender.isComplete && q.uploadBytes+r.lentBytes <= q.uploadCapacity:
		q.setBytes(s, r, r.byteCount, 0, r.source)
	case isReserved && q.hasRoom(s, r, r.byteCount):
		q.setBytes(s, r, r.byteCount, 0, inTurn)
	default:
		return false
	}
	lender.admitted.Set()
	return true
}

// admitWaiters runs deficit round robin with a quantum of one byte, by skipping the rounds in which no deficit covers its request.
// An owner that its own bytes or another oversized request exclude gets no turn, so it delays nobody.
func (q *Queue) admitWaiters() {
	q.lenders = slices.DeleteFunc(q.lenders, q.tryReclaim)
	for {
		next := q.findNextShare(func(s *share, r *Reservation, byteCount int64) bool {
			return (s.heldBytes == 0 && !q.awaitsOversized(r)) || q.hasRoom(s, r, byteCount)
		})
		if q.isBlocked = next != nil || len(q.lenders) > 0; next == nil {
			return
		}
		roundCount := max(next.countMissingBytes(), 0)
		for _, s := range q.waitingShares {
			s.deficitBytes = min(s.deficitBytes+roundCount, q.getMaxCharge())
		}
		from := inTurn
		if len(q.lenders) > 0 || !q.hasRoom(next, next.waiters[0].reservation, next.waiters[0].byteCount) {
			if next, from = q.findNextShare(q.mayPass), byPassing; next == nil {
				next, from = q.findNextShare(q.fitsUploadReserve), fromUploadReserve
			}
		}
		if next == nil {
			return
		}
		first := next.waiters[0]
		q.setBytes(next, first.reservation, first.byteCount, 0, from)
		next.deficitBytes = max(next.deficitBytes-first.byteCount, -q.getMaxCharge())
		next.turnLength++
		q.removeWaiter(next, 0)
		first.admitted.Set()
	}
}

// findNextShare returns the owner that needs the fewest rounds among those whose next waiter isEligible, or nil.
func (q *Queue) findNextShare(isEligible func(s *share, r *Reservation, byteCount int64) bool) (next *share) {
	for _, s := range q.waitingShares {
		if index := q.findNextWaiter(s); index > 0 {
			s.startTurn(index)
		}
		if isEligible(s, s.waiters[0].reservation, s.waiters[0].byteCount) && (next == nil || s.countMissingBytes() < next.countMissingBytes()) {
			next = s
		}
	}
	return next
}

func (s *share) countMissingBytes() int64 { return s.waiters[0].byteCount - s.deficitBytes }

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
		// The connection goes last. The next is the first other one that continues a batch, if there is one.
		end := s.findEnd(connection) % len(s.waiters)
		next := s.waiters[end+max(slices.IndexFunc(s.waiters[end:], func(w *waiter) bool { return w.reservation.ContinuesBatch }), 0)]
		s.startTurn(end)
		start := slices.IndexFunc(s.waiters, func(w *waiter) bool { return w.connection == next.connection })
		s.waiters = slices.Concat(s.waiters[start:s.findEnd(next.connection)], s.waiters[:start], s.waiters[s.findEnd(next.connection):])
	}
}

// startTurn moves the waiters before index to the end.
func (s *share) startTurn(index int) {
	s.waiters, s.turnLength = slices.Concat(s.waiters[index:], s.waiters[:index]), 0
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
