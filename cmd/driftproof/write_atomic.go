package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/driftproof/driftproof/client"
)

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
		return flags.runWrite(command, func(ctx context.Context, tenant *client.Tenant) (client.Timestamp, error) {
			return tenant.WriteAtomic(ctx, items, client.IdempotencyKey(*idempotencyKey))
		})
	}
	return command
}
