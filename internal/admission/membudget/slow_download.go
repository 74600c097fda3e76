package membudget

// Slow downloads would abort each other as uploads do. The first ones are therefore exempt: the budget grows by their bytes until they end.

import "time"

// The exempt downloads hold at most the capacity divided by exemptDownloadDivisor.
const exemptDownloadDivisor = 4

// Download is the transfer of a response.
type Download struct {
	ByteCount int64
	// GetHeldBytes returns the bytes of the budget that Abort would release.
	GetHeldBytes func() int64
	Connection   Connection
	// Abort closes Connection.
	Abort func()
}

// watchedDownload is guarded by Budget.mutex.
type watchedDownload struct {
	Download
	startedAt   time.Time
	exemptBytes int64
	isStopped   bool
}

// WatchDownload calls Abort, on another goroutine, if download is too slow while others wait for memory, unless it is exempt.
// The caller calls stop when the transfer has ended.
func (b *Budget) WatchDownload(download Download) (stop func()) {
	watched := &watchedDownload{Download: download, startedAt: time.Now()}
	stopWatch := b.watchUnlessExempt(download.ByteCount, func() {
		b.endDownload(watched)
		download.Abort()
	}, func() bool { return b.tryExemptDownload(watched) })
	return func() {
		stopWatch()
		b.endDownload(watched)
	}
}

func (b *Budget) tryExemptDownload(download *watchedDownload) bool {
	if time.Since(download.startedAt) >= maxExemptDuration || download.Connection.IsClosed() {
		return false
	}
	heldBytes := download.GetHeldBytes()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	addedBytes, limitBytes := heldBytes-download.exemptBytes, b.capacity/exemptDownloadDivisor
	switch {
	case download.isStopped || addedBytes <= 0:
		return true
	case b.exemptUpload != nil && b.exemptUpload.connection == download.Connection: // Abort would end that upload too.
		limitBytes += maxExemptBytes
	case b.exemptDownloadBytes == download.exemptBytes: // No other download is exempt.
		limitBytes = max(limitBytes, maxExemptBytes)
	}
	if b.exemptDownloadBytes+addedBytes > limitBytes {
		return false
	}
	download.exemptBytes += addedBytes
	b.exemptDownloadBytes += addedBytes
	b.Release(addedBytes)
	return true
}

// endDownload shrinks the budget again. The download's own bytes may be released before or after it.
func (b *Budget) endDownload(download *watchedDownload) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if download.exemptBytes > 0 && !b.TryAcquire(download.exemptBytes) {
		b.excessBytes.Add(download.exemptBytes)
	}
	b.exemptDownloadBytes -= download.exemptBytes
	download.exemptBytes, download.isStopped = 0, true
}

// reduceExcess subtracts up to byteCount from b.excessBytes, and returns the rest.
func (b *Budget) reduceExcess(byteCount int64) int64 {
	for {
		excessBytes := b.excessBytes.Load()
		if excessBytes == 0 || b.excessBytes.CompareAndSwap(excessBytes, max(excessBytes-byteCount, 0)) {
			return max(byteCount-excessBytes, 0)
		}
	}
}
