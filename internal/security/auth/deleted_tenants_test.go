package auth

import (
	"context"
	"encoding/binary"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestTokenOfADeletedTenantIsRevokedOnceNothingIsReadable(t *testing.T) {
	const tenantID = 7
	// Each time is in minutes. The token is created at 0, and the tenant is deleted at 2.
	type testCase struct {
		safePoint, clusterHold, tenantHold time.Duration
		successorID                        keyspace.TenantID
		isRevoked                          bool
	}
	for name, test := range map[string]testCase{
		"deleted":                         {safePoint: 3, isRevoked: true},
		"created again":                   {safePoint: 3, successorID: tenantID + 1, isRevoked: true},
		"snapshot after the deletion":     {safePoint: 4, clusterHold: 3, isRevoked: true},
		"snapshot before the creation":    {safePoint: 3, clusterHold: -2, isRevoked: true},
		"within the retention":            {safePoint: 1},
		"created within the retention":    {safePoint: -2},
		"snapshot of the cluster":         {safePoint: 3, clusterHold: 1},
		"snapshot of the tenant":          {safePoint: 3, tenantHold: 1},
		"missing only from the index now": {safePoint: 3, successorID: tenantID},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				startedAt, catalog := time.Now(), &memoryCatalog{}
				getTimestamp := func(minutes time.Duration) uint64 { return uint64(hlc.FromTime(startedAt.Add(minutes * time.Minute))) }
				safePoint := &wire.SafePoint{Timestamp: getTimestamp(test.safePoint)}
				for id, minutes := range map[uint64]time.Duration{0: test.clusterHold, tenantID: test.tenantHold} {
					if minutes != 0 {
						safePoint.ExactHolds = append(safePoint.ExactHolds, &wire.Hold{TenantId: id, Timestamp: getTimestamp(minutes)})
					}
				}
				config := newMemoryNetwork(catalog, 1).nodes[0].makeConfig()
				config.VersionGate = makeVersionGate(clusterversion.Guarded)
				config.Send = func(ctx context.Context, request *wire.Request) *wire.Response {
					switch key := string(request.Key); {
					case key == keyspace.SafePointKey:
						return &wire.Response{Items: []*wire.Item{{Value: wire.Marshal(safePoint)}}}
					case key == keyspace.TenantIndexPrefix && getTimestamp(-1) <= request.At && request.At < getTimestamp(2):
						return &wire.Response{Items: []*wire.Item{{Key: binary.BigEndian.AppendUint64([]byte(key), tenantID)}}}
					}
					return catalog.send(ctx, request)
				}
				config.ResolveTenant = func(_ context.Context, name string) (kvclient.TenantInfo, error) {
					switch {
					case time.Since(startedAt) < 2*time.Minute:
						return kvclient.TenantInfo{ID: tenantID, Name: name}, nil
					case test.successorID != 0:
						return kvclient.TenantInfo{ID: test.successorID, Name: name}, nil
					}
					return kvclient.TenantInfo{}, wire.Errorf(wire.Code_CODE_TENANT_NOT_FOUND, "no tenant has the name %q", name)
				}
				a := NewAuthenticator(config)
				_, creation := newCreation()
				creation.Token = &wire.Token{Role: wire.TokenRole_TOKEN_ROLE_READ_WRITE, Tenant: &wire.Tenant{Name: "acme"}}
				created, err := a.createToken(t.Context(), creation)
				require.NoError(t, err)
				ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
				defer cancel()
				a.runCheckpoints(ctx)
				require.Equal(t, test.isRevoked, created.isRevoked())
			})
		})
	}
}
