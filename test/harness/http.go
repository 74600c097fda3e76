package harness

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

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

// httpClient's timeout exceeds every deadline that a test passes to a node.
var httpClient = &http.Client{Timeout: 30 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 64}}

// Response is the outcome of one HTTP request. A request that got no response has status 0.
type Response struct {
	Status int
	// Code is the error code, or empty on success.
	Code string
	Body string
	// Timestamp is the Driftproof-Timestamp header, and Version the ETag.
	Timestamp, Version hlc.Timestamp
}

func (r Response) String() string { return fmt.Sprintf("status %d: %.300s", r.Status, r.Body) }

// IsSuccess reports whether the status is 200 or 201.
func (r Response) IsSuccess() bool {
	return r.Status == http.StatusOK || r.Status == http.StatusCreated
}

// IsOutcomeUnknown reports whether a write may have been applied.
func (r Response) IsOutcomeUnknown() bool {
	return r.Status == 0 || r.Status == http.StatusGatewayTimeout
}

// IsRetryable reports whether the failure is one that a fault may cause.
func (r Response) IsRetryable() bool {
	return r.IsOutcomeUnknown() || r.Status == http.StatusServiceUnavailable || r.Status == http.StatusTooManyRequests
}

// Request is one HTTP request. It carries no session timestamp, which would hide a timestamp regression.
type Request struct {
	Method, Path, Body, IdempotencyKey string
	// FirstAttempt is the Driftproof-First-Attempt header, unless it is 0.
	FirstAttempt hlc.Timestamp
}

// Send makes one attempt.
func (r Request) Send(ctx context.Context, node *localcluster.Node) Response {
	httpRequest, err := http.NewRequestWithContext(ctx, r.Method, "http://"+node.HTTPAddress+r.Path, strings.NewReader(r.Body))
	if err != nil {
		panic(err)
	}
	if r.IdempotencyKey != "" {
		httpRequest.Header.Set("Idempotency-Key", r.IdempotencyKey)
		// net/http repeats such a request after a connection failure if it can rewind the body. The repeat's refusal would hide an applied write.
		httpRequest.Body, httpRequest.GetBody = io.NopCloser(strings.NewReader(r.Body)), nil
	}
	if r.FirstAttempt != 0 {
		httpRequest.Header.Set("Driftproof-First-Attempt", r.FirstAttempt.String())
	}
	httpResponse, err := httpClient.Do(httpRequest)
	if err != nil {
		return Response{Body: err.Error()}
	}
	defer httpResponse.Body.Close()
	body, err := io.ReadAll(httpResponse.Body)
	if err != nil {
		return Response{Body: err.Error()}
	}
	result := Response{Status: httpResponse.StatusCode, Body: string(body)}
	// An absent header or error code leaves a zero value, which fails the comparison that needs it.
	result.Timestamp, _ = hlc.Parse(httpResponse.Header.Get("Driftproof-Timestamp"))
	result.Version, _ = hlc.Parse(strings.Trim(httpResponse.Header.Get("ETag"), `"`))
	if !result.IsSuccess() {
		var failure struct{ Code string }
		_ = json.Unmarshal(body, &failure)
		result.Code = failure.Code
	}
	return result
}

// SendWithRetry returns the first response that is not retryable, or the last one at WaitTimeout.
func (r Request) SendWithRetry(ctx context.Context, node *localcluster.Node) Response {
	for deadline := time.Now().Add(WaitTimeout); ; time.Sleep(PollInterval) {
		if result := r.Send(ctx, node); !result.IsRetryable() || time.Now().After(deadline) || ctx.Err() != nil {
			return result
		}
	}
}

// RequireSuccess retries through faults and requires a success.
func (r Request) RequireSuccess(t *testing.T, node *localcluster.Node) Response {
	t.Helper()
	result := r.SendWithRetry(t.Context(), node)
	require.True(t, result.IsSuccess(), "%s %s on %s: %s", r.Method, r.Path, node.Name, result)
	return result
}

// RequireCode retries through faults and requires an error code.
func (r Request) RequireCode(t *testing.T, node *localcluster.Node, expectedCode string) {
	t.Helper()
	result := r.SendWithRetry(t.Context(), node)
	require.Equal(t, expectedCode, result.Code, "%s %s on %s: %s", r.Method, r.Path, node.Name, result)
}

// AddParameter returns the request with one more query parameter.
func (r Request) AddParameter(name string, value any) Request {
	separator := "?"
	if strings.Contains(r.Path, "?") {
		separator = "&"
	}
	r.Path += separator + name + "=" + url.QueryEscape(fmt.Sprint(value))
	return r
}

// DecodeBody parses result's JSON body.
func DecodeBody[T any](t *testing.T, result Response) (decoded T) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(result.Body), &decoded), "%s", result)
	return decoded
}
