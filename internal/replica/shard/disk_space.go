package shard

import (
	"bytes"
	"slices"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/storage/diskspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// checkSpace returns the code with which the leader refuses puts, or CODE_OK (S12).
func (r *Replica) checkSpace() wire.Code {
	hasFullVoter := slices.ContainsFunc(r.state.Shard.Replicas, func(member *wire.Replica) bool { return member.IsVoter() && r.Member.IsDiskFull(member) })
	switch {
	// A follower of an earlier build takes new entries whatever its free space is.
	case hasFullVoter && (r.Member.NeedsFullVoter() || !r.config.VersionGate.IsActive(clusterversion.Extended)):
		return wire.Code_CODE_DISK_FULL
	// A full leader soon transfers leadership, and another soon has written its recent entries and memtables.
	case r.host.Conditions().IsDiskFull || r.host.Space().GetFreeBytes(diskspace.Replication) == 0:
		return wire.Code_CODE_UNAVAILABLE
	}
	return wire.Code_CODE_OK
}

// checkDeletionSpace returns the code with which the leader refuses deletes, or CODE_OK (S12).
func (r *Replica) checkDeletionSpace() wire.Code {
	isExhausted := r.host.Space().IsExhausted()
	switch {
	case (isExhausted || r.Member.HasExhaustedPeer()) && r.Member.NeedsFullVoter():
		return wire.Code_CODE_DISK_FULL
	case isExhausted:
		return wire.Code_CODE_UNAVAILABLE
	}
	return wire.Code_CODE_OK
}

// MeasureLockedBytes returns what the resolutions of the applied locks may store. No replica can refuse those (X3).
func (d *shardData) MeasureLockedBytes() (byteCount int64) {
	for _, record := range d.records {
		for _, write := range record.Writes {
			byteCount += int64(len(write.Key) + len(write.Value))
		}
	}
	return byteCount
}

// isTokenCreation takes a write to the catalog.
func isTokenCreation(request *wire.Request) bool {
	var entry wire.TokenLogEntry
	return len(request.Steps) > 0 && bytes.HasPrefix(request.Steps[0].Key, []byte(keyspace.TokenLogPrefix)) &&
		entry.UnmarshalVT(request.Steps[0].Value) == nil && entry.Creation != nil
}

// delayWrite takes the result of checkSpace, and reports whether it has delayed or refused call.
// A write waits for the leader's recent writes in order, since among retries some would never get their turn.
func (r *Replica) delayWrite(call *Call, code wire.Code) bool {
	if refusal := r.checkQuota(call); refusal != nil {
		call.Finish(refusal)
		return true
	}
	// The controller refuses the catalog's other additions, since each of its transactions has many changes.
	isCatalog := call.tenant() == keyspace.CatalogTenant
	if code == wire.Code_CODE_OK || (isCatalog && (!isTokenCreation(call.Request) || r.checkDeletionSpace() == wire.Code_CODE_OK)) {
		return false
	}
	detail := "reads and deletes still work"
	if deletionCode := r.checkDeletionSpace(); deletionCode != wire.Code_CODE_OK {
		detail = "it has no space for deletes either, but reads and the deletion of a tenant still work"
		if measurePuts(call.Request) == 0 {
			code = deletionCode
		}
	} else if measurePuts(call.Request) == 0 {
		return false
	}
	if code == wire.Code_CODE_UNAVAILABLE && !r.host.Conditions().IsDiskFull {
		r.leader.heldWrites = append(r.leader.heldWrites, call)
	} else {
		call.Finish(wire.Refusef(code, "shard %d needs a replica whose disk is nearly full; %s", r.state.Shard.ShardId, detail))
	}
	return true
}
