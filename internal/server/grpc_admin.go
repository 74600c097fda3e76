package server

import (
	"context"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/server/apijson"
	"github.com/driftproof/driftproof/internal/wire"
)

func encodeTenant(info kvclient.TenantInfo) *pb.Tenant {
	delimiter, depth := wire.FormatGroupRule(info.ID.GroupRule())
	return &pb.Tenant{
		Name: info.Name, Id: uint64(info.ID), CreatedAt: uint64(info.CreatedAt), Deleting: info.IsDeleting, GroupDelimiter: delimiter, GroupDepth: uint32(depth),
	}
}

func (s *grpcService) CreateTenant(ctx context.Context, request *pb.CreateTenantRequest) (*pb.Tenant, error) {
	ctx = withAttempt(ctx, request.FirstAttempt, request.IdempotencyKey)
	return serveCall(ctx, s, request.After, func(ctx context.Context, session *kvclient.Session) (*pb.Tenant, error) {
		info, err := session.CreateGroupedTenant(ctx, request.Name, request.GroupDelimiter, int64(request.GroupDepth))
		return encodeTenant(info), err
	})
}

func (s *grpcService) GetTenant(ctx context.Context, request *pb.GetTenantRequest) (*pb.Tenant, error) {
	return serveCall(ctx, s, request.After, func(ctx context.Context, session *kvclient.Session) (*pb.Tenant, error) {
		info, err := getTenant(ctx, session, request.Name, keyspace.TenantID(request.Id))
		return encodeTenant(info), err
	})
}

func (s *grpcService) ListTenants(ctx context.Context, request *pb.ListTenantsRequest) (*pb.ListTenantsResponse, error) {
	return serveCall(ctx, s, 0, func(ctx context.Context, session *kvclient.Session) (*pb.ListTenantsResponse, error) {
		tenants, err := session.ListTenantsAt(ctx, decodeOptionalTimestamp(request.At))
		response := &pb.ListTenantsResponse{}
		for _, info := range tenants {
			response.Tenants = append(response.Tenants, encodeTenant(info))
		}
		return response, err
	})
}

func (s *grpcService) DeleteTenant(ctx context.Context, request *pb.DeleteTenantRequest) (*pb.DeleteTenantResponse, error) {
	ctx = withAttempt(ctx, nil, request.IdempotencyKey)
	return serveCall(ctx, s, request.After, func(ctx context.Context, session *kvclient.Session) (*pb.DeleteTenantResponse, error) {
		deletedAt, err := session.DeleteTenant(ctx, request.Name, keyspace.TenantID(request.Id))
		return &pb.DeleteTenantResponse{DeletedAt: uint64(deletedAt)}, err
	})
}

func openSnapshotScope(session *kvclient.Session, request tenantRequest) snapshotScope {
	return selectSnapshotScope(session, request.GetTenant(), keyspace.TenantID(request.GetTenantId()))
}

func encodeSnapshot(snapshot kvclient.Snapshot) *pb.Snapshot {
	return &pb.Snapshot{
		Id: snapshot.ID, Timestamp: uint64(snapshot.Timestamp), ExpiresAt: uint64(snapshot.ExpiresAt), TenantId: uint64(snapshot.TenantID),
		Exact: snapshot.IsExact,
	}
}

func (s *grpcService) CreateSnapshot(ctx context.Context, request *pb.CreateSnapshotRequest) (*pb.Snapshot, error) {
	return serveCall(ctx, s, request.After, func(ctx context.Context, session *kvclient.Session) (*pb.Snapshot, error) {
		snapshot, err := createSnapshot(ctx, openSnapshotScope(session, request), request.Ttl, decodeOptionalTimestamp(request.At), request.Exact)
		return encodeSnapshot(snapshot), err
	})
}

func (s *grpcService) DeleteSnapshot(ctx context.Context, request *pb.DeleteSnapshotRequest) (*pb.DeleteSnapshotResponse, error) {
	return serveCall(ctx, s, 0, func(ctx context.Context, session *kvclient.Session) (*pb.DeleteSnapshotResponse, error) {
		return &pb.DeleteSnapshotResponse{}, openSnapshotScope(session, request).DeleteSnapshot(ctx, request.Id)
	})
}

func (s *grpcService) ListSnapshots(ctx context.Context, request *pb.ListSnapshotsRequest) (*pb.ListSnapshotsResponse, error) {
	return serveCall(ctx, s, 0, func(ctx context.Context, session *kvclient.Session) (*pb.ListSnapshotsResponse, error) {
		snapshots, err := openSnapshotScope(session, request).ListSnapshots(ctx)
		response := &pb.ListSnapshotsResponse{}
		for _, snapshot := range snapshots {
			response.Snapshots = append(response.Snapshots, encodeSnapshot(snapshot))
		}
		return response, err
	})
}

func (s *grpcService) GetWatermark(ctx context.Context, request *pb.GetWatermarkRequest) (*pb.GetWatermarkResponse, error) {
	return serveCall(ctx, s, 0, func(ctx context.Context, session *kvclient.Session) (*pb.GetWatermarkResponse, error) {
		watermark, err := openTenant(session, request).Watermark(ctx)
		return &pb.GetWatermarkResponse{Watermark: uint64(watermark.Watermark), SafePoint: uint64(watermark.SafePoint)}, err
	})
}

func (s *grpcService) Locate(ctx context.Context, request *pb.LocateRequest) (*pb.LocateResponse, error) {
	return serveCall(ctx, s, 0, func(ctx context.Context, session *kvclient.Session) (*pb.LocateResponse, error) {
		location, err := openTenant(session, request).Locate(ctx, request.Key)
		return &pb.LocateResponse{ShardId: uint64(location.ShardID), Leader: location.Leader, Replicas: location.Replicas}, err
	})
}

func (s *grpcService) GetStatus(ctx context.Context, _ *pb.GetStatusRequest) (*pb.GetStatusResponse, error) {
	return serveCall(ctx, s, 0, func(ctx context.Context, session *kvclient.Session) (*pb.GetStatusResponse, error) {
		status, err := session.Status(ctx)
		response := &pb.GetStatusResponse{
			ClusterId:                 status.GetClusterId(),
			ClusterVersion:            status.GetClusterVersion().GetActive(),
			RequiredClusterVersion:    status.GetClusterVersion().GetRequired(),
			ShardCount:                uint32(status.GetShardCount()),
			UnavailableShardCount:     uint32(status.GetUnavailableShardCount()),
			UnderReplicatedShardCount: uint32(status.GetUnderReplicatedShardCount()),
			SafePoint:                 status.GetSafePoint(),
		}
		response.CatalogUnavailable, response.BalancingPaused = status.GetCatalogUnavailable(), status.GetBalancingPaused()
		response.Backup, _ = encodeBackupStatus(kvclient.DecodeBackupStatus(status.GetBackup()), nil)
		health := status.GetHealth()
		response.Health, response.HealthSummary, response.Warnings = health.GetState().FormatName(), health.GetSummary(), health.GetWarnings()
		for _, wait := range status.GetRecoveryWaits() {
			response.RecoveryWaits = append(response.RecoveryWaits, &pb.RecoveryWait{
				NodeId: wait.NodeId, Address: wait.Address, ShardIds: wait.ShardIds, Remedy: wait.Remedy, Command: wait.Command,
			})
		}
		for _, report := range status.GetNodes() {
			node, disk := report.GetNode(), report.GetHealth().GetDisk()
			response.Nodes = append(response.Nodes, &pb.Node{
				Id: node.GetId(), Address: node.GetAddress(), HttpAddress: node.GetHttpAddress(), Zone: node.GetZone(),
				Live: report.Live, ClockOffsetMs: report.ClockOffsetMs, ClockHealthy: report.ClockHealthy,
				ReplicaCount: uint32(report.ReplicaCount), LeaderCount: uint32(report.LeaderCount), Retired: report.Retired,
				Mode: apijson.FormatNodeMode(report.Mode), BuildName: node.GetBuild().GetName(),
				MinimumClusterVersion: node.GetBuild().GetMinimumVersion(), MaximumClusterVersion: node.GetBuild().GetMaximumVersion(),
				DiskAvailableBytes: disk.GetAvailableBytes(), DiskTotalBytes: disk.GetTotalBytes(),
			})
		}
		return response, err
	})
}
