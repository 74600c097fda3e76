package sim

import (
	"io"
	"math/rand/v2"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/testing/history"
)

// holdRunDuration lets watermarks pass several generations of exact snapshots, which few runs of RunSeed are long enough for.
const holdRunDuration = 25 * time.Second

// RunHoldSeed is RunSeed with a client that keeps taking exact snapshots. trace may be nil.
func RunHoldSeed(seed uint64, trace io.Writer) Result {
	return runSwarm(drawConfig(rand.New(rand.NewPCG(seed, 3))), seed, trace, func(s *swarm) {
		s.end = s.now + holdRunDuration
		w, tasks := &worker{swarm: s, client: s.NewClient(), maxThinkTime: 8 * time.Second}, task.NewGroup(&s.driver)
		w.holdExactSnapshot()
		tasks.Go(func() { repeatActions(s, w, []action[*worker]{{run: (*worker).holdExactSnapshot}}, w.prepare) })
		// Faults can stop the safe point, so they start only once it has passed the first snapshot.
		for end := s.now + holdRunDuration/4; s.now < end; s.Sleep(200 * time.Millisecond) {
			s.NewClient().Write(s.drawTenant(), s.drawKey(), w.drawWrite())
		}
		s.runMixedFaults(s.end-s.now, allFaults)
		tasks.Wait()
	})
}

// holdExactSnapshot reads at and around an exact snapshot while watermarks pass it, renews it, and reads on after its release.
func (w *worker) holdExactSnapshot() {
	tenant := w.drawTenant()
	scope := drawElement(w.random, kvclient.TenantInfo{}, tenant)
	snapshot := w.client.CreateExactSnapshot(scope, w.drawDuration(time.Second, 15*time.Second), drawElement(w.random, 0, 0, w.drawTimestamp()))
	if !snapshot.IsServed() {
		return
	}
	reader, held := w.NewClient(), snapshot.Timestamp
	w.heldTimestamps = append(w.heldTimestamps, held)
	w.Go(func() {
		for w.now < w.end {
			w.sleepUpTo(2 * time.Second)
			w.readNearHold(reader, drawElement(w.random, tenant, tenant, kvclient.TenantInfo{Name: tenant.Name}, w.drawTenant()), held)
			switch {
			case w.drawBool(0.05):
				reader.DeleteSnapshot(kvclient.TenantInfo{}, snapshot.SnapshotID)
			case w.drawBool(0.02): // It must be refused below the safe point, because the later versions are gone.
				reader.CreateSnapshot(scope, time.Second, held)
			case w.drawBool(0.15):
				if next := reader.CreateExactSnapshot(drawElement(w.random, scope, tenant, kvclient.TenantInfo{}), snapshot.TTL, held); next.IsServed() {
					reader.DeleteSnapshot(kvclient.TenantInfo{}, snapshot.SnapshotID)
					snapshot = next
				}
			}
		}
	})
}

func (w *worker) readNearHold(reader *Client, tenant kvclient.TenantInfo, held hlc.Timestamp) {
	var watermark hlc.Timestamp
	if tenant.ID != 0 && w.drawBool(0.5) {
		watermark = reader.ReadWatermark(tenant).Timestamp
	}
	read := w.drawPagedRead()
	read.At, read.AllowFollower = drawElement(w.random, held, held, held, held, held+1, held-1), w.drawBool(0.5)
	var r *history.Record
	switch w.random.IntN(6) {
	case 0:
		r = reader.ReadHistory(tenant, w.drawKey(), read)[0]
	case 1:
		r = reader.GetFromNode(drawElement(w.random, w.Nodes...), w.drawTenant(), w.drawKey(), read)
	case 2, 3:
		read.Since = read.At
		read.At = drawElement(w.random, 0, max(read.Since, drawElement(w.random, w.heldTimestamps...)), max(read.Since, w.drawTimestamp()))
		fallthrough
	default:
		r = reader.Scan(tenant, "", "", read)[0]
	}
	if r.IsServed() && r.Tenant == tenant.ID && held < watermark {
		w.counts["read at a hold below the watermark"]++
	}
}
