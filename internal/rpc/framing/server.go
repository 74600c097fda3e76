package framing

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
)

// serverUserTimeout releases the connection of a dialer that has disappeared. TCP's keepalive probes an idle one.
const serverUserTimeout = 20 * time.Second

// Service accepts or refuses a hello. As in a gRPC handler, ctx has the incoming metadata and the peer, and ends with the stream.
type Service func(ctx context.Context) (Handler, error)

// Handler serves an accepted stream. When it returns, the stream is closed with its error.
type Handler func(*Stream) error

// Server takes the connections that start with the preface away from a gRPC server.
type Server struct {
	services map[string]Service
	wrap     func(context.Context, Socket) (Socket, error)
	ctx      context.Context
	cancel   context.CancelFunc
	running  sync.WaitGroup
}

// NewServer returns a server for services, by name. wrap may be nil; it is Dialer.Wrap, with the ctx of a Service.
func NewServer(services map[string]Service, wrap func(context.Context, Socket) (Socket, error)) *Server {
	ctx, cancel := context.WithCancel(context.Background())
	return &Server{services: services, wrap: wrap, ctx: ctx, cancel: cancel}
}

// ShareListener replaces grpc.Creds. Both protocols are then served with transport's handshake.
func (s *Server) ShareListener(transport credentials.TransportCredentials) grpc.ServerOption {
	return grpc.Creds(dispatcher{transport, s})
}

// Close ends all streams and waits for their handlers. The gRPC server must have stopped.
func (s *Server) Close() {
	s.cancel()
	s.running.Wait()
}

type dispatcher struct {
	credentials.TransportCredentials
	server *Server
}

func (d dispatcher) Clone() credentials.TransportCredentials { return d }

// ServerHandshake runs under the deadline that gRPC sets for a new connection.
func (d dispatcher) ServerHandshake(connection net.Conn) (net.Conn, credentials.AuthInfo, error) {
	socket, err := newSocket(connection)
	if err != nil {
		return nil, nil, err
	}
	if err := socket.setUserTimeout(serverUserTimeout); err != nil {
		return nil, nil, err
	}
	secured, info, err := d.TransportCredentials.ServerHandshake(socket)
	if err != nil {
		return nil, nil, err
	}
	prefix := make([]byte, len(preface))
	if _, err := io.ReadFull(secured, prefix); err != nil {
		return nil, nil, err
	}
	if string(prefix) != preface {
		if observed, isObserved := connection.(observedConnection); isObserved {
			observed.EndHandshake()
		}
		return &prefixedConnection{secured, prefix}, info, nil
	}
	stream := newStream(peer.NewContext(d.server.ctx, &peer.Peer{
		Addr: connection.RemoteAddr(), LocalAddr: connection.LocalAddr(), AuthInfo: info,
	}), secured, socket)
	encoded, err := stream.readFrame(nil, maxHelloBytes)
	d.server.running.Go(func() {
		defer stream.Close()
		if err == nil {
			err = d.server.serveStream(stream, encoded)
		}
		if err != nil {
			stream.reportError(err)
		}
	})
	return nil, nil, credentials.ErrConnDispatched
}

func (s *Server) serveStream(stream *Stream, encodedHello []byte) error {
	var received hello
	if err := json.Unmarshal(encodedHello, &received); err != nil {
		return status.Error(codes.InvalidArgument, "the first frame is not a JSON object with a service and headers")
	}
	service := s.services[received.Service]
	if service == nil {
		return status.Errorf(codes.Unimplemented, "service %.64q is unknown", received.Service)
	}
	ctx := metadata.NewIncomingContext(stream.ctx, received.Headers)
	handle, err := service(ctx)
	wrapped := stream.socket.Socket
	if err == nil && s.wrap != nil {
		wrapped, err = s.wrap(ctx, wrapped)
	}
	if err != nil {
		return err
	}
	stream.peerRevision = received.Revision
	var acceptance []byte
	if received.AcceptsRevision {
		acceptance = []byte{ChunkRevision}
	}
	if _, err := stream.connection.Write(AppendFrame(nil, acceptance)); err != nil {
		return err
	}
	stream.socket.Socket, stream.socket.isBuffering = wrapped, true
	return handle(stream)
}

// prefixedConnection returns the bytes that were read to tell the protocols apart.
type prefixedConnection struct {
	net.Conn
	prefix []byte
}

func (c *prefixedConnection) Read(buffer []byte) (int, error) {
	if len(c.prefix) == 0 {
		return c.Conn.Read(buffer)
	}
	count := copy(buffer, c.prefix)
	c.prefix = c.prefix[count:]
	return count, nil
}
