package main

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/tools/jsonlines"
)

// maxAtomicInputBytes admits client.MaxAtomicBatchBytes with every byte as a six-byte escape.
const maxAtomicInputBytes = 32 << 20

var (
	stringItemFields  = []string{"key", "value", "encoding", "if_match", "ttl", "expires_at"}
	booleanItemFields = []string{"delete", "check", "if_absent"}
)

// itemFields is one JSON object of the input of write-atomic.
type itemFields map[string]any

func readAtomicItems(source io.Reader, flags *dataFlags) (items []client.AtomicItem, err error) {
	input := &io.LimitedReader{R: source, N: maxAtomicInputBytes + 1}
	for decoder := jsonlines.NewDecoder(input); len(items) <= client.MaxBatchLength; {
		var fields itemFields
		line, err := decoder.DecodeRecord(&fields)
		if input.N == 0 {
			break
		}
		if errors.Is(err, io.EOF) {
			return items, nil
		}
		var item client.AtomicItem
		if err == nil {
			item, err = fields.decodeItem(flags)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d, items[%d]: %w", line, len(items), err)
		}
		items = append(items, item)
	}
	return nil, fmt.Errorf("%w: the input has more than %d items or %d bytes", client.ErrTooLarge, client.MaxBatchLength, maxAtomicInputBytes)
}

func (f itemFields) decodeItem(flags *dataFlags) (client.AtomicItem, error) {
	if err := f.validateFields(); err != nil {
		return client.AtomicItem{}, err
	}
	isBase64 := f["encoding"] != nil
	key, keyErr := f.decodeBytes("key", isBase64 || flags.hasBase64Key)
	value, valueErr := f.decodeBytes("value", isBase64)
	condition, conditionErr := f.decodeCondition()
	expiry, expiryErr := parseExpiry(f.findString("ttl"), f.findString("expires_at"))
	isPut, isDelete, isCheck := f["value"] != nil, f["delete"] == true, f["check"] == true
	switch err := cmp.Or(keyErr, valueErr, conditionErr, expiryErr); {
	case isPut && !isDelete && !isCheck:
		return client.PutItem(key, value, condition, expiry), err
	case !isPut && expiry != client.WriteOption{}:
		return client.AtomicItem{}, errors.New("only an item with a value takes ttl or expires_at")
	case isDelete && !isPut && !isCheck:
		return client.DeleteItem(key, condition), err
	case isCheck && !isPut && !isDelete:
		return client.CheckItem(key, condition), err
	}
	return client.AtomicItem{}, errors.New(`expected exactly one of "value", "delete": true and "check": true`)
}

// validateFields also refuses null, so that an unset variable of a script cannot remove a condition.
func (f itemFields) validateFields() error {
	for _, name := range slices.Sorted(maps.Keys(f)) {
		_, isString := f[name].(string)
		_, isBoolean := f[name].(bool)
		switch needsString, needsBoolean := slices.Contains(stringItemFields, name), slices.Contains(booleanItemFields, name); {
		case needsString && !isString:
			return fmt.Errorf("field %s is not a JSON string", name)
		case needsBoolean && !isBoolean:
			return fmt.Errorf("field %s is not a JSON boolean", name)
		case !needsString && !needsBoolean:
			return fmt.Errorf("field %.64q is unknown, expected one of %s", name, strings.Join(slices.Concat(stringItemFields, booleanItemFields), ", "))
		}
	}
	if f["key"] == nil {
		return errors.New("field key is missing")
	}
	if encoding := f["encoding"]; encoding != nil && encoding != "base64" {
		return fmt.Errorf(`encoding is %.64q, expected "base64" or no such field`, encoding)
	}
	return nil
}

// findString returns nil for an absent field.
func (f itemFields) findString(name string) *string {
	if text, isPresent := f[name].(string); isPresent {
		return &text
	}
	return nil
}

func (f itemFields) decodeBytes(name string, isBase64 bool) ([]byte, error) {
	text, _ := f[name].(string)
	if !isBase64 {
		return []byte(text), nil
	}
	data, err := base64.StdEncoding.DecodeString(text)
	if err != nil {
		return nil, fmt.Errorf("field %s is not padded standard base64: %w", name, err)
	}
	return data, nil
}

func (f itemFields) decodeCondition() (client.WriteOption, error) {
	ifAbsent := f["if_absent"] == true
	switch text, hasVersion := f["if_match"].(string); {
	case hasVersion && ifAbsent:
		return client.WriteOption{}, errors.New("if_match and if_absent contradict each other")
	case hasVersion:
		version, err := hlc.Parse(text)
		return client.IfMatch(version), err
	case ifAbsent:
		return client.IfAbsent(), nil
	}
	return client.WriteOption{}, nil
}
