package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/driftproof/driftproof/internal/cluster/membership"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// initResponseMargin is the most time that Init reserves for telling its caller why it timed out.
	initResponseMargin = 500 * time.Millisecond
	probeTimeout       = time.Second
	probeInterval      = 50 * time.Millisecond
)

// membershipServer serves a Member over gRPC.
type membershipServer struct {
	wire.UnimplementedMembershipServer
	membership *membership.Manager
}

func (s membershipServer) Exchange(_ context.Context, request *wire.Announcement) (*wire.Announcement, error) {
	response, err := s.membership.HandleExchange(request)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	return response, nil
}

func (s membershipServer) Init(ctx context.Context, request *wire.InitRequest) (*wire.InitResponse, error) {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline.Add(-min(initResponseMargin, time.Until(deadline)/4)))
		defer cancel()
	}
	plan, err := s.membership.Init(ctx, request)
	if err != nil {
		refusal := wire.ErrorResponse(err)
		return &wire.InitResponse{Code: refusal.Code, Message: refusal.Message}, nil
	}
	return &wire.InitResponse{ClusterId: plan.ClusterId, Nodes: plan.Nodes, ShardCount: uint32(len(plan.Shards) - 1)}, nil
}

// exchanger implements membership.Exchanger. Exchanges are rare, so each has a connection of its own.
type exchanger struct{ dialOptions []grpc.DialOption }

func (e exchanger) Exchange(ctx context.Context, address string, request *wire.Announcement) (*wire.Announcement, error) {
	connection, err := createConnection(address, e.dialOptions)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	response, err := wire.NewMembershipClient(connection).Exchange(ctx, request)
	if status.Code(err) == codes.InvalidArgument {
		return nil, wire.InvalidArgumentf("%s", status.Convert(err).Message())
	}
	return response, err
}

func createConnection(address string, options []grpc.DialOption) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+address, slices.Concat([]grpc.DialOption{
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(wire.Codec{}), grpc.MaxCallRecvMsgSize(wire.MaxMessageBytes)),
	}, options)...)
}

// InitCluster waits until one of addresses answers, and asks that node to create the cluster.
func InitCluster(ctx context.Context, addresses []string, request *wire.InitRequest, options ...grpc.DialOption) (*wire.InitResponse, error) {
	connection, err := connectToAny(ctx, addresses, options)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	response, err := wire.NewMembershipClient(connection).Init(ctx, request)
	if status.Code(err) == codes.PermissionDenied {
		return nil, errors.New(status.Convert(err).Message())
	}
	if err != nil {
		return nil, fmt.Errorf("init did not finish, and 'driftproof cluster status' shows whether the cluster exists: %w", err)
	}
	if response.Code != wire.Code_CODE_OK {
		return nil, &wire.Error{Code: response.Code, Message: response.Message}
	}
	return response, nil
}

func connectToAny(ctx context.Context, addresses []string, options []grpc.DialOption) (*grpc.ClientConn, error) {
	for attempt := 0; ; attempt++ {
		connection, err := createConnection(addresses[attempt%len(addresses)], options)
		if err != nil {
			return nil, err
		}
		probeContext, cancel := context.WithTimeout(ctx, probeTimeout)
		_, err = grpc_health_v1.NewHealthClient(connection).Check(probeContext, &grpc_health_v1.HealthCheckRequest{})
		cancel()
		if err == nil {
			return connection, nil
		}
		_ = connection.Close()
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("no node answered at %v: %s", addresses, status.Convert(err).Message())
		case <-time.After(probeInterval):
		}
	}
}
