package bulk

import (
	"bytes"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
)

var benchmarkItem = client.Item{Key: []byte("parcel/000000001"), Value: []byte(strings.Repeat("in transit", 100)), Timestamp: 1 << 58}

func BenchmarkEncode(b *testing.B) {
	b.SetBytes(int64(len(benchmarkItem.Value)))
	for buffer := []byte(nil); b.Loop(); {
		buffer = appendRecord(buffer[:0], benchmarkItem, "")
	}
}

func BenchmarkDecode(b *testing.B) {
	const recordCount = 1000
	input := bytes.Repeat(appendRecord(nil, benchmarkItem, ""), recordCount)
	b.SetBytes(int64(recordCount * len(benchmarkItem.Value)))
	for b.Loop() {
		var err error
		for decoder := newRecordDecoder(bytes.NewReader(input)); err == nil; {
			_, err = decoder.decodeWrite()
		}
		require.ErrorIs(b, err, io.EOF)
	}
}
