package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/server/apijson"
)

func newPutCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "put KEY [VALUE]",
		Short: "Write a value and print its timestamp",
		Long:  "Write a value and print its timestamp. Without VALUE and --file, or if either is -, the value is standard input.",
		Example: "  driftproof put --tenant acme parcel/1 delivered\n" +
			"  driftproof put --tenant acme label/1 --file label.png --if-absent\n" +
			"  driftproof put --tenant acme session/1 open --ttl 30m",
	}
	flags := addWriteFlags(command)
	command.Flags().StringP("file", "f", "", "read the value from this file")
	ttl := command.Flags().String("ttl", "", "delete the key after this duration, such as 72h")
	expiresAt := command.Flags().String("expires-at", "", "delete the key at this timestamp (decimal or RFC 3339)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		expiry, err := parseExpiry(selectIfChanged(command, "ttl", ttl), selectIfChanged(command, "expires-at", expiresAt))
		if err != nil {
			return err
		}
		value, err := readValue(command, arguments[1:])
		if err != nil {
			return err
		}
		return runWrite(command, flags, arguments[0], func(ctx context.Context, tenant *client.Tenant, key []byte, options []client.WriteOption) (client.Timestamp, error) {
			return tenant.Put(ctx, key, value, append(options, expiry)...)
		})
	}
	return command
}

// readValue returns the value in arguments, which has at most one element, in --file or on standard input.
func readValue(command *cobra.Command, arguments []string) ([]byte, error) {
	file, source := command.Flags().Lookup("file"), command.InOrStdin()
	switch {
	case len(arguments) > 0 && file.Changed:
		return nil, errors.New("both VALUE and --file are given, expected one of them")
	case len(arguments) > 0 && arguments[0] != "-":
		return []byte(arguments[0]), nil
	case len(arguments) == 0 && !file.Changed && isTerminal(source):
		return nil, errors.New("no value: give VALUE, --file, or - to read standard input")
	case file.Changed && file.Value.String() != "-":
		opened, err := os.Open(file.Value.String())
		if err != nil {
			return nil, fmt.Errorf("--file: %w", err)
		}
		defer opened.Close()
		source = opened
	}
	value, err := io.ReadAll(io.LimitReader(source, client.MaxValueBytes+1))
	if err != nil {
		return nil, fmt.Errorf("read the value: %w", err)
	}
	if len(value) == 0 && len(arguments) == 0 && !file.Changed {
		return nil, errors.New(`no value: VALUE is absent and standard input is empty; give "" or - to write an empty value`)
	}
	if len(value) > client.MaxValueBytes {
		return nil, fmt.Errorf("%w: the value has more than %d bytes", client.ErrTooLarge, client.MaxValueBytes)
	}
	return value, nil
}

func newDeleteCommand() *cobra.Command {
	command := &cobra.Command{Use: "delete KEY", Short: "Delete a key and print the timestamp"}
	flags := addWriteFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return runWrite(command, flags, arguments[0], func(ctx context.Context, tenant *client.Tenant, key []byte, options []client.WriteOption) (client.Timestamp, error) {
			return tenant.Delete(ctx, key, options...)
		})
	}
	return command
}

type writeFunction func(ctx context.Context, tenant *client.Tenant, key []byte, options []client.WriteOption) (client.Timestamp, error)

func runWrite(command *cobra.Command, flags *writeFlags, keyText string, write writeFunction) error {
	key, err := flags.decodeKey(keyText)
	if err != nil {
		return err
	}
	options, err := flags.listOptions()
	if err != nil {
		return err
	}
	return flags.runWrite(command, func(ctx context.Context, tenant *client.Tenant) (client.Timestamp, error) {
		return write(ctx, tenant, key, options)
	})
}

func newGetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "get KEY",
		Short:   "Print a value",
		Long:    "Print a value: its exact bytes by default, or with its timestamp if --output is given.",
		Example: "  driftproof get --tenant acme parcel/1 --at -5m",
	}
	flags := addReadFlags(command)
	command.Flags().Lookup("output").DefValue = ""
	command.RunE = func(command *cobra.Command, arguments []string) error {
		key, err := flags.decodeKey(arguments[0])
		if err != nil {
			return err
		}
		return flags.runOnTenant(command, func(ctx context.Context, cluster *connection, tenant *client.Tenant) error {
			result, err := tenant.Get(ctx, key, flags.listOptions()...)
			if err != nil {
				return err
			}
			if !command.Flags().Changed("output") {
				return printRawValue(cluster.writer, result.Value)
			}
			item := kvclient.Item{Key: key, Value: result.Value, Timestamp: result.Version, ExpiresAt: result.ExpiresAt}
			return cluster.printResult(struct {
				apijson.Item
				ReadAt client.Timestamp `json:"read_at"`
			}{apijson.NewItem(item), result.Timestamp}, table{scanFormat.header, scanFormat.formatRow(item)})
		})
	}
	return command
}

// printRawValue writes value unchanged, except that a terminal gets no control characters and a final newline.
func printRawValue(writer io.Writer, value []byte) error {
	if isTerminal(writer) {
		text := string(value)
		if !isPrintable(strings.NewReplacer("\n", "", "\t", "").Replace(text)) {
			text = formatText(text)
		}
		value = []byte(strings.TrimSuffix(text, "\n") + "\n")
	}
	_, err := writer.Write(value)
	return err
}
