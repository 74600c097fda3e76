package bulk

import (
	"encoding/base64"
	"strconv"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/driftproof/driftproof/client"
)

// exportEncoder encodes one export. It retains the newest item, which may be the one that needs the end marker.
// The result of each method is valid until the next call.
type exportEncoder struct {
	// retained is nil before the first item. itemCount includes it.
	retained  *client.Item
	itemCount int64
	checksum  recordChecksum
	buffer    []byte
}

// encodePage keeps the last of items.
func (e *exportEncoder) encodePage(items []client.Item) []byte {
	e.buffer = e.buffer[:0]
	for index := range items {
		if e.retained != nil {
			e.appendRetained(false)
		}
		e.retained = &items[index]
		e.itemCount++
	}
	return e.buffer
}

// encodeLast returns the retained item, with the end marker if isComplete.
func (e *exportEncoder) encodeLast(isComplete bool) []byte {
	if e.retained == nil {
		return nil
	}
	e.buffer = e.buffer[:0]
	e.appendRetained(isComplete)
	return e.buffer
}

func (e *exportEncoder) appendRetained(isLast bool) {
	start := len(e.buffer)
	e.buffer = appendFields(e.buffer, *e.retained)
	e.checksum.addRecord(e.buffer[start:], uint64(e.retained.Timestamp))
	e.buffer = appendLineEnd(e.buffer, encodeMarkers(e.itemCount, e.checksum, isLast), e.retained.Timestamp)
}

// appendFields appends the part of item's line that precedes the markers.
func appendFields(buffer []byte, item client.Item) []byte {
	buffer = appendBytesField(append(buffer, '{'), "key", item.Key)
	if item.IsDeleted {
		buffer = append(buffer, `,"deleted":true`...)
	} else {
		buffer = appendBytesField(append(buffer, ','), "value", item.Value)
	}
	if item.ExpiresAt != 0 {
		buffer = append(strconv.AppendUint(append(buffer, `,"expires_at":"`...), uint64(item.ExpiresAt), 10), '"')
	}
	return buffer
}

func appendLineEnd(buffer []byte, markers string, timestamp client.Timestamp) []byte {
	buffer = strconv.AppendUint(append(append(buffer, markers...), timestampPrefix...), uint64(timestamp), 10)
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
