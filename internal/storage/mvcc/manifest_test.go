package mvcc

import (
	"bytes"
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestDamagedManifestIsRefusedAndChangesNothing(t *testing.T) {
	memory := vfs.NewMem()
	options := Options{FS: memory, MemoryBytes: 4 << 20, ManualFlush: true, Logger: slog.New(slog.DiscardHandler)}
	engine, err := Open("engine", options)
	require.NoError(t, err)
	for range 3 {
		require.NoError(t, engine.db.Set(makeMetadataKey(tagFormat), []byte{formatVersion}, pebble.NoSync))
		require.NoError(t, engine.Flush())
	}
	require.NoError(t, engine.Close())
	description, err := pebble.Peek("engine", memory)
	require.NoError(t, err)
	content, err := memory.UnsafeGetFileDataBuffer(description.ManifestFilename)
	require.NoError(t, err)
	names, err := memory.List("engine")
	require.NoError(t, err)

	for offset := range content {
		for _, mask := range []byte{0x01, 0x80, 0xff} {
			content[offset] ^= mask
			_, err := OpenExisting("engine", options)
			require.ErrorContains(t, err, "checksum mismatch", "offset %d, mask %#x", offset, mask)
			content[offset] ^= mask
		}
	}
	remaining, err := memory.List("engine")
	require.NoError(t, err)
	require.ElementsMatch(t, names, remaining)
	engine, err = OpenExisting("engine", options)
	require.NoError(t, err)
	require.NoError(t, engine.Close())
}

func TestTornLastRecordOfTheManifestIsAccepted(t *testing.T) {
	// The second size leaves padding at the end of the first block.
	for _, firstRecordBytes := range []int{100, manifestBlockBytes - manifestHeaderBytes - 3} {
		var buffer bytes.Buffer
		writer, syncedBytes := record.NewWriter(&buffer), 0
		for _, recordBytes := range []int{firstRecordBytes, 2 * manifestBlockBytes} {
			syncedBytes = buffer.Len()
			_, err := writer.WriteRecord(bytes.Repeat([]byte{'x'}, recordBytes))
			require.NoError(t, err)
			require.NoError(t, writer.Flush())
		}
		content := buffer.Bytes()
		require.Equal(t, len(content), findInvalidChunk(content))
		for start := syncedBytes; start < len(content); start += diskSectorBytes - start%diskSectorBytes {
			withHole := slices.Clone(content)
			clear(withHole[start:min(start+diskSectorBytes-start%diskSectorBytes, len(content))])
			for _, torn := range [][]byte{content[:start+1], withHole} {
				offset := findInvalidChunk(torn)
				require.True(t, offset >= len(torn) || isTornWrite(torn, offset), "%d bytes, torn at offset %d", len(torn), start)
			}
		}
	}
}
