package clients

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/security/certs"
	"github.com/driftproof/driftproof/test/harness"
)

// exchange is one request to a proxy.
type exchange struct {
	http.ResponseWriter
	request     *http.Request
	serverIndex int
	proxy       *proxy
}

// fault answers one request in place of the node.
type fault func(*exchange)

// proxy has two URLs, which both lead to one node.
type proxy struct {
	urls        []string
	nodeAddress string
	transport   *http.Transport

	mutex           sync.Mutex
	faults          []fault
	exchanges       []*exchange
	connectionCount int
}

func (f *fixture) startProxy(t *testing.T) *proxy {
	clientConfig, err := certs.LoadClientConfig(f.Security.CAFile)
	require.NoError(t, err)
	nodeConfig, err := certs.LoadNodeConfig(f.Security.CertDirectory)
	require.NoError(t, err)
	p := &proxy{nodeAddress: f.Nodes[0].HTTPAddress, transport: &http.Transport{TLSClientConfig: clientConfig}}
	t.Cleanup(p.transport.CloseIdleConnections)
	for index := range 2 {
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			p.serveExchange(&exchange{ResponseWriter: writer, request: request, serverIndex: index, proxy: p})
		}))
		server.TLS = &tls.Config{Certificates: nodeConfig.Certificates}
		server.Config.ErrorLog, server.Config.ConnState = log.New(io.Discard, "", 0), p.countConnection
		server.StartTLS()
		t.Cleanup(server.Close)
		p.urls = append(p.urls, server.URL)
	}
	return p
}

func (p *proxy) countConnection(_ net.Conn, state http.ConnState) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if state == http.StateNew {
		p.connectionCount++
	}
}

func (p *proxy) getConnectionCount() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.connectionCount
}

// setFaults answers the next requests by faults, and forgets the earlier exchanges.
func (p *proxy) setFaults(faults ...fault) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.faults, p.exchanges = faults, nil
}

func (p *proxy) listExchanges() []*exchange {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clone(p.exchanges)
}

func (p *proxy) serveExchange(e *exchange) {
	serve := relayResponse
	p.mutex.Lock()
	if p.exchanges = append(p.exchanges, e); len(p.faults) > 0 {
		serve, p.faults = p.faults[0], p.faults[1:]
	}
	p.mutex.Unlock()
	serve(e)
}

// forwardRequest passes the node's response to consume. It repeats what a busy node refuses, so that only the faults cause a client's retries.
func (e *exchange) forwardRequest(consume func(*http.Response)) {
	body, err := io.ReadAll(e.request.Body)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	for ; ; time.Sleep(harness.PollInterval) {
		forwarded := e.request.Clone(e.request.Context())
		forwarded.URL.Scheme, forwarded.URL.Host, forwarded.RequestURI = "https", e.proxy.nodeAddress, ""
		if len(body) > 0 {
			forwarded.Body = io.NopCloser(bytes.NewReader(body))
		}
		response, err := e.proxy.transport.RoundTrip(forwarded)
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		if !slices.Contains([]int{http.StatusTooManyRequests, http.StatusServiceUnavailable, http.StatusGatewayTimeout}, response.StatusCode) {
			defer response.Body.Close()
			consume(response)
			return
		}
		response.Body.Close()
	}
}

// Write sends data at once. An error means that the client is gone.
func (e *exchange) Write(data []byte) (int, error) {
	defer e.ResponseWriter.(http.Flusher).Flush()
	return e.ResponseWriter.Write(data)
}

func (e *exchange) copyHeaders(response *http.Response) {
	maps.Copy(e.Header(), response.Header)
	e.WriteHeader(response.StatusCode)
}

func relayResponse(e *exchange) {
	e.forwardRequest(func(response *http.Response) {
		e.copyHeaders(response)
		_, _ = io.Copy(e, response.Body)
	})
}

func dropResponse(e *exchange) {
	e.forwardRequest(func(*http.Response) { panic(http.ErrAbortHandler) })
}

func truncateResponse(e *exchange) {
	e.forwardRequest(func(response *http.Response) {
		e.copyHeaders(response)
		_, _ = io.CopyN(e, response.Body, 1)
		panic(http.ErrAbortHandler)
	})
}

func withholdResponse(e *exchange) { <-e.request.Context().Done() }

func makeResponse(status int, body string) fault {
	return func(e *exchange) {
		_, _ = io.Copy(io.Discard, e.request.Body)
		e.WriteHeader(status)
		_, _ = io.WriteString(e, body)
	}
}

// refuseUpload answers before it has read the body, and resets the connection.
func refuseUpload(e *exchange) {
	const body = `{"code": "overloaded", "message": "injected"}`
	if connection, _, err := http.NewResponseController(e.ResponseWriter).Hijack(); err == nil {
		fmt.Fprintf(connection, "HTTP/1.1 429 Too Many Requests\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
		connection.Close()
	}
}

func makeRefusal(code string) fault {
	statuses := map[string]int{"overloaded": http.StatusTooManyRequests, "outcome_unknown": http.StatusGatewayTimeout, "disk_full": http.StatusInsufficientStorage}
	return makeResponse(cmp.Or(statuses[code], http.StatusServiceUnavailable), fmt.Sprintf(`{"code": %q, "message": "injected"}`, code))
}
