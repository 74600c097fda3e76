package bulk

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/tools/jsonlines"
)

func appendRecord(buffer []byte, item client.Item, markers string) []byte {
	return appendLineEnd(appendFields(buffer, item), markers, item.Timestamp)
}

// drawExport returns the lines of an export of random pages, and checks that its markers are only whitespace.
func drawExport(t *rapid.T) []string {
	items := rapid.SampledFrom([]client.Item{
		{Key: []byte("a"), Value: []byte(startMarker + endMarker), Timestamp: 1},
		{Key: []byte("b"), Value: []byte(`"` + endMarker + timestampPrefix + `1"}`), Timestamp: 20},
		{Key: []byte{0}, Value: []byte{0xff}, Timestamp: 1 << 60},
		{Key: []byte("c"), IsDeleted: true, Timestamp: 3},
	})
	pages := rapid.SliceOfN(rapid.SliceOfN(items, 0, 3), 0, 3).Draw(t, "pages")
	var encoder exportEncoder
	var export strings.Builder
	for _, page := range pages {
		export.Write(encoder.encodePage(page))
	}
	export.Write(encoder.encodeLast(true))
	lines := slices.Collect(strings.Lines(export.String()))
	require.Len(t, lines, len(slices.Concat(pages...)))
	for index, item := range slices.Concat(pages...) {
		var compact bytes.Buffer
		require.NoError(t, json.Compact(&compact, []byte(lines[index])))
		require.Equal(t, string(appendRecord(nil, item, "")), compact.String()+"\n")
	}
	return lines
}

func TestOnlyCompleteExportsDecode(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		unmarked := rapid.SliceOfN(rapid.Just(`{"key":"a","value":"1","timestamp":"1"}`+"\n"), 0, 1)
		before, lines, after := append(drawExport(t), unmarked.Draw(t, "before")...), drawExport(t), append(unmarked.Draw(t, "after"), drawExport(t)...)
		lineEnding := rapid.SampledFrom([]string{"\n", "\r\n", "\r", " \n\n"}).Draw(t, "line ending")
		decodeBetween := func(lines []string) ([]string, error) {
			return decodeAll(strings.NewReader(strings.ReplaceAll(strings.Join(slices.Concat(before, lines, after), ""), "\n", lineEnding)))
		}
		records, err := decodeBetween(lines)
		require.NoError(t, err)
		require.Len(t, records, len(before)+len(lines)+len(after))
		for index := 1; index < len(lines); index++ {
			_, err = decodeBetween(lines[:index])
			require.ErrorContains(t, err, "its last record is missing")
			_, err = decodeBetween(lines[index:])
			require.ErrorContains(t, err, "first record is missing")
		}
		for index := 1; index < len(lines)-1; index++ {
			_, err = decodeBetween(slices.Concat(lines[:index], lines[index+1:]))
			require.ErrorContains(t, err, fmt.Sprintf("has %d records, but was written with %d", len(lines)-1, len(lines)))
			_, err = decodeBetween(slices.Concat(lines[:index+1], lines[index:]))
			require.ErrorContains(t, err, fmt.Sprintf("has %d records, but was written with %d", len(lines)+1, len(lines)))
		}
	})
}

func TestMissingRecordIsRefusedUnlessMarkersAreRemoved(t *testing.T) {
	for recordCount := 3; recordCount <= 70; recordCount++ {
		var encoder exportEncoder
		export := string(encoder.encodePage(slices.Repeat([]client.Item{{Key: []byte("a"), Value: []byte("\t"), Timestamp: 1}}, recordCount)))
		lines := slices.Collect(strings.Lines(export + string(encoder.encodeLast(true))))
		edited := strings.Join(slices.Delete(lines, 1, 2), "")
		_, err := decodeAll(strings.NewReader(edited))
		require.ErrorContains(t, err, fmt.Sprintf("has %d records, but was written with %d", recordCount-1, recordCount), "an export with a missing record was accepted")
		require.ErrorContains(t, err, "jq -c .")
		records, err := decodeAll(strings.NewReader(strings.ReplaceAll(edited, "\t", "")))
		require.NoError(t, err)
		require.Len(t, records, recordCount-1)
	}
}

func TestReplacedRecordIsRefused(t *testing.T) {
	var encoder exportEncoder
	export := string(encoder.encodePage([]client.Item{
		{Key: []byte("a"), Timestamp: 1}, {Key: []byte("b"), Value: []byte("original"), Timestamp: 2}, {Key: []byte("d"), Timestamp: 3},
	}))
	export += string(encoder.encodeLast(true))
	for field, replacement := range map[string]string{`"b"`: `"c"`, `"2"`: `"4"`, "original": "corrected"} {
		_, err := decodeAll(strings.NewReader(strings.Replace(export, field, replacement, 1)))
		require.ErrorContains(t, err, "replaced or reordered record")
	}
}

func TestNoFlippedBitChangesAnExport(t *testing.T) {
	items := []client.Item{
		{Key: []byte("a"), Value: []byte("amount=1050"), Timestamp: 1}, {Key: []byte("b"), IsDeleted: true, Timestamp: 2},
		{Key: []byte("c"), Value: []byte{0xff, 1}, ExpiresAt: 471684322740928525, Timestamp: 3},
	}
	decodeExport := func(export []byte) (writes []Write, err error) {
		decoder := newRecordDecoder(bytes.NewReader(export))
		for decoder.requiresMarkers = true; ; {
			write, err := decoder.decodeWrite()
			if err != nil {
				return writes, err
			}
			writes = append(writes, write)
		}
	}
	for _, items := range [][]client.Item{items[:1], items} {
		var encoder exportEncoder
		export := slices.Concat(slices.Clone(encoder.encodePage(items)), encoder.encodeLast(true))
		expected, err := decodeExport(export)
		require.ErrorIs(t, err, io.EOF)
		for bit := range 8 * len(export) {
			damaged := slices.Clone(export)
			damaged[bit/8] ^= 1 << (bit % 8)
			if actual, err := decodeExport(damaged); errors.Is(err, io.EOF) {
				require.Equal(t, expected, actual, "%q was accepted", damaged)
			}
		}
	}
}

func TestChecksumOfFormat4OmitsTheValues(t *testing.T) {
	var checksum recordChecksum
	checksum.addRecord([]byte("a"), 1)
	checksum.addRecord([]byte("b"), 2)
	export := `{"key":"a","value":"1"` + "\t    " + `,"timestamp":"1"}{"key":"b","value":"2"` + encodeMarkers(2, checksum, true) + `,"timestamp":"2"}`
	_, err := decodeAll(strings.NewReader(export))
	require.NoError(t, err)
	_, err = decodeAll(strings.NewReader(strings.Replace(export, `"b"`, `"c"`, 1)))
	require.ErrorContains(t, err, "replaced or reordered record")
	_, err = decodeAll(strings.NewReader(`{"key":"a","value":"1"` + "\t    \t\t" + `,"timestamp":"1"}`))
	require.NoError(t, err)
}

func TestExportOfFormat3NeedsNoChecksum(t *testing.T) {
	const first, last = `{"key":"a","value":"1"` + "\t   " + `,"timestamp":"1"}`, `{"key":"b","value":"2"` + " \t\t\t" + `,"timestamp":"2"}`
	_, err := decodeAll(strings.NewReader(first + "\n" + last))
	require.NoError(t, err)
	_, err = decodeAll(strings.NewReader(first + "\n" + `{"key":"added","value":""}` + "\n" + last))
	require.ErrorContains(t, err, "has 3 records, but was written with 2")
}

func TestExportOfFormat2NeedsNoRecordCount(t *testing.T) {
	const first, last = `{"key":"a","value":"1"` + "\t  " + `,"timestamp":"1"}`, `{"key":"b","value":"2"` + "\t\t" + `,"timestamp":"2"}`
	_, err := decodeAll(strings.NewReader(first + "\n" + last))
	require.NoError(t, err)
	_, err = decodeAll(strings.NewReader(first))
	require.ErrorContains(t, err, "its last record is missing")
}

func TestMarkersSpanInputBuffers(t *testing.T) {
	for valueBytes := jsonlines.BufferBytes - 64; valueBytes < jsonlines.BufferBytes; valueBytes++ {
		item := client.Item{Key: []byte("a"), Value: bytes.Repeat([]byte("v"), valueBytes), Timestamp: 1 << 60}
		_, err := decodeAll(bytes.NewReader(appendRecord(nil, item, startMarker)))
		require.ErrorContains(t, err, "its last record is missing", "a truncated export was accepted: %d bytes", valueBytes)
	}
}

func TestOtherWhitespaceIsNoMarker(t *testing.T) {
	for _, whitespace := range []string{" ", "   ", "\t", "\t ", "\n\t\t", "\n\t  ", "\t\t\t\t"} {
		_, err := decodeAll(strings.NewReader(`{"key":"a","value":"1"` + whitespace + `,"timestamp":"1"}`))
		require.NoError(t, err, "%q", whitespace)
	}
}

func TestLaterFormatVersionIsRefused(t *testing.T) {
	_, err := decodeAll(strings.NewReader(`{"key":"a","value":"1"` + startMarker + ` ,"timestamp":"1"}`))
	require.ErrorContains(t, err, fmt.Sprintf("format version %d", FormatVersion+1))
}
