package batchconn

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

func TestDecodedResponsesSurviveTheReuseOfTheirFrame(t *testing.T) {
	for _, valueBytes := range []int{10, maxBatchBytes / 2, 2 * maxBatchBytes} {
		value := bytes.Repeat([]byte{1}, valueBytes)
		sent := &wire.ResponseBatch{Responses: []*wire.Response{{Value: value}, {Items: []*wire.Item{{Value: value}}, ResumeKey: []byte("next")}}}
		expected, err := sent.MarshalVT()
		require.NoError(t, err)
		batch := &wire.ResponseBatch{}
		reusable, err := decodeResponses(bytes.Clone(expected), batch)
		require.NoError(t, err)
		clear(reusable)
		actual, err := batch.MarshalVT()
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func encodeChunk(id uint64, totalBytes int, data []byte) []byte {
	return wire.Marshal(&wire.ResponseBatch{Chunk: &wire.ResponseChunk{Id: id, TotalBytes: uint32(totalBytes), Data: data}})
}

func TestChunksBeyondTheirTotalAreRefused(t *testing.T) {
	for _, frame := range [][]byte{encodeChunk(1, 2, make([]byte, 3)), encodeChunk(1, wire.MaxMessageBytes+1, nil)} {
		_, err := partialResponses{}.decodeFrame(frame, &wire.ResponseBatch{})
		require.ErrorContains(t, err, "the chunks of response 1")
	}
}

func FuzzDecodeFrame(f *testing.F) {
	whole := wire.Marshal(&wire.ResponseBatch{Responses: []*wire.Response{{Id: 1, Value: []byte("value")}}})
	f.Add(encodeChunk(1, len(whole), whole[:4]), encodeChunk(1, len(whole), whole[4:]))
	f.Add(whole, encodeChunk(2, 0, nil))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		partial := partialResponses{}
		for _, frame := range [][]byte{first, second} {
			if _, err := partial.decodeFrame(frame, &wire.ResponseBatch{}); err != nil {
				return
			}
		}
		for _, data := range partial {
			require.LessOrEqual(t, len(data), wire.MaxMessageBytes)
		}
	})
}
