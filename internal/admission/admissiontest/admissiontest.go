// Package admissiontest fills and checks accounts for tests.
package admissiontest

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/admission"
)

// FillShare gives owner half of queue, which is all that it can get, until release.
func FillShare(t testing.TB, queue *admission.Queue, owner admission.Owner) (release func()) {
	memory := queue.NewReservation(owner, nil)
	require.NoError(t, memory.Acquire(t.Context(), nil, math.MaxInt64, time.Minute))
	return memory.Release
}

// FillQueue gives all of queue to two owners of its own, until release.
func FillQueue(t testing.TB, queue *admission.Queue) (release func()) {
	first, second := FillShare(t, queue, admission.Owner{TenantName: "first holder"}), FillShare(t, queue, admission.Owner{TenantName: "second holder"})
	return func() {
		first()
		second()
	}
}

// RequireReleased waits until account has no reservation.
func RequireReleased(t testing.TB, account *admission.Account) {
	require.Eventually(t, func() bool { return account.GetHeldBytes() == 0 }, 20*time.Second, time.Millisecond, "some memory is still held")
}
