package checker

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/testing/history"
)

func TestExpiriesAreJudged(t *testing.T) {
	const ttl, early = time.Second, "before its expiry"
	addTombstone := func(b *builder, put *history.Record, timestamp hlc.Timestamp) {
		b.history("key", &history.Record{Kind: history.KindDelete, Timestamp: timestamp}, put)
	}
	for name, test := range map[string]struct {
		script   func(b *builder, put *history.Record)
		expected string
	}{
		"on time":             {script: func(b *builder, put *history.Record) { b.advance(ttl); b.get("key", 0, put); b.get("key", 0, nil) }},
		"deleted by a client": {script: func(b *builder, _ *history.Record) { makeUnknown(b.delete("key")); b.get("key", 0, nil) }},
		"after an unknown put": {script: func(b *builder, put *history.Record) {
			b.get("key", 0, makeUnknown(put))
			b.advance(ttl)
			b.get("key", 0, nil)
		}},
		"tombstone on time":      {script: func(b *builder, put *history.Record) { b.advance(ttl); addTombstone(b, put, put.Timestamp.Add(ttl)) }},
		"absent early":           {func(b *builder, _ *history.Record) { b.advance(ttl - 20*time.Millisecond); b.get("key", 0, nil) }, early},
		"early at a timestamp":   {func(b *builder, put *history.Record) { b.advance(ttl); b.get("key", put.Timestamp.Add(ttl)-1, nil) }, early},
		"early in real time":     {func(b *builder, put *history.Record) { b.advance(ttl / 2); b.get("key", put.Timestamp.Add(ttl), nil) }, early},
		"early tombstone":        {func(b *builder, put *history.Record) { b.advance(ttl); addTombstone(b, put, put.Timestamp.Add(ttl)-1) }, early},
		"returned":               {func(b *builder, put *history.Record) { b.advance(ttl); b.get("key", 0, nil); b.get("key", 0, put) }, "returned after it was absent"},
		"expiry of an overwrite": {func(b *builder, _ *history.Record) { b.put("key"); b.advance(ttl); b.get("key", 0, nil) }, "showed no value"},
	} {
		for _, isAbsolute := range []bool{false, true} {
			b := newBuilder()
			put := b.put("key")
			if put.TimeToLive = ttl; isAbsolute {
				put.TimeToLive, put.ExpiresAt = 0, put.Timestamp.Add(ttl)
			}
			test.script(b, put)
			path := filepath.Join(t.TempDir(), "history")
			writer, err := history.Create(path, history.Header{ProcessCount: 1, Origin: testOrigin})
			require.NoError(t, err)
			for _, r := range b.records {
				writer.Finish(0, r)
			}
			require.NoError(t, writer.Close())
			b.records = history.Load(path).Records
			if report := b.check(newTestOptions()).String(); test.expected == "" {
				require.NotContains(t, report, " violated: ", name)
			} else {
				require.Contains(t, report, test.expected, name)
			}
		}
	}
}
