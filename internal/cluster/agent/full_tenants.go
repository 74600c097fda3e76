package agent

// A node keeps the full tenants on its disk, so that it refuses them after a restart, before a controller has measured them again.

import (
	"slices"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/store"
	"github.com/driftproof/driftproof/internal/wire"
)

// FullTenantStorage has the methods of datadir.Directory.
type FullTenantStorage interface {
	LoadFullTenants() (*wire.FullTenants, error)
	SaveFullTenants(*wire.FullTenants) error
}

// mergeFullTenants returns a controller's lists, with the unmeasured tenants of known. Either argument may be nil.
func mergeFullTenants(known, sent *wire.FullTenants) *wire.FullTenants {
	if sent == nil {
		return known
	}
	mergeIDs := func(knownIDs, sentIDs []uint64) []uint64 {
		ids := slices.Concat(sentIDs, slices.DeleteFunc(slices.Clone(knownIDs), func(id uint64) bool {
			_, isUnmeasured := slices.BinarySearch(sent.UnmeasuredTenantIds, id)
			return !isUnmeasured
		}))
		slices.Sort(ids)
		return slices.Compact(ids)
	}
	return &wire.FullTenants{
		TenantIds: mergeIDs(known.GetTenantIds(), sent.TenantIds), OverfullTenantIds: mergeIDs(known.GetOverfullTenantIds(), sent.OverfullTenantIds),
	}
}

// restoreFullTenants precedes the first ApplyResponse.
func (l *Limiter) restoreFullTenants(full *wire.FullTenants) {
	l.fullTenants, l.quotas = full, map[keyspace.TenantID]store.Quota{}
	for _, id := range full.TenantIds {
		_, isOverfull := slices.BinarySearch(full.OverfullTenantIds, id)
		l.quotas[keyspace.TenantID(id)] = store.Quota{IsFull: true, IsOverfull: isOverfull}
	}
	l.Admission.SetTenantQuotas(l.quotas)
}

func (a *Agent) loadFullTenants() {
	if a.config.FullTenants == nil {
		return
	}
	full, err := a.config.FullTenants.LoadFullTenants()
	if err != nil {
		a.config.Logger.Warn("cannot read which tenants are full; they can write until they are measured again", "error", err)
		return
	}
	a.savedFullTenants = full
	a.limiter.restoreFullTenants(full)
}

// saveFullTenants writes only a change, and repeats no failed write.
func (a *Agent) saveFullTenants() {
	full, saved := a.limiter.fullTenants, a.savedFullTenants
	isSaved := slices.Equal(full.GetTenantIds(), saved.GetTenantIds()) && slices.Equal(full.GetOverfullTenantIds(), saved.GetOverfullTenantIds())
	if isSaved || a.config.FullTenants == nil || !a.config.VersionGate.IsActive(clusterversion.Guarded) {
		return
	}
	a.savedFullTenants = full
	if err := a.config.FullTenants.SaveFullTenants(full); err != nil {
		a.config.Logger.Warn("cannot save which tenants are full; after a restart, this node uses the earlier list until they are measured again", "error", err)
	}
}
