// Package jsonlines reads a sequence of JSON objects, as editors and tools save them.
package jsonlines

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// MaxRecordBytes admits the largest key and value with every byte as a six-byte escape.
	MaxRecordBytes = 32 << 20
	// BufferBytes is the length above which a line is read in parts.
	BufferBytes   = 256 << 10
	recordExample = `{"key":"parcel/1","value":"shipped"}`
)

// Decoder reads records, which are JSON objects. They may span lines, and may be enclosed in arrays as jq prints them.
// It refuses invalid UTF-8 and repeated or unknown fields, which would otherwise change data silently.
type Decoder struct {
	lines   *lineReader
	decoder *jsontext.Decoder
}

// NewDecoder takes UTF-8, or UTF-16 with a byte order mark.
func NewDecoder(input io.Reader) *Decoder {
	text := transform.NewReader(input, unicode.BOMOverride(transform.Nop))
	lines := &lineReader{input: bufio.NewReaderSize(text, BufferBytes)}
	return &Decoder{lines: lines, decoder: jsontext.NewDecoder(lines, json.RejectUnknownMembers(true))}
}

// DecodeRecord stores the next record in target, and returns the line where it starts, also with an error.
// The error is io.EOF after the last record, and a *json.SemanticError if the record does not fit target.
func (d *Decoder) DecodeRecord(target any) (line int64, err error) {
	d.lines.recordBytes, d.lines.consumedBytes = 0, d.countDecodedBytes()
	kind := d.decoder.PeekKind()
	for ; (kind == '[' && d.decoder.StackDepth() == 0) || kind == ']'; kind = d.decoder.PeekKind() {
		if _, err := d.decoder.ReadToken(); err != nil {
			return d.lines.line, d.describeError(err)
		}
	}
	line = max(d.lines.line, 1)
	if kind == '{' {
		err = json.UnmarshalDecode(d.decoder, target)
	} else if _, err = d.decoder.ReadToken(); err == nil {
		err = fmt.Errorf("the record is not a JSON object such as %s", recordExample)
	}
	return line, d.describeError(err)
}

// GetText returns the UTF-8 text of the record that DecodeRecord has just stored. It is valid until the next call of that.
func (d *Decoder) GetText() []byte {
	return bytes.TrimLeft(d.lines.recent[d.lines.consumedBytes:d.countDecodedBytes()], " \t\r\n,[]")
}

// countDecodedBytes returns the length of the part of lines.recent that the decoder has passed.
func (d *Decoder) countDecodedBytes() int {
	return len(d.lines.recent) - len(d.decoder.UnreadBuffer())
}

// describeError replaces the library's text, which names its package and byte offsets. err may be nil.
func (d *Decoder) describeError(err error) error {
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return errors.New("the input ends inside a JSON value, so it may be truncated")
	}
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return fmt.Errorf("malformed JSON: %w; expected UTF-8 records such as %s", syntax.Err, recordExample)
	}
	if errors.Is(err, d.lines.err) {
		return d.lines.err
	}
	return err
}
