package kvclient

import (
	"context"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

// usageWorkerBytes is the memory of the goroutines that measure a page.
const usageWorkerBytes = usageConcurrency * 8 << 10

var usageListDigest = digestQuery("usage", "")

// UsagePage has consecutive tenants in name order. It may be short or empty without being the last.
type UsagePage struct {
	Timestamp     hlc.Timestamp
	Tenants       []Usage
	NextPageToken string
}

// ListUsage measures one page of the tenants that existed at timestamp at, or at a fresh one (T9).
// The page ends before the first tenant that fails or misses the deadline, so each call makes progress or reports that tenant's error.
func (s *Session) ListUsage(ctx context.Context, token string, at OptionalTimestamp) (UsagePage, error) {
	position, err := s.findUsagePosition(ctx, token, at)
	if err != nil {
		return UsagePage{}, err
	}
	listed, err := s.callController(ctx, &wire.ControlRequest{Operation: &wire.ControlRequest_ListTenants{
		ListTenants: &wire.ListTenantsRequest{StartName: string(position.position), At: uint64(Explicit(position.timestamp).Encode())},
	}})
	if err != nil {
		return UsagePage{}, at.CorrectError(err)
	}
	if err := reserveBytes(ctx, usageWorkerBytes+len(listed.Tenants)*listEntryBytes); err != nil {
		return UsagePage{}, err
	}
	usages, err := s.measureTenants(ctx, listed.Tenants, position.timestamp)
	page, nextName := UsagePage{Timestamp: position.timestamp, Tenants: usages}, listed.ResumeName
	if err != nil {
		nextName = listed.Tenants[len(usages)].Name
		if len(usages) == 0 {
			failure := wire.ErrorResponse(err)
			return UsagePage{}, wire.Errorf(failure.Code, "tenant %q: %s", nextName, failure.Message)
		}
	}
	position.position = []byte(nextName)
	if nextName != "" {
		page.NextPageToken = position.encode(usageListDigest)
	}
	return page, nil
}

// measureTenants returns the usage of the tenants before the first that fails, and that one's error.
func (s *Session) measureTenants(ctx context.Context, tenants []*wire.Tenant, at hlc.Timestamp) ([]Usage, error) {
	usages, errs := make([]Usage, len(tenants)), make([]error, len(tenants))
	var failedIndex atomic.Int64
	failedIndex.Store(int64(len(tenants)))
	task.RunParallel(s.db.runtime, len(tenants), usageConcurrency, func(index int) {
		if int64(index) > failedIndex.Load() {
			return
		}
		usages[index], errs[index] = s.PinTenant(decodeTenant(tenants[index])).GetUsage(ctx, ReadOptions{At: Explicit(at)})
		if errs[index] != nil {
			failedIndex.Store(int64(index))
		}
	})
	for index, err := range errs {
		if err != nil {
			return usages[:index], err
		}
	}
	return usages, nil
}

func (s *Session) findUsagePosition(ctx context.Context, token string, at OptionalTimestamp) (position pageToken, err error) {
	if token != "" {
		return decodePageTokenAt(token, usageListDigest, at)
	}
	position.timestamp = at.Value
	if !at.IsSet {
		position.timestamp, err = s.db.router.ReadFreshTimestamp(ctx, keyspace.FullSpan(), s.Timestamp())
	}
	return position, err
}
