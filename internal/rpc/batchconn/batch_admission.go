package batchconn

// A client sends each large write of a batch in a frame of its own. If every frame queued behind all other
// streams, an overloaded node would apply a part of each batch and complete none.

import "time"

// maxAdmissionFrames bounds how long one stream precedes the others of its tenant. A longer batch then queues again.
const maxAdmissionFrames = 4

// batchAdmission follows a stream's consecutive large frames with one batch_id. They wait for their tenant's memory at the position of the first.
type batchAdmission struct {
	batchID    uint64
	frameCount int
	arrivedAt  time.Time
	// isRefused is set if the last frame got no memory.
	isRefused bool
}

// addFrame returns how long the frame may wait. That is 0 after a refusal, because the batch cannot complete any more.
// Each earlier batch delays it by up to maxAdmissionFrames frames, so maxFrameWait grows by that factor, within half of requestTimeout.
func (a *batchAdmission) addFrame(batchID uint64, requestTimeout time.Duration) (timeout time.Duration) {
	if batchID == 0 || batchID != a.batchID || (a.frameCount >= maxAdmissionFrames && !a.isRefused) {
		*a = batchAdmission{batchID: batchID, arrivedAt: time.Now()}
	}
	if a.frameCount++; a.isRefused {
		return 0
	}
	return min(max(requestTimeout/2, maxFrameWait), maxAdmissionFrames*maxFrameWait)
}
