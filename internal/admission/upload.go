package admission

// An upload is admitted with all the memory that its request will need, and reads into a buffer that grows in steps. If a step is slow,
// it lends everything but that buffer to the other owners, and reclaims all of it before the next step or the execution.
// Partial uploads cannot deadlock: the one that last had all of its memory has it again once the later holders have finished.
// In the upload reserve a buffer grows only after a fast step, so slow uploads keep little of it.

import (
	"context"
	"io"
	"time"
)

const (
	// A step that takes longer than lendingDelay is slow.
	lendingDelay = 100 * time.Millisecond
	// A buffer has at most firstStepBytes at first, and then at most stepFactor times the bytes that have arrived.
	firstStepBytes, stepFactor = 256 << 10, 4
)

// Sender is the connection of an upload.
type Sender interface {
	GetReceivedBytes() int64
	Abort()
}

// WatchUpload lends all but bufferBytes of r after lendingDelay, and aborts sender if it stalls. The caller calls stop when the bytes have arrived.
func (r *Reservation) WatchUpload(sender Sender, bufferBytes int64) (stop func()) {
	q := r.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	stepNumber, stopWatch := r.stepNumber, WatchTransfer(sender.GetReceivedBytes, r.IsNeeded, sender.Abort)
	timer := time.AfterFunc(lendingDelay, func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		if r.stepNumber == stepNumber && r.byteCount > bufferBytes {
			q.setBytes(q.shares[r.owner], r, r.byteCount, r.byteCount-bufferBytes, r.source)
			q.admitWaiters()
		}
	})
	return func() {
		timer.Stop()
		stopWatch()
	}
}

// reclaimBytes returns once r lends nothing. isComplete says that all bytes have arrived.
func (r *Reservation) reclaimBytes(ctx context.Context, isComplete bool, timeout time.Duration) error {
	q := r.queue
	q.mutex.Lock()
	if r.stepNumber++; r.lentBytes == 0 {
		q.mutex.Unlock()
		return nil
	}
	lender := r.newWaiter(nil, r.lentBytes)
	lender.isComplete, q.lenders = isComplete, append(q.lenders, lender)
	q.admitWaiters()
	q.mutex.Unlock()
	return lender.awaitAdmission(ctx, timeout)
}

// ReadUpload returns the first maxBytes of reader, or all if it has fewer. r must have been admitted. It fails
// with the error of reader, or with CODE_OVERLOADED if other owners keep the lent bytes for most of timeout.
func (r *Reservation) ReadUpload(ctx context.Context, sender Sender, reader io.Reader, maxBytes int, timeout time.Duration) (data []byte, err error) {
	for {
		isComplete := len(data) == maxBytes || err == io.EOF
		if err := r.reclaimBytes(ctx, isComplete, timeout); err != nil {
			return nil, err
		}
		if isComplete {
			return data, nil
		}
		bufferBytes := maxBytes
		for bufferBytes > max(firstStepBytes, stepFactor*len(data)) {
			bufferBytes = (bufferBytes + stepFactor - 1) / stepFactor
		}
		data = append(make([]byte, 0, bufferBytes), data...)
		stop := r.WatchUpload(sender, int64(bufferBytes))
		for err == nil && len(data) < bufferBytes {
			var count int
			count, err = reader.Read(data[len(data):bufferBytes])
			data = data[:len(data)+count]
		}
		if stop(); err != nil && err != io.EOF {
			return nil, err
		}
	}
}
