package batchconn

// A client sends each large write of a batch in a frame of its own. If every frame queued behind all other
// streams, an overloaded node would apply a part of each batch and complete none.

import (
	"time"

	"github.com/driftproof/driftproof/internal/keyspace"
)

// maxAdmissionBytes bounds how long one stream precedes the others of its tenant. A larger batch then queues again.
const maxAdmissionBytes = 4 * keyspace.MaxValueBytes

// batchAdmission follows a stream's consecutive large frames with one batch_id. They wait for their tenant's memory at the position of the first.
type batchAdmission struct {
	batchID   uint64
	byteCount int
	arrivedAt time.Time
	// isRefused is set if the last frame got no memory.
	isRefused bool
}

// addFrame returns how long the frame may wait. That is 0 after a refusal, because the batch cannot complete any more.
func (a *batchAdmission) addFrame(batchID uint64, size int) (timeout time.Duration) {
	if batchID == 0 || batchID != a.batchID || a.byteCount >= maxAdmissionBytes {
		*a = batchAdmission{batchID: batchID, arrivedAt: time.Now()}
	}
	if a.byteCount += size; a.isRefused {
		return 0
	}
	return maxFrameWait
}
