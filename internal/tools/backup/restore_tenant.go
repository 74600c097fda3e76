package backup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/backup/restore"
	"github.com/driftproof/driftproof/internal/tools/bulk"
	"github.com/driftproof/driftproof/internal/wire"
)

const abortTimeout = 5 * time.Second

// TenantSource is one tenant of a backup.
type TenantSource struct {
	*Source
	// TenantID is the tenant's ID in the backup.
	TenantID client.TenantID
	name     string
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
				return &TenantSource{Source: source, TenantID: storedID, name: name}, nil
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
	progress, err := s.runRestore(ctx, job, restore.Config{
		Options: &wire.RestoreOptions{Tenant: s.name, NewName: name}, ReservationTTL: reservationTTL,
		Hold: func(context.Context, client.TenantID) (client.Timestamp, error) { return 0, nil },
	})
	id := client.TenantID(progress.GetTenantId())
	if err == nil {
		return client.TenantInfo{ID: id, Name: name, CreatedAt: client.Timestamp(progress.CreatedAt)}, nil
	}
	if id != 0 {
		endReservation(ctx, job, id)
	}
	return client.TenantInfo{}, err
}

// RollBack verifies the backup, and returns the existing tenant to its state.
func (s *TenantSource) RollBack(ctx context.Context, job bulk.Job) (client.TenantInfo, error) {
	var hold *bulk.Hold
	progress, err := s.runRestore(ctx, job, restore.Config{
		ID: rand.Uint64(), Options: &wire.RestoreOptions{Tenant: s.name, InPlace: true},
		Hold: func(_ context.Context, id client.TenantID) (_ client.Timestamp, err error) {
			if hold, err = job.StartOrdinaryHold(ctx, job.Cluster.OpenTenant(client.TenantInfo{ID: id, Name: s.name}), bulk.HoldTTL); err != nil {
				return 0, err
			}
			return hold.Timestamp, nil
		},
	})
	if hold != nil {
		hold.Release()
	}
	return client.TenantInfo{ID: s.TenantID, Name: s.name, CreatedAt: client.Timestamp(progress.GetCreatedAt())}, err
}

// endReservation does nothing if the tenant has been published. It runs even if ctx has ended.
func endReservation(ctx context.Context, job bulk.Job, id client.TenantID) {
	job.Timeout = abortTimeout
	err := job.Call(context.WithoutCancel(ctx), func(ctx context.Context) error {
		_, err := job.Cluster.GetSession().ChangeTenantReservation(ctx, &wire.TenantReservationRequest{TenantId: uint64(id)})
		return err
	})
	if err != nil && !errors.Is(err, client.ErrTenantNotFound) {
		job.Progress.Printf("warning: the reservation of tenant ID %d stays until it expires: %v", id, err)
	}
}
