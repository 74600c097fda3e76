package transport

import (
	"context"
	"strconv"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/keyspace"
)

const (
	// versionsHeader has the clusterversion.Range that the sender can still use.
	versionsHeader = "driftproof-cluster-versions"
	clusterHeader  = "driftproof-cluster-id"
	senderHeader   = "driftproof-sender"
	receiverHeader = "driftproof-receiver"
	// addressHeader has the sender's advertised address.
	addressHeader = "driftproof-sender-address"
	// urgentHeader marks the stream of SendUrgent.
	urgentHeader = "driftproof-urgent"
)

func formatNodeID(node keyspace.NodeID) string { return strconv.FormatUint(uint64(node), 10) }

// attachIdentity returns a context whose RPCs and streams only node `to` of this cluster accepts.
func (t *Transport) attachIdentity(ctx context.Context, to keyspace.NodeID) context.Context {
	return metadata.AppendToOutgoingContext(ctx,
		versionsHeader, t.getUsableVersions().String(),
		clusterHeader, t.config.ClusterID,
		senderHeader, formatNodeID(t.config.Self),
		addressHeader, t.config.Address,
		receiverHeader, formatNodeID(to))
}

// checkIdentity returns the sender of an incoming RPC or stream that is meant for this node. The receiver is
// checked because a node that lost its disk returns at the same address under a new ID (S3).
func (t *Transport) checkIdentity(ctx context.Context) (keyspace.NodeID, error) {
	getHeader := func(name string) string { return strings.Join(metadata.ValueFromIncomingContext(ctx, name), ",") }
	for _, expected := range []struct{ description, header, value string }{
		{"cluster ID", clusterHeader, t.config.ClusterID},
		{"node ID", receiverHeader, formatNodeID(t.config.Self)},
	} {
		if actual := getHeader(expected.header); actual != expected.value {
			return 0, status.Errorf(codes.FailedPrecondition,
				"the sender expects %s %.64q, but this node has %q", expected.description, actual, expected.value)
		}
	}
	if err := t.checkVersions(getHeader(versionsHeader)); err != nil {
		return 0, status.Error(codes.FailedPrecondition, err.Error())
	}
	from, err := strconv.ParseUint(getHeader(senderHeader), 10, 64)
	if err != nil || from == 0 {
		return 0, status.Errorf(codes.FailedPrecondition, "sender %.64q is not a positive node ID", getHeader(senderHeader))
	}
	if err := t.config.CheckAddress(keyspace.NodeID(from), getHeader(addressHeader)); err != nil {
		return 0, status.Error(codes.FailedPrecondition, err.Error())
	}
	return keyspace.NodeID(from), nil
}

func (t *Transport) getUsableVersions() clusterversion.Range {
	if t.config.VersionGate == nil {
		return clusterversion.GetSupported()
	}
	return clusterversion.GetSupported().Restrict(t.config.VersionGate())
}

func (t *Transport) checkVersions(header string) error {
	if header == "" {
		return clusterversion.ErrOutdatedPeer
	}
	sender, err := clusterversion.ParseRange(header)
	if err != nil {
		return err
	}
	return clusterversion.CheckPeers(sender, t.getUsableVersions())
}
