package checker

import (
	"testing"

	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestNameRules(t *testing.T) {
	cleanup := []Promise{Cleanup}
	runRules(t, []rule{
		{"repeat by name gets the predecessor's result", []Promise{Durability}, func(b *builder) func() {
			first := b.put("a")
			b.deleteTenant()
			repeat := b.put("a")
			first.IdempotencyID, repeat.IdempotencyID, repeat.Digest, repeat.Timestamp = 1, 1, first.Digest, first.Timestamp
			return func() { repeat.IsByName = true }
		}},
		{"repeat by name is refused before the deletion", []Promise{Durability}, func(b *builder) func() {
			first, early := b.put("a"), b.put("a")
			b.deleteTenant()
			late := b.put("a")
			for _, repeat := range []*history.Record{early, late} {
				repeat.IsByName, repeat.IdempotencyID, repeat.Digest, repeat.Timestamp = true, 1, first.Digest, first.Timestamp
			}
			first.IdempotencyID = 1
			fail(late, wire.Code_CODE_INVALID_ARGUMENT)
			return func() { fail(early, wire.Code_CODE_INVALID_ARGUMENT) }
		}},
		{"write that was refused by name is visible", []Promise{ExactReads}, func(b *builder) func() {
			b.deleteTenant()
			b.createTenant()
			put := b.put("a")
			put.IsByName, put.IdempotencyID = true, 1
			b.get("a", 0, put)
			return func() { fail(put, wire.Code_CODE_INVALID_ARGUMENT) }
		}},
		{"write by name stops at the predecessor's fence", cleanup, func(b *builder) func() {
			deletion := b.deleteTenant()
			b.createTenant()
			put := b.put("a")
			put.Tenant = deletion.Tenant
			fail(put, wire.Code_CODE_TENANT_NOT_FOUND)
			return func() { put.IsByName = true }
		}},
		{"read by name stops at the predecessor's fence", cleanup, func(b *builder) func() {
			deletion, creation := b.deleteTenant(), b.createTenant()
			get := b.get("a", creation.Timestamp-1, nil)
			get.Tenant, get.IsByName = deletion.Tenant, true
			fail(get, wire.Code_CODE_TENANT_NOT_FOUND)
			return func() { get.At++ }
		}},
		{"deleted tenant gets no snapshot within its lifetime", cleanup, func(b *builder) func() {
			snapshot := b.createSnapshotAt(b.deleteTenant().Timestamp)
			fail(snapshot, wire.Code_CODE_TENANT_NOT_FOUND)
			return func() { snapshot.At-- }
		}},
		{"changes by name are refused by the predecessor's watermark", cleanup, func(b *builder) func() {
			deletion := b.deleteTenant()
			b.createTenant()
			snapshot := b.createSnapshot()
			b.advance(2 * testRetention)
			scan := b.scan()
			scan.Tenant, scan.IsByName, scan.Since = deletion.Tenant, true, snapshot.Timestamp-1
			fail(scan, wire.Code_CODE_BELOW_WATERMARK)
			return func() { scan.Since++ }
		}},
	})
}

func TestChangeRules(t *testing.T) {
	exact := []Promise{ExactReads}
	runRules(t, []rule{
		{"changes omit a put", exact, func(b *builder) func() {
			since := b.put("a").Timestamp
			scan := b.scan(b.put("b"))
			scan.Since = since
			return func() { scan.Items = nil }
		}},
		{"changes omit a delete", exact, func(b *builder) func() {
			since := b.put("a").Timestamp
			scan := b.scan(b.delete("a"))
			scan.Since = since
			return func() { scan.Items = nil }
		}},
		{"changes include an unchanged key", exact, func(b *builder) func() {
			put := b.put("a")
			scan := b.scan(put)
			scan.Since = put.Timestamp - 1
			return func() { scan.Since++ }
		}},
	})
}
