package framing

import (
	"context"
	"encoding/json"
	"fmt"
	"net"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
)

const (
	// preface is shorter than that of HTTP/2. It has the version of the framing, and a newline so that an HTTP server refuses it at once.
	preface       = "DRIFTP1\n"
	maxHelloBytes = 16 << 10
)

// hello is the first frame, in JSON.
type hello struct {
	Service string      `json:"service"`
	Headers metadata.MD `json:"headers"`
	// AcceptsRevision asks for the server's revision. A released dialer omits it, and gets an empty acceptance.
	AcceptsRevision bool `json:"accepts_revision"`
	// Revision is the dialer's. It is 0 before ChunkRevision.
	Revision byte `json:"revision"`
}

// Dialer opens streams. The zero value dials TCP, in plaintext.
type Dialer struct {
	// Connect replaces the TCP dial, unless it is nil.
	Connect func(ctx context.Context, address string) (net.Conn, error)
	// Credentials is nil for plaintext.
	Credentials credentials.TransportCredentials
	// Headers are sent in each hello.
	Headers metadata.MD
	// Wrap, unless it is nil, replaces the socket of an accepted stream or refuses it. ctx ends with the stream.
	Wrap func(ctx context.Context, address string, socket Socket) (Socket, error)
	// OnReceive, unless it is nil, is called when the dial completes and whenever bytes arrive.
	OnReceive func()
}

// Open returns a stream that the server has accepted. It lasts until ctx is done or the caller closes it.
// The hello has the outgoing metadata of ctx too. A refusal is a gRPC status.
func (d Dialer) Open(ctx context.Context, address, service string) (*Stream, error) {
	connect := d.Connect
	if connect == nil {
		connect = func(ctx context.Context, address string) (net.Conn, error) {
			return (&net.Dialer{}).DialContext(ctx, "tcp", address)
		}
	}
	connection, err := connect(ctx, address)
	if err != nil {
		return nil, err
	}
	if d.OnReceive != nil {
		d.OnReceive()
	}
	secured, socket, err := d.runHandshake(ctx, address, connection)
	if err != nil {
		_ = connection.Close()
		return nil, err
	}
	stream := newStream(ctx, secured, socket)
	if err := d.exchangeHello(stream, address, service); err != nil {
		stream.Close()
		return nil, err
	}
	return stream, nil
}

// runHandshake returns the socket, and the connection on top of it that has completed any TLS handshake.
func (d Dialer) runHandshake(ctx context.Context, address string, connection net.Conn) (net.Conn, *bufferedSocket, error) {
	socket, err := newSocket(connection)
	if err != nil {
		return nil, nil, err
	}
	if socket.onReceive = d.OnReceive; d.Credentials == nil {
		return socket, socket, nil
	}
	secured, _, err := d.Credentials.ClientHandshake(ctx, address, socket)
	if err != nil {
		return nil, nil, fmt.Errorf("TLS handshake failed: %w", err)
	}
	return secured, socket, nil
}

// exchangeHello returns nil once the server has accepted the stream, whose writes then no longer block.
func (d Dialer) exchangeHello(stream *Stream, address, service string) error {
	headers, _ := metadata.FromOutgoingContext(stream.ctx)
	encoded, err := json.Marshal(hello{Service: service, Headers: metadata.Join(d.Headers, headers), AcceptsRevision: true, Revision: ChunkRevision})
	if err != nil {
		return err
	}
	_, _ = stream.connection.Write(AppendFrame([]byte(preface), encoded)) // The read fails too, and has the server's reason.
	acceptance, err := stream.readFrame(nil, maxHelloBytes)
	if err != nil {
		return fmt.Errorf("the stream was not accepted: %w", err)
	}
	if len(acceptance) > 0 {
		stream.peerRevision = acceptance[0]
	}
	if d.Wrap != nil {
		if stream.socket.Socket, err = d.Wrap(stream.ctx, address, stream.socket.Socket); err != nil {
			return err
		}
	}
	stream.socket.isBuffering = true
	return nil
}
