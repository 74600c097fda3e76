package server

import (
	"context"
	"net"
	"net/http"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"

	"github.com/driftproof/driftproof/internal/rpc/connlimit"
	"github.com/driftproof/driftproof/internal/security/auth"
	"github.com/driftproof/driftproof/internal/security/certs"
	"github.com/driftproof/driftproof/internal/wire"
)

// beginRequest attributes the connection with localAddress to the caller of an authorized request. principal is nil
// on an unsecured node. Unless it fails, the caller calls EndRequest on the result.
func beginRequest(localAddress net.Addr, access auth.Access, principal *auth.Principal) (*connlimit.Connection, error) {
	class := connlimit.Client
	var owner any
	switch {
	case access == auth.AccessPublic:
		class = connlimit.Unauthenticated
	case access == auth.AccessNode || principal.IsNode():
		class = connlimit.Peer
	case principal == nil:
	case principal.GetTenant().ID != 0:
		owner = principal.GetTenant().ID
	default:
		owner = principal
	}
	connection := connlimit.FindConnection(localAddress)
	if err := connection.BeginRequest(class, owner); err != nil {
		return nil, wire.Errorf(wire.Code_CODE_OVERLOADED, "%v", err)
	}
	return connection, nil
}

func beginHTTPRequest(request *http.Request, route *route) (*connlimit.Connection, error) {
	localAddress, _ := request.Context().Value(http.LocalAddrContextKey).(net.Addr)
	return beginRequest(localAddress, route.access, auth.GetPrincipal(request.Context()))
}

// BeginCall counts the connection of an authorized gRPC call or framing stream toward its caller's limit.
// principal is nil on an unsecured node. Unless it fails, the caller calls EndRequest on the result.
func BeginCall(ctx context.Context, access auth.Access, principal *auth.Principal) (*connlimit.Connection, error) {
	caller, _ := peer.FromContext(ctx)
	connection, err := beginRequest(caller.LocalAddr, access, principal)
	if err != nil {
		return nil, convertToGRPCError(err)
	}
	return connection, nil
}

// countUnaryCall applies BeginCall, after the authorization.
func countUnaryCall(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	connection, err := BeginCall(ctx, findMethodAccess(info.FullMethod), auth.GetPrincipal(ctx))
	if err != nil {
		return nil, err
	}
	defer connection.EndRequest()
	return handle(ctx, request)
}

func countStreamCall(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	connection, err := BeginCall(stream.Context(), findMethodAccess(info.FullMethod), auth.GetPrincipal(stream.Context()))
	if err != nil {
		return err
	}
	defer connection.EndRequest()
	return handle(service, stream)
}

// WrapServerCredentials counts a connection as a peer's as soon as its handshake has proved a node certificate.
// Its first gRPC call comes a round trip later, and a flood would evict it as Unauthenticated before that.
func WrapServerCredentials(wrapped credentials.TransportCredentials) credentials.TransportCredentials {
	return peerClassifier{wrapped}
}

type peerClassifier struct {
	credentials.TransportCredentials
}

func (c peerClassifier) ServerHandshake(accepted net.Conn) (net.Conn, credentials.AuthInfo, error) {
	secured, info, err := c.TransportCredentials.ServerHandshake(accepted)
	if tlsInfo, isTLS := info.(credentials.TLSInfo); err == nil && isTLS && certs.IsNode(&tlsInfo.State) {
		// If the class is full, the first call returns that error.
		if connection := connlimit.FindConnection(accepted.LocalAddr()); connection.BeginRequest(connlimit.Peer, nil) == nil {
			connection.EndRequest()
		}
	}
	return secured, info, err
}
