package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestRefusalOfATimestampNearTheClustersTimeIsUnavailable(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T) {
		issued := hlc.FromTime(time.Now())
		router, _ := newTestRouter(playScript(&wire.Response{Timestamp: uint64(issued)}, wire.Code_CODE_FUTURE_TIMESTAMP))
		require.NoError(t, router.Do(t.Context(), newRequest(wire.Operation_OPERATION_READ_TIMESTAMP, "k")).Err())
		for lead, expected := range map[time.Duration]wire.Code{
			0: wire.Code_CODE_UNAVAILABLE, time.Second: wire.Code_CODE_UNAVAILABLE, 3 * time.Second: wire.Code_CODE_FUTURE_TIMESTAMP,
		} {
			scan, write := newRequest(wire.Operation_OPERATION_SCAN, "k"), newRequest(put, "k")
			scan.At, write.After = uint64(issued.Add(lead)), uint64(issued.Add(lead))
			require.Equal(t, expected, router.Do(t.Context(), scan).Code, lead)
			require.Equal(t, expected, router.Do(t.Context(), write).Code, lead)
		}
	})
}

func TestTimeoutAfterARefusedEstimateIsUnavailable(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T) {
		router, _ := newTestRouter(playScript(&wire.Response{Timestamp: uint64(hlc.FromTime(time.Now()))}, wire.Code_CODE_FUTURE_TIMESTAMP, errRefused))
		require.NoError(t, router.Do(t.Context(), newRequest(put, "k")).Err())
		require.Equal(t, wire.Code_CODE_UNAVAILABLE, router.Do(t.Context(), newRequest(put, "k")).Code)
	})
}
