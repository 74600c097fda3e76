package workload

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestWindowSaturatesAServerWithAShortQueue(t *testing.T) {
	const callerCount, serviceTime = 2000, 10 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		limit, server, start := newWindow(), make(chan struct{}, 1), time.Now()
		var queueLength atomic.Int64
		var callers sync.WaitGroup
		for range callerCount {
			callers.Go(func() {
				defer limit.release(limit.acquire())
				assert.Less(t, time.Duration(queueLength.Add(1))*serviceTime, 2*slowCallLatency)
				server <- struct{}{}
				time.Sleep(serviceTime)
				<-server
				queueLength.Add(-1)
			})
		}
		callers.Wait()
		assert.Equal(t, callerCount*serviceTime, time.Since(start))
	})
}
