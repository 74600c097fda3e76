package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

func TestAdmissionAbsorbsABurstThenShedsOnlyHeavyTenants(t *testing.T) {
	s := &Store{workers: make([]*worker, 1)}
	heavy, light := &wire.Request{Operation: wire.Operation_OPERATION_PUT, TenantId: 1}, &wire.Request{Operation: wire.Operation_OPERATION_PUT, TenantId: 2}
	now := time.Second
	for range 2 * standingQueueLimit {
		require.Nil(t, s.admit(heavy, now))
	}
	now += burstTimeout + 1
	require.Equal(t, wire.Code_CODE_OVERLOADED, s.admit(heavy, now).GetCode())
	require.Nil(t, s.admit(light, now))
	require.Nil(t, s.admit(&wire.Request{Operation: wire.Operation_OPERATION_PUT}, now), "the catalog is exempt")
	for range standingQueueLimit + 10 {
		s.admission.release(heavy)
	}
	require.Nil(t, s.admit(heavy, now))
}

func TestAdmissionBoundsBytesAtOnce(t *testing.T) {
	s := &Store{workers: make([]*worker, 1), config: Config{AdmissionBytes: 1 << 20}}
	request := &wire.Request{Operation: wire.Operation_OPERATION_PUT, TenantId: 1, Value: make([]byte, 600<<10)}
	require.Nil(t, s.admit(request, time.Second))
	require.Equal(t, wire.Code_CODE_OVERLOADED, s.admit(request, time.Second).GetCode())
}
