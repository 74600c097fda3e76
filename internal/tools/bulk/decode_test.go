package bulk

import (
	"archive/zip"
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
	"pgregory.net/rapid"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/tools/jsonlines"
)

// decodeAll returns "line key=value" or "line key deleted" for each record.
func decodeAll(input io.Reader) (records []string, err error) {
	for decoder := newRecordDecoder(input); ; {
		switch write, err := decoder.decodeWrite(); {
		case errors.Is(err, io.EOF):
			return records, nil
		case err != nil:
			return records, fmt.Errorf("line %d: %w", write.Line, err)
		case write.IsDelete:
			records = append(records, fmt.Sprintf("%d %s deleted", write.Line, write.Key))
		default:
			records = append(records, fmt.Sprintf("%d %s=%s", write.Line, write.Key, write.Value))
		}
	}
}

func TestDecodeAcceptsSavedForms(t *testing.T) {
	const put, remove = `{"key":"ä","value":"1"}`, `{"key_base64":"Yg==","value":null,"deleted":true,"timestamp":7}`
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(put + "\r\n" + remove + "\r\n")
	require.NoError(t, err)
	for _, test := range []struct {
		input               string
		putLine, removeLine int
	}{
		{put + "\n" + remove, 1, 2},
		{"\ufeff\r\n" + put + " \r\n\t\r\n" + remove + "\r\n\r\n", 2, 4},
		{"\ufeff" + put + "\n\ufeff" + remove + "\n", 1, 2},
		{put + "\r" + remove + "\r", 1, 1},
		{"[\n{\n \"value\": \"1\",\n \"key\": \"\\u00e4\"\n},\n" + remove + "\n]\n", 2, 6},
		{utf16, 1, 2},
	} {
		records, err := decodeAll(strings.NewReader(test.input))
		require.NoError(t, err, test.input)
		require.Equal(t, []string{fmt.Sprint(test.putLine, " ä=1"), fmt.Sprint(test.removeLine, " b deleted")}, records)
	}
	for _, input := range []string{"", "\ufeff", "\n\n", "[]"} {
		records, err := decodeAll(strings.NewReader(input))
		require.NoError(t, err)
		require.Empty(t, records)
	}
}

func TestDecodeNamesTheLineAndTheCause(t *testing.T) {
	first := `{"key":"a","value":"` + strings.Repeat("x", 2*jsonlines.BufferBytes) + "\"}\n\n"
	for _, test := range [][2]string{
		{`{"key":"a","value":"1`, "truncated"},
		{`[`, "truncated"},
		{"{\"key\":\"a\",\"value\":\"1\"\n{\"key\":\"b\"}", "malformed JSON"},
		{"{\"key\":\"a\",\"value\":\"\xe4\"}", "invalid UTF-8"},
		{`{"key":"a","value":"\ud800"}`, "surrogate"},
		{`{"key":"a","key":"b","value":""}`, "duplicate"},
		{`{"key":"a","value":"","delete":true}`, `field "delete" is unknown`},
		{`{"format_version":3}`, "belongs to a manifest"},
		{`{"key":"a","value":1}`, "field value is not a JSON string"},
		{`{"key":"a","value_base64":"%"}`, "field value_base64 is not padded standard base64"},
		{`{"key":"a","deleted":"yes"}`, "neither true nor false"},
		{`{"key":"a","key_base64":"YQ==","value":""}`, "both key and key_base64"},
		{`{"key":"a","value":"1","deleted":true}`, "both a value"},
		{`{"key":"a","value":null}`, "none of value"},
		{`{"value":""}`, "neither key"},
		{`{"key":"","value":""}`, "key is empty"},
		{`"text"`, "not a JSON object"},
		{`key,value`, "malformed JSON"},
		{`{"key":"a","value":"` + strings.Repeat("x", client.MaxValueBytes+1) + `"}`, "the limit is 4194304"},
		{`{"key":"` + strings.Repeat("x", jsonlines.MaxRecordBytes), "longer than the limit"},
	} {
		records, err := decodeAll(strings.NewReader(first + test[0]))
		require.Len(t, records, 1, test[1])
		require.ErrorContains(t, err, "line 3: ", test[1])
		require.ErrorContains(t, err, test[1])
	}
}

func TestRecordsRoundTrip(t *testing.T) {
	data := rapid.OneOf(rapid.SliceOf(rapid.Byte()), rapid.Map(rapid.String(), func(text string) []byte { return []byte(text) }))
	rapid.Check(t, func(t *rapid.T) {
		item := client.Item{Key: append(data.Draw(t, "key"), 'k'), Value: data.Draw(t, "value")}
		line := string(appendRecord(nil, item, rapid.SampledFrom([]string{"", startMarker + endMarker}).Draw(t, "markers")))
		require.Equal(t, 1, strings.Count(line, "\n"))
		records, err := decodeAll(strings.NewReader(line))
		require.NoError(t, err)
		require.Equal(t, []string{fmt.Sprintf("1 %s=%s", item.Key, item.Value)}, records)
	})
}

func TestDecodeNamesArchiveFormats(t *testing.T) {
	var gzipped, zipped bytes.Buffer
	require.NoError(t, gzip.NewWriter(&gzipped).Close())
	archive := zip.NewWriter(&zipped)
	_, err := archive.Create("acme.jsonl")
	require.NoError(t, errors.Join(err, archive.Close()))
	for name, input := range map[string]io.Reader{"gzip": &gzipped, "zip": &zipped} {
		_, err := decodeAll(input)
		require.ErrorContains(t, err, "the input has the "+name+" format")
	}
}
