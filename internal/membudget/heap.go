package membudget

import (
	"runtime"
	"runtime/metrics"
	"sync"
	"time"
)

const (
	// copyCount is about how often the nodes on a write's path copy its value.
	copyCount = 14
	// minAdmittedShare is the inverse of the part of the heap limit that large values must reach within
	// one collection cycle before they wait. An occasional one is not what fills the heap.
	minAdmittedShare = 32
	// minAdmittedBytesPerSecond is admitted even if the heap stays full.
	minAdmittedBytesPerSecond = 16 << 20
	heapPollInterval          = 5 * time.Millisecond
)

// heapGate is global, as the heap is.
var heapGate struct {
	sync.Mutex
	// admittedBytes have been admitted since cycleCount collections had ended.
	admittedBytes, cycleCount uint64
}

// AwaitHeap delays a large value until the Go heap has room for its copies. The runtime's memory limit is soft: threads that copy
// such values allocate hundreds of megabytes during one concurrent collection. The heap also holds what no Budget counts,
// such as the entries from other leaders and the buffers of compactions.
func AwaitHeap(byteCount int64) {
	heapGate.Lock()
	defer heapGate.Unlock()
	samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/gomemlimit:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(samples)
	limit, cycleCount := samples[1].Value.Uint64(), samples[2].Value.Uint64()
	if cycleCount != heapGate.cycleCount {
		heapGate.admittedBytes, heapGate.cycleCount = 0, cycleCount
	}
	if heapGate.admittedBytes += uint64(byteCount); heapGate.admittedBytes < limit/minAdmittedShare {
		return
	}
	isFull := func() bool {
		metrics.Read(samples[:1])
		return samples[0].Value.Uint64()+min(copyCount*uint64(byteCount), limit/2) > limit
	}
	deadline := time.Now().Add(time.Duration(byteCount) * time.Second / minAdmittedBytesPerSecond)
	for delay := time.Duration(0); isFull() && time.Now().Before(deadline); delay = 2*delay + heapPollInterval {
		time.Sleep(delay)
		runtime.GC()
	}
}
