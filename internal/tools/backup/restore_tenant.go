package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/tools/bulk"
	"github.com/driftproof/driftproof/internal/wire"
)

const abortTimeout = 5 * time.Second

// TenantSource is one tenant of a backup.
type TenantSource struct {
	*Source
	// TenantID is the tenant's ID in the backup.
	TenantID client.TenantID
}

// OpenTenant selects the tenant with name and, unless it is 0, with id. If number is 0, it selects the newest backup that has it.
func OpenTenant(ctx context.Context, directory string, number int, name string, id client.TenantID) (*TenantSource, error) {
	entries, err := readEntries(directory)
	if err != nil {
		return nil, err
	}
	numbers, searched := []int{number}, fmt.Sprintf("backup %d", number)
	if number == 0 {
		numbers, searched = nil, "any backup"
		for _, backup := range slices.Backward(entries) {
			numbers = append(numbers, backup.Number)
		}
	}
	for _, number := range numbers {
		source, err := selectSource(directory, entries, number)
		if err != nil {
			return nil, err
		}
		tenants, err := readTenants(ctx, directory, source.getEntry())
		if err != nil {
			return nil, err
		}
		for storedID, tenant := range tenants {
			if tenant.name == name && (id == 0 || id == storedID) {
				return &TenantSource{Source: source, TenantID: storedID}, nil
			}
		}
	}
	if id != 0 {
		return nil, fmt.Errorf("no tenant has the name %q and ID %d in %s of %s", name, id, searched, directory)
	}
	return nil, fmt.Errorf("no tenant is named %q in %s of %s", name, searched, directory)
}

// RestoreAs verifies the backup and writes the tenant to a running cluster, under a new ID. It gets name after all
// data is written. If the process ends before that, the cluster deletes the data after reservationTTL.
func (s *TenantSource) RestoreAs(ctx context.Context, job bulk.Job, name string, reservationTTL time.Duration) (client.TenantInfo, error) {
	if err := s.prepareTenant(ctx, job, name); err != nil {
		return client.TenantInfo{}, fmt.Errorf("%w\nNothing was written", err)
	}
	reserved, err := changeReservation(ctx, job, &wire.TenantReservationRequest{
		TtlMs: reservationTTL.Milliseconds(), SourceTenantId: uint64(s.TenantID),
	})
	if err != nil {
		return client.TenantInfo{}, fmt.Errorf("%w\nNothing was written", err)
	}
	reserved.Name = name
	if err := s.loadReserved(ctx, job, reserved, reservationTTL); err != nil {
		return client.TenantInfo{}, abortReservation(ctx, job, reserved.ID, err)
	}
	rate, hasLimit := s.getEntry().TenantLimits[s.TenantID], false
	published, err := bulk.Fetch(ctx, job, func(ctx context.Context) (info client.TenantInfo, err error) {
		info, hasLimit, err = job.Cluster.PublishReservedTenant(ctx, reserved.ID, name, rate)
		return info, err
	})
	if errors.Is(err, client.ErrOutcomeUnknown) {
		return client.TenantInfo{}, fmt.Errorf("%w\nIf tenant %s appears with ID %d, it has all its data; check its rate limit. Otherwise repeat the restore",
			err, name, reserved.ID)
	}
	if err != nil {
		return client.TenantInfo{}, abortReservation(ctx, job, reserved.ID, err)
	}
	if rate == 0 || hasLimit {
		return published, nil
	}
	// The catalog has cluster version 2, or has refused the limit.
	if err := job.Call(ctx, func(ctx context.Context) error { return job.Cluster.SetTenantLimit(ctx, published.ID, rate) }); err != nil {
		return client.TenantInfo{}, fmt.Errorf("%w\nAll data is restored, but not the rate limit. Run 'driftproof tenant set-limit %s %v'",
			err, name, rate)
	}
	return published, nil
}

// prepareTenant makes every check that writes nothing.
func (s *TenantSource) prepareTenant(ctx context.Context, job bulk.Job, name string) error {
	existing, err := bulk.Fetch(ctx, job, func(ctx context.Context) (*client.Tenant, error) { return job.Cluster.Tenant(ctx, name) })
	if err == nil {
		return wire.Errorf(wire.Code_CODE_TENANT_EXISTS,
			"the cluster has a tenant %q with ID %d; delete it, or restore under another name with --as", name, existing.Info().ID)
	}
	if !errors.Is(err, client.ErrTenantNotFound) {
		return err
	}
	return s.verifyWithProgress(ctx, job.Progress)
}

// loadReserved renews the reservation while it writes the data.
func (s *TenantSource) loadReserved(ctx context.Context, job bulk.Job, reserved client.TenantInfo, ttl time.Duration) error {
	var renewer sync.WaitGroup
	defer renewer.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	renewer.Go(func() {
		bulk.RenewPeriodically(ctx, ttl, func() {
			_, err := changeReservation(ctx, job, &wire.TenantReservationRequest{TenantId: uint64(reserved.ID), TtlMs: ttl.Milliseconds()})
			if err != nil && ctx.Err() == nil {
				job.Progress.Printf("warning: the reservation of tenant ID %d was not renewed: %v", reserved.ID, err)
			}
		})
	})
	return s.loadData(ctx, job, map[client.TenantID]*client.Tenant{s.TenantID: job.Cluster.OpenTenant(reserved)}, false)
}

func changeReservation(ctx context.Context, job bulk.Job, request *wire.TenantReservationRequest) (client.TenantInfo, error) {
	return bulk.Fetch(ctx, job, func(ctx context.Context) (client.TenantInfo, error) {
		return job.Cluster.ChangeTenantReservation(ctx, request)
	})
}

// abortReservation ends the reservation, even if ctx has ended, and returns cause with its consequence.
func abortReservation(ctx context.Context, job bulk.Job, id client.TenantID, cause error) error {
	job.Timeout = abortTimeout
	_, err := changeReservation(context.WithoutCancel(ctx), job, &wire.TenantReservationRequest{TenantId: uint64(id)})
	if err != nil && !errors.Is(err, client.ErrTenantNotFound) {
		job.Progress.Printf("warning: the reservation of tenant ID %d stays until it expires: %v", id, err)
	}
	return fmt.Errorf("%w\nNo tenant was created, and the cluster deletes what was written. Repeating the restore is safe", cause)
}
