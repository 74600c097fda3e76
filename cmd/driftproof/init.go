package main

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/node"
	"github.com/driftproof/driftproof/internal/wire"
)

func newInitCommand() *cobra.Command {
	request := &wire.InitRequest{}
	var splitKeys []string
	command := &cobra.Command{
		Use:   "init",
		Short: "Create a cluster from running, uninitialized nodes",
		Long: "Create a cluster from the uninitialized nodes that one endpoint can find through --join addresses.\n" +
			"It needs one node or at least three. Run it once. Nodes that start later join by themselves. Secured nodes require --cert-dir.",
		Example: "  driftproof init --endpoints 10.0.0.1:7400 --nodes 3 --shards 16",
		Args:    cobra.NoArgs,
	}
	endpoints := addEndpointsFlag(command)
	timeout := addPositiveDurationFlag(command, "timeout", time.Minute, "how long to wait for the nodes")
	flags := command.Flags()
	flags.Uint32Var(&request.ShardCount, "shards", 16, "number of shards")
	flags.Uint32Var(&request.NodeCount, "nodes", 0,
		"wait for at least this many nodes, and a majority of the --join addresses (default: until every --join address answers and no node has appeared for a second)")
	flags.StringArrayVar(&splitKeys, "split-key", nil, "a further shard boundary, as TENANT_ID/KEY; repeatable")
	cobra.CheckErr(flags.MarkHidden("split-key"))

	command.RunE = func(command *cobra.Command, _ []string) error {
		addresses, err := endpoints.resolveAddresses()
		if err != nil {
			return err
		}
		credentials, err := endpoints.loadCredentials()
		if err != nil {
			return err
		}
		for _, text := range splitKeys {
			key, err := parseSplitKey(text)
			if err != nil {
				return err
			}
			request.SplitKeys = append(request.SplitKeys, key)
		}
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		response, err := node.InitCluster(ctx, addresses, request, credentials.DialOptions()...)
		if err != nil {
			return err
		}
		_, err = fmt.Fprint(command.OutOrStdout(), formatInitResponse(response))
		return err
	}
	return command
}

func parseSplitKey(text string) (keyspace.Key, error) {
	tenantText, userKey, hasSeparator := strings.Cut(text, "/")
	tenant, err := strconv.ParseUint(tenantText, 10, 64)
	if !hasSeparator || err != nil || tenant == 0 {
		return nil, fmt.Errorf("--split-key %.80q is not TENANT_ID/KEY with a positive TENANT_ID", text)
	}
	return keyspace.MakeKey(keyspace.TenantID(tenant), []byte(userKey)), nil
}

func formatInitResponse(response *wire.InitResponse) string {
	zones := make(map[string]bool)
	for _, founder := range response.Nodes {
		zones[founder.Zone] = true
	}
	text := fmt.Sprintf("Initialized cluster %s (nodes: %d, zones: %d, shards: %d).\n",
		response.ClusterId, len(response.Nodes), len(zones), response.ShardCount)
	switch {
	case len(response.Nodes) < 3:
		text += "Warning: until the cluster has 3 nodes, it does not survive the loss of this one.\n"
	case len(zones) < 3:
		text += "Warning: with fewer than 3 zones, the cluster does not survive the loss of one.\n"
	}
	return text
}
