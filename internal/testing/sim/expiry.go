package sim

import (
	"time"

	"github.com/driftproof/driftproof/internal/wire"
)

const maxDrawnTTL = 3 * time.Second

// putExpiringKey reads the key until after its expiry. Other workers write half of these keys too.
func (w *worker) putExpiringKey() {
	tenant, key, write := w.drawTenant(), w.drawKey()+drawElement(w.random, "", "-expiring"), Write{PaddingBytes: drawElement(w.random, 0, 0, 2000)}
	ttl := w.drawDuration(time.Millisecond, maxDrawnTTL).Truncate(time.Millisecond)
	if w.drawBool(0.5) {
		write.TTL = ttl
	} else {
		write.ExpiresAt = w.Now().Add(ttl).Timestamp()
	}
	w.observe(w.client.Write(tenant, key, write))
	reader, end := w.NewClient(), min(w.now+ttl+time.Second, w.end)
	reader.Timeout = w.client.Timeout
	w.Go(func() {
		for w.now < end {
			reader.Get(tenant, key, Read{})
			w.sleepUpTo(time.Second)
		}
	})
}

// isOverdue reports whether version has an expiry that true time has passed.
func (c *Cluster) isOverdue(version *wire.Item) bool {
	return version.ExpiresAt != 0 && version.ExpiresAt <= uint64(c.Now().Timestamp())
}
