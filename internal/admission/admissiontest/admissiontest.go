// Package admissiontest fills and checks accounts for tests.
package admissiontest

import (
	"crypto/rand"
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

// FillQueue gives all that remains of queue and its reserves to owners of its own, until release.
func FillQueue(t testing.TB, queue *admission.Queue) (release func()) {
	var holders []*admission.Reservation
	for byteCount := int64(1 << 40); byteCount > 0; {
		memory, _ := queue.NewRequestReservation(admission.Owner{TenantName: t.Name() + rand.Text()}, 0)
		if memory.TryResize(byteCount) {
			holders = append(holders, &memory)
		} else {
			byteCount /= 2
		}
	}
	return func() {
		for _, memory := range holders {
			memory.Release()
		}
	}
}

// RequireReleased waits until account has no reservation.
func RequireReleased(t testing.TB, account *admission.Account) {
	require.Eventually(t, func() bool { return account.GetHeldBytes() == 0 }, 20*time.Second, time.Millisecond, "some memory is still held")
}
