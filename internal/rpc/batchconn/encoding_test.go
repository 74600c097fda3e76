package batchconn

import (
	"bytes"
	"slices"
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
		for _, frame := range [][]byte{bytes.Clone(expected), encodeChunk(1, len(expected), expected)} {
			batch := &wire.ResponseBatch{}
			require.NoError(t, partialResponses{}.decodeFrame(frame, batch))
			clear(frame)
			require.Equal(t, expected, wire.Marshal(batch))
		}
	}
}

func TestItemsOfAPageShareOneCopy(t *testing.T) {
	const itemCount = 100
	page := &wire.Response{Items: slices.Repeat([]*wire.Item{{Key: []byte("key"), Value: make([]byte, 1024)}}, itemCount)}
	frame, batch := wire.Marshal(&wire.ResponseBatch{Responses: []*wire.Response{page}}), &wire.ResponseBatch{}
	allocationCount := testing.AllocsPerRun(10, func() { require.NoError(t, partialResponses{}.decodeFrame(frame, batch)) })
	require.Less(t, allocationCount, 1.5*itemCount)
}

func encodeChunk(id uint64, totalBytes int, data []byte) []byte {
	return wire.Marshal(&wire.ResponseBatch{Chunk: &wire.ResponseChunk{Id: id, TotalBytes: uint32(totalBytes), Data: data}})
}

func TestChunksBeyondTheirTotalAreRefused(t *testing.T) {
	for _, frame := range [][]byte{encodeChunk(1, 2, make([]byte, 3)), encodeChunk(1, wire.MaxMessageBytes+1, nil)} {
		err := partialResponses{}.decodeFrame(frame, &wire.ResponseBatch{})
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
			if err := partial.decodeFrame(frame, &wire.ResponseBatch{}); err != nil {
				return
			}
		}
		for _, data := range partial {
			require.LessOrEqual(t, len(data), wire.MaxMessageBytes)
		}
	})
}
