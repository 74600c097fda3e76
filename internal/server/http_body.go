package server

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/driftproof/driftproof/internal/admission"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	maxDiscardBytes = 256 << 20
	discardTimeout  = 5 * time.Second
)

// receiveBody refuses a body whose declared length is above the route's limit. For a large one, it first waits up to timeout for memory.
func receiveBody(request *http.Request, route *route, timeout time.Duration, memory *callMemory) (body []byte, err error) {
	length := request.ContentLength
	if length > route.maxBodyBytes {
		return nil, refuseLongBody(route, "", length, route.maxBodyBytes)
	}
	switch {
	case length >= 0 && length <= admission.SmallBytes:
		body = make([]byte, length)
		_, err = io.ReadFull(request.Body, body)
	case length > 0:
		body, err = memory.receiveRequest(request.Context(), request.Body, length, timeout)
	default:
		body, err = receiveChunkedBody(request, route, timeout, memory)
	}
	return body, refuseIncompleteBody(err)
}

// receiveChunkedBody reserves the route's limit for a body that is not small.
func receiveChunkedBody(request *http.Request, route *route, timeout time.Duration, memory *callMemory) ([]byte, error) {
	limit := min(route.maxBodyBytes, memory.account.GetMaxCallBytes())
	body, err := io.ReadAll(io.LimitReader(request.Body, min(limit, admission.SmallBytes)+1))
	excessBytes := int64(len(body)) - limit
	if err == nil && excessBytes <= 0 && len(body) > admission.SmallBytes {
		if body, err = memory.receiveRequest(request.Context(), io.MultiReader(bytes.NewReader(body), request.Body), limit, timeout); err == nil {
			excessBytes, err = io.Copy(io.Discard, io.LimitReader(request.Body, 1))
		}
	}
	if excessBytes > 0 {
		return nil, refuseLongBody(route, "at least ", limit+1, limit)
	}
	return body, err
}

// refuseIncompleteBody distinguishes a transfer that timed out or failed from a body that is shorter than declared, or badly chunked. It keeps nil and a refusal.
func refuseIncompleteBody(err error) error {
	if _, isRefusal := errors.AsType[*wire.Error](err); isRefusal || err == nil {
		return err
	}
	if _, isTransient := errors.AsType[net.Error](err); isTransient {
		return describeFailedTransfer(err)
	}
	return wire.InvalidArgumentf("the body is incomplete: %v", err)
}

func describeFailedTransfer(err error) error {
	return wire.Errorf(wire.Code_CODE_UNAVAILABLE, "the transfer of the request did not complete: %v", err)
}

func refuseLongBody(route *route, qualifier string, length, limit int64) error {
	if route.maxBodyBytes == 0 {
		return wire.InvalidArgumentf("%s %s takes no body, got %s%d bytes", route.method, route.pattern, qualifier, length)
	}
	return wire.Errorf(wire.Code_CODE_TOO_LARGE, "the body has %s%d bytes; the limit is %d", qualifier, length, limit)
}

func hasLargeBody(request *http.Request) bool {
	return request.ContentLength < 0 || request.ContentLength > admission.SmallBytes
}

// writeThenDiscardBody answers at once, then consumes the body within limits. Many clients send the
// whole body before they read, and would see a connection reset in place of the response.
// The connection stays open after a complete body, because a proxy shares it among tenants.
func writeThenDiscardBody(writer http.ResponseWriter, request *http.Request, result response) {
	controller := http.NewResponseController(writer)
	// Each error means that the client is gone or slow.
	_ = controller.EnableFullDuplex()
	if request.ContentLength > maxDiscardBytes {
		writer.Header().Set("Connection", "close")
	}
	writeResponse(writer, result)
	_ = controller.Flush()
	_ = controller.SetReadDeadline(time.Now().Add(discardTimeout))
	if _, err := io.CopyN(io.Discard, request.Body, maxDiscardBytes+1); !errors.Is(err, io.EOF) {
		if connection, _, err := controller.Hijack(); err == nil { // The rest of the body must not pass for the next request.
			_ = connection.Close()
		}
	}
}
