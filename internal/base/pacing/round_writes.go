package pacing

// maxTakenWrites bounds the system calls that a collector makes for a round. The writes of further connections run on other cores.
const maxTakenWrites = 8

// takenWrites has its nil elements last.
type takenWrites [maxTakenWrites]func()

// CollectWrites calls produce, and then makes the writes that TakeWrite has taken meanwhile.
// The goroutines of those connections would otherwise need a wake-up, or wait until the caller leaves its core.
func (b *Batcher) CollectWrites(produce func()) {
	b.addCollectors(1)
	produce()
	b.addCollectors(-1)
	b.runWrites()
}

func (b *Batcher) addCollectors(count int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.collectorCount += count
}

// TakeWrite reports whether a call of CollectWrites, or at the latest the next round, calls write. That must not block.
func (b *Batcher) TakeWrite(write func()) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.collectorCount == 0 || b.next == nil {
		return false
	}
	for index, taken := range b.writes {
		if taken == nil {
			b.writes[index] = write
			return true
		}
	}
	return false
}

func (b *Batcher) runWrites() {
	b.mutex.Lock()
	writes := b.writes
	b.writes = takenWrites{}
	b.mutex.Unlock()
	for _, write := range writes {
		if write != nil {
			write()
		}
	}
}
