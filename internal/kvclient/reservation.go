package kvclient

import (
	"context"

	"github.com/driftproof/driftproof/internal/wire"
)

// listEntryBytes approximates the memory of a listed tenant or snapshot, with its copies in the response and its encoding.
const listEntryBytes = 320

// Reservation accounts for the data that one call reads. It is safe for concurrent use.
type Reservation interface {
	// Reserve returns an error if the call may not hold byteCount more bytes. The read then fails with that error.
	Reserve(byteCount int64) error
	// IsQueueing reports whether the call has no memory for large data, and would have to wait for it.
	IsQueueing() bool
	// Defer refuses byteCount more bytes, so that the call is repeated once it has them.
	Defer(byteCount int64) error
	// AcquireWorkers grants the call up to maxCount more goroutines until release.
	AcquireWorkers(maxCount int) (grantedCount int, release func())
	// GetParallelBytes returns how many bytes of values the call may have in execution, where the node copies each several times.
	GetParallelBytes() int
}

type reservationKey struct{}

// WithReservation returns a context whose reads reserve the size of each result as it arrives.
func WithReservation(ctx context.Context, reservation Reservation) context.Context {
	return context.WithValue(ctx, reservationKey{}, reservation)
}

// GetReservation returns the reservation of ctx, or nil.
func GetReservation(ctx context.Context) Reservation {
	reservation, _ := ctx.Value(reservationKey{}).(Reservation)
	return reservation
}

// reserveResult returns the response to a read, or a refusal in its place.
func reserveResult(ctx context.Context, response *wire.Response) *wire.Response {
	if response.OmittedValueBytes > 0 {
		return wire.ErrorResponse(GetReservation(ctx).Defer(int64(response.OmittedValueBytes)))
	}
	byteCount := len(response.Value)
	for _, item := range response.Items {
		byteCount += len(item.Key) + len(item.Value)
	}
	if err := reserveBytes(ctx, byteCount); err != nil {
		return wire.ErrorResponse(err)
	}
	return response
}

// reserveBytes does nothing unless byteCount is positive and ctx has a Reservation.
func reserveBytes(ctx context.Context, byteCount int) error {
	if byteCount <= 0 {
		return nil
	}
	if reservation := GetReservation(ctx); reservation != nil {
		return reservation.Reserve(int64(byteCount))
	}
	return nil
}
