package checker

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/wire"
)

// In a script, a digit is the event of that put, and r with a digit resolves its timestamp. Puts 0 to 2 are of one key, and 3 of another.
func TestWatchEventsAreJudged(t *testing.T) {
	for script, expected := range map[string]string{
		"r0 1 2 3 r3":                 "",
		"r0 3 1 r1 2 r3":              "",
		"r0 1 2 r1 3 reconnect 3 r3":  "",
		"scan r 0 1 r1 2 3 r3":        "",
		"r0 2 3 r3":                   "without an event",
		"r0 1 2 r3":                   "without an event",
		"r0 r1 1 2 3 r3":              "late",
		"r0 2 1 3 r3":                 "out of order",
		"r0 2 1 r1 3 r3":              "out of order",
		"r0 1 1 2 3 r3":               "twice",
		"r0 1 2 r1 reconnect 2 3 r3":  "twice",
		"r0 1 2 r2 deleted":           "without an event",
		"r0 1 2 damaged r3":           "digest",
		"scan r r0":                   "showed no value",
		"r0 history_changed":          "history of its cursor had changed",
		"r0 1 2 3 r3 below_watermark": "was refused",
	} {
		b := newBuilder()
		puts := []*history.Record{b.put("a"), b.put("a"), b.put("a"), b.put("b")}
		now := puts[3].Returned + 1
		path := filepath.Join(t.TempDir(), "history")
		writer, err := history.Create(path, history.Header{ProcessCount: 1, Origin: now})
		require.NoError(t, err)
		recorder := &history.WatchRecorder{Tenants: []keyspace.TenantID{puts[0].Tenant}, Invoked: now, Add: func(r *history.Record) { writer.Finish(0, r) }}
		addEvent := func(put *history.Record, digest uint64) {
			recorder.AddEvent(put.Tenant, history.Item{Key: put.Key, Timestamp: put.Timestamp, Digest: digest})
		}
		for step := range strings.FieldsSeq(script) {
			switch step {
			case "scan":
				recorder.Resolved, recorder.NeedsScan = puts[0].Timestamp, true
			case "r":
				recorder.Resolve(0, now)
			case "deleted":
				recorder.Resolve(hlc.Max, now)
			case "damaged":
				addEvent(puts[3], 1<<40)
			case "reconnect", "history_changed", "below_watermark":
				recorder.Interrupt(wire.Code(wire.Code_value["CODE_"+strings.ToUpper(step)]), now)
			default:
				if put := puts[step[len(step)-1]-'0']; step[0] == 'r' {
					recorder.Resolve(put.Timestamp, now)
				} else {
					addEvent(put, put.Digest)
				}
			}
		}
		require.NoError(t, writer.Close())
		b.records = append(b.records, history.Load(path).Records...)
		report := b.check(newTestOptions())
		require.Equal(t, expected != "", strings.Contains(report.String(), " violated: "), "%s\n%s", script, report)
		require.Contains(t, report.String(), expected, script)
	}
}
