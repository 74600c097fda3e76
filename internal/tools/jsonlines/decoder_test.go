package jsonlines

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

func TestTextOfARecordDoesNotDependOnItsSurroundings(t *testing.T) {
	records := []string{`{"key":"é"}`, "{\n\"key\" : \"[\\u0041,\"\t}", `{"key":"` + strings.Repeat("a", 3*BufferBytes) + `"}`, `{}`}
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.Join(records, "\r\n"))
	require.NoError(t, err)
	for name, input := range map[string]string{
		"lines":            strings.Join(records, "\n") + "\n",
		"one line":         strings.Join(records, ""),
		"array":            "[ " + strings.Join(records, " ,\n") + "]",
		"arrays":           "[" + strings.Join(records, "] [] [") + "]",
		"byte order marks": strings.Join(records, "\n\ufeff"),
		"UTF-16":           utf16,
	} {
		t.Run(name, func(t *testing.T) {
			decoder := NewDecoder(strings.NewReader(input))
			var record map[string]string
			for _, expected := range records {
				_, err := decoder.DecodeRecord(&record)
				require.NoError(t, err)
				require.Equal(t, expected, string(decoder.GetText()))
			}
			_, err := decoder.DecodeRecord(&record)
			require.ErrorIs(t, err, io.EOF)
		})
	}
}
