package bulk

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/tools/jsonlines"
	"github.com/driftproof/driftproof/internal/wire"
)

// apiFields tell the documents and items of package apijson from records, which also have a key and a value.
var apiFields = []string{"encoding", "items", "results", "found", "read_at"}

// record is one JSON object of the input. A null field counts as absent.
type record struct {
	Key         *string `json:"key"`
	KeyBase64   *[]byte `json:"key_base64"`
	Value       *string `json:"value"`
	ValueBase64 *[]byte `json:"value_base64"`
	IsDeleted   bool    `json:"deleted"`
	ExpiresAt   *string `json:"expires_at"`
	// Timestamp enters only the export's checksum: the cluster stamps each write.
	Timestamp jsontext.Value `json:"timestamp"`
}

// recordDecoder converts records to writes, and checks the markers of the exports among them.
type recordDecoder struct {
	input   *jsonlines.Decoder
	markers markerChecker
	// requiresMarkers refuses a record with a timestamp outside the markers of an export.
	requiresMarkers bool
	// For a section of a file, precedingLines counts the lines before it, and endsEarly is set unless it is the last.
	precedingLines int64
	endsEarly      bool
}

func newRecordDecoder(input io.Reader) *recordDecoder {
	return &recordDecoder{input: jsonlines.NewDecoder(input)}
}

// decodeWrite returns the next write, or io.EOF. Line is where the record starts, also after an error.
func (d *recordDecoder) decodeWrite() (write Write, err error) {
	var decoded record
	write.Line, err = d.input.DecodeRecord(&decoded)
	switch write.Line += d.precedingLines; {
	case errors.Is(err, io.EOF) && d.endsEarly:
		return write, err
	case errors.Is(err, io.EOF):
		// safeguard: export-end-marker
		return write, cmp.Or(d.markers.checkEnded(), err)
	case err != nil:
		return write, describeFieldError(err)
	}
	err = decoded.convert(&write)
	timestamp, _ := strconv.ParseUint(string(bytes.Trim(decoded.Timestamp, `"`)), 10, 64) // A record outside an export needs none.
	found, fields := decodeMarkers(d.input.GetText())
	hasTimestamp := len(decoded.Timestamp) > 0 && decoded.Timestamp.Kind() != 'n'
	if d.requiresMarkers && hasTimestamp && d.markers.startLine == 0 && found.formatVersion == 0 {
		err = cmp.Or(err, errUnmarkedRecord)
	}
	return write, cmp.Or(d.markers.checkRecord(found, write, fields, timestamp), err)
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
	case r.ExpiresAt != nil && r.IsDeleted:
		return errors.New(`the record has both expires_at and "deleted":true`)
	}
	return cmp.Or(r.parseExpiry(write), wire.ValidateKeyValue(write.Key, write.Value))
}

func (r *record) parseExpiry(write *Write) (err error) {
	if r.ExpiresAt == nil {
		return nil
	}
	if write.ExpiresAt, err = hlc.Parse(*r.ExpiresAt); err != nil {
		return fmt.Errorf("field expires_at: %w", err)
	}
	return wire.ValidateExpiresAt(write.ExpiresAt)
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

// describeFieldError replaces the library's text, which names Go types.
func describeFieldError(err error) error {
	if mismatch, ok := errors.AsType[*json.SemanticError](err); ok {
		switch field := mismatch.JSONPointer.LastToken(); {
		case errors.Is(err, json.ErrUnknownName) && slices.Contains(apiFields, field):
			return fmt.Errorf("field %q belongs to the output of '-o json' or the HTTP API, whose keys and values are base64; "+
				"use 'driftproof export', or convert a scan with jq -c '.items[] | {key_base64: .key, value_base64: .value, deleted, expires_at}'", field)
		case field == "format_version":
			return errors.New("field format_version belongs to a manifest; import a .jsonl file of the export, or use 'driftproof restore' for a backup")
		case errors.Is(err, json.ErrUnknownName):
			return fmt.Errorf("field %.64q is unknown, expected key, key_base64, value, value_base64, deleted, expires_at or timestamp", field)
		case field == "deleted":
			return errors.New("field deleted is neither true nor false")
		case mismatch.JSONKind == '"':
			return fmt.Errorf("field %s is not padded standard base64: %w", field, mismatch.Err)
		default:
			return fmt.Errorf("field %s is not a JSON string; write a number or a document in quotes", field)
		}
	}
	return err
}
