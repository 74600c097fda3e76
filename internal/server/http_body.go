package server

import (
	"context"
	"io"
	"net/http"
	"time"

	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// smallBodyBytes is the longest body that is read without a reservation.
	smallBodyBytes = 64 << 10
	// bodyBudgetBytes bounds the sum of all longer bodies that a node holds at once.
	bodyBudgetBytes = 256 << 20

	maxDiscardBytes = 256 << 20
	discardTimeout  = 5 * time.Second
)

// reserveBody refuses a body whose declared length is above the route's limit, and otherwise waits
// up to timeout for memory. The caller releases reservedBytes from bodyBudget.
func (h *httpHandler) reserveBody(request *http.Request, route *route, timeout time.Duration) (reservedBytes int64, err error) {
	length := request.ContentLength
	if length > route.maxBodyBytes {
		return 0, refuseLongBody(route, "", length)
	}
	if length < 0 {
		length = route.maxBodyBytes
	}
	if length <= smallBodyBytes {
		return 0, nil
	}
	ctx, cancel := context.WithTimeout(request.Context(), timeout)
	defer cancel()
	if h.bodyBudget.Acquire(ctx, length) != nil {
		return 0, wire.Errorf(wire.Code_CODE_OVERLOADED,
			"no memory for a body of %d bytes within %s; the limit for all request bodies is %d", length, timeout, bodyBudgetBytes)
	}
	return length, nil
}

func refuseLongBody(route *route, qualifier string, length int64) error {
	if route.maxBodyBytes == 0 {
		return wire.InvalidArgumentf("%s %s takes no body, got %s%d bytes", route.method, route.pattern, qualifier, length)
	}
	return wire.Errorf(wire.Code_CODE_TOO_LARGE, "the body has %s%d bytes; the limit is %d", qualifier, length, route.maxBodyBytes)
}

// readBody reads a body that reserveBody has admitted.
func readBody(request *http.Request, route *route) (body []byte, err error) {
	if request.ContentLength >= 0 {
		body = make([]byte, request.ContentLength)
		_, err = io.ReadFull(request.Body, body)
	} else {
		body, err = io.ReadAll(io.LimitReader(request.Body, route.maxBodyBytes+1))
	}
	if err != nil {
		return nil, wire.InvalidArgumentf("the body is incomplete: %v", err)
	}
	if length := int64(len(body)); length > route.maxBodyBytes {
		return nil, refuseLongBody(route, "at least ", length)
	}
	return body, nil
}

func hasLargeBody(request *http.Request) bool {
	return request.ContentLength < 0 || request.ContentLength > smallBodyBytes
}

// writeThenDiscardBody answers at once, then consumes the body within limits. Many clients send the
// whole body before they read, and would see a connection reset in place of the response.
func writeThenDiscardBody(writer http.ResponseWriter, request *http.Request, result response) {
	controller := http.NewResponseController(writer)
	// Each error means that the client is gone or slow. The connection closes in any case.
	_ = controller.EnableFullDuplex()
	writer.Header().Set("Connection", "close")
	writeResponse(writer, result)
	_ = controller.Flush()
	_ = controller.SetReadDeadline(time.Now().Add(discardTimeout))
	_, _ = io.CopyN(io.Discard, request.Body, maxDiscardBytes)
}
