package checker

import (
	"testing"

	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/wire"
)

// passExactSnapshot writes a key, takes an exact snapshot, and observes a watermark above it.
func (b *builder) passExactSnapshot() (put, snapshot *history.Record) {
	put, snapshot = b.put("a"), b.createSnapshot()
	snapshot.IsExact = true
	b.advance(2 * testRetention)
	b.observeWatermark(snapshot.Timestamp + 10)
	return put, snapshot
}

func TestExactSnapshotRules(t *testing.T) {
	exactReads, cleanup := []Promise{ExactReads}, []Promise{Cleanup}
	runRules(t, []rule{
		{"read is served next to the snapshot", exactReads, func(b *builder) func() {
			put, snapshot := b.passExactSnapshot()
			b.get("a", snapshot.Timestamp, put)
			return func() { snapshot.Timestamp++ }
		}},
		{"watermark passes an ordinary snapshot", exactReads, func(b *builder) func() {
			put, snapshot := b.passExactSnapshot()
			b.get("a", snapshot.Timestamp, put)
			return func() { snapshot.IsExact = false }
		}},
		{"read is served at another tenant's snapshot", exactReads, func(b *builder) func() {
			put, snapshot := b.passExactSnapshot()
			b.get("a", snapshot.Timestamp, put)
			return func() { snapshot.Tenant++ }
		}},
		{"sweep removes a held version", []Promise{ExactReads, Cleanup}, func(b *builder) func() {
			put, snapshot := b.passExactSnapshot()
			get := b.get("a", snapshot.Timestamp, put)
			return func() { setResult(get, nil) }
		}},
		{"changes are served since a timestamp that is not held", exactReads, func(b *builder) func() {
			_, snapshot := b.passExactSnapshot()
			scan := b.scan()
			scan.Since = snapshot.Timestamp
			return func() { scan.Since++ }
		}},
		{"read is refused at the snapshot", cleanup, func(b *builder) func() {
			_, snapshot := b.passExactSnapshot()
			get := b.get("a", snapshot.Timestamp+1, nil)
			fail(get, wire.Code_CODE_BELOW_WATERMARK)
			return func() { get.At-- }
		}},
		{"changes since the snapshot are refused", cleanup, func(b *builder) func() {
			_, snapshot := b.passExactSnapshot()
			scan := b.scan()
			scan.Since, scan.At = snapshot.Timestamp, snapshot.Timestamp+1
			fail(scan, wire.Code_CODE_BELOW_WATERMARK)
			return func() { scan.At = 0 }
		}},
		{"renewal is not exact", exactReads, func(b *builder) func() {
			_, snapshot := b.passExactSnapshot()
			renewal := b.createSnapshotAt(snapshot.Timestamp)
			renewal.IsExact = true
			return func() { renewal.IsExact = false }
		}},
		{"renewal has no predecessor", exactReads, func(b *builder) func() {
			_, snapshot := b.passExactSnapshot()
			b.createSnapshotAt(snapshot.Timestamp).IsExact = true
			return func() { snapshot.Timestamp++ }
		}},
		{"renewal is refused", cleanup, func(b *builder) func() {
			_, snapshot := b.passExactSnapshot()
			renewal := b.createSnapshotAt(snapshot.Timestamp)
			fail(renewal, wire.Code_CODE_BELOW_WATERMARK)
			return func() { renewal.IsExact = true }
		}},
	})
}
