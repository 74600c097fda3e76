package localcluster

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/rpc/batchwire"
	"github.com/driftproof/driftproof/internal/security/clientauth"
)

const (
	// reopenDelay is the time from the end of an idle connection to its replacement.
	reopenDelay = 500 * time.Millisecond
	// http2Preface is a client's preface and an empty SETTINGS frame.
	http2Preface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00"
)

// HoldIdleConnections acts as a client that leaks count connections, and replaces those that the node closes. Equal parts
// stop before their first byte on either port, after the HTTP/2 preface, after one HTTP request, and after the hello of
// a stream. It returns once each has been attempted. release closes them all.
func (n *Node) HoldIdleConnections(ctx context.Context, credentials clientauth.Credentials, count int) (release func()) {
	ctx, cancel := context.WithCancel(ctx)
	request := fmt.Sprintf("GET /endpoints HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\n\r\n", n.HTTPAddress, credentials.Token)
	http2TLS := credentials.TLS.Clone()
	if http2TLS != nil {
		http2TLS.NextProtos = []string{"h2"}
	}
	holdFunctions := []func(onOpen func()){
		func(onOpen func()) { holdConnection(ctx, n.Address, nil, "", onOpen) },
		func(onOpen func()) { holdConnection(ctx, n.HTTPAddress, nil, "", onOpen) },
		func(onOpen func()) { holdConnection(ctx, n.Address, http2TLS, http2Preface, onOpen) },
		func(onOpen func()) { holdConnection(ctx, n.HTTPAddress, credentials.TLS, request, onOpen) },
		func(onOpen func()) {
			if stream, err := credentials.NewDialer().Open(ctx, n.Address, batchwire.ServiceName); err == nil {
				defer stream.Close()
				onOpen()
				_, _ = stream.ReadFrame(nil) // It returns when the stream ends.
			}
		},
	}
	var attempted, running sync.WaitGroup
	attempted.Add(count)
	for index := range count {
		running.Go(func() {
			onAttempt := sync.OnceFunc(attempted.Done)
			for err := error(nil); err == nil; err = (task.System{}).Sleep(ctx, reopenDelay) {
				holdFunctions[index%len(holdFunctions)](onAttempt)
				onAttempt()
			}
		})
	}
	attempted.Wait()
	return func() {
		cancel()
		running.Wait()
	}
}

// holdConnection sends data, over TLS unless config is nil, and returns when ctx or the connection ends.
func holdConnection(ctx context.Context, address string, config *tls.Config, data string, onOpen func()) {
	dial := (&net.Dialer{}).DialContext
	if config != nil {
		dial = (&tls.Dialer{Config: config}).DialContext
	}
	connection, err := dial(ctx, "tcp", address)
	if err != nil {
		return
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	_, _ = io.WriteString(connection, data) // After an error, the read fails too.
	onOpen()
	_, _ = io.Copy(io.Discard, connection)
}
