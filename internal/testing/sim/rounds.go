package sim

import (
	"time"

	"github.com/driftproof/driftproof/internal/replica/store"
)

// roundsPerWriteRound is that of a saturated node.
const roundsPerWriteRound = 3

// roundBatcher implements store.Batcher, with rounds at any load.
type roundBatcher struct {
	instance *instance
	interval time.Duration
}

// newBatcher returns nil unless Config.RoundInterval is set.
func (i *instance) newBatcher() store.Batcher {
	if interval := i.node.cluster.config.RoundInterval; interval > 0 {
		return roundBatcher{instance: i, interval: interval}
	}
	return nil
}

func (roundBatcher) SetLoad(float64, float64, time.Duration) {}

func (roundBatcher) CollectWrites(produce func()) { produce() }

func (b roundBatcher) WaitForRound(previousNumber uint64) (roundNumber uint64, isWriteRound bool) {
	now := b.instance.clock.Read().Monotonic
	if roundNumber = uint64(now / b.interval); roundNumber <= previousNumber {
		roundNumber = previousNumber + 1
		_ = b.instance.Sleep(b.instance.ctx, b.interval-now%b.interval) // The worker sees the cancellation.
	}
	return roundNumber, roundNumber/roundsPerWriteRound != previousNumber/roundsPerWriteRound
}
