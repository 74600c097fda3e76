package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/security/clientauth"
)

// clientFlags are the flags of every command that calls a cluster.
type clientFlags struct {
	endpoints *endpointsFlag
	output    *outputFormat
	timeout   *time.Duration
	// zone is empty unless the command has --zone.
	zone string
}

// connection is a command's client, with its output and the deadline of each request.
type connection struct {
	*client.Client
	printer
	timeout time.Duration
}

func addClientFlags(command *cobra.Command, timeout time.Duration) *clientFlags {
	return &clientFlags{endpoints: addEndpointsFlag(command), output: addOutputFlag(command), timeout: addTimeoutFlag(command, timeout)}
}

// runConnected connects and calls run. Its context has the deadline of one request.
func (f *clientFlags) runConnected(command *cobra.Command, run func(context.Context, *connection) error) error {
	addresses, err := f.endpoints.resolveAddresses()
	if err != nil {
		return err
	}
	credentials, err := f.endpoints.loadCredentials()
	if err != nil {
		return err
	}
	connectCtx, cancelConnect := context.WithTimeout(command.Context(), min(*f.timeout, defaultTimeout))
	defer cancelConnect()
	cluster, err := client.Connect(connectCtx, addresses, append(listCredentialOptions(credentials), client.WithZone(f.zone))...)
	if errors.Is(err, client.ErrUnauthenticated) {
		return fmt.Errorf("%w\nGive a token of this cluster with --token-file, $%s or $%s", err, tokenFileVariable, tokenVariable)
	}
	if err != nil {
		return fmt.Errorf("cannot reach a cluster at %s: %w\n%s", strings.Join(addresses, ","), err, formatConnectionHint(credentials))
	}
	defer cluster.Close()
	ctx, cancel := context.WithTimeout(command.Context(), *f.timeout)
	defer cancel()
	if err := resolveRelativeTimestamps(ctx, command, cluster); err != nil {
		return err
	}
	return run(ctx, &connection{Client: cluster, printer: printer{writer: command.OutOrStdout(), format: *f.output}, timeout: *f.timeout})
}

// formatConnectionHint lists the usual causes of a failed connection, which gRPC's errors do not name.
func formatConnectionHint(credentials clientauth.Credentials) string {
	hint := "Set --endpoints or $" + endpointsVariable + " to the gRPC port, not the HTTP port, of an initialized node. 'driftproof local' starts a cluster\n"
	switch {
	case credentials.TLS != nil:
		return hint + "TLS is on: the node needs a certificate from this CA that lists the endpoint's host"
	case credentials.IsSecure():
		return hint + "The token turns TLS on, with the system's CAs: give the cluster's CA with --ca-file or $" + caFileVariable + ", or no token to an unsecured cluster"
	default:
		return hint + "TLS is off: a secured cluster needs --ca-file or $" + caFileVariable
	}
}

// tenantFlags select a tenant.
type tenantFlags struct {
	command *cobra.Command
	name    string
	id      uint64
}

func addTenantFlags(command *cobra.Command, usage string) *tenantFlags {
	flags := &tenantFlags{command: command}
	command.Flags().StringVarP(&flags.name, "tenant", "t", "", usage)
	command.Flags().Uint64Var(&flags.id, "tenant-id", 0, "fail rather than reach a tenant with another ID")
	return flags
}

// isGiven is true for an empty --tenant too, so that an unset shell variable does not select the whole cluster.
func (f *tenantFlags) isGiven() bool {
	return f.command.Flags().Changed("tenant") || f.command.Flags().Changed("tenant-id")
}

var errZeroTenantID = errors.New("--tenant-id is 0, expected at least 1")

func (f *tenantFlags) hasZeroID() bool { return f.command.Flags().Changed("tenant-id") && f.id == 0 }

func (f *tenantFlags) requireName() error {
	if f.name == "" {
		return errors.New("--tenant is required; 'driftproof tenant list' shows the names, and 'driftproof tenant create NAME' adds one")
	}
	return nil
}

// openTenant returns the tenant that had the name at timestamp at, or has it now if at is 0.
func (f *tenantFlags) openTenant(ctx context.Context, cluster *client.Client, at client.Timestamp) (tenant *client.Tenant, err error) {
	if at == 0 {
		tenant, err = cluster.Tenant(ctx, f.name)
	} else {
		tenant, err = cluster.TenantAt(ctx, f.name, at)
	}
	if err == nil && f.command.Flags().Changed("tenant-id") && uint64(tenant.Info().ID) != f.id {
		return nil, fmt.Errorf("%w: tenant %q has ID %d, but --tenant-id is %d", client.ErrTenantNotFound, f.name, tenant.Info().ID, f.id)
	}
	return tenant, err
}

// requireArguments accepts the arguments that the command's Use line names: required ones, [optional] ones and a last one with "...", which may repeat.
func requireArguments(command *cobra.Command, arguments []string) error {
	maximum := len(strings.Fields(command.Use)) - 1
	minimum, isRepeated := maximum-strings.Count(command.Use, "["), strings.HasSuffix(command.Use, "...")
	hasExcess := len(arguments) > maximum && !isRepeated
	if len(arguments) >= minimum && !hasExcess {
		return nil
	}
	message := fmt.Sprintf("got %d %s, expected '%s'", len(arguments), pluralizeNoun("argument", len(arguments)), command.UseLine())
	if tenant := command.Flag("tenant"); hasExcess && tenant != nil && !tenant.Changed {
		message += "; name the tenant with --tenant"
	}
	return errors.New(message)
}
