package server

import (
	"cmp"
	"context"
	"time"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/server/apijson"
	"github.com/driftproof/driftproof/internal/wire"
)

// parseOptionalDuration leaves target unchanged if text is nil.
func parseOptionalDuration(name string, text *string, target *time.Duration) (err error) {
	if text == nil {
		return nil
	}
	if *target, err = time.ParseDuration(*text); err != nil || *target <= 0 {
		return wire.InvalidArgumentf("%s is %.64q, expected a positive duration such as 50ms, 5s or 1h", name, *text)
	}
	return nil
}

func startBackup(ctx context.Context, session *kvclient.Session, config kvclient.BackupConfig, flushInterval, keep, maxLag *string) (kvclient.BackupStatus, error) {
	if err := cmp.Or(parseOptionalDuration("flush_interval", flushInterval, &config.FlushInterval), parseOptionalDuration("keep", keep, &config.Keep),
		parseOptionalDuration("max_lag", maxLag, &config.MaxLag)); err != nil {
		return kvclient.BackupStatus{}, err
	}
	if config.DeletesOldVersions {
		if err := session.RequireFirstAttempt(ctx, "delete_old_versions"); err != nil {
			return kvclient.BackupStatus{}, err
		}
	}
	return session.StartBackup(ctx, config)
}

func stopBackup(ctx context.Context, session *kvclient.Session) (kvclient.BackupStatus, error) {
	if err := session.RequireFirstAttempt(ctx, "stopping the backup"); err != nil {
		return kvclient.BackupStatus{}, err
	}
	return session.StopBackup(ctx)
}

func makeBackupResponse(status kvclient.BackupStatus, err error) (response, error) {
	return response{document: apijson.NewBackupStatus(status)}, err
}

func decodeStartBackup(in *input) operation {
	var body struct {
		URL                string                `json:"url"`
		FlushInterval      optionalField[string] `json:"flush_interval"`
		Keep               optionalField[string] `json:"keep"`
		MaxLag             optionalField[string] `json:"max_lag"`
		DeletesOldVersions optionalField[bool]   `json:"delete_old_versions"`
	}
	in.decodeBody(&body)
	config := kvclient.BackupConfig{URL: body.URL, DeletesOldVersions: body.DeletesOldVersions.Value}
	return func(ctx context.Context, session *kvclient.Session) (response, error) {
		return makeBackupResponse(startBackup(ctx, session, config, body.FlushInterval.getPointer(), body.Keep.getPointer(), body.MaxLag.getPointer()))
	}
}

func decodeGetBackup(*input) operation {
	return func(ctx context.Context, session *kvclient.Session) (response, error) {
		return makeBackupResponse(session.GetBackupStatus(ctx))
	}
}

func decodeStopBackup(*input) operation {
	return func(ctx context.Context, session *kvclient.Session) (response, error) {
		return makeBackupResponse(stopBackup(ctx, session))
	}
}

func encodeBackupStatus(status kvclient.BackupStatus, err error) (*pb.BackupStatus, error) {
	document := apijson.NewBackupStatus(status)
	encoded := &pb.BackupStatus{
		State: document.State, RestorableFrom: uint64(document.From), RestorableUntil: uint64(document.Until), Lag: document.Lag,
		Url: document.URL, FlushInterval: document.FlushInterval, Keep: document.Keep, MaxLag: document.MaxLag, Error: document.Error,
	}
	for _, window := range status.EarlierWindows {
		encoded.EarlierWindows = append(encoded.EarlierWindows, &pb.BackupWindow{RestorableFrom: uint64(window.From), RestorableUntil: uint64(window.Until)})
	}
	return encoded, err
}

func (s *grpcService) StartBackup(ctx context.Context, request *pb.StartBackupRequest) (*pb.BackupStatus, error) {
	ctx = withAttempt(ctx, request.FirstAttempt, request.IdempotencyKey)
	return serveCall(ctx, s, 0, func(ctx context.Context, session *kvclient.Session) (*pb.BackupStatus, error) {
		config := kvclient.BackupConfig{URL: request.Url, DeletesOldVersions: request.DeleteOldVersions}
		return encodeBackupStatus(startBackup(ctx, session, config, request.FlushInterval, request.Keep, request.MaxLag))
	})
}

func (s *grpcService) GetBackupStatus(ctx context.Context, _ *pb.GetBackupStatusRequest) (*pb.BackupStatus, error) {
	return serveCall(ctx, s, 0, func(ctx context.Context, session *kvclient.Session) (*pb.BackupStatus, error) {
		return encodeBackupStatus(session.GetBackupStatus(ctx))
	})
}

func (s *grpcService) StopBackup(ctx context.Context, request *pb.StopBackupRequest) (*pb.BackupStatus, error) {
	ctx = withAttempt(ctx, request.FirstAttempt, request.IdempotencyKey)
	return serveCall(ctx, s, 0, func(ctx context.Context, session *kvclient.Session) (*pb.BackupStatus, error) {
		return encodeBackupStatus(stopBackup(ctx, session))
	})
}
