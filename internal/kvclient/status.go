package kvclient

import (
	"context"
	"fmt"
	"time"

	"github.com/driftproof/driftproof/internal/wire"
)

// These are constants of cluster version 2, whose controller counts a node as live for three report intervals after its last report.
const (
	version2MinNodeTimeout     = 3 * time.Second
	version2MaxNodeTimeout     = 7500 * time.Millisecond
	version2NodeTimeoutPerNode = 12 * time.Millisecond
	// statusRequestAllowance covers the delivery of a report, or one request for the status.
	statusRequestAllowance = 250 * time.Millisecond
)

// Status returns the controller's view of the cluster. If that shows no missing replica by reports
// that may precede the call, it asks again once those have expired, or adds a warning if ctx ends too early.
func (s *Session) Status(ctx context.Context) (*wire.ClusterStatus, error) {
	runtime, request := s.db.runtime, &wire.GetStatusRequest{}
	ctx, cancel := s.db.router.WithDefaultTimeout(ctx)
	defer cancel()
	startedAt := runtime.Now()
	status, err := s.getStatus(ctx, request)
	if err != nil || status.GetHasNewEvidence() || status.GetCatalogUnavailable() || status.GetUnderReplicatedShardCount() > 0 {
		return status, err
	}
	nodeTimeout := min(max(version2MinNodeTimeout, time.Duration(len(status.GetNodes()))*version2NodeTimeoutPerNode), version2MaxNodeTimeout)
	expiresAt := startedAt.Add(nodeTimeout + statusRequestAllowance)
	if deadline, _ := ctx.Deadline(); deadline.Sub(expiresAt) < statusRequestAllowance {
		addOutdatedWarning(status, nodeTimeout)
		return status, nil
	}
	if err := runtime.Sleep(ctx, max(0, expiresAt.Sub(runtime.Now()))); err != nil {
		return nil, err
	}
	return s.getStatus(ctx, request)
}

func addOutdatedWarning(status *wire.ClusterStatus, nodeTimeout time.Duration) {
	if health := status.GetHealth(); health != nil {
		if health.State != wire.HealthState_HEALTH_STATE_UNAVAILABLE {
			health.State = wire.HealthState_HEALTH_STATE_DEGRADED
		}
		health.Warnings = append(health.Warnings, fmt.Sprintf("the catalog's leader runs an earlier build, so the shard counts may be %v old; "+
			"a timeout of %v gives current ones", nodeTimeout, (nodeTimeout+2*time.Second).Truncate(time.Second)))
	}
}
