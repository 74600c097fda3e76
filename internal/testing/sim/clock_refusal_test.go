package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

// The requests that wait for the clocks fill the nodes' queues.
func TestTwoWrongClocksAreNotReportedAsOverload(t *testing.T) {
	const clientCount = 100
	runScenario(t, Config{AdmissionBytes: 16 << 10}, func(c *Cluster) {
		f := newSettledFixture(c)
		f.leader.SetClockOffset(time.Hour)
		f.lagging.SetClockOffset(-time.Hour)
		c.Sleep(3 * time.Second)
		var codes []wire.Code
		for index := range clientCount {
			c.Go(func() {
				code := c.NewClient().Write(f.tenant, fmt.Sprint("right-", index), Write{}).Code
				codes = append(codes, code)
			})
		}
		c.WaitUntil("all writes end", func() bool { return len(codes) == clientCount })
		require.NotContains(c, codes, wire.Code_CODE_OVERLOADED)
		require.Contains(c, codes, wire.Code_CODE_CLOCK_SKEW)
	})
}
