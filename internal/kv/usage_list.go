package kv

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/task"
	"github.com/driftproof/driftproof/internal/wire"
)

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
	page, failures := UsagePage{Timestamp: position.timestamp, Tenants: make([]Usage, len(listed.Tenants))}, make([]error, len(listed.Tenants))
	var failedIndex atomic.Int64
	failedIndex.Store(int64(len(listed.Tenants)))
	task.RunParallel(s.db.runtime, len(listed.Tenants), usageConcurrency, func(index int) {
		if int64(index) > failedIndex.Load() {
			return
		}
		page.Tenants[index], failures[index] = s.PinTenant(decodeTenant(listed.Tenants[index])).GetUsage(ctx,
			ReadOptions{At: Explicit(page.Timestamp)})
		if failures[index] != nil {
			failedIndex.Store(int64(index))
		}
	})
	nextName := listed.ResumeName
	if index := slices.IndexFunc(failures, func(err error) bool { return err != nil }); index == 0 {
		failure := wire.ErrorResponse(failures[0])
		return UsagePage{}, wire.Errorf(failure.Code, "tenant %q: %s", listed.Tenants[0].Name, failure.Message)
	} else if index > 0 {
		page.Tenants, nextName = page.Tenants[:index], listed.Tenants[index].Name
	}
	position.position = []byte(nextName)
	if nextName != "" {
		page.NextPageToken = position.encode(usageListDigest)
	}
	return page, nil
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
