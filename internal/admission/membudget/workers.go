package membudget

// workerBytes is the cost of a goroutine with one small request in progress.
const workerBytes = 8 << 10

// AcquireWorkers grants up to maxCount goroutines without waiting. Their cost has its own limit of capacity bytes.
// It leaves at least half of the free ones to later calls.
func (b *Budget) AcquireWorkers(maxCount int) (grantedCount int, release func()) {
	for {
		usedCount := b.workerCount.Load()
		count := min(int64(maxCount), (b.capacity/workerBytes-usedCount)/2)
		if b.workerCount.CompareAndSwap(usedCount, usedCount+count) {
			return int(count), func() { b.workerCount.Add(-count) }
		}
	}
}
