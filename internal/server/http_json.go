package server

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strings"

	"github.com/driftproof/driftproof/internal/kv"
	"github.com/driftproof/driftproof/internal/wire"
)

// decodeBody decodes the body, whatever its content type, into the struct that target points to.
func (in *input) decodeBody(target any) {
	if err := decodeObject(in.body, target); err != nil {
		in.failf("request body: %v", err)
	}
}

// decodeBatch decodes the elements of the JSON array in field name, one at a time, so that an
// oversized array is refused before it takes up memory.
func decodeBatch[T any](in *input, name string, array json.RawMessage, decode func([]byte, any) error) (elements []T) {
	decoder := json.NewDecoder(bytes.NewReader(array))
	if token, err := decoder.Token(); err != nil || token != json.Delim('[') {
		in.failf("request body: field %s is %.32q, expected an array", name, array)
	}
	for in.err == nil && decoder.More() {
		if len(elements) == kv.MaxBatchLength {
			in.fail(wire.Errorf(wire.Code_CODE_TOO_LARGE, "the batch has more than the limit of %d %s", kv.MaxBatchLength, name))
			return nil
		}
		var encoded json.RawMessage
		var element T
		err := decoder.Decode(&encoded)
		if err == nil {
			err = decode(encoded, &element)
		}
		if err != nil {
			in.failf("request body: %v", describeFieldError(fmt.Sprintf("%s[%d]", name, len(elements)), err))
		}
		elements = append(elements, element)
	}
	return elements
}

// decodeObject decodes exactly one JSON object into the struct that target points to. Unlike
// json.Unmarshal it refuses unknown, repeated and differently capitalized field names.
func decodeObject(data []byte, target any) error {
	fields := reflect.ValueOf(target).Elem()
	names := make([]string, fields.NumField())
	for index := range names {
		names[index], _, _ = strings.Cut(fields.Type().Field(index).Tag.Get("json"), ",")
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	if token, err := decoder.Token(); err != nil || token != json.Delim('{') {
		return fmt.Errorf("expected a JSON object with the fields %s, got %.32q", strings.Join(names, ", "), data)
	}
	decoded := make([]bool, len(names))
	for decoder.More() {
		token, err := decoder.Token()
		if err != nil {
			return fmt.Errorf("malformed JSON: %w", err)
		}
		name, _ := token.(string)
		index := slices.Index(names, name)
		if index < 0 {
			return fmt.Errorf("unknown field %.64q, expected one of %s", name, strings.Join(names, ", "))
		}
		if decoded[index] {
			return fmt.Errorf("field %s is repeated", name)
		}
		decoded[index] = true
		if err := decoder.Decode(fields.Field(index).Addr().Interface()); err != nil {
			return describeFieldError(name, err)
		}
	}
	if _, err := decoder.Token(); err != nil {
		return fmt.Errorf("malformed JSON: %w", err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return errors.New("unexpected data after the JSON object")
	}
	return nil
}

func describeFieldError(name string, err error) error {
	if mismatch, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		return fmt.Errorf("field %s cannot be a JSON %.64s, expected %s", name, mismatch.Value, describeType(mismatch.Type))
	}
	return fmt.Errorf("field %s: %w", name, err)
}

func describeType(expected reflect.Type) string {
	switch {
	case expected.Kind() == reflect.Pointer:
		return describeType(expected.Elem())
	case expected == reflect.TypeFor[[]byte]():
		return "a base64 string"
	case expected.Kind() == reflect.Slice:
		return "an array"
	case expected.Kind() == reflect.Bool:
		return "a boolean"
	case expected.Kind() == reflect.Int64:
		return "a 64-bit integer"
	}
	return "a string"
}
