package wire

import (
	"fmt"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
)

// MaxMessageBytes is the largest gRPC message that a node or a client sends or accepts.
const MaxMessageBytes = 64 << 20

// Codec is a gRPC CodecV2 for the protobuf wire format. It uses the generated VT methods where a
// message has them, and reflection otherwise (the health and reflection services). Install it with
// grpc.ForceServerCodecV2(wire.Codec{}) or grpc.ForceCodecV2(wire.Codec{}).
//
// The bytes and string fields of a decoded message share one private copy of the input. They stay
// valid for good, but any one of them keeps the whole copy alive, and appending to one would
// overwrite the next: clone a field before caching it or appending to it.
type Codec struct{}

type generatedMessage interface {
	Reset()
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
	UnmarshalVTUnsafe(data []byte) error
}

// Name returns the content subtype that every protobuf client sends.
func (Codec) Name() string { return "proto" }

// Marshal encodes value, into a pooled buffer if it is large.
func (Codec) Marshal(value any) (mem.BufferSlice, error) {
	switch message := value.(type) {
	case generatedMessage:
		return marshalGenerated(message)
	case proto.Message:
		data, err := proto.Marshal(message)
		return mem.BufferSlice{mem.SliceBuffer(data)}, err
	}
	return nil, fmt.Errorf("cannot marshal %T: not a protobuf message", value)
}

func marshalGenerated(message generatedMessage) (mem.BufferSlice, error) {
	size := message.SizeVT()
	if mem.IsBelowBufferPoolingThreshold(size) {
		data := make([]byte, size)
		_, err := message.MarshalToSizedBufferVT(data)
		return mem.BufferSlice{mem.SliceBuffer(data)}, err
	}
	pool := mem.DefaultBufferPool()
	data := pool.Get(size)
	if _, err := message.MarshalToSizedBufferVT(*data); err != nil {
		pool.Put(data)
		return nil, err
	}
	return mem.BufferSlice{mem.NewBuffer(data, pool)}, nil
}

// Unmarshal replaces value with the message in data, which gRPC reuses after the call.
func (Codec) Unmarshal(data mem.BufferSlice, value any) error {
	switch message := value.(type) {
	case generatedMessage:
		message.Reset()
		return message.UnmarshalVTUnsafe(data.Materialize())
	case proto.Message:
		return proto.Unmarshal(data.Materialize(), message)
	}
	return fmt.Errorf("cannot unmarshal into %T: not a protobuf message", value)
}
