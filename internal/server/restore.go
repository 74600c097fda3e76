package server

import (
	"context"
	"net/http"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/server/apijson"
)

func startRestore(ctx context.Context, session *kvclient.Session, options kvclient.RestoreOptions) (kvclient.Restore, error) {
	if options.IsInPlace {
		if err := session.RequireFirstAttempt(ctx, "in_place"); err != nil {
			return kvclient.Restore{}, err
		}
	}
	return session.StartRestore(ctx, options)
}

func decodeStartRestore(in *input) operation {
	var body struct {
		URL          string                       `json:"url"`
		At           optionalField[hlc.Timestamp] `json:"at"`
		Tenant       optionalField[string]        `json:"tenant"`
		TenantID     optionalField[string]        `json:"tenant_id"`
		NewName      optionalField[string]        `json:"new_name"`
		IsInPlace    optionalField[bool]          `json:"in_place"`
		ClearsExpiry optionalField[bool]          `json:"clear_expiry"`
		IsVerifyOnly optionalField[bool]          `json:"verify_only"`
	}
	in.decodeBody(&body)
	if (body.Tenant.IsSet && body.Tenant.Value == "") || (body.NewName.IsSet && body.NewName.Value == "") {
		in.failf("request body: field tenant or new_name is empty; omit it to restore the whole cluster, or to keep the name")
	}
	options := kvclient.RestoreOptions{
		URL: body.URL, At: kvclient.OptionalTimestamp(body.At), Tenant: body.Tenant.Value, NewName: body.NewName.Value,
		IsInPlace: body.IsInPlace.Value, ClearsExpiry: body.ClearsExpiry.Value, IsVerifyOnly: body.IsVerifyOnly.Value,
	}
	if body.TenantID.IsSet {
		options.TenantID = keyspace.TenantID(in.parseID("field tenant_id", body.TenantID.Value))
	}
	return func(ctx context.Context, session *kvclient.Session) (response, error) {
		restore, err := startRestore(ctx, session, options)
		return response{status: http.StatusAccepted, document: apijson.NewRestore(restore)}, err
	}
}

func decodeGetRestore(in *input) operation {
	id := in.parseID("restore ID", in.variables.id)
	return func(ctx context.Context, session *kvclient.Session) (response, error) {
		restore, err := session.GetRestore(ctx, id)
		return response{timestamp: session.Timestamp(), document: apijson.NewRestore(restore)}, err
	}
}

func decodeCancelRestore(in *input) operation {
	id := in.parseID("restore ID", in.variables.id)
	return func(ctx context.Context, session *kvclient.Session) (response, error) {
		restore, err := session.CancelRestore(ctx, id)
		return response{document: apijson.NewRestore(restore)}, err
	}
}

func decodeListRestores(*input) operation {
	return func(ctx context.Context, session *kvclient.Session) (response, error) {
		restores, err := session.ListRestores(ctx)
		return response{timestamp: session.Timestamp(), document: apijson.NewRestoreList(restores)}, err
	}
}

func encodeRestore(restore kvclient.Restore) *pb.Restore {
	encoded := &pb.Restore{
		Id: restore.ID, Url: restore.URL, At: uint64(restore.At), Tenant: restore.Tenant, NewName: restore.NewName,
		InPlace: restore.IsInPlace, ClearExpiry: restore.ClearsExpiry, VerifyOnly: restore.IsVerifyOnly,
		State: restore.State, Phase: restore.Phase, CompletedTaskCount: uint32(restore.CompletedTaskCount), TaskCount: uint32(restore.TaskCount),
		RecordCount: restore.RecordCount, ByteCount: restore.ByteCount, RestoredTenantId: uint64(restore.TenantID),
		StartedAt: uint64(restore.StartedAt), FinishedAt: uint64(restore.FinishedAt), Warning: restore.Warning,
	}
	if restore.Err != nil {
		code, message := describeError(restore.Err)
		encoded.FailureCode, encoded.FailureMessage = code.Name(), message
	}
	return encoded
}

func (s *grpcService) StartRestore(ctx context.Context, request *pb.StartRestoreRequest) (*pb.Restore, error) {
	ctx = withAttempt(ctx, request.FirstAttempt, request.IdempotencyKey)
	return serveCall(ctx, s, 0, func(ctx context.Context, session *kvclient.Session) (*pb.Restore, error) {
		restore, err := startRestore(ctx, session, kvclient.RestoreOptions{
			URL: request.Url, At: decodeOptionalTimestamp(request.At), Tenant: request.Tenant, TenantID: keyspace.TenantID(request.TenantId), NewName: request.NewName,
			IsInPlace: request.InPlace, ClearsExpiry: request.ClearExpiry, IsVerifyOnly: request.VerifyOnly,
		})
		return encodeRestore(restore), err
	})
}

func (s *grpcService) GetRestore(ctx context.Context, request *pb.GetRestoreRequest) (*pb.Restore, error) {
	return serveCall(ctx, s, 0, func(ctx context.Context, session *kvclient.Session) (*pb.Restore, error) {
		restore, err := session.GetRestore(ctx, request.Id)
		return encodeRestore(restore), err
	})
}

func (s *grpcService) CancelRestore(ctx context.Context, request *pb.CancelRestoreRequest) (*pb.Restore, error) {
	return serveCall(ctx, s, 0, func(ctx context.Context, session *kvclient.Session) (*pb.Restore, error) {
		restore, err := session.CancelRestore(ctx, request.Id)
		return encodeRestore(restore), err
	})
}

func (s *grpcService) ListRestores(ctx context.Context, _ *pb.ListRestoresRequest) (*pb.ListRestoresResponse, error) {
	return serveCall(ctx, s, 0, func(ctx context.Context, session *kvclient.Session) (*pb.ListRestoresResponse, error) {
		restores, err := session.ListRestores(ctx)
		response := &pb.ListRestoresResponse{}
		for _, restore := range restores {
			response.Restores = append(response.Restores, encodeRestore(restore))
		}
		return response, err
	})
}
