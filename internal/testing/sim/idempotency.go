package sim

import (
	"time"

	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

// reuseIdempotencyKey sends puts of two values and deletes under one idempotency key, some while another is pending.
func (w *worker) reuseIdempotencyKey() {
	const writeCount = 3
	tenant, key, id, deadline := w.drawTenant(), w.drawKey(), w.NewIdempotencyID(), w.Now().Add(repeatWindow)
	maxDelay := drawElement(w.random, time.Millisecond, repeatWindow)
	task.RunParallel(&w.driver, writeCount, writeCount, func(int) {
		client := w.client.clone()
		client.Timeout = w.drawDuration(time.Millisecond, repeatTimeout)
		write := Write{
			IdempotencyID: id, IsDelete: w.drawBool(0.25), PaddingBytes: drawElement(w.random, 0, 300),
			Condition: drawElement(w.random, wire.Condition_CONDITION_NONE, wire.Condition_CONDITION_ABSENT),
		}
		w.sleepUpTo(maxDelay)
		if w.Now() < deadline {
			w.observe(client.Write(tenant, key, write))
		}
	})
}
