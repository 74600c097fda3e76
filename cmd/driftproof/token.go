package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/server/apijson"
)

func newTokenCommand() *cobra.Command {
	return newGroupCommand("token", "Create, list and revoke the access tokens of a secured cluster",
		newTokenCreateCommand(), newTokenListCommand(), newTokenRevokeCommand())
}

func newTokenDocument(token client.TokenInfo, secret string) apijson.Token {
	return apijson.Token{
		ID: token.ID, Role: string(token.Role), Tenant: token.Tenant, TenantID: token.TenantID, Description: token.Description,
		CreatedAt: token.CreatedAt, ExpiresAt: token.ExpiresAt, Secret: secret,
	}
}

func formatTokens(tokens ...client.TokenInfo) table {
	rows := table{{"ID", "ROLE", "TENANT", "TENANT_ID", "CREATED", "EXPIRES", "DESCRIPTION"}}
	for _, token := range tokens {
		name, id, expiry := "-", "-", "-"
		if token.TenantID != 0 {
			name, id = formatText(token.Tenant), fmt.Sprint(token.TenantID)
		}
		if token.ExpiresAt != 0 {
			expiry = formatTime(token.ExpiresAt)
		}
		rows.addRow(token.ID, token.Role, name, id, formatTime(token.CreatedAt), expiry, formatText(token.Description))
	}
	return rows
}

// runSecured is runConnected for a command that an unsecured cluster does not have.
func (f *clientFlags) runSecured(command *cobra.Command, run func(context.Context, *connection) error) error {
	if credentials, err := f.endpoints.loadCredentials(); err == nil && !credentials.IsSecure() {
		return errors.New("only a secured cluster has tokens: pass --ca-file and --token-file, or a node's --cert-dir for the first token")
	}
	return f.runConnected(command, run)
}

func newTokenCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create",
		Short: "Create a token and print it, once",
		Example: "  driftproof token create --role admin --cert-dir certs-a > admin.token\n" +
			"  driftproof token create --role read-write --tenant acme\n" +
			"  driftproof token create --role write-all --ttl 720h --description ingestion",
		Args: requireArguments,
	}
	flags, tenant := addClientFlags(command, defaultTimeout), addTenantFlags(command, "tenant of a read-write or read-only token")
	role := command.Flags().String("role", "", "admin, read-write, read-only, read-all, write-all or monitor (required)")
	cobra.CheckErr(command.MarkFlagRequired("role"))
	description := command.Flags().String("description", "", "a note for 'token list'")
	ttl := command.Flags().Duration("ttl", 0, "time until the token expires, such as 720h; by default it never does")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if command.Flags().Changed("ttl") && *ttl <= 0 {
			return fmt.Errorf("--ttl is %v, expected a positive duration; omit it for a token that never expires", *ttl)
		}
		if tenant.isGiven() {
			if err := tenant.requireName(); err != nil {
				return err
			}
		}
		if tenant.hasZeroID() {
			return errZeroTenantID
		}
		return flags.runSecured(command, func(ctx context.Context, cluster *connection) error {
			secret, token, err := cluster.CreateToken(ctx, client.TokenSpec{
				Role: client.Role(*role), Tenant: tenant.name, TenantID: client.TenantID(tenant.id), Description: *description, TTL: *ttl,
			})
			if err != nil {
				return err
			}
			fmt.Fprintf(command.ErrOrStderr(), "Created token %d. It cannot be shown again.\n", token.ID)
			return cluster.printResult(newTokenDocument(token, secret), table{{secret}})
		})
	}
	return command
}

func newTokenListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the tokens that are neither revoked nor expired", Args: requireArguments}
	flags := addClientFlags(command, defaultTimeout)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return flags.runSecured(command, func(ctx context.Context, cluster *connection) error {
			tokens, err := cluster.ListTokens(ctx)
			if err != nil {
				return err
			}
			documents := make([]apijson.Token, len(tokens))
			for index, token := range tokens {
				documents[index] = newTokenDocument(token, "")
			}
			return cluster.printResult(map[string]any{"tokens": documents}, formatTokens(tokens...))
		})
	}
	return command
}

type revocationDocument struct {
	apijson.Token
	apijson.Revocation
}

func formatConfirmation(revocation client.Revocation) string {
	if len(revocation.UnconfirmedNodes) == 0 {
		return fmt.Sprintf("Revoked token %d. Every node has confirmed it.\n", revocation.Token.ID)
	}
	var text strings.Builder
	fmt.Fprintf(&text, "Revoked token %d. These nodes have not confirmed it, and may still accept the token or complete its writes:\n", revocation.Token.ID)
	for _, node := range revocation.UnconfirmedNodes {
		fmt.Fprintf(&text, "  node %d at %s\n", node.ID, formatText(node.Address))
	}
	return text.String()
}

func newTokenRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revoke ID",
		Short: "Revoke a token, also on open connections, and fail unless every node has confirmed it",
		Args:  requireArguments,
	}
	flags := addClientFlags(command, defaultTimeout)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		id, err := strconv.ParseUint(arguments[0], 10, 64)
		if err != nil { // The argument is not quoted, because it may be the token itself.
			return errors.New("ID is not a number; 'driftproof token list' shows the IDs")
		}
		return flags.runSecured(command, func(ctx context.Context, cluster *connection) error {
			revocation, err := cluster.RevokeTokenAndConfirm(ctx, id)
			if err != nil {
				return err
			}
			document := revocationDocument{newTokenDocument(revocation.Token, ""), apijson.NewRevocation(nil)}
			for _, node := range revocation.UnconfirmedNodes {
				document.UnconfirmedNodes = append(document.UnconfirmedNodes, apijson.UnconfirmedNode(node))
			}
			fmt.Fprint(command.ErrOrStderr(), formatConfirmation(revocation))
			if err := cluster.printResult(document, formatTokens(revocation.Token)); err != nil || len(revocation.UnconfirmedNodes) == 0 {
				return err
			}
			return errors.New("not every node has confirmed the revocation; repeat the command to ask them again, or stop them")
		})
	}
	return command
}
