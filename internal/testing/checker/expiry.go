package checker

import (
	"fmt"
	"time"

	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/wire"
)

// addExpiries adds the only write that each put's expiry permits: a delete of that version, with an unknown outcome, which is
// invoked at the earliest permitted moment and stamped at or above the expiry. All other checks then treat it as a client's delete.
// A right clock may be ahead by ClockOffset at the end of a TTL, and behind by as much at its start.
func (k *key) addExpiries(options *Options) {
	for _, put := range k.writes {
		if !put.HasExpiry() || (!put.IsServed() && !put.isUnknown()) {
			continue
		}
		expiresAt, earliest := put.ExpiresAt, history.Time(time.Duration(put.ExpiresAt.UnixMilli())*time.Millisecond)
		if put.TimeToLive != 0 {
			expiresAt, earliest = put.After.Add(put.TimeToLive), put.Invoked.Add(put.TimeToLive-options.ClockOffset)
			if put.IsServed() {
				expiresAt = put.Timestamp.Add(put.TimeToLive)
			}
		}
		invoked := max(put.Invoked, earliest.Add(-options.ClockOffset))
		k.writes = append(k.writes, &write{expiredPut: put, Record: &history.Record{
			Kind: history.KindDelete, Tenant: put.Tenant, Key: put.Key, After: expiresAt - 1, Code: wire.Code_CODE_OUTCOME_UNKNOWN, Invoked: invoked, Returned: invoked,
		}})
	}
}

// checkExpiry reports the end of a version with an expiry that neither the expiry nor a delete explains.
func (t *tenant) checkExpiry(k *key, d *demand, isExplained bool) {
	if d.previous != nil && d.previous.HasExpiry() && t.results.check(Cleanup, isExplained) {
		t.results.violate(Cleanup, fmt.Sprintf("version %d of key %q was deleted before its expiry: by timestamp %d and by %s",
			d.previous.appliedAt, k.name, d.highest, d.completed), d.previous.Record)
	}
}
