package main

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/server/apijson"
)

// dataFlags are the flags of the commands that read or write a tenant's keys.
type dataFlags struct {
	client       *clientFlags
	tenant       *tenantFlags
	after        *client.Timestamp
	hasBase64Key bool
}

func (f *dataFlags) register(command *cobra.Command) {
	f.client = addClientFlags(command, defaultTimeout)
	f.tenant = addTenantFlags(command, "name of the tenant (required)")
	f.after = addTimestampFlag(command, "after", "session timestamp that a write or a current read must exceed")
	command.Flags().BoolVar(&f.hasBase64Key, "base64-keys", false, "keys on the command line are base64, as in JSON output")
	command.Args = requireArguments
	command.PreRunE = func(*cobra.Command, []string) error { return f.tenant.requireName() }
}

func (f *dataFlags) decodeKey(text string) ([]byte, error) {
	if !f.hasBase64Key {
		return []byte(text), nil
	}
	key, err := base64.StdEncoding.DecodeString(text)
	if err != nil {
		return nil, fmt.Errorf("key %.64q is not base64, which --base64-keys requires: %w", text, err)
	}
	return key, nil
}

// runOnTenant calls run with the tenant of openTenant.
func (f *dataFlags) runOnTenant(command *cobra.Command, run func(context.Context, *connection, *client.Tenant) error) error {
	return f.client.runConnected(command, func(ctx context.Context, cluster *connection) error {
		cluster.Observe(*f.after)
		tenant, err := f.openTenant(ctx, command, cluster.Client)
		if err != nil {
			return err
		}
		return run(ctx, cluster, tenant)
	})
}

// runWrite calls write with the tenant, and prints the timestamp.
func (f *dataFlags) runWrite(command *cobra.Command, write func(context.Context, *client.Tenant) (client.Timestamp, error)) error {
	return f.runOnTenant(command, func(ctx context.Context, cluster *connection, tenant *client.Tenant) error {
		timestamp, err := write(ctx, tenant)
		if errors.Is(err, client.ErrConditionFailed) {
			return fmt.Errorf("%w (evaluated at timestamp %s)", err, timestamp)
		}
		if err != nil {
			return err
		}
		return cluster.printResult(apijson.Write{Timestamp: timestamp}, table{{timestamp.String()}})
	})
}

// openTenant returns the tenant that had the name at --at, or else has it now. A page token, and a repeat with --tenant-id,
// refer to a tenant that may have been deleted since, so their requests check the name themselves.
func (f *dataFlags) openTenant(ctx context.Context, command *cobra.Command, cluster *client.Client) (*client.Tenant, error) {
	flags := command.Flags()
	pageToken, _ := flags.GetString("page-token") // It is empty if the command has no such flag.
	if flags.Changed("tenant-id") && (flags.Changed("idempotency-key") || pageToken != "") {
		return cluster.OpenTenantID(f.tenant.name, client.TenantID(f.tenant.id))
	}
	if id := kvclient.PeekPageTokenTenant(pageToken); id != 0 {
		return cluster.OpenTenantID(f.tenant.name, id)
	}
	tenant, err := f.tenant.openTenant(ctx, cluster, getAtFlag(command))
	if err == nil && flags.Changed("idempotency-key") {
		err = kvclient.TenantInfo(tenant.Info()).CheckIdempotencyKeyByName("--tenant-id")
	}
	return tenant, err
}

// readFlags are the flags of get, scan and history.
type readFlags struct {
	dataFlags
	at          *client.Timestamp
	consistency consistencyValue
}

func addReadFlags(command *cobra.Command) *readFlags {
	flags := &readFlags{consistency: "quorum"}
	flags.register(command)
	flags.at = addTimestampFlag(command, "at", "timestamp to read at")
	command.Flags().Var(&flags.consistency, "consistency", "how the leader confirms a current read")
	return flags
}

func (f *readFlags) listOptions() []client.ReadOption {
	options := listAtOption(*f.at)
	if f.consistency == "lease" {
		options = append(options, client.Lease())
	}
	return options
}

// listAtOption returns no option if at is 0.
func listAtOption(at client.Timestamp) []client.ReadOption {
	if at == 0 {
		return nil
	}
	return []client.ReadOption{client.At(at)}
}

// consistencyValue is the value of --consistency.
type consistencyValue string

func (v *consistencyValue) String() string { return string(*v) }
func (v *consistencyValue) Type() string   { return "lease|quorum" }

func (v *consistencyValue) Set(text string) error {
	if text != "lease" && text != "quorum" {
		return errors.New("expected lease or quorum")
	}
	*v = consistencyValue(text)
	return nil
}

// writeFlags are the flags of put and delete.
type writeFlags struct {
	dataFlags
	ifMatch        *client.Timestamp
	ifAbsent       bool
	idempotencyKey string
}

func addWriteFlags(command *cobra.Command) *writeFlags {
	flags := &writeFlags{}
	flags.register(command)
	flags.ifMatch = addTimestampFlag(command, "if-match", "write only if the key's value has this timestamp")
	command.Flags().BoolVar(&flags.ifAbsent, "if-absent", false, "write only if the key has no value")
	command.Flags().StringVar(&flags.idempotencyKey, "idempotency-key", "", "make a repeat of this write return the first result")
	return flags
}

func (f *writeFlags) listOptions() ([]client.WriteOption, error) {
	options := []client.WriteOption{client.IdempotencyKey(f.idempotencyKey)}
	switch {
	case f.ifAbsent && *f.ifMatch != 0:
		return nil, errors.New("--if-match and --if-absent contradict each other")
	case f.ifAbsent:
		options = append(options, client.IfAbsent())
	case *f.ifMatch != 0:
		options = append(options, client.IfMatch(*f.ifMatch))
	}
	return options, nil
}
