package server

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/server/apijson"
	"github.com/driftproof/driftproof/internal/wire"
)

// maxHeaderLines bounds the map that net/http builds before authentication, which takes 100 bytes for a line of 5.
const maxHeaderLines = 200

// ServeHTTP is server.Serve with the limit of maxHeaderLines. server is a result of NewHTTPServer.
func ServeHTTP(server *http.Server, listener net.Listener) error {
	server.ConnState = func(accepted net.Conn, state http.ConnState) {
		connection := accepted.(*headerLimitConnection)
		connection.hasHeaders.Store(state == http.StateActive)
		connection.hasResponse.Store(false)
		connection.lineCount.Store(0)
	}
	return server.Serve(headerLimitListener{listener, server.ErrorLog})
}

type headerLimitListener struct {
	net.Listener
	errorLog *log.Logger
}

func (l headerLimitListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &headerLimitConnection{Conn: accepted, errorLog: l.errorLog}, nil
}

type headerLimitConnection struct {
	net.Conn
	errorLog *log.Logger
	// hasHeaders is set from the end of a request's headers until the end of its response.
	hasHeaders atomic.Bool
	// hasResponse is set once the status line of the request has been written.
	hasResponse atomic.Bool
	lineCount   atomic.Int64
}

// Read checks only the lines of earlier reads, because the current one may include the start of a body.
func (c *headerLimitConnection) Read(buffer []byte) (int, error) {
	if c.hasHeaders.Load() {
		return c.Conn.Read(buffer)
	}
	if c.lineCount.Load() > maxHeaderLines {
		return 0, fmt.Errorf("the request has more than %d header lines", maxHeaderLines)
	}
	count, err := c.Conn.Read(buffer)
	c.lineCount.Add(int64(bytes.Count(buffer[:count], []byte{'\n'})))
	return count, err
}

// Write replaces net/http's response to headers above maxHeaderBytes, which names no cause and reaches no handler.
func (c *headerLimitConnection) Write(data []byte) (int, error) {
	if c.hasResponse.Swap(true) || !bytes.HasPrefix(data, []byte("HTTP/1.1 431 ")) {
		return c.Conn.Write(data)
	}
	body, err := json.Marshal(apijson.Error{Code: wire.Code_CODE_TOO_LARGE.Name(), Message: fmt.Sprintf(
		"the URL and headers exceed %d bytes. A scan's cursor and page_token list the bounds of its shards: select fewer keys, "+
			"or send them by gRPC, the Go client or the CLI. A watch also accepts the cursor", maxHeaderBytes)})
	if err != nil {
		return 0, err
	}
	response := http.Response{
		StatusCode: http.StatusRequestHeaderFieldsTooLarge, ProtoMajor: 1, ProtoMinor: 1, Close: true,
		Header: http.Header{"Content-Type": {"application/json"}}, ContentLength: int64(len(body)), Body: io.NopCloser(bytes.NewReader(body)),
	}
	setSecurityHeaders(response.Header)
	return len(data), response.Write(c.Conn)
}

// CloseWrite lets net/http deliver a response before it closes a connection with unread data.
func (c *headerLimitConnection) CloseWrite() error {
	return c.Conn.(interface{ CloseWrite() error }).CloseWrite()
}

// ConnectionState performs the TLS handshake, which net/http does only for an unwrapped connection. net/http calls it before the first read.
func (c *headerLimitConnection) ConnectionState() tls.ConnectionState {
	secured, isTLS := c.Conn.(*tls.Conn)
	if !isTLS {
		return tls.ConnectionState{}
	}
	ctx, cancel := context.WithTimeout(context.Background(), headerTimeout)
	defer cancel()
	if err := secured.HandshakeContext(ctx); err != nil {
		if record, isRecordError := errors.AsType[tls.RecordHeaderError](err); isRecordError && record.Conn != nil {
			_, _ = io.WriteString(record.Conn, "HTTP/1.0 400 Bad Request\r\n\r\nClient sent an HTTP request to an HTTPS server.\n")
		}
		c.errorLog.Printf("http: TLS handshake error from %s: %v", c.RemoteAddr(), err)
		_ = c.Close() // The first read then fails.
		return tls.ConnectionState{}
	}
	return secured.ConnectionState()
}
