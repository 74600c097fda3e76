package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

func TestTimeoutErrorNamesNoPartOfTheTimeout(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T) {
		router, _ := newTestRouter(func(string, *wire.Request) (*wire.Response, error) {
			return wire.Refusef(wire.Code_CODE_UNAVAILABLE, "busy"), nil
		})
		for expected, isNamed := range map[string]bool{"request timed out after 200ms: busy": true, "request timed out: busy": false} {
			ctx := withTimeout(t, 200*time.Millisecond)
			if isNamed {
				ctx = WithTimeoutName(ctx, 200*time.Millisecond)
			}
			time.Sleep(194 * time.Millisecond) // Earlier pages of the operation took this long.
			require.Equal(t, expected, router.Do(ctx, newRequest(wire.Operation_OPERATION_GET, "key")).Message)
		}
	})
}
