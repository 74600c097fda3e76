package batchconn

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// maxBatchBytes bounds a batch in either direction, unless it is a single larger message.
	maxBatchBytes = 256 << 10
	// maxRequestFields is above the step count of the catalog's largest transaction.
	maxRequestFields = 1 << 16
	// maxSentBytes and maxSentSteps bound a call. They leave room for its batch's header, and for its ID and other scalar fields.
	maxSentBytes, maxSentSteps = wire.MaxMessageBytes - 64, maxRequestFields - 256
	// maxDecodedRequests is how many requests of a frame are decoded and submitted at once.
	maxDecodedRequests = 256
	// requestsField is the number of RequestBatch.requests.
	requestsField protowire.Number = 1
	// requestPrefixBytes covers the tag and the length of a batch's first request, and its first four fields, from its ID to its tenant's, or those of encodePrefix.
	requestPrefixBytes                        = 48
	tenantIDField, timeoutField, batchIDField = 4, 7, 33
)

// encodedBatch is a RequestBatch in wire format. Encoding a request when it is queued
// is what lets the caller reuse its buffers after a cancellation.
type encodedBatch struct {
	data   []byte
	lastID uint64
}

var batchPool = sync.Pool{New: func() any { return &encodedBatch{} }}

// encodePrefix returns the fields that a node admits a large write of a batch by, or nil for any other request.
func (c *connection) encodePrefix(ctx context.Context, request *wire.Request) []byte {
	batchID := router.GetBatchID(ctx, request)
	if batchID == 0 {
		return nil
	}
	timeoutMS := request.TimeoutMs
	if c.config.Local != nil { // A node's stream carries other tenants' requests, which would wait behind this one.
		timeoutMS = min(timeoutMS, uint32(wire.DefaultTimeout.Milliseconds()))
	}
	return wire.Marshal(&wire.Request{Id: request.Id, TenantId: request.TenantId, TimeoutMs: timeoutMS, BatchId: batchID})
}

// appendRequestField adds a request whose SizeVT is size to an encoded RequestBatch. The encoded fields in prefix precede its own.
func appendRequestField(batch, prefix []byte, request *wire.Request, size int) []byte {
	batch = protowire.AppendVarint(protowire.AppendTag(batch, requestsField, protowire.BytesType), uint64(len(prefix)+size))
	return appendMessage(append(batch, prefix...), request, size)
}

// appendMessage encodes a message whose SizeVT is size.
func appendMessage(buffer []byte, message interface{ MarshalToSizedBufferVT([]byte) (int, error) }, size int) []byte {
	buffer = slices.Grow(buffer, size)[:len(buffer)+size]
	_, _ = message.MarshalToSizedBufferVT(buffer[len(buffer)-size:]) // Generated marshalers of proto3 messages never fail.
	return buffer
}

// splitBatch returns the first maxDecodedRequests requests of an encoded batch, and the rest. It refuses a large batch of small requests.
func splitBatch(data []byte) (first, rest []byte, err error) {
	if _, _, firstLength := protowire.ConsumeField(data); len(data) > 2*maxBatchBytes && firstLength != len(data) {
		return nil, nil, fmt.Errorf("a batch of several requests has %d bytes; the limit is %d", len(data), 2*maxBatchBytes)
	}
	rest = data
	for count := 0; count < maxDecodedRequests && len(rest) > 0; count++ {
		_, _, length := protowire.ConsumeField(rest)
		if length < 0 {
			return nil, nil, protowire.ParseError(length)
		}
		rest = rest[length:]
	}
	return data[:len(data)-len(rest)], rest, nil
}

// decodeBatch refuses a request of many small steps, which would take a hundred times its size to decode. The requests alias data.
func decodeBatch(data []byte) ([]*wire.Request, error) {
	// A field has at least 2 bytes, so only a long request can exceed maxRequestFields.
	for rest := data; len(rest) > 2*maxRequestFields; {
		_, _, tagLength := protowire.ConsumeTag(rest)
		_, _, length := protowire.ConsumeField(rest)
		if length < 0 {
			return nil, protowire.ParseError(length)
		}
		if request, _ := protowire.ConsumeBytes(rest[tagLength:length]); len(request) > 2*maxRequestFields && wire.CountFields(request) > maxRequestFields {
			return nil, fmt.Errorf("a request has more than %d fields and steps, which is the limit", maxRequestFields)
		}
		rest = rest[length:]
	}
	var batch wire.RequestBatch
	err := batch.UnmarshalVTUnsafe(data)
	return batch.Requests, err
}

// findLargeRequest reports whether a frame of size bytes that starts with prefix is not a batch of small requests, and returns its request's ID.
func findLargeRequest(prefix []byte, size int) (id uint64, isLarge bool) {
	if size <= maxBatchBytes {
		return 0, false
	}
	var numbers [4]uint64 // A tag, the request's length, a tag and the ID.
	for index := range numbers {
		number, length := protowire.ConsumeVarint(prefix)
		numbers[index], prefix = number, prefix[max(length, 0):]
	}
	return numbers[3], numbers[1] > maxBatchBytes || size > 2*maxBatchBytes
}

// findPrefixField returns a field among the leading varints of the first request in the frame that starts with prefix, or 0.
func findPrefixField(prefix []byte, number protowire.Number) uint64 {
	for len(prefix) > 0 { // The batch's own tag and length also parse as a tag and a number.
		field, kind, tagLength := protowire.ConsumeTag(prefix)
		value, length := protowire.ConsumeVarint(prefix[max(tagLength, 0):])
		if tagLength < 0 || length < 0 || (field > tenantIDField && kind != protowire.VarintType) {
			break
		} else if field == number {
			return value
		}
		prefix = prefix[tagLength+length:]
	}
	return 0
}

// decodeResponses replaces the content of batch, and returns frame if the caller may reuse it, or nil. Each value gets its
// own allocation, so that a caller who keeps one does not pin a whole batch. Only the items of a large page alias frame.
func decodeResponses(frame []byte, batch *wire.ResponseBatch) (reusable []byte, err error) {
	*batch = wire.ResponseBatch{Responses: batch.Responses[:0]}
	if cap(frame) <= 2*maxBatchBytes {
		return frame, batch.UnmarshalVT(frame)
	}
	if err := batch.UnmarshalVTUnsafe(frame); err != nil {
		return nil, err
	}
	for index, response := range batch.Responses {
		items := response.Items
		response.Items = nil
		batch.Responses[index] = response.CloneVT()
		batch.Responses[index].Items = items
	}
	return nil, nil
}
