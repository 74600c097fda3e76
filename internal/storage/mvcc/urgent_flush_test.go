package mvcc

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAnUrgentFlushIsPacedWithFullUrgency(t *testing.T) {
	t.Parallel()
	var wasUrgent atomic.Bool
	f := newFixture(t, Options{MemoryBytes: 64 << 20, Pace: func(urgency float64) { wasUrgent.CompareAndSwap(false, urgency == 1) }})
	for index, flush := range []func() error{f.Flush, f.FlushUrgently} {
		for key := range 64 {
			f.write(func(batch *Batch) { putVersion(batch, fmt.Sprint(index, key), 1, make([]byte, 16<<10)) })
		}
		require.NoError(t, flush())
		require.Equal(t, index == 1, wasUrgent.Load())
	}
}
