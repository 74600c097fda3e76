package batchserver

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/driftproof/driftproof/internal/rpc/batchwire"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// maxDecodedRequests is how many requests of a frame are decoded and submitted at once.
	maxDecodedRequests = 256
	// requestPrefixBytes covers the tag and the length of a batch's first request, and the fields that a large one is admitted by.
	requestPrefixBytes                              = 48
	tenantIDField, timeoutField, reservationIDField = 4, 7, 331
)

// splitBatch returns the first maxDecodedRequests requests of an encoded batch, and the rest. It refuses a large batch of small requests.
func splitBatch(data []byte) (first, rest []byte, err error) {
	if _, _, firstLength := protowire.ConsumeField(data); len(data) > 2*batchwire.MaxBatchBytes && firstLength != len(data) {
		return nil, nil, fmt.Errorf("a batch of several requests has %d bytes; the limit is %d", len(data), 2*batchwire.MaxBatchBytes)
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
	// A field has at least 2 bytes, so only a long request can exceed batchwire.MaxRequestFields.
	for rest := data; len(rest) > 2*batchwire.MaxRequestFields; {
		_, _, tagLength := protowire.ConsumeTag(rest)
		_, _, length := protowire.ConsumeField(rest)
		if length < 0 {
			return nil, protowire.ParseError(length)
		}
		if request, _ := protowire.ConsumeBytes(rest[tagLength:length]); len(request) > 2*batchwire.MaxRequestFields && wire.CountFields(request) > batchwire.MaxRequestFields {
			return nil, fmt.Errorf("a request has more than %d fields and steps, which is the limit", batchwire.MaxRequestFields)
		}
		rest = rest[length:]
	}
	var batch wire.RequestBatch
	err := batch.UnmarshalVTUnsafe(data)
	return batch.Requests, err
}

// findLargeRequest reports whether a frame of size bytes that starts with prefix is not a batch of small requests, and returns its request's ID.
func findLargeRequest(prefix []byte, size int) (id uint64, isLarge bool) {
	if size <= batchwire.MaxBatchBytes {
		return 0, false
	}
	var numbers [4]uint64 // A tag, the request's length, a tag and the ID.
	for index := range numbers {
		number, length := protowire.ConsumeVarint(prefix)
		numbers[index], prefix = number, prefix[max(length, 0):]
	}
	return numbers[3], numbers[1] > batchwire.MaxBatchBytes || size > 2*batchwire.MaxBatchBytes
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
