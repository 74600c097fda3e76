package wire

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTimeoutIsBounded(t *testing.T) {
	require.Equal(t, MaxAttemptTimeout, (&Request{TimeoutMs: math.MaxUint32}).GetTimeout())
}
