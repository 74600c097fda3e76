// Package admissiontest fills and checks accounts for tests.
package admissiontest

import (
	"math"
	"strconv"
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

// FillQueue gives all of queue and its reserve to owners of its own, until release.
func FillQueue(t testing.TB, queue *admission.Queue) (release func()) {
	first, second := FillShare(t, queue, admission.Owner{TenantName: "first holder"}), FillShare(t, queue, admission.Owner{TenantName: "second holder"})
	releaseReserve := FillReserve(t, queue)
	return func() {
		first()
		second()
		releaseReserve()
	}
}

// FillReserve gives the reserve of a full queue to owners of its own, until release.
func FillReserve(t testing.TB, queue *admission.Queue) (release func()) {
	var releases []func()
	for byteCount := queue.GetReserveCapacity() / 2; byteCount > 0; byteCount /= 2 {
		memory := queue.NewReservation(admission.Owner{TenantName: "holder of " + strconv.FormatInt(byteCount, 10)}, nil)
		require.True(t, memory.TryResize(byteCount))
		releases = append(releases, memory.Release)
	}
	return func() {
		for _, release := range releases {
			release()
		}
	}
}

// RequireReleased waits until account has no reservation.
func RequireReleased(t testing.TB, account *admission.Account) {
	require.Eventually(t, func() bool { return account.GetHeldBytes() == 0 }, 20*time.Second, time.Millisecond, "some memory is still held")
}
