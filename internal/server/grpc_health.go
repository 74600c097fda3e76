package server

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/internal/security/clientauth"
)

const healthPollInterval = 250 * time.Millisecond

// healthService reports the node's readiness, for the whole server ("") and for the public API.
type healthService struct {
	healthpb.UnimplementedHealthServer
	checkReady func() error
	closing    <-chan struct{}
}

func (s *healthService) getStatus(service string) healthpb.HealthCheckResponse_ServingStatus {
	switch {
	case service != "" && service != pb.Driftproof_ServiceDesc.ServiceName:
		return healthpb.HealthCheckResponse_SERVICE_UNKNOWN
	case s.checkReady() != nil:
		return healthpb.HealthCheckResponse_NOT_SERVING
	}
	return healthpb.HealthCheckResponse_SERVING
}

func (s *healthService) Check(_ context.Context, request *healthpb.HealthCheckRequest) (*healthpb.HealthCheckResponse, error) {
	current := s.getStatus(request.Service)
	if current == healthpb.HealthCheckResponse_SERVICE_UNKNOWN {
		return nil, status.Error(codes.NotFound, clientauth.RedactSecrets(fmt.Sprintf("unknown service %.64q", request.Service)))
	}
	return &healthpb.HealthCheckResponse{Status: current}, nil
}

func (s *healthService) List(context.Context, *healthpb.HealthListRequest) (*healthpb.HealthListResponse, error) {
	current := &healthpb.HealthCheckResponse{Status: s.getStatus("")}
	return &healthpb.HealthListResponse{
		Statuses: map[string]*healthpb.HealthCheckResponse{"": current, pb.Driftproof_ServiceDesc.ServiceName: current},
	}, nil
}

func (s *healthService) Watch(request *healthpb.HealthCheckRequest, stream healthpb.Health_WatchServer) error {
	ticker := time.NewTicker(healthPollInterval)
	defer ticker.Stop()
	for sent := healthpb.HealthCheckResponse_UNKNOWN; ; {
		if current := s.getStatus(request.Service); current != sent {
			if err := stream.Send(&healthpb.HealthCheckResponse{Status: current}); err != nil {
				return err
			}
			sent = current
		}
		select {
		case <-ticker.C:
		case <-s.closing:
			return status.Error(codes.Unavailable, "the node is stopping")
		case <-stream.Context().Done():
			return status.FromContextError(stream.Context().Err()).Err()
		}
	}
}
