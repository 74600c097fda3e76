package bulk

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// maxRecordBytes admits the largest key and value with every byte as a six-byte escape.
	maxRecordBytes   = 32 << 20
	inputBufferBytes = 256 << 10
	recordExample    = `{"key":"parcel/1","value":"shipped"}`
)

var byteOrderMark = []byte("\ufeff")

// apiFields tell the documents and items of package apijson from records, which also have a key and a value.
var apiFields = []string{"encoding", "items", "results", "found", "read_at"}

// lineReader returns at most one line for each Read, so that line is the one that its consumer has reached.
type lineReader struct {
	input *bufio.Reader
	// rest is the unread part of the current chunk of line.
	rest         []byte
	line         int64
	isWithinLine bool
	// recent is the result of the last Read, after up to maxMarkedSuffixBytes of the earlier ones.
	recent []byte
	// recordBytes counts the bytes since the consumer last reset it.
	recordBytes int
	// err follows rest. The input is not read again after it.
	err error
}

func (r *lineReader) Read(buffer []byte) (int, error) {
	for len(r.rest) == 0 {
		if r.err != nil {
			return 0, r.err
		}
		r.readChunk()
	}
	count := copy(buffer, r.rest)
	r.rest = r.rest[count:]
	r.recent = append(append(r.recent[:0], r.recent[max(len(r.recent)-maxMarkedSuffixBytes, 0):]...), buffer[:count]...)
	return count, nil
}

func (r *lineReader) readChunk() {
	r.rest, r.err = r.input.ReadSlice('\n')
	if !r.isWithinLine && len(r.rest) > 0 {
		// Concatenated files have a byte order mark at the start of each.
		r.line, r.rest = r.line+1, bytes.TrimPrefix(r.rest, byteOrderMark)
		if r.line == 1 {
			if err := checkUncompressed(r.rest); err != nil {
				r.rest, r.err = nil, err
			}
		}
	}
	if r.isWithinLine = errors.Is(r.err, bufio.ErrBufferFull); r.isWithinLine {
		r.err = nil
	}
	r.recordBytes += len(r.rest)
	if r.recordBytes > maxRecordBytes {
		r.rest, r.err = nil, fmt.Errorf("the record is longer than the limit of %d bytes", maxRecordBytes)
	}
}

// record is one JSON object of the input. A null field counts as absent.
type record struct {
	Key         *string `json:"key"`
	KeyBase64   *[]byte `json:"key_base64"`
	Value       *string `json:"value"`
	ValueBase64 *[]byte `json:"value_base64"`
	IsDeleted   bool    `json:"deleted"`
	// Timestamp is ignored: the cluster stamps each write.
	Timestamp jsontext.Value `json:"timestamp"`
}

// recordDecoder reads JSON objects, which may span lines and may be enclosed in arrays as jq prints them.
// It refuses invalid UTF-8 and repeated or unknown fields, which would otherwise change data silently.
type recordDecoder struct {
	lines   *lineReader
	decoder *jsontext.Decoder
	markers markerChecker
}

func newRecordDecoder(input io.Reader) *recordDecoder {
	text := transform.NewReader(input, unicode.BOMOverride(transform.Nop))
	lines := &lineReader{input: bufio.NewReaderSize(text, inputBufferBytes)}
	return &recordDecoder{lines: lines, decoder: jsontext.NewDecoder(lines, json.RejectUnknownMembers(true))}
}

// decodeWrite returns the next write, without a tenant, or io.EOF. Line is where the record starts, also after an error.
func (d *recordDecoder) decodeWrite() (write Write, err error) {
	d.lines.recordBytes = 0
	kind := d.decoder.PeekKind()
	for ; (kind == '[' && d.decoder.StackDepth() == 0) || kind == ']'; kind = d.decoder.PeekKind() {
		if _, err := d.decoder.ReadToken(); err != nil {
			return Write{Line: d.lines.line}, describeJSONError(err)
		}
	}
	write.Line = max(d.lines.line, 1)
	if kind != '{' {
		if _, err := d.decoder.ReadToken(); errors.Is(err, io.EOF) {
			return write, cmp.Or(d.markers.checkEnded(), err)
		} else if err != nil {
			return write, describeJSONError(err)
		}
		return write, fmt.Errorf("the record is not a JSON object such as %s", recordExample)
	}
	var decoded record
	if err := json.UnmarshalDecode(d.decoder, &decoded); err != nil {
		return write, describeJSONError(err)
	}
	// The decoder reads only when it needs to, so the record ends within its last read.
	consumed := d.lines.recent[:len(d.lines.recent)-len(d.decoder.UnreadBuffer())]
	return write, cmp.Or(d.markers.checkRecord(decodeMarkers(consumed), write.Line), decoded.convert(&write))
}

func (r *record) convert(write *Write) error {
	var hasKey, hasValue bool
	var keyErr, valueErr error
	write.Key, hasKey, keyErr = selectBytes("key", r.Key, r.KeyBase64)
	write.Value, hasValue, valueErr = selectBytes("value", r.Value, r.ValueBase64)
	write.IsDelete = r.IsDeleted
	switch {
	case keyErr != nil || valueErr != nil:
		return errors.Join(keyErr, valueErr)
	case !hasKey:
		return errors.New("the record has neither key nor key_base64")
	case !hasValue && !r.IsDeleted:
		return errors.New(`the record has none of value, value_base64 and "deleted":true`)
	case len(write.Value) > 0 && r.IsDeleted:
		return errors.New(`the record has both a value and "deleted":true`)
	}
	return wire.ValidateKeyValue(write.Key, write.Value)
}

func selectBytes(name string, text *string, binary *[]byte) (data []byte, isPresent bool, err error) {
	switch {
	case text != nil && binary != nil:
		return nil, false, fmt.Errorf("the record has both %s and %[1]s_base64", name)
	case text != nil:
		return []byte(*text), true, nil
	case binary != nil:
		return *binary, true, nil
	default:
		return nil, false, nil
	}
}

// describeJSONError replaces the library's text, which names Go types and byte offsets.
func describeJSONError(err error) error {
	if mismatch, ok := errors.AsType[*json.SemanticError](err); ok {
		switch field := mismatch.JSONPointer.LastToken(); {
		case errors.Is(err, json.ErrUnknownName) && slices.Contains(apiFields, field):
			return fmt.Errorf("field %q belongs to the output of '-o json' or the HTTP API, whose keys and values are base64; "+
				"use 'driftproof export', or convert a scan with jq -c '.items[] | {key_base64: .key, value_base64: .value, deleted}'", field)
		case errors.Is(err, json.ErrUnknownName):
			return fmt.Errorf("field %.64q is unknown, expected key, key_base64, value, value_base64, deleted or timestamp", field)
		case field == "deleted":
			return errors.New("field deleted is neither true nor false")
		case mismatch.JSONKind == '"':
			return fmt.Errorf("field %s is not padded standard base64: %w", field, mismatch.Err)
		default:
			return fmt.Errorf("field %s is not a JSON string; write a number or a document in quotes", field)
		}
	}
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return errors.New("the input ends inside a JSON value, so it may be truncated")
	}
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return fmt.Errorf("malformed JSON: %w; expected UTF-8 records such as %s", syntax.Err, recordExample)
	}
	return err
}
