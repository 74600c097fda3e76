package framing

// segmentTotals are a socket's counts of TCP segments with data, modulo 2^32. The other end has received duplicated of them twice.
type segmentTotals struct{ sent, retransmitted, duplicated uint32 }

// TakeSegmentCounts returns the TCP segments with new data since its previous call, and the retransmissions that were no duplicates.
// Both are zero except on Linux. It must not be called concurrently.
func (s *Stream) TakeSegmentCounts() (sentCount, retransmittedCount uint32) {
	if s.socket.descriptor == nil {
		return 0, 0
	}
	totals, isKnown := readSegmentTotals(s.socket.descriptor)
	if !isKnown {
		return 0, 0
	}
	sentCount, retransmittedCount = totals.sent-s.takenSegments.sent, totals.retransmitted-s.takenSegments.retransmitted
	duplicatedCount := totals.duplicated - s.takenSegments.duplicated
	s.takenSegments = totals
	return sentCount - min(retransmittedCount, sentCount), retransmittedCount - min(duplicatedCount, retransmittedCount)
}
