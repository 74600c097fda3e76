package admission

import (
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/driftproof/driftproof/internal/base/keyspace"
)

const (
	// headroomBytes is for the copies, about 14, that a node makes of the largest value.
	headroomBytes             = 14 * keyspace.MaxValueBytes
	minAdmittedBytesPerSecond = 16 << 20
	heapPollInterval          = 5 * time.Millisecond
	pressureDuration          = time.Second
)

// heapGate is global, as the heap is.
var heapGate struct {
	// The mutex admits one value at a time, because each needs the headroom that a collection has freed.
	sync.Mutex
	// delayedAt is when AwaitHeap last found the heap full, or nil.
	delayedAt atomic.Pointer[time.Time]
}

// fullHeapLimiter passes values even if the heap is full. An occasional one is not what fills it.
var fullHeapLimiter = rate.NewLimiter(minAdmittedBytesPerSecond, keyspace.MaxValueBytes)

// AwaitHeap delays a large value until the Go heap has room for its copies. The runtime's memory limit is soft: threads that copy
// such values allocate hundreds of megabytes during one concurrent collection. The heap also holds what no Account counts,
// such as the entries from other leaders and the buffers of compactions.
func AwaitHeap(byteCount int64) {
	if byteCount > headroomBytes/2 && isHeapFull(byteCount) { // The previous batch is probably garbage by now.
		runtime.GC()
	}
	if collectUntilAdmitted(byteCount) {
		heapGate.delayedAt.Store(new(time.Now()))
	}
}

// AwaitHeapUnderPressure is AwaitHeap for data that may as well be a batch of small values, which must not be slowed
// on its own. It waits only while AwaitHeap is delaying large ones.
func AwaitHeapUnderPressure(byteCount int64) {
	if delayedAt := heapGate.delayedAt.Load(); delayedAt != nil && time.Since(*delayedAt) < pressureDuration {
		collectUntilAdmitted(byteCount)
	}
}

func collectUntilAdmitted(byteCount int64) (wasDelayed bool) {
	heapGate.Lock()
	defer heapGate.Unlock()
	for delay := time.Duration(0); byteCount > 0; {
		if partBytes := min(byteCount, keyspace.MaxValueBytes); fullHeapLimiter.AllowN(time.Now(), int(partBytes)) {
			byteCount -= partBytes
			continue
		}
		if !isHeapFull(0) {
			break
		}
		time.Sleep(delay)
		runtime.GC()
		delay, wasDelayed = 2*delay+heapPollInterval, true
	}
	return wasDelayed
}

// isHeapFull reports whether the heap would lack headroom with addedBytes more.
func isHeapFull(addedBytes int64) bool {
	samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/gomemlimit:bytes"}}
	metrics.Read(samples)
	heapBytes, limit := samples[0].Value.Uint64(), samples[1].Value.Uint64()
	return heapBytes+uint64(addedBytes)+min(headroomBytes, limit/2) > limit
}
