package connlimit

const (
	// maxUnansweredBytes bounds the memory of the calls that have started during the writes in progress on all connections.
	maxUnansweredBytes = 32 << 20
	// exemptUnansweredBytes is available to each connection, whatever the others hold.
	exemptUnansweredBytes = 64 << 10
)

// TryChargeUnanswered counts a new call of byteCount bytes until the write in progress, if any, has ended, because its response queues
// behind that write. It returns false if the connection would hold more than remains for the others. It returns true on a nil connection.
func (c *Connection) TryChargeUnanswered(byteCount int64) bool {
	if c == nil || !c.isWriting.Load() {
		return true
	}
	ownBytes := c.unansweredBytes.Load() + byteCount
	if ownBytes > max(exemptUnansweredBytes, maxUnansweredBytes-c.limiter.unansweredBytes.Load()) {
		return false
	}
	c.limiter.unansweredBytes.Add(byteCount)
	c.unansweredBytes.Add(byteCount)
	if !c.isWriting.Load() { // The write has ended meanwhile.
		c.releaseUnanswered()
	}
	return true
}

func (c *Connection) releaseUnanswered() {
	if c.unansweredBytes.Load() != 0 {
		c.limiter.unansweredBytes.Add(-c.unansweredBytes.Swap(0))
	}
}
