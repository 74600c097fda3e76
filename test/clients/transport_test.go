package clients

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// sendRawResponse sends text, and closes the connection after delay. It does not read the request's body.
func (e *exchange) sendRawResponse(text string, delay time.Duration) {
	if connection, _, err := http.NewResponseController(e.ResponseWriter).Hijack(); err == nil {
		fmt.Fprint(connection, text)
		time.Sleep(delay)
		connection.Close()
	}
}

// replaceResponse lets the node execute the request.
func replaceResponse(text string) fault {
	return func(e *exchange) { e.forwardRequest(func(*http.Response) { e.sendRawResponse(text, 0) }) }
}

func formatResponse(status int, body string) string {
	return fmt.Sprintf("HTTP/1.1 %d Injected\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s", status, len(body), body)
}

func (f *fixture) checkForeignResponses(t *testing.T) {
	p, _, tenant := f.startProxiedTenant(t)
	value := []byte("value")
	for _, text := range []string{
		"HTTP/1.1 200 OK\r\n", "HTTP/1.1 404 Not Found\r\n", "HTTP/1.1 200 OK\r\nContent-Length: 0\r\nEtag: \"12",
		"HTTP/1.0 200 OK\r\nEtag: \"12\"\r\n\r\n{\"timest", "HTTP/1.0 412 Precondition Failed\r\n\r\n{\"co", formatResponse(200, "<html>"),
		formatResponse(504, `{"code": 504, "message": "timeout"}`), formatResponse(504, `{"code": "GatewayTimeout", "message": "timeout"}`),
		formatResponse(502, `{"code": "unavailable", "message": "reset"}`), formatResponse(408, "stream timeout"),
	} {
		p.setFaults(replaceResponse(text), makeRefusal("disk_full"))
		tenant.tryCall("put", "a", value).requireError("outcome_unknown")
		p.setFaults(replaceResponse(text))
		require.Equal(t, value, tenant.getItem("a").Value, text)
	}
	for _, refusal := range []fault{makeResponse(429, "slow down"), makeResponse(429, `{"code": "Throttled", "message": "slow down"}`), makeResponse(404, "no route")} {
		p.setFaults(refusal, makeRefusal("disk_full"))
		tenant.tryCall("put", "a", value).requireError("disk_full")
		p.setFaults(refusal, breakStream(0, "<html>\n"))
		changes := tenant.openObject("watch")
		changes.readEvent()
		changes.readEvent()
		changes.requireCall("close")
	}
}

// makeLargeBatch exceeds the buffers of a connection.
func makeLargeBatch() []fields {
	return slices.Repeat([]fields{{"key": "a", "value": make([]byte, maxValueBytes)}}, 3)
}

func (f *fixture) checkEarlyRefusal(t *testing.T) {
	p, _, tenant := f.startProxiedTenant(t)
	p.setFaults(func(e *exchange) {
		// A node also waits, because the reset can overtake its response.
		e.sendRawResponse(formatResponse(http.StatusForbidden, `{"code": "permission_denied", "message": "injected"}`), time.Second)
	})
	tenant.tryCall("write_batch", makeLargeBatch()).requireError("permission_denied")
}

// copySlowly takes 5 s for byteCount bytes.
func copySlowly(destination io.Writer, source io.Reader, byteCount int64) {
	const blockCount = 100
	for err := error(nil); err == nil; time.Sleep(5 * time.Second / blockCount) {
		_, err = io.CopyN(destination, source, byteCount/blockCount)
	}
}

// checkSlowTransfers gives each attempt 3 s without progress.
func (f *fixture) checkSlowTransfers(t *testing.T) {
	p, _, opened := f.startProxiedTenant(t)
	value := bytes.Repeat([]byte("v"), 1000)
	opened.requireWrite("put", "a", value)
	tenant := f.connect(t, p.urls, fields{"timeout": 6 * time.Second}).openObject("open_tenant", opened.Name, fields{"tenant_id": opened.ID})
	p.setFaults(func(e *exchange) {
		e.Header().Set("ETag", `"7"`)
		copySlowly(e, bytes.NewReader(value), int64(len(value)))
	})
	require.Equal(t, &item{Key: []byte("a"), Value: value, Version: 7}, tenant.getItem("a"))
	p.setFaults(func(e *exchange) {
		// The last part is read at once, because the client cannot see it leave the buffers.
		copySlowly(io.Discard, io.LimitReader(e.request.Body, 8<<20), 8<<20)
		makeRefusal("disk_full")(e)
	})
	tenant.tryCall("write_batch", makeLargeBatch()).requireError("disk_full")
}
