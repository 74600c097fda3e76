package membudget

// Slow uploads that exceed the budget would abort each other without end, because each repeats and then waits.
// One at a time is therefore exempt: it returns its bytes to the budget, and continues outside it.

import (
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// maxExemptBytes covers a put of the largest value. A larger request keeps the rest of its bytes in the budget.
	maxExemptBytes = requestWeight * (keyspace.MaxValueBytes + SmallBytes)
	// maxExemptDuration ends the exemption of a stalled transfer.
	maxExemptDuration = wire.MaxAttemptTimeout
	// An upload that will take up to maxUploadDuration stays exempt until one that will end within maxExemptDuration replaces it.
	maxUploadDuration = 10 * time.Minute
)

// watchedUpload is guarded by Budget.mutex.
type watchedUpload struct {
	grant      Grant
	connection Connection
	abort      func()
	startedAt  time.Time
	// endOffset is connection.GetReceivedBytes at the upload's end, and sampledOffset its value at sampledAt.
	endOffset, sampledOffset int64
	sampledAt                time.Time
	// isSlow is set once the upload has needed an exemption.
	isSlow, isStopped bool
}

// sampleOffset starts the measurement of the upload's rate.
func (u *watchedUpload) sampleOffset() {
	u.sampledOffset, u.sampledAt = u.connection.GetReceivedBytes(), time.Now()
}

// isEndingWithin reports whether the upload, at its rate since sampledAt, lasts less than duration in all.
func (u *watchedUpload) isEndingWithin(duration time.Duration) bool {
	offset, remainingSeconds := u.connection.GetReceivedBytes(), (duration - time.Since(u.startedAt)).Seconds()
	return remainingSeconds > 0 && float64(offset-u.sampledOffset)*remainingSeconds > float64(u.endOffset-offset)*time.Since(u.sampledAt).Seconds()
}

// getKeptBytes returns what an exempt upload keeps in the budget. It is 0 for nil.
func (u *watchedUpload) getKeptBytes() int64 {
	if u == nil {
		return 0
	}
	return max(u.grant.ByteCount-maxExemptBytes, 0)
}

// tryExemptUpload reports whether upload is exempt. It is not if a waiter needs the bytes that it would keep.
func (b *Budget) tryExemptUpload(upload *watchedUpload) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	hold, keptBytes, isEndingSoon := upload.grant.hold, upload.getKeptBytes(), upload.isEndingWithin(maxExemptDuration)
	if hold.isReleased || (time.Since(upload.startedAt) >= maxExemptDuration && !upload.isEndingWithin(maxUploadDuration)) {
		return false
	}
	if upload.isSlow = true; keptBytes > 0 {
		b.recordSlowTenant(hold.tenant, time.Now().Add(slowTenantDuration))
		if b.hasWaiterAbove(b.capacity-keptBytes, isEndingSoon) {
			return false
		}
	}
	if current := b.exemptUpload; current != nil {
		if current == upload || !isEndingSoon || current.isStopped || current.isEndingWithin(maxExemptDuration) {
			return current == upload
		}
		go current.abort()
	}
	b.setExemptUpload(upload)
	if hold.returnedBytes == 0 {
		hold.returnedBytes = upload.grant.ByteCount - keptBytes
		b.Release(hold.returnedBytes)
	}
	return true
}

// setExemptUpload requires b.mutex.
func (b *Budget) setExemptUpload(upload *watchedUpload) {
	b.exemptUpload = upload
	b.updateDeferrals()
}

// endExemption returns the bytes that the released request with hold has returned already.
func (b *Budget) endExemption(hold *shareHold) (returnedBytes int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	hold.isReleased = true // No exemption begins after this.
	if b.exemptUpload != nil && b.exemptUpload.grant.hold == hold {
		b.setExemptUpload(nil)
	}
	return hold.returnedBytes
}
