package sim

import (
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/wire"
)

// Requests arrive late and repeatedly, and a small memory and a tenant's limits refuse others. Half of the seeds add the usual faults.
func TestLateRequestSeeds(t *testing.T) {
	t.Parallel()
	totals := runSeeds(t, runLateRequestSeed, listSeeds(*firstSeed, getSeedCount(24, 2)))
	if *seedCount > 0 || isQuickRun() {
		return
	}
	expected := []string{"duplicated request", "late request ok", "late request stale_attempt", "outcome overloaded", "outcome limit_exceeded", "outcome stale_attempt"}
	for _, kind := range allWriteKinds {
		expected = append(expected, "refused "+kind.name)
	}
	for _, name := range expected {
		require.Positive(t, totals[name], "count of %q", name)
	}
}

func runLateRequestSeed(seed uint64, trace io.Writer) Result {
	random := rand.New(rand.NewPCG(seed, 11))
	config := drawConfig(random)
	config.AdmissionBytes = drawElement[int64](random, 0, 16<<10, 64<<10)
	return runSwarm(config, seed, trace, func(s *swarm) {
		client := s.NewClient()
		s.groupedTenant = createSplitTenant(client)
		setLimits := func(change kvclient.LimitChange) {
			s.waitForSuccess("the limits are set", func() error { return client.session.SetLimits(context.Background(), s.groupedTenant.ID, change) })
		}
		setLimits(kvclient.LimitChange{
			OperationsPerSecond: new(drawElement(s.random, 0, 0, 20.0)), WriteBytesPerSecond: new(drawElement[uint64](s.random, 0, 0, 4<<10)),
			StoredBytes: new(drawElement[uint64](s.random, 0, 0, 4<<10)),
		})
		s.config.LateCallRate = drawElement(s.random, 0.02, 0.1, 0.3)
		s.requiredOperations = slices.Repeat([]action[*worker]{
			{run: (*worker).writeNewKeys}, {run: (*worker).repeatAdditionLate}, {run: (*worker).contendWithTransactions},
		}, 30)
		s.runMixedFaults(2*shortRunDuration, drawElement(s.random, nil, allFaults))
		s.Heal()
		setLimits(kvclient.LimitChange{OperationsPerSecond: new(0.0), WriteBytesPerSecond: new(uint64(0)), StoredBytes: new(uint64(0))})
	})
}

// writeNewKeys sends a burst of writes of random kinds, which may exceed a node's memory.
func (w *worker) writeNewKeys() {
	for range drawElement(w.random, 1, 1, 8) {
		kind, client, write := drawElement(w.random, allWriteKinds...), w.client.clone(), Write{PaddingBytes: drawElement(w.random, 0, 0, 3000)}
		w.Go(func() {
			if _, result := kind.writeNewKey(client, w.groupedTenant, write); !result.IsServed() && result.Code != wire.Code_CODE_OUTCOME_UNKNOWN {
				w.counts["refused "+kind.name]++
			}
		})
	}
}

// repeatAdditionLate repeats an addition under its idempotency key, often after the watermark has passed it.
func (w *worker) repeatAdditionLate() {
	client, id, suffix := w.client.clone(), w.NewIdempotencyID(), "repeated-"+strconv.FormatUint(w.NewIdempotencyID(), 10)
	transaction := kvclient.Transaction{Items: []kvclient.TransactionItem{makeAddition(lowGroup+suffix, 1, nil)}}
	if w.drawBool(0.5) {
		transaction.Items = append(transaction.Items, makeAddition(highGroup+suffix, 1, nil))
	}
	w.Go(func() {
		for ; w.now < w.end; w.Sleep(w.drawDuration(time.Millisecond, maxCallDelay)) {
			client.Transact(w.groupedTenant, transaction, id)
		}
	})
}
