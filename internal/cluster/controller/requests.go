package controller

import (
	"context"
	"time"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/cluster/catalog"
	"github.com/driftproof/driftproof/internal/wire"
)

// statusPollInterval separates the checks for first reports while a status request waits.
const statusPollInterval = 20 * time.Millisecond

// handleRequest executes request. The response is meaningless if there is an error.
func (s *termState) handleRequest(ctx context.Context, request *wire.ControlRequest) (*wire.ControlResponse, error) {
	after := hlc.Timestamp(request.After)
	switch operation := request.Operation.(type) {
	case *wire.ControlRequest_ResolveTenant:
		tenant, readAt, err := s.catalog.ResolveTenant(ctx, operation.ResolveTenant.Name, hlc.Timestamp(operation.ResolveTenant.At), after)
		if tenant != nil && request.IsTenantToken {
			tenant.PredecessorDeletedAt = 0
		}
		return &wire.ControlResponse{Tenant: tenant, Timestamp: uint64(readAt)}, err
	case *wire.ControlRequest_ListTenants:
		page, err := s.catalog.ListTenants(ctx, operation.ListTenants.StartName, hlc.Timestamp(operation.ListTenants.At), after)
		return &wire.ControlResponse{Tenants: page.Tenants, ResumeName: page.ResumeName, Timestamp: uint64(page.Timestamp)}, err
	case *wire.ControlRequest_ListSnapshots:
		snapshots, readAt, err := s.catalog.ListSnapshots(ctx, decodeOrigin(request), keyspace.TenantID(operation.ListSnapshots.TenantId))
		return &wire.ControlResponse{Snapshots: snapshots, Timestamp: uint64(readAt)}, err
	case *wire.ControlRequest_GetSafePoint:
		return s.getSafePoint(ctx, keyspace.TenantID(operation.GetSafePoint.TenantId), after)
	case *wire.ControlRequest_GetStatus:
		s.awaitFirstReports(ctx)
		status, err := s.getStatus(ctx, operation.GetStatus)
		return &wire.ControlResponse{Status: status}, err
	case *wire.ControlRequest_GetTenantRate:
		return &wire.ControlResponse{TenantRate: s.tenants.GetRate(operation.GetTenantRate.GetTenantId())}, nil
	case *wire.ControlRequest_GetSettings:
		settings, err := s.readSettings(ctx)
		return &wire.ControlResponse{Settings: settings, StoredSizes: s.limits.listStoredSizes()}, err
	case *wire.ControlRequest_GetBackup:
		return &wire.ControlResponse{Backup: s.backup.GetStatus()}, s.checkLeadership(ctx)
	case *wire.ControlRequest_ListShards:
		s.awaitFirstReports(ctx)
		directory, loads := s.cluster.getDirectory(true, s.config.Runtime.Now())
		return operation.ListShards.SelectPage(directory, loads), s.checkLeadership(ctx)
	case *wire.ControlRequest_SplitShard:
		route, err := s.splitShard(ctx, operation.SplitShard)
		return &wire.ControlResponse{Directory: &wire.Directory{Routes: []*wire.Route{route}}}, err
	case *wire.ControlRequest_Join:
		return s.joinNode(ctx, operation.Join.Node)
	case *wire.ControlRequest_Report:
		report, err := s.applyReport(ctx, operation.Report)
		return &wire.ControlResponse{Report: report}, err
	case *wire.ControlRequest_Checkpoint:
		checkpoint, err := s.catalog.UpdateCheckpoint(ctx, operation.Checkpoint)
		return &wire.ControlResponse{Checkpoint: checkpoint}, err
	case *wire.ControlRequest_PrepareRebuild:
		prepared := operation.PrepareRebuild.CloneVT()
		return &wire.ControlResponse{RebuiltShards: prepared.Shards}, s.prepareRebuild(ctx, prepared)
	case *wire.ControlRequest_ReportBatch:
		return &wire.ControlResponse{ReportBatch: s.applyReportBatch(ctx, operation.ReportBatch)}, nil
	case *wire.ControlRequest_Upgrade:
		return &wire.ControlResponse{}, s.startUpgrade(ctx, clusterversion.Version(operation.Upgrade.GetVersion()))
	case *wire.ControlRequest_GetCatalogInfo:
		info, err := s.catalog.ReadInfo(ctx, hlc.Timestamp(operation.GetCatalogInfo.At))
		return &wire.ControlResponse{CatalogInfo: info}, err
	case *wire.ControlRequest_Restore:
		committedAt, err := s.catalog.Restore(ctx, after, operation.Restore)
		return &wire.ControlResponse{Timestamp: uint64(committedAt)}, err
	case *wire.ControlRequest_ListRestores:
		jobs, readAt, err := s.catalog.ListRestoreJobs(ctx, after)
		return &wire.ControlResponse{RestoreJobs: jobs, Timestamp: uint64(readAt)}, err
	case *wire.ControlRequest_CancelRestore:
		job, err := s.catalog.CancelRestoreJob(ctx, operation.CancelRestore.GetId())
		return &wire.ControlResponse{RestoreJobs: []*wire.RestoreJob{job}}, err
	case nil:
		return nil, wire.InvalidArgumentf("the control request has no operation that this node knows")
	default:
		response, err := s.handleChange(ctx, request)
		// The session's next change of the same subject must not precede this one (N5).
		if err == nil && request.FirstAttempt != 0 && response.Timestamp == 0 {
			response.Timestamp = uint64(s.catalog.GetHighWater())
		}
		return response, err
	}
}

// decodeOrigin leaves out the request ID.
func decodeOrigin(request *wire.ControlRequest) catalog.Origin {
	return catalog.Origin{
		After: hlc.Timestamp(max(request.After, request.FirstAttempt)), FirstAttempt: hlc.Timestamp(request.FirstAttempt),
		IsTenantToken: request.IsTenantToken, IsReadAllToken: request.IsReadAllToken,
	}
}

// handleChange executes the operations that are deduplicated by request ID.
func (s *termState) handleChange(ctx context.Context, request *wire.ControlRequest) (*wire.ControlResponse, error) {
	origin := decodeOrigin(request)
	if len(request.RequestId) != len(origin.Request) {
		return nil, wire.InvalidArgumentf("request_id has %d bytes; it must have %d", len(request.RequestId), len(origin.Request))
	}
	origin.Request = keyspace.RequestID(request.RequestId)
	switch operation := request.Operation.(type) {
	case *wire.ControlRequest_CreateTenant:
		creation := operation.CreateTenant
		tenant, err := s.catalog.CreateGroupedTenant(ctx, origin, creation.Name, creation.GroupDelimiter, creation.GroupDepth)
		return &wire.ControlResponse{Tenant: tenant, Timestamp: tenant.GetCreatedAt()}, err
	case *wire.ControlRequest_TenantReservation:
		tenant, err := s.catalog.ChangeReservation(ctx, origin, operation.TenantReservation)
		return &wire.ControlResponse{Tenant: tenant, Timestamp: tenant.GetCreatedAt()}, err
	case *wire.ControlRequest_StartRestore:
		job, err := s.startRestoreJob(ctx, origin, operation.StartRestore)
		return &wire.ControlResponse{RestoreJobs: []*wire.RestoreJob{job}}, err
	case *wire.ControlRequest_DeleteTenant:
		deletedAt, err := s.catalog.DeleteTenant(ctx, origin, keyspace.TenantID(operation.DeleteTenant.Id), operation.DeleteTenant.Name)
		return &wire.ControlResponse{Timestamp: uint64(deletedAt)}, err
	case *wire.ControlRequest_CreateSnapshot:
		snapshot, err := s.catalog.CreateSnapshot(ctx, origin, operation.CreateSnapshot)
		return &wire.ControlResponse{Snapshot: snapshot, Timestamp: snapshot.GetTimestamp()}, err
	case *wire.ControlRequest_DeleteSnapshot:
		deletedAt, err := s.catalog.DeleteSnapshot(ctx, origin, operation.DeleteSnapshot)
		return &wire.ControlResponse{Timestamp: uint64(deletedAt)}, err
	case *wire.ControlRequest_SetNodeMode:
		progress, err := s.setNodeMode(ctx, origin, operation.SetNodeMode)
		return &wire.ControlResponse{NodeProgress: progress}, err
	case *wire.ControlRequest_ChangeBackup:
		s.awaitFirstReports(ctx)
		status, err := s.backup.Change(ctx, origin, operation.ChangeBackup)
		return &wire.ControlResponse{Backup: status}, err
	case *wire.ControlRequest_ChangeSettings:
		err := s.catalog.ChangeSettings(ctx, origin, operation.ChangeSettings)
		if err == nil {
			_, _ = s.readSettings(ctx) // The change has committed, and refreshRecords repeats a failed read.
		}
		return &wire.ControlResponse{}, err
	default:
		return nil, wire.InvalidArgumentf("the control operation %T is not supported", operation)
	}
}

func (s *termState) getSafePoint(ctx context.Context, tenant keyspace.TenantID, after hlc.Timestamp) (*wire.ControlResponse, error) {
	safePoint, readAt, err := s.catalog.ReadSafePoint(ctx, after)
	response := &wire.ControlResponse{SafePoint: safePoint.GetTimestamp(), Timestamp: uint64(readAt)}
	if tenant != 0 {
		response.SafePoint = uint64(catalog.GetTenantSafePoint(safePoint, tenant))
	}
	return response, err
}

// awaitFirstReports gives the nodes time to find a new controller.
func (s *termState) awaitFirstReports(ctx context.Context) {
	runtime := s.config.Runtime
	for s.cluster.isAwaitingReports(runtime.Now()) {
		if runtime.Sleep(ctx, statusPollInterval) != nil {
			break
		}
	}
}

func (s *termState) joinNode(ctx context.Context, node *wire.Node) (*wire.ControlResponse, error) {
	if err := catalog.ValidateNode(node); err != nil {
		return nil, err
	}
	if err := s.checkGrowth(ctx, node); err != nil {
		return nil, err
	}
	// A repeat writes nothing, as in applyReport. Its transaction could follow that of a displaced node's return, and undo it.
	id := s.cluster.findJoinedID(node)
	if id == 0 {
		stored, err := s.registerNode(ctx, node)
		if err != nil {
			return nil, err
		}
		id = stored.Node.Id
		s.config.Logger.Info("a node joined", "node_id", id, "address", node.Address, "replaced_node_id", stored.ReplacedNodeId)
	}
	directory, _ := s.cluster.getDirectory(false, s.config.Runtime.Now())
	return &wire.ControlResponse{NodeId: id, Directory: directory, ClusterVersion: s.encodeClusterVersion()}, nil
}

func (s *termState) registerNode(ctx context.Context, node *wire.Node) (*wire.NodeRecord, error) {
	if err := s.cluster.claimAddress(node, s.config.Runtime.Now()); err != nil {
		return nil, err
	}
	stored, replaced, err := s.catalog.RegisterNode(ctx, node)
	if err != nil {
		return nil, err
	}
	if replaced != nil {
		s.cluster.mergeNode(replaced, s.config.Runtime.Now())
	}
	s.cluster.mergeNode(stored, s.config.Runtime.Now())
	if stored.Retired {
		return nil, describeRetiredNode(stored.Node)
	}
	return stored, nil
}

func (s *termState) applyReport(ctx context.Context, report *wire.NodeReport) (*wire.ReportResponse, error) {
	if report.Node.GetId() == 0 {
		return nil, wire.InvalidArgumentf("the report has no node ID")
	}
	if s.config.CheckAddress != nil {
		if err := s.config.CheckAddress(keyspace.NodeID(report.Node.Id), report.Node.Address); err != nil {
			return nil, err
		}
	}
	if !s.cluster.isRegistered(report.Node) {
		if _, err := s.registerNode(ctx, report.Node); err != nil {
			return nil, err
		}
	}
	if err := s.storeLostNodes(ctx, report); err != nil {
		return nil, err
	}
	now := s.config.Runtime.Now()
	response, err := s.cluster.applyReport(report, now)
	if err == nil {
		response.ClusterVersion = s.encodeClusterVersion()
		s.limits.answerReport(report, response, now)
		response.SafePointAgeNs = int64(s.config.Clock.Read().Monotonic) - s.advanceStartedAt.Load()
		response.TokenEntryCount = s.tokenLog.Load().getRecentCount(now)
	}
	return response, err
}
