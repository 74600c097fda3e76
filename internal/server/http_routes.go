package server

import (
	"context"
	"net/http"
	"net/url"
	"strings"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/diagnosis"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/security/auth"
)

const (
	tenantVariable = "{name}"
	idVariable     = "{id}"
	// keyVariable ends a pattern and matches the rest of the path, slashes included.
	keyVariable = "{key}"

	// rawKeyParameter replaces an empty keyVariable, because a proxy may refuse a path with a zero byte or "..".
	rawKeyParameter = "raw_key"

	maxDocumentBytes = 64 << 10
	// maxBatchBodyBytes admits kvclient.MaxBatchBytes in base64.
	maxBatchBodyBytes = 48 << 20
)

// operation is a decoded request, ready to run.
type operation func(context.Context, *kvclient.Session) (response, error)

// route is one method on one path pattern.
type route struct {
	method, pattern string
	// access is what a secured node requires of the caller.
	access auth.Access
	// parameters lists the query parameters that the route takes, beside timeout.
	parameters []string
	// headers lists the restrictedHeaders that the route implements.
	headers      []string
	maxBodyBytes int64
	// counter is set by attachCounters.
	counter diagnosis.OperationCounter

	// Exactly one of the following is set.
	// decode has no effect beyond its input. Its operation runs only if the input has no error.
	decode func(*input) operation
	// serveLocally needs no cluster. It must check the input's error before it acts.
	serveLocally func(*input) (response, error)
	// isWatch selects streamWatch.
	isWatch bool
	// handler serves the raw request.
	handler http.Handler
}

func listAPIRoutes(config *Config) []route {
	const tenant = "/v1/tenants/" + tenantVariable
	pinned, pinnedKey := []string{"tenant_id"}, []string{"tenant_id", rawKeyParameter}
	read := []string{"tenant_id", "at", "consistency", "allow_follower"}
	// A write-batch refuses the idempotency header itself, with the name of the field that replaces it.
	attemptHeaders := []string{idempotencyHeader, firstAttemptHeader}
	writeHeaders := append([]string{ifMatchHeader, ifNoneMatchHeader}, attemptHeaders...)
	return []route{
		{method: "GET", pattern: tenant + "/keys/{key}", access: auth.AccessRead, decode: decodeGet, parameters: append([]string{rawKeyParameter}, read...)},
		{method: "PUT", pattern: tenant + "/keys/{key}", access: auth.AccessWrite, decode: decodePut, parameters: []string{"tenant_id", "ttl", "expires_at", rawKeyParameter}, headers: writeHeaders, maxBodyBytes: keyspace.MaxValueBytes},
		{method: "DELETE", pattern: tenant + "/keys/{key}", access: auth.AccessWrite, decode: decodeDelete, parameters: pinnedKey, headers: writeHeaders},
		{method: "GET", pattern: tenant + "/keys", access: auth.AccessRead, decode: decodeScan, parameters: append([]string{"prefix", "start", "end", "with_cursor", "cursor", "since", "unchecked_since", "reverse", "keys_only", "limit", "page_token"}, read...)},
		{method: "GET", pattern: tenant + "/count", access: auth.AccessRead, decode: decodeCount, parameters: append([]string{"prefix", "start", "end", "page_token"}, read...)},
		{method: "GET", pattern: tenant + "/history/{key}", access: auth.AccessRead, decode: decodeHistory, parameters: append([]string{"limit", "page_token", rawKeyParameter}, read...)},
		{method: "POST", pattern: tenant + "/multi-get", access: auth.AccessRead, decode: decodeMultiGet, parameters: read, maxBodyBytes: maxBatchBodyBytes},
		{method: "POST", pattern: tenant + "/write-batch", access: auth.AccessWrite, decode: decodeWriteBatch, parameters: pinned, headers: attemptHeaders, maxBodyBytes: maxBatchBodyBytes},
		{method: "POST", pattern: tenant + "/write-atomic", access: auth.AccessWrite, decode: decodeWriteAtomic, parameters: pinned, headers: attemptHeaders, maxBodyBytes: maxAtomicBodyBytes},
		{method: "POST", pattern: tenant + "/transactions", access: auth.AccessWrite, decode: decodeTransact, parameters: pinned, headers: attemptHeaders, maxBodyBytes: maxTransactionBodyBytes},
		{method: "POST", pattern: tenant + "/delete-range", access: auth.AccessWrite, decode: decodeDeleteRange, parameters: pinned, maxBodyBytes: maxDocumentBytes},
		{method: "POST", pattern: tenant + "/watch", access: auth.AccessRead, isWatch: true, parameters: pinned, maxBodyBytes: maxWatchRequestBytes},
		{method: "POST", pattern: "/v1/watch", access: auth.AccessReadAll, isWatch: true, maxBodyBytes: maxWatchRequestBytes},
		{method: "POST", pattern: "/v1/watch/partitions", access: auth.AccessAuthenticated, serveLocally: servePartitionCursor, maxBodyBytes: maxWatchRequestBytes},
		{method: "POST", pattern: "/v1/tenants", decode: decodeCreateTenant, headers: attemptHeaders, maxBodyBytes: maxDocumentBytes},
		{method: "GET", pattern: "/v1/tenants", access: auth.AccessReadAll, decode: decodeListTenants, parameters: []string{"at"}},
		{method: "GET", pattern: tenant, access: auth.AccessRead, decode: decodeGetTenant, parameters: pinned},
		{method: "DELETE", pattern: tenant, decode: decodeDeleteTenant, headers: attemptHeaders, parameters: []string{"id", "tenant_id"}},
		{method: "POST", pattern: tenant + "/snapshots", access: auth.AccessRead, decode: decodeCreateSnapshot, parameters: pinned, maxBodyBytes: maxDocumentBytes},
		{method: "GET", pattern: tenant + "/snapshots", access: auth.AccessRead, decode: decodeListSnapshots, parameters: pinned},
		{method: "DELETE", pattern: tenant + "/snapshots/{id}", access: auth.AccessRead, decode: decodeDeleteSnapshot, parameters: pinned},
		{method: "POST", pattern: "/v1/snapshots", access: auth.AccessReadAll, decode: decodeCreateSnapshot, maxBodyBytes: maxDocumentBytes},
		{method: "GET", pattern: "/v1/snapshots", access: auth.AccessReadAll, decode: decodeListSnapshots},
		{method: "DELETE", pattern: "/v1/snapshots/{id}", access: auth.AccessReadAll, decode: decodeDeleteSnapshot},
		{method: "GET", pattern: tenant + "/usage", access: auth.AccessRead, decode: decodeGetUsage, parameters: read},
		{method: "GET", pattern: "/v1/usage", access: auth.AccessReadAll, decode: decodeListUsage, parameters: []string{"at", "page_token"}},
		{method: "GET", pattern: tenant + "/retention", access: auth.AccessReadAll, decode: decodeGetRetention, parameters: pinned},
		{method: "PUT", pattern: tenant + "/retention", decode: decodeSetRetention, headers: attemptHeaders, parameters: pinned, maxBodyBytes: maxDocumentBytes},
		{method: "GET", pattern: tenant + "/watermark", access: auth.AccessRead, decode: decodeGetWatermark, parameters: pinned},
		{method: "GET", pattern: tenant + "/locate/{key}", access: auth.AccessRead, decode: decodeLocate, parameters: pinnedKey},
		{method: "PUT", pattern: "/v1/backup", decode: decodeStartBackup, headers: attemptHeaders, maxBodyBytes: maxDocumentBytes},
		{method: "GET", pattern: "/v1/backup", decode: decodeGetBackup},
		{method: "DELETE", pattern: "/v1/backup", decode: decodeStopBackup, headers: attemptHeaders},
		{method: "POST", pattern: "/v1/restores", decode: decodeStartRestore, headers: attemptHeaders, maxBodyBytes: maxDocumentBytes},
		{method: "GET", pattern: "/v1/restores", decode: decodeListRestores},
		{method: "GET", pattern: "/v1/restores/{id}", decode: decodeGetRestore},
		{method: "DELETE", pattern: "/v1/restores/{id}", decode: decodeCancelRestore},
		{method: "GET", pattern: tenant + "/limits", access: auth.AccessReadAll, decode: decodeGetLimits, parameters: pinned},
		{method: "PATCH", pattern: tenant + "/limits", decode: decodeSetLimits, headers: attemptHeaders, parameters: pinned, maxBodyBytes: maxDocumentBytes},
		{method: "GET", pattern: "/v1/limits", access: auth.AccessReadAll, decode: decodeListLimits},
		{method: "POST", pattern: "/v1/tokens", decode: config.decodeCreateToken, maxBodyBytes: maxDocumentBytes},
		{method: "GET", pattern: "/v1/tokens", decode: config.decodeListTokens, parameters: []string{"limit", "page_token"}},
		{method: "DELETE", pattern: "/v1/tokens/{id}", decode: config.decodeRevokeToken},
		{method: "GET", pattern: "/v1/top", access: auth.AccessAuthenticated, decode: decodeGetTop, parameters: []string{"by", "sort", "limit", "duration", "tenant_id", "node_id"}},
		{method: "GET", pattern: "/v1/slow-requests", access: auth.AccessMonitor, decode: decodeListSlowRequests, parameters: []string{"request_id", "limit", "node_id"}},
		{method: "GET", pattern: profilePath, decode: config.decodeTakeProfile, parameters: []string{"kind", "duration", "node_id"}},
		{method: "GET", pattern: "/v1/logging", decode: decodeGetLogging, parameters: []string{"node_id"}},
		{method: "PATCH", pattern: "/v1/logging", decode: decodeSetLogging, parameters: []string{"node_id"}, maxBodyBytes: maxDocumentBytes},
		{method: "GET", pattern: "/v1/status", access: auth.AccessMonitor, decode: decodeGetStatus},
	}
}

// pathVariables holds the percent-decoded variables of a pattern.
type pathVariables struct{ tenant, id, key string }

// matchPath matches a percent-encoded path byte for byte. http.ServeMux cannot be used: it redirects
// paths with ".", ".." or "//" in them, which are valid in keys and tenant names.
func matchPath(pattern, path string) (variables pathVariables, matches bool) {
	for pattern != keyVariable {
		expected, patternRest, patternContinues := strings.Cut(pattern, "/")
		segment, pathRest, pathContinues := strings.Cut(path, "/")
		segment, err := url.PathUnescape(segment)
		switch {
		case err != nil || patternContinues != pathContinues:
			return variables, false
		case expected == tenantVariable:
			variables.tenant = segment
		case expected == idVariable:
			variables.id = segment
		case expected != segment:
			return variables, false
		}
		if !patternContinues {
			return variables, true
		}
		pattern, path = patternRest, pathRest
	}
	key, err := url.PathUnescape(path)
	variables.key = key
	return variables, err == nil
}

// findRoute returns nil, and the methods that path does have, if no route matches.
func findRoute(routes []route, method, path string) (found *route, variables pathVariables, allowedMethods []string) {
	if method == http.MethodHead {
		method = http.MethodGet
	}
	for index := range routes {
		if variables, matches := matchPath(routes[index].pattern, path); matches {
			if routes[index].method == method {
				return &routes[index], variables, nil
			}
			allowedMethods = append(allowedMethods, routes[index].method)
		}
	}
	return nil, pathVariables{}, allowedMethods
}
