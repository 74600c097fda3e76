package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/localcluster"
)

// httpClient's timeout exceeds every deadline that a test passes to a node.
var httpClient = &http.Client{Timeout: 30 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 64}}

// response is the outcome of one HTTP request. A request that got no response has status 0.
type response struct {
	status int
	// code is the error code, or empty on success.
	code string
	body string
	// timestamp is the Driftproof-Timestamp header, and version the ETag.
	timestamp, version hlc.Timestamp
}

func (r response) String() string { return fmt.Sprintf("status %d: %.300s", r.status, r.body) }

func (r response) isSuccess() bool {
	return r.status == http.StatusOK || r.status == http.StatusCreated
}

func (r response) isOutcomeUnknown() bool {
	return r.status == 0 || r.status == http.StatusGatewayTimeout
}

// isRetryable reports whether the failure is one that a fault may cause.
func (r response) isRetryable() bool {
	return r.isOutcomeUnknown() || r.status == http.StatusServiceUnavailable || r.status == http.StatusTooManyRequests
}

// request is one HTTP request. It carries no session timestamp, which would hide a timestamp regression.
type request struct {
	method, path, body, idempotencyKey string
}

// send makes one attempt.
func (r request) send(ctx context.Context, node *localcluster.Node) response {
	httpRequest, err := http.NewRequestWithContext(ctx, r.method, "http://"+node.HTTPAddress+r.path, strings.NewReader(r.body))
	if err != nil {
		panic(err)
	}
	if r.idempotencyKey != "" {
		httpRequest.Header.Set("Idempotency-Key", r.idempotencyKey)
	}
	httpResponse, err := httpClient.Do(httpRequest)
	if err != nil {
		return response{body: err.Error()}
	}
	defer httpResponse.Body.Close()
	body, err := io.ReadAll(httpResponse.Body)
	if err != nil {
		return response{body: err.Error()}
	}
	result := response{status: httpResponse.StatusCode, body: string(body)}
	// An absent header or error code leaves a zero value, which fails the comparison that needs it.
	result.timestamp, _ = hlc.Parse(httpResponse.Header.Get("Driftproof-Timestamp"))
	result.version, _ = hlc.Parse(strings.Trim(httpResponse.Header.Get("ETag"), `"`))
	if !result.isSuccess() {
		var failure struct{ Code string }
		_ = json.Unmarshal(body, &failure)
		result.code = failure.Code
	}
	return result
}

// sendWithRetry returns the first response that is not retryable, or the last one at waitTimeout.
func (r request) sendWithRetry(ctx context.Context, node *localcluster.Node) response {
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(pollInterval) {
		if result := r.send(ctx, node); !result.isRetryable() || time.Now().After(deadline) || ctx.Err() != nil {
			return result
		}
	}
}

func (r request) requireSuccess(t *testing.T, node *localcluster.Node) response {
	t.Helper()
	result := r.sendWithRetry(t.Context(), node)
	require.True(t, result.isSuccess(), "%s %s on %s: %s", r.method, r.path, node.Name, result)
	return result
}

func (r request) requireCode(t *testing.T, node *localcluster.Node, expectedCode string) {
	t.Helper()
	result := r.sendWithRetry(t.Context(), node)
	require.Equal(t, expectedCode, result.code, "%s %s on %s: %s", r.method, r.path, node.Name, result)
}

func (r request) addParameter(name string, value any) request {
	separator := "?"
	if strings.Contains(r.path, "?") {
		separator = "&"
	}
	r.path += separator + name + "=" + url.QueryEscape(fmt.Sprint(value))
	return r
}

func decodeBody[T any](t *testing.T, result response) (decoded T) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(result.body), &decoded), "%s", result)
	return decoded
}
