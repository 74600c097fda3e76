package history

import (
	"bytes"
	"errors"
	"io"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// readerFunc implements io.Reader.
type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(buffer []byte) (int, error) { return f(buffer) }

func TestEntriesOfAGrowingFileAreVisitedBeforeTheNextRead(t *testing.T) {
	const recordCount = 100
	data, err := os.ReadFile(writeFile(t, Header{Origin: testOrigin}, slices.Repeat([]*Record{newTestPut()}, recordCount)...))
	require.NoError(t, err)
	visitedCount, countAtEnd := 0, -1
	// The end marker is not written yet, so a follower of the file would wait in this read.
	unwritten := readerFunc(func([]byte) (int, error) {
		countAtEnd = visitedCount
		return 0, errors.New("no more data")
	})
	reader, err := NewReader(io.MultiReader(bytes.NewReader(data[:len(data)-blockHeaderBytes]), unwritten))
	require.NoError(t, err)
	require.Error(t, reader.VisitEntries(func(CallID, Record) { visitedCount++ }))
	require.Equal(t, recordCount, countAtEnd)
}
