package sim

import (
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSeedsWithWriteRounds(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(seed uint64, trace io.Writer) Result {
		config := drawConfig(rand.New(rand.NewPCG(seed, 1)))
		config.RoundInterval = 2 * time.Millisecond
		return runSwarm(config, seed, trace, func(s *swarm) { s.runMixedFaults(shortRunDuration, allFaults) })
	}, listSeeds(*firstSeed, getSeedCount(8, 2)))
}

func TestDeferredWritesWaitForNoTick(t *testing.T) {
	const interval = 500 * time.Microsecond
	config := Config{RoundInterval: interval, NetworkLatency: interval / 5, SyncLatency: interval / 5, SchedulingLatency: time.Microsecond}
	runScenario(t, config, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		for range 50 {
			start := c.now
			client.MustPut(tenant, "key")
			require.Less(t, c.now-start, 4*roundsPerWriteRound*interval)
		}
	})
}
