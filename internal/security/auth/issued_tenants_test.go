package auth

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

var groupedTenantID = keyspace.MakeTenantID(2, keyspace.GroupRule{Delimiter: '/', Depth: 1})

// rootFixture is an admin token's stream, and a catalog that has only its root and the record of groupedTenantID.
type rootFixture struct {
	principal                       *Principal
	submit                          func([]*wire.Request, func(*wire.Response))
	leaderSequence, appliedSequence atomic.Uint64
	readCount                       atomic.Int64
	isRestoring                     atomic.Bool
}

// runWithRoot runs test with a catalog whose leader's responses take responseDelay.
func runWithRoot(t *testing.T, responseDelay time.Duration, test func(*testing.T, *rootFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &rootFixture{principal: newTokenPrincipal(wire.TokenRole_TOKEN_ROLE_ADMIN)}
		a := NewAuthenticator(Config{
			CheckReady: func() error { return nil },
			Send: func(ctx context.Context, request *wire.Request) *wire.Response {
				if request.Operation == wire.Operation_OPERATION_SCAN {
					return &wire.Response{Items: []*wire.Item{{Value: wire.Marshal(&wire.Tenant{Id: uint64(groupedTenantID)})}}}
				}
				f.readCount.Add(1)
				root := wire.Marshal(&wire.CatalogRoot{LastTenantId: f.leaderSequence.Load(), Restore: &wire.RestoreState{IsComplete: !f.isRestoring.Load()}})
				if !sleep(ctx, responseDelay, nil) {
					return wire.Refusef(wire.Code_CODE_UNAVAILABLE, "no leader")
				}
				return &wire.Response{Value: root}
			},
			ScanApplied: func(context.Context, []byte, []byte) []*wire.Response {
				return []*wire.Response{{Items: []*wire.Item{{Value: wire.Marshal(&wire.CatalogRoot{LastTenantId: f.appliedSequence.Load()})}}}}
			},
		})
		go a.issuedTenants.pollMissingRules(t.Context())
		f.submit = a.GuardStream(t.Context(), f.principal, func(_ []*wire.Request, respond func(*wire.Response)) { respond(&wire.Response{}) })
		defer time.Sleep(time.Minute) // The reads in progress end.
		test(t, f)
	})
}

func (f *rootFixture) startPut(tenantID keyspace.TenantID) <-chan wire.Code {
	codes := make(chan wire.Code, 1)
	f.submit([]*wire.Request{{Operation: wire.Operation_OPERATION_PUT, TenantId: uint64(tenantID)}}, func(response *wire.Response) { codes <- response.Code })
	return codes
}

func TestIssuedTenantIDsNeedOneCatalogRead(t *testing.T) {
	runWithRoot(t, time.Millisecond, func(t *testing.T, f *rootFixture) {
		f.leaderSequence.Store(2)
		rule := keyspace.GroupRule{Delimiter: '/', Depth: 1}
		require.Equal(t, wire.Code_CODE_OK, <-f.startPut(1))
		require.Equal(t, wire.Code_CODE_OK, <-f.startPut(keyspace.MakeTenantID(2, rule)))
		require.EqualValues(t, 1, f.readCount.Load())
		require.Equal(t, wire.Code_CODE_TENANT_NOT_FOUND, <-f.startPut(keyspace.MakeTenantID(3, rule)))
	})
}

func TestGroupRulesAreCheckedAfterARestore(t *testing.T) {
	runWithRoot(t, time.Millisecond, func(t *testing.T, f *rootFixture) {
		f.leaderSequence.Store(2)
		f.isRestoring.Store(true)
		otherID := keyspace.MakeTenantID(1, groupedTenantID.GroupRule())
		require.Equal(t, wire.Code_CODE_OK, <-f.startPut(otherID), "a restore writes to IDs without a record")
		f.isRestoring.Store(false)
		time.Sleep(2 * refreshInterval)
		require.Equal(t, wire.Code_CODE_OK, <-f.startPut(1))
		require.Equal(t, wire.Code_CODE_OK, <-f.startPut(groupedTenantID))
		require.Equal(t, wire.Code_CODE_TENANT_NOT_FOUND, <-f.startPut(otherID))
		require.Equal(t, wire.Code_CODE_TENANT_NOT_FOUND, <-f.startPut(2))
	})
}

func TestTenantCreatedDuringALookupIsNotRefused(t *testing.T) {
	runWithRoot(t, time.Millisecond, func(t *testing.T, f *rootFixture) {
		f.startPut(2)
		synctest.Wait()
		f.leaderSequence.Store(1)
		require.Equal(t, wire.Code_CODE_OK, <-f.startPut(1))
	})
}

func TestTenantIDIsConfirmedWithoutTheCatalogLeader(t *testing.T) {
	runWithRoot(t, time.Hour, func(t *testing.T, f *rootFixture) {
		f.appliedSequence.Store(1)
		require.Equal(t, wire.Code_CODE_OK, <-f.startPut(1))
		require.Equal(t, wire.Code_CODE_UNAVAILABLE, <-f.startPut(2))
	})
}

func TestRevocationRefusesAWriteThatAwaitsItsTenantCheck(t *testing.T) {
	runWithRoot(t, time.Millisecond, func(t *testing.T, f *rootFixture) {
		f.leaderSequence.Store(1)
		codes := f.startPut(1)
		f.principal.revocationSequence.Store(2)
		require.Equal(t, wire.Code_CODE_UNAUTHENTICATED, <-codes)
	})
}

func TestSkippedTenantIDIsNotIssued(t *testing.T) {
	runWithRoot(t, time.Millisecond, func(t *testing.T, f *rootFixture) {
		f.leaderSequence.Store(wire.MinIDFloor + 10)
		require.Equal(t, wire.Code_CODE_OK, <-f.startPut(groupedTenantID), "the ID has a record")
		require.Equal(t, wire.Code_CODE_TENANT_NOT_FOUND, <-f.startPut(7))
		require.Equal(t, wire.Code_CODE_TENANT_NOT_FOUND, <-f.startPut(wire.MinIDFloor+5))
	})
}
