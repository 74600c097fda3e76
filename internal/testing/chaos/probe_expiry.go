package chaos

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/wire"
)

// A key is written about once in expiringKeyCount times probeInterval, so some expire and others are overwritten before that.
const expiringKeyCount, maxProbeTTL = 64, 4 * time.Second

func makeExpiringKey(tenant client.TenantInfo, index int) keyspace.Key {
	return keyspace.MakeKey(tenant.ID, fmt.Appendf(nil, "expiring-%02d", index))
}

// expireKeys writes and reads keys with an expiry until ctx is done. The watches record their tombstones.
func (p *probe) expireKeys(ctx context.Context, random *rand.Rand, tenant client.TenantInfo) {
	for sleep(ctx, drawDuration(random, 0, 2*probeInterval)) {
		ttl := drawDuration(random, time.Millisecond, maxProbeTTL)
		expiry := &wire.Expiry{TtlMs: uint64(ttl.Milliseconds())}
		if random.IntN(2) == 0 {
			expiry = &wire.Expiry{Timestamp: uint64(hlc.FromTime(time.Now().Add(ttl)))}
		}
		ctx, cancel := context.WithTimeout(ctx, operationTimeout)
		p.putWithExpiry(ctx, makeExpiringKey(tenant, random.IntN(expiringKeyCount)), binary.BigEndian.AppendUint64(nil, random.Uint64()), expiry)
		_ = p.get(ctx, makeExpiringKey(tenant, random.IntN(expiringKeyCount)), &history.Record{}, 0) // The history has the error.
		cancel()
	}
}

// awaitExpiries requires that the healed cluster deletes all of those keys before ctx is done.
func (p *probe) awaitExpiries(ctx context.Context) error {
	for _, tenant := range p.tenants {
		for index := 0; index < expiringKeyCount; {
			key, r := makeExpiringKey(tenant, index), &history.Record{IsFinal: true}
			switch err := p.get(ctx, key, r, 0); {
			case err != nil:
				return err
			case r.Code == wire.Code_CODE_KEY_NOT_FOUND:
				index++
			case !sleep(ctx, probeInterval):
				return fmt.Errorf("version %d of key %q of tenant %d has not expired", r.Version, r.Key, tenant.ID)
			}
		}
	}
	return nil
}
