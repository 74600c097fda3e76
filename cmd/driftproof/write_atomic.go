package main

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/spf13/cobra"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/apijson"
	"github.com/driftproof/driftproof/internal/hlc"
)

// maxAtomicInputBytes admits client.MaxAtomicBatchBytes with every byte escaped in six.
const maxAtomicInputBytes = 32 << 20

func newWriteAtomicCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "write-atomic FILE",
		Short: "Write keys of one key group at one timestamp, or none of them",
		Long: "Write keys of one key group at one timestamp, or none of them. FILE, or standard input for -, has one JSON object for each item.\n" +
			`An item has "key" and one of "value", "delete": true and "check": true. Its condition is "if_match": "TIMESTAMP" or "if_absent": true.` + "\n" +
			`The key and the value are text, or base64 with "encoding": "base64".`,
		Example: `  echo '{"key": "parcel/1/record", "value": "created", "if_absent": true}` + "\n" +
			`        {"key": "parcel/1/event/1", "value": "created"}' | driftproof write-atomic --tenant acme -`,
	}
	var flags dataFlags
	flags.register(command)
	idempotencyKey := command.Flags().String("idempotency-key", "", "make a repeat of this batch return the first result")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		source, closeInput, err := openInput(command, arguments[0])
		if err != nil {
			return err
		}
		defer closeInput()
		items, err := readAtomicItems(source, &flags)
		if err != nil {
			return err
		}
		return flags.runOnTenant(command, func(ctx context.Context, cluster *connection, tenant *client.Tenant) error {
			timestamp, err := tenant.WriteAtomic(ctx, items, client.IdempotencyKey(*idempotencyKey))
			if err != nil {
				return err
			}
			return cluster.printResult(apijson.Write{Timestamp: timestamp}, table{{timestamp.String()}})
		})
	}
	return command
}

func readAtomicItems(source io.Reader, flags *dataFlags) (items []client.AtomicItem, err error) {
	input, err := io.ReadAll(io.LimitReader(source, maxAtomicInputBytes+1))
	if err != nil {
		return nil, fmt.Errorf("read the items: %w", err)
	}
	for decoder := jsontext.NewDecoder(bytes.NewBuffer(input)); len(input) <= maxAtomicInputBytes && len(items) <= client.MaxBatchLength; {
		var document any
		if err = json.UnmarshalDecode(decoder, &document); errors.Is(err, io.EOF) {
			return items, nil
		}
		var item client.AtomicItem
		if err == nil {
			item, err = decodeAtomicItem(document, flags)
		}
		if err != nil {
			return nil, fmt.Errorf("items[%d]: %w", len(items), err)
		}
		items = append(items, item)
	}
	return nil, fmt.Errorf("%w: the input has more than %d items or %d bytes", client.ErrTooLarge, client.MaxBatchLength, maxAtomicInputBytes)
}

// takeField removes a field of type T. It leaves one of another type, or null, for the caller to refuse.
func takeField[T any](fields map[string]any, name string) (value T, isSet bool) {
	if value, isSet = fields[name].(T); isSet {
		delete(fields, name)
	}
	return value, isSet
}

func takeCondition(fields map[string]any) (client.WriteOption, error) {
	ifAbsent, _ := takeField[bool](fields, "if_absent")
	switch text, hasVersion := takeField[string](fields, "if_match"); {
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

func decodeAtomicItem(document any, flags *dataFlags) (item client.AtomicItem, err error) {
	fields, isObject := document.(map[string]any)
	if !isObject {
		return item, errors.New("expected a JSON object")
	}
	keyText, _ := takeField[string](fields, "key")
	valueText, isPut := takeField[string](fields, "value")
	encoding, hasEncoding := takeField[string](fields, "encoding")
	isDelete, _ := takeField[bool](fields, "delete")
	isCheck, _ := takeField[bool](fields, "check")
	condition, conditionError := takeCondition(fields)
	if len(fields) > 0 {
		return item, fmt.Errorf("field %.64q is unknown or has the wrong type; "+
			"key, value, encoding and if_match are strings, and delete, check and if_absent are booleans", slices.Sorted(maps.Keys(fields))[0])
	}
	key, keyError := flags.decodeKey(keyText)
	value := []byte(valueText)
	if hasEncoding {
		if encoding != "base64" {
			return item, fmt.Errorf(`encoding is %.64q, expected "base64" or no such field`, encoding)
		}
		key, keyError = base64.StdEncoding.DecodeString(keyText)
		value, err = base64.StdEncoding.DecodeString(valueText)
	}
	switch err := errors.Join(conditionError, keyError, err); {
	case isPut && !isDelete && !isCheck:
		return client.PutItem(key, value, condition), err
	case isDelete && !isPut && !isCheck:
		return client.DeleteItem(key, condition), err
	case isCheck && !isPut && !isDelete:
		return client.CheckItem(key, condition), err
	}
	return item, errors.New(`expected exactly one of "value", "delete": true and "check": true`)
}
