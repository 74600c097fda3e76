package bulk

import (
	"encoding/base64"
	"strconv"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/driftproof/driftproof/client"
)

// appendRecord appends item as one line of JSON. Equal items give equal bytes.
func appendRecord(buffer []byte, item client.Item) []byte {
	buffer = appendBytesField(append(buffer, '{'), "key", item.Key)
	if item.IsDeleted {
		buffer = append(buffer, `,"deleted":true`...)
	} else {
		buffer = appendBytesField(append(buffer, ','), "value", item.Value)
	}
	buffer = strconv.AppendUint(append(buffer, `,"timestamp":"`...), uint64(item.Timestamp), 10)
	return append(buffer, "\"}\n"...)
}

// appendBytesField appends text as a string under name, and other data under name_base64.
func appendBytesField(buffer []byte, name string, data []byte) []byte {
	buffer = append(append(buffer, '"'), name...)
	if !isText(data) {
		return append(base64.StdEncoding.AppendEncode(append(buffer, `_base64":"`...), data), '"')
	}
	buffer, _ = jsontext.AppendQuote(append(buffer, `":`...), data) // It fails only on invalid UTF-8.
	return buffer
}

// isText reports whether data is UTF-8 whose only C0 control characters are tabs and line endings.
func isText(data []byte) bool {
	for _, character := range data {
		if character < ' ' && character != '\t' && character != '\n' && character != '\r' {
			return false
		}
	}
	return utf8.Valid(data)
}
