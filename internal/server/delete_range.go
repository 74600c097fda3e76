package server

import (
	"cmp"
	"context"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/server/apijson"
	"github.com/driftproof/driftproof/internal/wire"
)

// refuseEmptyBound keeps an unset variable from widening a deletion. Both APIs distinguish nil from an empty bound.
func refuseEmptyBound(name string, bound []byte) error {
	if bound != nil && len(bound) == 0 {
		return wire.InvalidArgumentf("%s is empty; give it a value or omit it", name)
	}
	return nil
}

func deleteRange(ctx context.Context, tenant *kvclient.Tenant, query kvclient.DeleteRangeQuery) (kvclient.DeletionPage, error) {
	if err := cmp.Or(refuseEmptyBound("prefix", query.Prefix), refuseEmptyBound("start", query.Start), refuseEmptyBound("end", query.End)); err != nil {
		return kvclient.DeletionPage{}, err
	}
	query.MayBeDelayed = true
	return tenant.DeleteRangePage(ctx, query)
}

func (s *grpcService) DeleteRange(ctx context.Context, request *pb.DeleteRangeRequest) (*pb.DeleteRangeResponse, error) {
	return serveCall(ctx, s, request.After, func(ctx context.Context, session *kvclient.Session) (*pb.DeleteRangeResponse, error) {
		page, err := deleteRange(ctx, openTenant(session, request), kvclient.DeleteRangeQuery{
			Prefix: request.Prefix, Start: request.Start, End: request.End, At: decodeOptionalTimestamp(request.At), PageToken: request.PageToken,
		})
		return &pb.DeleteRangeResponse{
			Timestamp: uint64(page.Timestamp), DeletedCount: uint64(page.DeletedCount), NextPageToken: page.NextPageToken, SessionTimestamp: uint64(session.Timestamp()),
		}, err
	})
}

func decodeDeleteRange(in *input) operation {
	var body struct {
		Prefix    []byte                       `json:"prefix"`
		Start     []byte                       `json:"start"`
		End       []byte                       `json:"end"`
		At        optionalField[hlc.Timestamp] `json:"at"`
		PageToken string                       `json:"page_token"`
	}
	in.decodeBody(&body)
	query := kvclient.DeleteRangeQuery{Prefix: body.Prefix, Start: body.Start, End: body.End, At: kvclient.OptionalTimestamp(body.At), PageToken: body.PageToken}
	return in.bindTenant(func(ctx context.Context, tenant *kvclient.Tenant) (response, error) {
		page, err := deleteRange(ctx, tenant, query)
		return response{timestamp: tenant.GetSessionTimestamp(), document: apijson.Deletion(page)}, err
	})
}
