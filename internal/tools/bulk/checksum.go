package bulk

// A timestamp does not identify its history: after a rollback or a restore, the cluster can show other data at it than
// an earlier export did. So each export reports a checksum, and an export of the changes since has it computed again.

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/client"
)

// Checksum identifies the writes whose values one tenant, or all tenants, show at a timestamp.
type Checksum uint64

func (c Checksum) String() string { return fmt.Sprintf("%016x", uint64(c)) }

// MarshalText returns 16 hexadecimal digits.
func (c Checksum) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText accepts the result of MarshalText.
func (c *Checksum) UnmarshalText(text []byte) error {
	value, err := strconv.ParseUint(string(text), 16, 64)
	if err != nil || len(text) != 16 {
		return fmt.Errorf("checksum %.64q is not 16 hexadecimal digits", text)
	}
	*c = Checksum(value)
	return nil
}

// Interval selects what an export holds.
type Interval struct {
	// At is 0 for a fresh timestamp, or for that of the export to resume. Since is 0 for a full export.
	At, Since client.Timestamp
	// SinceChecksum is what the export at Since reported, or nil for no check.
	SinceChecksum *Checksum
}

var errSinceChecksum = errors.New("start again with a full export")

func (i Interval) checkSinceChecksum(actual Checksum) error {
	if i.SinceChecksum == nil || *i.SinceChecksum == actual {
		return nil
	}
	return fmt.Errorf("the data at --since %d does not have --since-checksum %s, as after a restore or a rollback of the cluster; %w",
		i.Since, i.SinceChecksum, errSinceChecksum)
}

// readChecksum visits tenant's keys at the held timestamp at, and transfers none.
func (j Job) readChecksum(ctx context.Context, tenant client.TenantInfo, at client.Timestamp) (ScanSummary, error) {
	options := []client.ReadOption{client.At(at), client.AllowFollower(), client.WithChecksums()}
	return j.ReadPages(ctx, j.Cluster.OpenTenant(tenant), client.ScanQuery{UncheckedSince: at}, options, func([]client.Item) error { return nil })
}

// clusterChecksum sums the checksums of tenants and of their identities. It is safe for concurrent use.
type clusterChecksum struct{ sum atomic.Uint64 }

func (c *clusterChecksum) addTenant(tenant client.TenantInfo, scanned ScanSummary) {
	c.sum.Add(scanned.Checksum + xxhash.Sum64(fmt.Appendf(nil, "%d-%s", tenant.ID, tenant.Name)))
}

func (c *clusterChecksum) getSum() Checksum { return Checksum(c.sum.Load()) }

// checkClusterSince compares interval's SinceChecksum, if any, with the checksum of all tenants at Since, which is held.
func (j Job) checkClusterSince(ctx context.Context, interval Interval, concurrency int) error {
	if interval.SinceChecksum == nil {
		return nil
	}
	tenants, err := j.ListTenants(ctx, interval.Since)
	if err != nil {
		return err
	}
	var checksum clusterChecksum
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for _, tenant := range tenants {
		group.Go(func() error {
			scanned, err := j.readChecksum(ctx, tenant, interval.Since)
			if err != nil {
				return fmt.Errorf("tenant %s: %w", tenant.Name, err)
			}
			checksum.addTenant(tenant, scanned)
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return interval.checkSinceChecksum(checksum.getSum())
}
