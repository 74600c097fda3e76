package checker

import (
	"testing"

	"github.com/driftproof/driftproof/internal/testing/history"
)

func (b *builder) putBytes(key string, valueBytes int32) *history.Record {
	put := b.put(key)
	put.ValueBytes = valueBytes
	return put
}

func (b *builder) readUsage(keyCount, keyBytes, valueBytes uint64) *history.Record {
	return b.add(history.Record{
		Kind: history.KindUsage, Detail: &history.Detail{Usage: history.Usage{KeyCount: keyCount, KeyBytes: keyBytes, ValueBytes: valueBytes}},
	})
}

func TestUsageRules(t *testing.T) {
	exactReads := []Promise{ExactReads}
	runRules(t, []rule{
		{"usage counts a deleted key", exactReads, func(b *builder) func() {
			b.putBytes("a", 10)
			b.delete("a")
			usage := b.readUsage(0, 0, 0)
			return func() { usage.Usage.KeyCount++ }
		}},
		{"usage has too few key bytes", exactReads, func(b *builder) func() {
			b.putBytes("abc", 10)
			usage := b.readUsage(1, 3, 10)
			return func() { usage.Usage.KeyBytes-- }
		}},
		{"usage exceeds an unknown put", exactReads, func(b *builder) func() {
			b.putBytes("a", 10)
			makeUnknown(b.putBytes("a", 20))
			usage := b.readUsage(1, 1, 20)
			makeUnknown(b.putBytes("a", 21))
			return func() { usage.Usage.ValueBytes++ }
		}},
		{"usage counts an unknown put that a later read excludes", exactReads, func(b *builder) func() {
			put := b.putBytes("a", 10)
			makeUnknown(b.putBytes("a", 20))
			usage := b.readUsage(1, 1, 10)
			b.get("a", 0, put)
			return func() { usage.Usage.ValueBytes = 20 }
		}},
	})
}
