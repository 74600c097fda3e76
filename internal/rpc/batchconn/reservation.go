package batchconn

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/wire"
)

// callWithReservation sends a large request of size bytes once the node has reserved its memory. A node
// from before reservations answers the ping at once, and then stops reading the stream until it has that memory.
func (c *connection) callWithReservation(ctx context.Context, request *wire.Request, size int) (*wire.Response, error) {
	startedAt, batch := time.Now(), router.GetLargeBatch(ctx)
	ping := &wire.Request{
		Operation: wire.Operation_OPERATION_PING, TenantId: request.TenantId, TimeoutMs: request.TimeoutMs, ReservedBytes: uint32(size + frameOverheadBytes),
		ContinuesBatch: batch.IsStarted(),
	}
	response, err := c.call(ctx, ping)
	batch.Decide(response.GetCode() != wire.Code_CODE_OVERLOADED)
	switch {
	case errors.Is(err, router.ErrNotSent):
		return nil, err
	case err != nil:
		c.endReservation(ping.Id)
		return nil, fmt.Errorf("%w: %w", router.ErrNotSent, err)
	case response.Code != wire.Code_CODE_OK:
		return response, nil
	}
	if request.TimeoutMs != 0 {
		request.TimeoutMs = uint32(max(request.GetTimeout()-time.Since(startedAt), time.Millisecond).Milliseconds())
	}
	request.ReservationId = ping.Id
	defer func() { request.ReservationId = 0 }()
	if response, err = c.call(ctx, request); errors.Is(err, router.ErrNotSent) {
		c.endReservation(ping.Id)
	}
	return response, err
}

// endReservation spares the node from keeping memory until the timeout of a request that will not come.
func (c *connection) endReservation(id uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.appendRequest(&wire.Request{Operation: wire.Operation_OPERATION_PING, ReservationId: id})
	c.scheduleWrite()
}
