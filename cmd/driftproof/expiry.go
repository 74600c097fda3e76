package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/kvclient"
)

const clearExpiryUsage = "write the keys without their expiries; otherwise those whose time has passed are deleted at once"

// selectIfChanged returns value if the flag with name is given, and otherwise nil.
func selectIfChanged(command *cobra.Command, name string, value *string) *string {
	if command.Flags().Changed(name) {
		return value
	}
	return nil
}

// parseExpiry takes nil for an absent argument.
func parseExpiry(ttl, expiresAt *string) (client.WriteOption, error) {
	var at kvclient.OptionalTimestamp
	if expiresAt != nil {
		timestamp, err := hlc.Parse(*expiresAt)
		if err != nil {
			return client.WriteOption{}, fmt.Errorf("expires_at: %w", err)
		}
		at = kvclient.Explicit(timestamp)
	}
	switch expiry, err := kvclient.ParseExpiry(ttl, at); {
	case err != nil || !expiry.IsSet():
		return client.WriteOption{}, err
	case expiry.HasTTL:
		return client.TTL(expiry.TTL), nil
	default:
		return client.ExpiresAt(at.Value), nil
	}
}
