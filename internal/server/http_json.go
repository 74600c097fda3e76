package server

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/wire"
)

// decodeOptions permit line breaks in base64. Repeated and differently capitalized field names are refused by default.
var decodeOptions = json.JoinOptions(json.RejectUnknownMembers(true), jsonv1.ParseBytesWithLooseRFC4648(true))

// decodeBody decodes the body, whatever its content type, into the struct that target points to.
func (in *input) decodeBody(target any) {
	defer func() { in.body = nil }() // target has copies, and a batch would hold both until its last write.
	fieldNames := listFieldNames(reflect.TypeOf(target).Elem())
	if jsontext.Value(in.body).Kind() != '{' {
		in.failf("request body: expected a JSON object with the fields %s, got %.32q", fieldNames, in.body)
		return
	}
	err := json.Unmarshal(in.body, target, decodeOptions)
	if refusal, isRefusal := errors.AsType[*wire.Error](err); isRefusal {
		in.fail(refusal)
	} else if err != nil {
		in.failf("request body: %s", describeJSONError(err))
	} else if pointer, isFound := findNull(in.body); isFound {
		in.failf("request body: field %s is null; give it a value or omit it", formatField(pointer))
	}
}

// findNull returns the first null of a valid document. That is what a caller's unset variable becomes, and it would select the default.
func findNull(document []byte) (jsontext.Pointer, bool) {
	if !bytes.Contains(document, []byte("null")) {
		return "", false
	}
	decoder := jsontext.NewDecoder(bytes.NewBuffer(document))
	for {
		token, err := decoder.ReadToken()
		if err != nil || token.Kind() == 'n' {
			return decoder.StackPointer(), err == nil
		}
	}
}

// optionalField distinguishes an absent field from the zero value.
type optionalField[T any] struct {
	Value T
	IsSet bool
}

func (f *optionalField[T]) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	f.IsSet = true
	return json.UnmarshalDecode(decoder, &f.Value)
}

// batchArray is a JSON array that is refused at its first element beyond the limit, before it takes up memory.
type batchArray[T any] []T

func (b *batchArray[T]) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	if kind := decoder.PeekKind(); kind != '[' && kind != jsontext.KindInvalid {
		return &json.SemanticError{GoType: reflect.TypeFor[[]T]()}
	}
	if _, err := decoder.ReadToken(); err != nil {
		return err
	}
	for kind := decoder.PeekKind(); kind != ']'; kind = decoder.PeekKind() {
		if len(*b) == kvclient.MaxBatchLength && kind != jsontext.KindInvalid {
			return wire.Errorf(wire.Code_CODE_TOO_LARGE, "the batch has more than the limit of %d elements", kvclient.MaxBatchLength)
		}
		var element T
		if err := json.UnmarshalDecode(decoder, &element); err != nil {
			return err
		}
		*b = append(*b, element)
	}
	_, err := decoder.ReadToken()
	return err
}

// requireBatch sets elementCount. It fails if the body did not have the field name, or if its array was empty.
func (in *input) requireBatch(name string, length int) {
	if in.elementCount = length; length == 0 {
		in.failf("request body: field %s is absent or empty, expected an array of 1 to %d elements", name, kvclient.MaxBatchLength)
	}
}

// describeJSONError replaces the library's text, which names Go types.
func describeJSONError(err error) string {
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		switch field := formatField(syntax.JSONPointer); {
		case errors.Is(err, jsontext.ErrDuplicateName):
			return fmt.Sprintf("field %s is repeated", field)
		case field != "":
			return fmt.Sprintf("malformed JSON in field %s: %v", field, syntax.Err)
		}
		return fmt.Sprintf("malformed JSON: %v", syntax.Err)
	}
	mismatch, ok := errors.AsType[*json.SemanticError](err)
	if !ok {
		return err.Error()
	}
	switch field := formatField(mismatch.JSONPointer); {
	case errors.Is(err, json.ErrUnknownName):
		return fmt.Sprintf("unknown field %q, expected one of %s", field, listFieldNames(mismatch.GoType))
	case mismatch.Err != nil && mismatch.JSONKind == '"':
		return fmt.Sprintf("field %s: %v", field, mismatch.Err)
	default:
		return fmt.Sprintf("field %s has the wrong JSON type, expected %s", field, describeType(mismatch.GoType))
	}
}

// formatField turns /writes/1/key into writes[1].key, shortened to 64 characters.
func formatField(pointer jsontext.Pointer) string {
	var path strings.Builder
	for token := range pointer.Tokens() {
		if _, err := strconv.Atoi(token); err == nil {
			path.WriteString("[" + token + "]")
		} else {
			path.WriteString("." + token)
		}
	}
	return fmt.Sprintf("%.64s", strings.TrimPrefix(path.String(), "."))
}

func listFieldNames(object reflect.Type) string {
	var names []string
	for field := range object.Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		names = append(names, name)
	}
	return strings.Join(names, ", ")
}

func describeType(expected reflect.Type) string {
	switch {
	case expected.Kind() == reflect.Pointer:
		return describeType(expected.Elem())
	case expected == reflect.TypeFor[[]byte]():
		return "a base64 string"
	case expected.Kind() == reflect.Struct:
		return "an object"
	case expected.Kind() == reflect.Slice:
		return "an array"
	case expected.Kind() == reflect.Bool:
		return "a boolean"
	case expected.Kind() == reflect.Int64:
		return "a 64-bit integer"
	case expected == reflect.TypeFor[uint64]():
		return "an unsigned 64-bit integer"
	case expected.Kind() == reflect.Float64:
		return "a number"
	}
	return "a string"
}
