package valuefile

import (
	"encoding/hex"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestStoredPointersAndFilesStayReadable(t *testing.T) {
	// File 7, offset 492, length 9, and the CRC32C of "123456789".
	encoded, err := hex.DecodeString("0000000000000007" + "00000000000001ec" + "00000009" + "e3069283")
	require.NoError(t, err)
	pointer, err := DecodePointer(encoded)
	require.NoError(t, err)
	require.Equal(t, encoded, pointer.AppendTo(nil))

	header, padding := strings.Repeat("h", 16), strings.Repeat("-", 492)
	for name, contents := range map[string]string{
		"000000000007.vpack": padding + "123456789",
		"000000000007.vlog":  header + padding + "1234" + header + "56789",
	} {
		fs := vfs.NewMem()
		output, err := fs.Create(name, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = output.Write([]byte(contents))
		require.NoError(t, err)
		store, err := Open(Config{FS: fs, Directory: "/", MaxOpenFiles: 1})
		require.NoError(t, err)
		value, err := store.Read(pointer)
		require.NoError(t, err)
		require.Equal(t, "123456789", string(value))
	}
}

func TestOnlyASliceOfTheEntryHasALocation(t *testing.T) {
	data, start := []byte("key value"), Location{new(Segment), 100}
	require.Equal(t, Location{start.Segment, 104}, start.LocatePart(data, data[4:]))
	for _, part := range [][]byte{nil, []byte("value"), data[:3:3]} {
		require.Zero(t, start.LocatePart(data, part))
	}
}
