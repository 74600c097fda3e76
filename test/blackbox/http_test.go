package blackbox

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"syscall"
	"time"
)

var httpClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 128}}

// responseMargin is how long a client waits for a response beyond the request's timeout.
const responseMargin = 300 * time.Millisecond

var statusByCode = map[string]int{
	"future_timestamp": 400, "key_not_found": 404, "tenant_not_found": 404, "snapshot_not_found": 404,
	"tenant_exists": 409, "below_watermark": 410, "condition_failed": 412, "overloaded": 429,
	"unavailable": 503, "ceiling_exhausted": 503, "clock_skew": 503, "outcome_unknown": 504,
}

// responseBody is the union of the API's JSON responses.
type responseBody struct {
	Code, Message string
	ID            uint64 `json:"id,string"`
	ShardID       uint64 `json:"shard_id,string"`
	Timestamp     uint64 `json:"timestamp,string"`
	CreatedAt     uint64 `json:"created_at,string"`
	DeletedAt     uint64 `json:"deleted_at,string"`
	Watermark     uint64 `json:"watermark,string"`
	SafePoint     uint64 `json:"safe_point,string"`
	FailedIndex   int    `json:"failed_index"`
	FailedVersion uint64 `json:"current_version,string"`
	NextPageToken string `json:"next_page_token"`
	Items         []struct {
		Key, Value []byte
		Timestamp  uint64 `json:"timestamp,string"`
		Deleted    bool
	}
}

func formatDecimal(number uint64) string { return strconv.FormatUint(number, 10) }

// parseDecimal returns 0, which is no valid timestamp, for malformed text.
func parseDecimal(text string) uint64 {
	number, _ := strconv.ParseUint(text, 10, 64)
	return number
}

func buildRequest(ctx context.Context, address string, o *operation, timeout time.Duration) (*http.Request, error) {
	query := url.Values{"timeout": {timeout.String()}}
	setParameter := func(name, value string) {
		if value != "" && value != "0" {
			query.Set(name, value)
		}
	}
	method, path, body, idParameter := http.MethodGet, "/v1/tenants/"+o.Tenant, "", "tenant_id"
	if o.Tenant == "" {
		path = "/v1"
	}
	switch o.Kind {
	case kindPut:
		method, path, body = http.MethodPut, path+"/keys/"+o.Key, string(encodeValue(o.Value))
	case kindAtomic:
		method, path, body = http.MethodPost, path+"/write-atomic", buildAtomicBody(o)
	case kindDelete:
		method, path = http.MethodDelete, path+"/keys/"+o.Key
	case kindGet:
		path += "/keys/" + o.Key
	case kindScan:
		path += "/keys"
		setParameter("start", o.Key)
		setParameter("end", o.EndKey)
		setParameter("reverse", strconv.FormatBool(o.IsReverse))
		setParameter("keys_only", strconv.FormatBool(o.IsKeysOnly))
	case kindHistory, kindLocate:
		path += "/" + string(o.Kind) + "/" + o.Key
	case kindWatermark:
		path += "/watermark"
	case kindCreateTenant:
		method, path, body = http.MethodPost, "/v1/tenants", fmt.Sprintf(`{"name":%q}`, o.Tenant)
	case kindDeleteTenant:
		method, idParameter = http.MethodDelete, "id"
	case kindCreateSnapshot:
		method, path, body = http.MethodPost, path+"/snapshots", fmt.Sprintf(`{"ttl":%q,"exact":%t}`, o.TTL, o.IsExact)
		if o.At != 0 {
			body = fmt.Sprintf(`{"ttl":%q,"exact":%t,"at":"%d"}`, o.TTL, o.IsExact, o.At)
		}
	case kindDeleteSnapshot:
		method, path = http.MethodDelete, path+"/snapshots/"+formatDecimal(o.SnapshotID)
	}
	setParameter(idParameter, formatDecimal(o.TenantID))
	setParameter("limit", strconv.Itoa(o.Limit))
	setParameter("page_token", o.PageToken)
	if o.isRead() {
		setParameter("at", formatDecimal(o.At))
	}
	setParameter("consistency", o.Consistency)
	if o.AllowFollower {
		query.Set("allow_follower", "true")
	}
	request, err := http.NewRequestWithContext(ctx, method, "http://"+address+path+"?"+query.Encode(), strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	if o.After != 0 {
		request.Header.Set("Driftproof-After", formatDecimal(o.After))
	}
	if o.IdempotencyKey != "" {
		// With the canonical spelling, net/http would resend the request without the recorder's knowledge.
		request.Header["idempotency-key"] = []string{o.IdempotencyKey}
	}
	if o.IfMatch != 0 {
		request.Header.Set("If-Match", `"`+formatDecimal(o.IfMatch)+`"`)
	}
	if o.IfAbsent {
		request.Header.Set("If-None-Match", "*")
	}
	return request, nil
}

// callHTTP makes one HTTP request and stores the result in o.
func callHTTP(address string, o *operation, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout+responseMargin)
	defer cancel()
	request, err := buildRequest(ctx, address, o, timeout)
	if err != nil {
		o.Code, o.Message = codeMalformed, err.Error()
		return
	}
	response, err := httpClient.Do(request)
	var body []byte
	if err == nil {
		defer response.Body.Close()
		body, err = io.ReadAll(response.Body)
	}
	switch {
	case errors.Is(err, syscall.ECONNREFUSED):
		o.Code = codeNotSent
	case err != nil:
		o.Code = codeNoResponse
	default:
		if err := decodeResponse(response, body, o); err != nil {
			o.Code, o.Message = codeMalformed, fmt.Sprintf("%v: status %d, body %q", err, response.StatusCode, body)
		}
	}
}

func decodeResponse(response *http.Response, body []byte, o *operation) error {
	o.Code = codeOK
	var decoded responseBody
	if o.Kind == kindGet && response.StatusCode == http.StatusOK {
		version, err := strconv.ParseUint(strings.Trim(response.Header.Get("ETag"), `"`), 10, 64)
		if err != nil {
			return err
		}
		o.Items = []item{{Key: o.Key, Value: decodeValue(body), Timestamp: version}}
	} else if err := json.Unmarshal(body, &decoded); err != nil {
		return err
	}
	expectedStatus := http.StatusOK
	if decoded.Code != "" {
		o.Code, o.Message, expectedStatus = decoded.Code, decoded.Message, statusByCode[decoded.Code]
	} else if o.Kind == kindCreateTenant || o.Kind == kindCreateSnapshot {
		expectedStatus = http.StatusCreated
	}
	if response.StatusCode != expectedStatus {
		return fmt.Errorf("unexpected status or code %q", o.Code)
	}
	o.Timestamp = max(decoded.Timestamp, decoded.CreatedAt, decoded.DeletedAt)
	o.FailedIndex, o.FailedVersion = decoded.FailedIndex, decoded.FailedVersion
	o.ID = max(decoded.ID, decoded.ShardID)
	o.Watermark, o.SafePoint, o.NextPageToken = decoded.Watermark, decoded.SafePoint, decoded.NextPageToken
	for _, entry := range decoded.Items {
		o.Items = append(o.Items, item{string(entry.Key), decodeValue(entry.Value), entry.Timestamp, entry.Deleted})
	}
	if o.isAnswered() && o.isDataRequest() {
		header, err := strconv.ParseUint(response.Header.Get("Driftproof-Timestamp"), 10, 64)
		if err != nil || (o.Timestamp != 0 && o.Timestamp != header) {
			return fmt.Errorf("header Driftproof-Timestamp is %d, and the body has %d", header, o.Timestamp)
		}
		o.Timestamp, o.Message = header, ""
	}
	return nil
}

// fetchBody makes an unrecorded request and returns the body of a successful response.
func fetchBody(method, target, body string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, target, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s %s: status %d: %s", method, target, response.StatusCode, content)
	}
	return content, err
}

// callEndpoint makes an unrecorded request and decodes the response into result.
func callEndpoint(method, target, body string, result any) error {
	content, err := fetchBody(method, target, body)
	if err != nil {
		return err
	}
	return json.Unmarshal(content, result)
}
