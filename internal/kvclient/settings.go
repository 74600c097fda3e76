package kvclient

import (
	"context"

	"github.com/driftproof/driftproof/internal/wire"
)

// GetSettings returns the retention and the tenants' rate limits.
func (s *Session) GetSettings(ctx context.Context) (*wire.Settings, error) {
	response, err := s.readSettings(ctx)
	return response.GetSettings(), err
}

func (s *Session) readSettings(ctx context.Context) (*wire.ControlResponse, error) {
	return s.callController(ctx, &wire.ControlRequest{Operation: &wire.ControlRequest_GetSettings{GetSettings: &wire.GetSettingsRequest{}}})
}

// ChangeSettings commits one change. Each node learns it with its next report.
func (s *Session) ChangeSettings(ctx context.Context, change *wire.ChangeSettingsRequest) error {
	_, err := s.changeCatalog(ctx, &wire.ControlRequest{Operation: &wire.ControlRequest_ChangeSettings{ChangeSettings: change}})
	return err
}

// GetStatusWithHistory is Status with the traffic and the events of the last seconds.
func (s *Session) GetStatusWithHistory(ctx context.Context, seconds uint32) (*wire.ClusterStatus, error) {
	return s.getStatus(ctx, &wire.GetStatusRequest{IncludeHistory: true, HistorySeconds: seconds})
}
