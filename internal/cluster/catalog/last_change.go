package catalog

// A request that was delayed must not undo a change that followed it (N5). So each one names a timestamp from before its first
// attempt, and the catalog stores when it last judged a request for the same subject, whether that changed anything or was refused.
// A request from before that is refused. The result of one attempt therefore holds for all, and a refusal needs no record of its own.

import (
	"fmt"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/wire"
)

// subject is what a request changes. Its text is both part of a key and of an error.
type subject string

const (
	subjectRetention subject = "the retention"
	subjectBalancing subject = "the balancing"
	subjectBackup    subject = "the backup"
	subjectRestores  subject = "the restores"
)

func makeNameSubject(name string) subject { return subject("the tenant name " + name) }

func makeNodeSubject(id uint64) subject { return subject(fmt.Sprint("the mode of node ", id)) }

func findSettingSubject(request *wire.ChangeSettingsRequest) subject {
	switch change := request.Change.(type) {
	case *wire.ChangeSettingsRequest_RetentionNs:
		return subjectRetention
	case *wire.ChangeSettingsRequest_BalancingPaused:
		return subjectBalancing
	case *wire.ChangeSettingsRequest_TenantRetention:
		return subject(fmt.Sprint("the retention of tenant ", change.TenantRetention.GetTenantId()))
	default:
		return subject(fmt.Sprint("the limits of tenant ", max(request.GetLimit().GetTenantId(), request.GetLimits().GetTenantId())))
	}
}

func (s subject) makeKey() string { return lastChangePrefix + string(s) }

// admitChange refuses a request from before the last one for changed, and otherwise records it as the last.
// The caller first looks for the request's own result. The record is committed even if the update then fails.
func (t *transaction) admitChange(origin Origin, changed subject) error {
	return t.admitChangeIf(true, origin, changed)
}

// admitChangeIf is admitChange, but admits a request from before the last one unless hasEffect is set. The caller must then store its result.
func (t *transaction) admitChangeIf(hasEffect bool, origin Origin, changed subject) error {
	switch last := t.getItem(changed.makeKey()); {
	case origin.FirstAttempt == 0 || !t.recordsChanges():
	// ExpireResults removes only records below this bound.
	case origin.FirstAttempt < t.readAt.Add(-resultMargin):
		return wire.Errorf(wire.Code_CODE_STALE_ATTEMPT, "the first attempt of a change of %s must be within the last %v", changed, resultMargin)
	case !hasEffect:
	// safeguard: N5-late-change
	case last != nil && (last.Timestamp == 0 || hlc.Timestamp(last.Timestamp) > origin.FirstAttempt):
		return wire.Errorf(wire.Code_CODE_STALE_ATTEMPT, "a request for %s has arrived since the first attempt, at timestamp %d", changed, origin.FirstAttempt)
	}
	t.recordChange(changed)
	return nil
}

func (t *transaction) recordsChanges() bool {
	return t.root.ClusterVersion.GetState().Active >= clusterversion.Guarded
}

func (t *transaction) recordChange(changed subject) {
	if t.recordsChanges() {
		t.putResult(changed.makeKey(), &wire.ResultRecord{})
	}
}

// checkTenantPrecedes refuses a request from before the creation of the tenant that it changes, if any. It named a predecessor.
func (t *transaction) checkTenantPrecedes(origin Origin, request *wire.ChangeSettingsRequest) error {
	id := max(request.GetLimit().GetTenantId(), request.GetLimits().GetTenantId(), request.GetTenantRetention().GetTenantId())
	if id == 0 || origin.FirstAttempt == 0 {
		return nil
	}
	if createdAt := t.getCommittedItem(makeIDKey(tenantPrefix, id)).GetTimestamp(); createdAt > uint64(origin.FirstAttempt) {
		return wire.Errorf(wire.Code_CODE_STALE_ATTEMPT, "tenant %d was created after the first attempt, at timestamp %d", id, origin.FirstAttempt)
	}
	return nil
}
