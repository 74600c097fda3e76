package checker

import (
	"testing"

	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestQuotaRules(t *testing.T) {
	const quotaBytes = 1 << 20
	exactReads := []Promise{ExactReads}
	// fillTenant returns the quota's change, a put of that size, and a put that the quota refuses, as it would have been applied too.
	fillTenant := func(b *builder) (change, filling, refused, applied *history.Record) {
		change = b.add(history.Record{Kind: history.KindSetQuota, Detail: &history.Detail{QuotaBytes: quotaBytes}})
		filling, refused = b.put("a"), b.put("b")
		filling.ValueBytes, refused.ValueBytes = quotaBytes, quotaBytes
		return change, filling, refused, fail(refused, wire.Code_CODE_LIMIT_EXCEEDED)
	}
	runRules(t, []rule{
		{"put is refused far below the quota", exactReads, func(b *builder) func() {
			_, filling, _, _ := fillTenant(b)
			return func() { filling.ValueBytes = quotaBytes / 4 }
		}},
		{"put is refused for the bytes of a refused put", exactReads, func(b *builder) func() {
			_, filling, _, _ := fillTenant(b)
			makeUnknown(filling)
			return func() { fail(filling, wire.Code_CODE_OVERLOADED) }
		}},
		{"put is refused for the bytes of a later put", exactReads, func(b *builder) func() {
			_, filling, refused, _ := fillTenant(b)
			return func() { refused.Invoked, refused.Returned = filling.Invoked-2, filling.Invoked-1 }
		}},
		{"put is refused without a quota", exactReads, func(b *builder) func() {
			change, _, _, _ := fillTenant(b)
			return func() { change.QuotaBytes = 0 }
		}},
		{"put is refused before the quota is set", exactReads, func(b *builder) func() {
			change, _, _, _ := fillTenant(b)
			return func() { change.Invoked, change.Returned = b.now, b.now }
		}},
		{"read of a full tenant is refused", exactReads, func(b *builder) func() {
			_, filling, _, _ := fillTenant(b)
			get := b.get("a", 0, filling)
			return func() { fail(get, wire.Code_CODE_LIMIT_EXCEEDED) }
		}},
		{"put that the quota refused is visible", []Promise{Durability}, func(b *builder) func() {
			_, _, _, applied := fillTenant(b)
			get := b.get("b", 0, nil)
			return func() { setResult(get, applied) }
		}},
	})
}
