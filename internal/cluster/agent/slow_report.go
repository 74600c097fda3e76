package agent

import (
	"context"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

// slowReporter has at most one report in flight.
type slowReporter struct {
	isPending atomic.Bool
	// safePoint is from the last response, or nil.
	safePoint atomic.Pointer[wire.SafePoint]
}

func (s *slowReporter) startReport(ctx context.Context, group *task.Group, config *Config, report *wire.NodeReport) {
	if s.isPending.Swap(true) {
		return
	}
	request := &wire.ControlRequest{Operation: &wire.ControlRequest_Report{Report: report.CloneVT()}}
	group.Go(func() {
		defer s.isPending.Store(false)
		ctx, cancel := config.Runtime.WithTimeout(ctx, wire.MaxAttemptTimeout)
		defer cancel()
		if response, err := config.Router.Control(ctx, request); err == nil {
			s.safePoint.Store(response.GetReport().GetSafePoint())
		}
	})
}
