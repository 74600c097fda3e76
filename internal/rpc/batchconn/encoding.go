package batchconn

import (
	"fmt"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/driftproof/driftproof/internal/rpc/batchwire"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	maxBatchBytes = batchwire.MaxBatchBytes
	// frameOverheadBytes covers the header of a request's batch, its prefix, and the growth of its ID and other scalar fields.
	frameOverheadBytes = 64
	// maxSentBytes and maxSentSteps bound a call.
	maxSentBytes, maxSentSteps = wire.MaxMessageBytes - frameOverheadBytes, batchwire.MaxRequestFields - 256
	// These are the numbers of RequestBatch.requests and ResponseBatch.chunk.
	requestsField, chunkField protowire.Number = 1, 2
)

// encodedBatch is a RequestBatch in wire format. Encoding a request when it is queued
// is what lets the caller reuse its buffers after a cancellation.
type encodedBatch struct {
	data   []byte
	lastID uint64
}

var batchPool = sync.Pool{New: func() any { return &encodedBatch{} }}

// appendRequestField adds a request whose SizeVT is size to an encoded RequestBatch. A reservation's ID also precedes the other fields.
func appendRequestField(batch []byte, request *wire.Request, size int) []byte {
	var prefix []byte
	if request.ReservationId != 0 {
		prefix = wire.Marshal(&wire.Request{Id: request.Id, TenantId: request.TenantId, ReservationId: request.ReservationId})
	}
	batch = protowire.AppendVarint(protowire.AppendTag(batch, requestsField, protowire.BytesType), uint64(len(prefix)+size))
	return batchwire.AppendMessage(append(batch, prefix...), request, size)
}

// partialResponses holds the chunks of each incomplete response of a stream, by its ID.
type partialResponses map[uint64][]byte

// decodeFrame is decodeResponses for a frame that may be a chunk. batch is empty until that completes its response.
func (p partialResponses) decodeFrame(frame []byte, batch *wire.ResponseBatch) (reusable []byte, err error) {
	if field, _, _ := protowire.ConsumeTag(frame); field != chunkField {
		return decodeResponses(frame, batch)
	}
	*batch = wire.ResponseBatch{Responses: batch.Responses[:0]}
	if err := batch.UnmarshalVTUnsafe(frame); err != nil {
		return nil, err
	}
	chunk := batch.Chunk
	data := p[chunk.Id]
	if receivedBytes := len(data) + len(chunk.Data); receivedBytes > int(chunk.TotalBytes) || chunk.TotalBytes > wire.MaxMessageBytes {
		return nil, fmt.Errorf("the chunks of response %d have %d of %d bytes; the limit is %d", chunk.Id, receivedBytes, chunk.TotalBytes, wire.MaxMessageBytes)
	}
	if data == nil {
		data = make([]byte, 0, chunk.TotalBytes)
	}
	if p[chunk.Id] = append(data, chunk.Data...); len(p[chunk.Id]) == int(chunk.TotalBytes) {
		_, err = decodeResponses(p[chunk.Id], batch)
		delete(p, chunk.Id)
	}
	return frame, err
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
