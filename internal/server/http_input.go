package server

import (
	"cmp"
	"maps"
	"math"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/security/auth"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	headerPrefix       = "Driftproof-"
	timestampHeader    = headerPrefix + "Timestamp"
	requestIDHeader    = headerPrefix + "Request-Id"
	afterHeader        = headerPrefix + "After"
	firstAttemptHeader = headerPrefix + "First-Attempt"
	expiresAtHeader    = headerPrefix + "Expires-At"
	idempotencyHeader  = "Idempotency-Key"
	ifMatchHeader      = "If-Match"
	ifNoneMatchHeader  = "If-None-Match"
)

// restrictedHeaders change what a request means, so a route that does not implement one refuses it.
var restrictedHeaders = []string{
	firstAttemptHeader, idempotencyHeader, ifMatchHeader, ifNoneMatchHeader, "If-Modified-Since", "If-Unmodified-Since", "If-Range", "Content-Range",
}

// entityTagPattern captures the version of an ETag. A proxy that compresses a response marks the tag as weak, or appends the coding.
var entityTagPattern = regexp.MustCompile(`^(?:W/)?"([^"]*?)(?:-(?:gzip|br|deflate|zstd))?"$`)

// emptyValueParameters count as absent when they are empty, which changes neither the timestamp of a read nor its guarantees.
var emptyValueParameters = []string{"prefix", "start", "end", "page_token", "limit", "timeout", "allow_follower"}

// misspelledHeaders maps common variants of the API's request headers to their names.
var misspelledHeaders = func() map[string]string {
	names := map[string]string{"If-Absent": ifNoneMatchHeader}
	for _, name := range []string{afterHeader, firstAttemptHeader, idempotencyHeader, ifMatchHeader, ifNoneMatchHeader} {
		for _, variant := range []string{"X-" + name, strings.ReplaceAll(name, "-", "_"), strings.ReplaceAll(name, "-", "")} {
			names[http.CanonicalHeaderKey(variant)] = name
		}
	}
	return names
}()

// input is a request's path variables, query, headers and body. Its getters return a zero value for
// malformed input and keep the first failure in err, which the caller checks before acting.
type input struct {
	variables pathVariables
	query     url.Values
	header    http.Header
	body      []byte
	err       error
	// loggedBody is the body of an admin action, which decodeBody does not release.
	loggedBody []byte
	// elementCount is set by the decoder of a batch or a transaction.
	elementCount int
	// samplingDuration is set by a decoder whose operation takes that long by design. It extends the timeout.
	samplingDuration time.Duration
}

// parseInput refuses query parameters and restricted headers that route does not take.
func parseInput(request *http.Request, route *route, variables pathVariables) *input {
	in := &input{variables: variables, header: request.Header}
	if request.URL.RawQuery != "" {
		in.parseQuery(request.URL.RawQuery, route)
	}
	if strings.Contains(route.pattern, tenantVariable) {
		in.fail(wire.ValidateTenantName(variables.tenant))
	}
	if in.query.Has(rawKeyParameter) {
		if variables.key != "" {
			in.failf("both the path and query parameter %s have a key, expected one", rawKeyParameter)
		}
		in.variables.key = in.query.Get(rawKeyParameter)
	}
	in.validateHeaders(route)
	return in
}

func (in *input) parseQuery(text string, route *route) {
	query, err := url.ParseQuery(text)
	if in.query = query; err != nil {
		in.failf("the query string is malformed: %v", err)
	}
	for _, name := range slices.Sorted(maps.Keys(query)) {
		if name != "timeout" && !slices.Contains(route.parameters, name) {
			in.failf("unknown query parameter %.64q: %s %s takes %s", name, route.method, route.pattern,
				strings.Join(slices.Concat(route.parameters, []string{"timeout"}), ", "))
		} else if count := len(query[name]); count > 1 {
			in.failf("query parameter %s is given %d times, expected once", name, count)
		} else if query.Get(name) == "" && !slices.Contains(emptyValueParameters, name) {
			in.failf("query parameter %s is empty, expected a value", name)
		}
	}
}

// validateHeaders refuses the headers that cannot be ignored without changing what the request means.
func (in *input) validateHeaders(route *route) {
	for name, values := range in.header {
		switch expected, isMisspelled := misspelledHeaders[name]; {
		case isMisspelled || (strings.HasPrefix(name, headerPrefix) && name != afterHeader && name != firstAttemptHeader):
			in.failf("unknown header %.64q, expected %s", name, cmp.Or(expected, afterHeader))
		case slices.Contains(restrictedHeaders, name) && !slices.Contains(route.headers, name):
			in.failf("%s %s does not support the %s header", route.method, route.pattern, name)
		case name == "Content-Encoding" && route.maxBodyBytes > 0 && !slices.Equal(values, []string{"identity"}):
			in.failf("header %s is %.64q, but a body is never decoded; omit the header to store the bytes as they are", name, values[0])
		}
	}
}

func (in *input) fail(err error) {
	if in.err == nil {
		in.err = err
	}
}

func (in *input) failf(format string, arguments ...any) {
	in.fail(wire.InvalidArgumentf(format, arguments...))
}

func (in *input) getHeader(name string) (value string, present bool) {
	values := in.header[name]
	if len(values) > 1 {
		in.failf("header %s is given %d times, expected once", name, len(values))
	}
	if len(values) != 1 {
		return "", false
	}
	return values[0], true
}

// parseTimestamp returns no timestamp for empty text.
func (in *input) parseTimestamp(name, text string) kvclient.OptionalTimestamp {
	if text == "" {
		return kvclient.OptionalTimestamp{}
	}
	timestamp, err := hlc.Parse(text)
	if err != nil {
		in.failf("%s: %v", name, err)
	}
	return kvclient.Explicit(timestamp)
}

func (in *input) getAfter() hlc.Timestamp {
	text, _ := in.getHeader(afterHeader)
	return in.parseTimestamp(afterHeader, text).Value
}

func (in *input) getReadOptions() kvclient.ReadOptions {
	consistency := in.query.Get("consistency")
	if consistency != "" && consistency != "lease" && consistency != "quorum" {
		in.failf("consistency is %.64q, expected lease or quorum", consistency)
	}
	return kvclient.ReadOptions{
		At: in.parseTimestamp("at", in.query.Get("at")), AllowLease: consistency == "lease", AllowFollower: in.getBool("allow_follower"),
	}
}

func (in *input) getBool(name string) bool {
	text := in.query.Get(name)
	if text != "" && text != "true" && text != "false" {
		in.failf("%s is %.64q, expected true or false", name, text)
	}
	return text == "true"
}

func (in *input) parseID(name, text string) uint64 {
	id, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		in.failf("%s %.64q is not an unsigned 64-bit decimal", name, text)
	}
	return id
}

// getTenantID returns 0 if the parameter is absent. An empty or zero value is an error, because
// treating it as absent would let the request reach another tenant of the same name.
func (in *input) getTenantID(name string) keyspace.TenantID {
	if !in.query.Has(name) {
		return 0
	}
	return in.parseTenantID(name, in.query.Get(name))
}

func (in *input) parseTenantID(name, text string) keyspace.TenantID {
	id := in.parseID(name, text)
	if id == 0 {
		in.fail(wire.Errorf(wire.Code_CODE_TENANT_NOT_FOUND, "%s is 0, but tenant IDs start at 1", name))
	}
	return keyspace.TenantID(id)
}

func (in *input) getLimit() int {
	text := in.query.Get("limit")
	if text == "" {
		return 0
	}
	limit, err := strconv.ParseUint(text, 10, 64)
	if err != nil || limit == 0 {
		in.failf("limit %.64q is not a positive 64-bit integer", text)
	}
	return int(min(limit, math.MaxInt32))
}

func (in *input) getTimeout() time.Duration {
	text := in.query.Get("timeout")
	if text == "" {
		return wire.DefaultTimeout
	}
	timeout, err := time.ParseDuration(text)
	if err != nil || timeout <= 0 || timeout > maxTimeout {
		in.failf("timeout %.64q is not a duration above 0 and at most %s, such as 500ms or 2s", text, maxTimeout)
	}
	return timeout
}

func (in *input) getIdempotencyKey() string {
	key, present := in.getHeader(idempotencyHeader)
	if present && key == "" {
		in.failf("header %s is empty", idempotencyHeader)
	}
	return key
}

// getAttempt leaves the idempotency key of a write to its decoder.
func (in *input) getAttempt(route *route) (attempt kvclient.Attempt) {
	text, present := in.getHeader(firstAttemptHeader)
	if present && text == "" {
		in.failf("header %s is empty", firstAttemptHeader)
	}
	attempt.FirstAttempt = in.parseTimestamp(firstAttemptHeader, text)
	if route.access == auth.AccessAdmin {
		attempt.IdempotencyKey = in.getIdempotencyKey()
	}
	return attempt
}

func (in *input) getIfMatch() kvclient.OptionalTimestamp {
	value, present := in.getHeader(ifMatchHeader)
	if !present {
		return kvclient.OptionalTimestamp{}
	}
	text := value
	if match := entityTagPattern.FindStringSubmatch(value); match != nil {
		text = match[1]
	}
	timestamp, err := hlc.Parse(text)
	if err != nil {
		in.failf(`header %s is %.64q, expected one quoted timestamp as in an ETag`, ifMatchHeader, value)
	}
	return kvclient.Explicit(timestamp)
}

func (in *input) getIfAbsent() bool {
	value, present := in.getHeader(ifNoneMatchHeader)
	if present && value != "*" {
		in.failf("header %s is %.64q, expected *", ifNoneMatchHeader, value)
	}
	return present
}

func (in *input) getExpiry() kvclient.Expiry {
	var ttl *string
	if in.query.Has("ttl") {
		ttl = new(in.query.Get("ttl"))
	}
	expiry, err := kvclient.ParseExpiry(ttl, in.parseTimestamp("expires_at", in.query.Get("expires_at")))
	in.fail(err)
	return expiry
}

// decodeExpiry takes the fields of the element at index of the body's array.
func (in *input) decodeExpiry(array string, index int, ttl optionalField[string], expiresAt optionalField[hlc.Timestamp]) kvclient.Expiry {
	expiry, err := kvclient.ParseExpiry(ttl.getPointer(), kvclient.OptionalTimestamp(expiresAt))
	if err != nil {
		in.failf("request body: %s[%d]: %s", array, index, wire.ErrorResponse(err).Message)
	}
	return expiry
}
