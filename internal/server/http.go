package server

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	jsonv2 "github.com/go-json-experiment/json"
	jsonv1 "github.com/go-json-experiment/json/v1"
	"golang.org/x/time/rate"

	"github.com/driftproof/driftproof/internal/admission"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/rpc/connlimit"
	"github.com/driftproof/driftproof/internal/security/auth"
	"github.com/driftproof/driftproof/internal/security/clientauth"
	"github.com/driftproof/driftproof/internal/server/apijson"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	headerTimeout = 10 * time.Second
	// transferTimeout bounds reading one request, and writing one response.
	transferTimeout = time.Minute
	// maxHeaderBytes admits three scan bounds of the longest key, percent-encoded, with a page token.
	maxHeaderBytes = 128 << 10
	// maxBufferedBytes is above the data of a page, unless that ends with a large value.
	maxBufferedBytes = 2 << 20
)

// NewHTTPServer returns a server for NewHTTPHandler(config) whose timeouts end the connections of slow clients.
func NewHTTPServer(config Config) *http.Server {
	return &http.Server{
		Handler:           NewHTTPHandler(config),
		ReadHeaderTimeout: headerTimeout,
		ReadTimeout:       transferTimeout,
		WriteTimeout:      transferTimeout,
		IdleTimeout:       wire.IdleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          log.New(&connectionErrorLog{logger: config.Logger, limit: rate.Sometimes{Interval: time.Second}}, "", 0),
	}
}

// connectionErrorLog drops messages beyond its limit, because anyone who can connect can cause one.
type connectionErrorLog struct {
	logger *slog.Logger
	limit  rate.Sometimes
}

func (l *connectionErrorLog) Write(message []byte) (int, error) {
	l.limit.Do(func() { l.logger.Warn(string(bytes.TrimSpace(message))) })
	return len(message), nil
}

// NewHTTPHandler returns the HTTP API, the probes, the metrics and the debug endpoints.
func NewHTTPHandler(config Config) http.Handler {
	return &httpHandler{
		config: &config,
		routes: appendNodeRoutes(attachCounters(listAPIRoutes(&config), config.Responses), &config),
	}
}

type httpHandler struct {
	config *Config
	routes []route
}

// response is a complete HTTP response.
type response struct {
	// status is 200 if zero.
	status int
	// timestamp, version and expiresAt are the Driftproof-Timestamp, ETag and Driftproof-Expires-At headers, omitted if zero.
	timestamp, version, expiresAt hlc.Timestamp
	// document is the body, as JSON. If it is nil, value is the raw body.
	document any
	value    []byte
	// isStreamed encodes document while it is sent, in place of three copies in memory. It then has no Content-Length.
	isStreamed bool
}

func (h *httpHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	header, startedAt := writer.Header(), time.Now()
	setSecurityHeaders(header)
	// EscapedPath alone would turn %2F into a slash if the client left another reserved byte unescaped.
	path := cmp.Or(request.URL.RawPath, request.URL.EscapedPath())
	route, variables, allowedMethods := findRoute(h.routes, request.Method, path)
	request, err := h.authorize(request, route, variables)
	if err != nil && h.refuseNavigation(writer, request, err) {
		return
	}
	var connection *connlimit.Connection
	if err == nil && route != nil {
		if connection, err = beginHTTPRequest(request, route); err != nil {
			header.Set("Connection", "close")
		}
		defer connection.EndRequest()
	}
	var result response
	var body []byte
	switch {
	case err != nil:
		if result = convertToHTTPError(err); result.status == http.StatusUnauthorized {
			header["WWW-Authenticate"] = listChallenges(request)
		}
		(&callTrace{tenant: variables.tenant}).finishHTTP(h.config.SlowLog, header, route, startedAt, err) // An unknown token waits for the catalog.
	case route == nil && len(allowedMethods) == 0:
		result = newErrorResponse(http.StatusNotFound, "not_found", fmt.Sprintf("no endpoint has the path %.256q; GET /endpoints lists them", path))
	case route == nil:
		allowed := strings.Join(allowedMethods, ", ")
		header.Set("Allow", allowed)
		result = newErrorResponse(http.StatusMethodNotAllowed, "method_not_allowed",
			fmt.Sprintf("the method is %.32q, expected one of %s", request.Method, allowed))
	case route.handler != nil:
		route.handler.ServeHTTP(writer, request)
		return
	case route.isWatch:
		memory := newCallMemory(h.config.Account, connection, auth.GetPrincipal(request.Context()), variables.tenant, admission.OpenStreams)
		defer memory.release()
		var hasStarted bool
		if hasStarted, err = h.streamWatch(writer, request, route, variables, memory); hasStarted || err == nil {
			route.countResponse(request.Context(), err)
			return
		}
		result = convertToHTTPError(err)
	default:
		// The results stay in memory until the client has read them.
		memory := newCallMemory(h.config.Account, connection, auth.GetPrincipal(request.Context()), variables.tenant, admission.Requests)
		defer memory.release()
		in := parseInput(request, route, variables)
		if result, err = h.serveRoute(request, route, in, memory); err != nil {
			result = convertToHTTPError(err)
			memory.release()
		}
		body = in.loggedBody
		memory.trace.finishHTTP(h.config.SlowLog, header, route, startedAt, err)
		if memory.largeBytes > 0 {
			result.isStreamed = result.document != nil && memory.usedBytes > maxBufferedBytes && !memory.hasLargeRequest
			defer memory.watchDownload()()
		}
	}
	route.countResponse(request.Context(), err)
	h.logAdminAction(request, route, body, err)
	select {
	case <-h.config.Closing:
		header.Set("Connection", "close")
	default:
	}
	if result.status >= http.StatusBadRequest && hasLargeBody(request) {
		writeThenDiscardBody(writer, request, result)
		return
	}
	writeResponse(writer, result)
}

func (h *httpHandler) serveRoute(request *http.Request, route *route, in *input, memory *callMemory) (response, error) {
	timeout, after, attempt := in.getTimeout(), in.getAfter(), in.getAttempt(route)
	if in.err != nil {
		return response{}, in.err
	}
	var err error
	if in.body, err = receiveBody(request, route, timeout, memory); err != nil {
		return response{}, err
	}
	if route.isAdminAction() {
		in.loggedBody = in.body
	}
	if route.serveLocally != nil {
		return route.serveLocally(in)
	}
	bodyBytes := len(in.body)
	run := route.decode(in)
	if in.err != nil {
		return response{}, in.err
	}
	if err := memory.reserveBase(admission.GoroutineBytes + memory.measureDecoded(bodyBytes, in.elementCount)); err != nil {
		return response{}, err
	}
	memory.trace.tenant, memory.trace.samplingDuration = in.variables.tenant, in.samplingDuration
	return runSession(kvclient.WithReservation(kvclient.WithAttempt(request.Context(), attempt), memory), h.config, timeout+in.samplingDuration, after,
		func(ctx context.Context, session *kvclient.Session) (response, error) {
			result, err := run(ctx, session)
			result.timestamp = cmp.Or(result.timestamp, getNewTimestamp(session.Timestamp(), after))
			return result, err
		})
}

func newErrorResponse(status int, code, message string) response {
	return response{status: status, document: apijson.Error{Code: code, Message: clientauth.RedactSecrets(message)}}
}

func convertToHTTPError(err error) response {
	code, message := describeError(err)
	result := newErrorResponse(protocolStatuses[code].http, code.Name(), message)
	result.timestamp = getErrorTimestamp(err)
	if failure, ok := errors.AsType[*kvclient.ConditionError](err); ok {
		result.document = apijson.ConditionFailure{
			Error: apijson.Error{Code: code.Name(), Message: message}, FailedIndex: failure.Index, CurrentVersion: findFailedVersion(failure),
		}
	}
	return result
}

var documentBuffers = sync.Pool{New: func() any { return &bytes.Buffer{} }}

func recycleDocumentBuffer(buffer *bytes.Buffer) {
	if buffer.Reset(); buffer.Cap() <= maxBufferedBytes {
		documentBuffers.Put(buffer)
	}
}

func writeResponse(writer http.ResponseWriter, result response) {
	body, contentType := result.value, "application/octet-stream"
	if result.isStreamed {
		contentType = "application/json"
	} else if result.document != nil {
		encoded := documentBuffers.Get().(*bytes.Buffer)
		defer recycleDocumentBuffer(encoded)
		if err := json.NewEncoder(encoded).Encode(result.document); err != nil {
			panic(fmt.Sprintf("encode %T: %v", result.document, err)) // Every document type is encodable.
		}
		body, contentType = encoded.Bytes(), "application/json"
	}
	header := writer.Header()
	header["Content-Type"] = []string{contentType}
	if !result.isStreamed {
		header["Content-Length"] = []string{strconv.Itoa(len(body))}
	}
	if result.timestamp != 0 {
		header[timestampHeader] = []string{result.timestamp.String()}
	}
	if result.expiresAt != 0 {
		header[expiresAtHeader] = []string{result.expiresAt.String()}
	}
	if result.version != 0 {
		header["ETag"] = []string{`"` + result.version.String() + `"`} // Set would spell it Etag.
	}
	// The server's write deadline counts from the request's header, so a long operation may have used it up.
	// The errors below mean that the client is gone.
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(transferTimeout))
	writer.WriteHeader(cmp.Or(result.status, http.StatusOK))
	if result.isStreamed {
		_ = jsonv2.MarshalWrite(writer, result.document, jsonv1.DefaultOptionsV1())
		body = []byte{'\n'}
	}
	_, _ = writer.Write(body)
}
