package catalog

// A rollback of all disks, or a restore, lowers the ID counters while clients still hold the later IDs. No node can
// detect a rollback, but it restarts every node. So after each restart the counters skip to a floor that rises with time.

import (
	"time"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// maxIDFloor leaves 2^32 of the 2^40 sequence numbers. The floor rises by one each millisecond, and reaches it in the year 2060.
const maxIDFloor = 1<<40 - 1<<32

var idFloorOrigin = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

func (t *transaction) computeIDFloor() uint64 {
	return wire.MinIDFloor + uint64(max(t.readAt.UnixMilli()-idFloorOrigin.UnixMilli(), 0))
}

// computeIDDelay returns how long the commit must wait until the floor has reached the IDs that it issues. The previous
// values are those of the counters before its updateCount updates. A counter that was already far ahead only gets no further.
func (t *transaction) computeIDDelay(previousTenantID, previousSnapshotID uint64, updateCount int) time.Duration {
	floor := t.computeIDFloor()
	highest := floor
	if t.root.LastTenantId > previousTenantID {
		highest = max(highest, t.root.LastTenantId)
	}
	if t.root.LastSnapshotId > previousSnapshotID {
		highest = max(highest, t.root.LastSnapshotId)
	}
	return time.Duration(min(highest-floor, uint64(updateCount))) * time.Millisecond
}

// raiseIDFloor puts later IDs above those that were issued before t.readAt, in any history of the cluster.
func (t *transaction) raiseIDFloor() {
	floor := t.computeIDFloor()
	if t.root.ClusterVersion.GetState().Active >= clusterversion.Extended && floor <= maxIDFloor {
		// safeguard: id-floor
		t.root.IdFloor = max(t.root.IdFloor, floor)
	}
}

// issueTenantID returns an ID with a new sequence number.
func (t *transaction) issueTenantID(rule keyspace.GroupRule) uint64 {
	sequence := max(t.root.LastTenantId+1, t.root.IdFloor)
	if sequence >= wire.MinIDFloor {
		t.root.LastTenantIdBeforeFloor = t.root.GetLastConsecutiveTenantID()
	}
	t.root.LastTenantId = sequence
	return uint64(keyspace.MakeTenantID(sequence, rule))
}

// recordIssuedID lets a rebuild list every ID that was ever issued. Only a consecutive ID without a key group rule needs no record.
// The record is permanent, as a fence is.
func (t *transaction) recordIssuedID(id uint64) {
	if tenant := keyspace.TenantID(id); tenant.HasGroups() || tenant.Sequence() > t.root.GetLastConsecutiveTenantID() {
		t.put(makeIDKey(groupedPrefix, tenant.Sequence()), &wire.Tenant{Id: id})
	}
}
