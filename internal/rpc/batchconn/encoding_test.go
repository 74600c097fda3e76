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
