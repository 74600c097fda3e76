package server

import (
	"encoding/json"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/server/apijson"
)

func TestOversizedCursorErrorNamesTheLimitAndTheRemedy(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	// The value resembles the response that the connection replaces, and starts a write of its own.
	value := strings.Repeat("HTTP/1.1 431 ", 2)
	server := NewHTTPServer(Config{Logger: slog.New(slog.DiscardHandler)})
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Length", strconv.Itoa(len(value)))
		writer.(http.Flusher).Flush()
		_, _ = io.WriteString(writer, value) // The client checks the body.
	})
	go func() { _ = ServeHTTP(server, listener) }() // Close ends it.
	defer server.Close()
	sendScan := func(cursorBytes int) (status int, body []byte) {
		url := "http://" + listener.Addr().String() + "/v1/tenants/t/keys?cursor=" + strings.Repeat("A", cursorBytes)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err = io.ReadAll(response.Body)
		require.NoError(t, err)
		return response.StatusCode, body
	}

	// The first refusal is on a new connection, and the second on a reused one.
	for range 2 {
		status, body := sendScan(maxHeaderBytes + 16<<10)
		require.Equal(t, http.StatusRequestHeaderFieldsTooLarge, status)
		var failure apijson.Error
		require.NoError(t, json.Unmarshal(body, &failure), "%s", body)
		require.Equal(t, "too_large", failure.Code)
		require.Regexp(t, "131072 bytes.*cursor.*select fewer keys.*gRPC", failure.Message)

		status, body = sendScan(maxHeaderBytes - 1024)
		require.Equal(t, http.StatusOK, status)
		require.Equal(t, value, string(body))
	}
}
