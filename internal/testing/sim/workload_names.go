package sim

import (
	"strconv"
	"time"

	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/wire"
)

// staleClientCount is the number of clients that cache a name before it changes. A client's first call corrects its cache.
const staleClientCount = 4

func (w *worker) scanChanges() {
	read := w.drawPagedRead()
	read.Since = min(w.drawTimestamp(), w.Now().Timestamp())
	w.observe(w.client.Scan(w.drawHandle(), "", "", read)[0])
}

// useStaleName re-creates a tenant whose name other clients have cached, and then lets each of them make one call by name.
// The tenant is its own, so that the calls of other workers keep finding data.
func (w *worker) useStaleName() {
	byName := kvclient.TenantInfo{Name: "stale-" + strconv.FormatUint(w.NewIdempotencyID(), 10)}
	predecessor := w.client.OpenTenant(byName.Name)
	if predecessor.ID == 0 {
		return
	}
	key, write := w.drawKey(), w.drawWrite()
	write.IdempotencyID = w.NewIdempotencyID()
	if w.drawBool(0.3) { // The condition fails.
		write.Condition, write.Expected = wire.Condition_CONDITION_MATCH, predecessor.CreatedAt
	}
	clients := make([]*Client, staleClientCount)
	for index := range clients {
		clients[index] = w.client.clone()
		clients[index].Get(byName, key, Read{})
	}
	clients[0].Write(byName, key, write)
	// Until the deletion is complete, a late repeat could apply to the predecessor again.
	if !w.client.DeleteTenant(predecessor).IsServed() {
		return
	}
	successor := w.client.OpenTenant(byName.Name)
	clients[0].Write(byName, key, write)
	if w.drawBool(0.3) { // As an export renews its snapshot.
		w.client.CreateSnapshot(predecessor, time.Second, predecessor.CreatedAt)
	}
	if successor.ID == 0 {
		return
	}
	snapshot := w.client.CreateSnapshot(successor, 10*time.Second, 0)
	if !snapshot.IsServed() {
		return
	}
	// The snapshot does not hold the predecessor's shard, whose watermark may pass it meanwhile.
	for _, reader := range clients[1:] {
		w.Go(func() {
			w.Sleep(w.drawDuration(0, snapshot.TTL))
			read := drawElement(w.random, Read{}, Read{At: snapshot.Timestamp}, Read{At: snapshot.Timestamp, AllowFollower: true})
			switch w.random.IntN(4) {
			case 0:
				reader.Get(byName, key, read)
			case 1:
				reader.ReadHistory(byName, key, read)
			default:
				read.Since = drawElement(w.random, 0, snapshot.Timestamp, snapshot.Timestamp)
				reader.Scan(byName, "", "", read)
			}
		})
	}
}
