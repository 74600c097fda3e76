// Package diagnosis lets an operator find the cause of failed or slow requests. docs/diagnosis.md is the manual.
//
// A fast request costs it a few atomic operations, and neither an allocation nor a lock.
package diagnosis

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/driftproof/driftproof/internal/wire"
)

// Interface is how a request has reached the node.
type Interface string

// InterfaceGo is the stream of the Go client and the CLI. InterfaceNode is that of another node, which forwards its clients' requests there.
const (
	InterfaceHTTP Interface = "http"
	InterfaceGRPC Interface = "grpc"
	InterfaceGo   Interface = "go"
	InterfaceNode Interface = "node"
)

// IsFailure reports whether code means that the cluster could not serve a valid request.
func IsFailure(code wire.Code) bool {
	return code == wire.Code_CODE_DISK_FULL || code.IsTransient()
}

// codeCount is above every wire.Code of this build.
var codeCount = slices.Max(slices.Collect(maps.Keys(wire.Code_name))) + 1

// OperationCounter counts the responses to one operation of one interface, by their code. A nil one counts nothing.
type OperationCounter []atomic.Uint64

// Count takes a code of a later build for CODE_OUTCOME_UNKNOWN, as the APIs do.
func (c OperationCounter) Count(code wire.Code) {
	if uint32(code) >= uint32(codeCount) {
		code = wire.Code_CODE_OUTCOME_UNKNOWN
	}
	if c != nil {
		c[code].Add(1)
	}
}

type operationKey struct {
	source    Interface
	operation string
}

// ResponseCounters is a prometheus.Collector of a node's responses. Its zero value is valid, and it is safe for concurrent use.
type ResponseCounters struct {
	mutex    sync.Mutex
	counters map[operationKey]OperationCounter
}

// RegisterOperation returns the counter of an operation, for the caller to keep. It returns nil if r is nil.
func (r *ResponseCounters) RegisterOperation(source Interface, operation string) OperationCounter {
	if r == nil {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.counters == nil {
		r.counters = map[operationKey]OperationCounter{}
	}
	key := operationKey{source, operation}
	if r.counters[key] == nil {
		r.counters[key] = make(OperationCounter, codeCount)
	}
	return r.counters[key]
}

// FormatOperation returns the documented form of operation, such as "atomic_batch".
func FormatOperation(operation wire.Operation) string {
	return strings.ToLower(strings.TrimPrefix(operation.String(), "OPERATION_"))
}

// RegisterStream returns the function that counts the responses of all streams of source. An unknown operation counts as "unspecified".
func (r *ResponseCounters) RegisterStream(source Interface) func(wire.Operation, wire.Code) {
	unspecified := r.RegisterOperation(source, FormatOperation(wire.Operation_OPERATION_UNSPECIFIED))
	counters := slices.Repeat([]OperationCounter{unspecified}, int(slices.Max(slices.Collect(maps.Keys(wire.Operation_name))))+1)
	for number := range wire.Operation_name {
		counters[number] = r.RegisterOperation(source, FormatOperation(wire.Operation(number)))
	}
	return func(operation wire.Operation, code wire.Code) {
		if uint32(operation) >= uint32(len(counters)) {
			operation = wire.Operation_OPERATION_UNSPECIFIED
		}
		counters[operation].Count(code)
	}
}

// visitCounts omits the counts of 0.
func (r *ResponseCounters) visitCounts(visit func(key operationKey, code wire.Code, count uint64)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for key, counter := range r.counters {
		for code := range counter {
			if count := counter[code].Load(); count > 0 {
				visit(key, wire.Code(code), count)
			}
		}
	}
}

// sumClientCounts omits InterfaceNode, so that a forwarded request counts once in the cluster.
func (r *ResponseCounters) sumClientCounts(includesCode func(wire.Code) bool) (sum uint64) {
	r.visitCounts(func(key operationKey, code wire.Code, count uint64) {
		if key.source != InterfaceNode && includesCode(code) {
			sum += count
		}
	})
	return sum
}

// CountFailures returns the number of responses to clients for whose code IsFailure holds.
func (r *ResponseCounters) CountFailures() uint64 { return r.sumClientCounts(IsFailure) }

// CountClientResponses returns the number of responses to clients, without the redirects, which end no request.
func (r *ResponseCounters) CountClientResponses() uint64 {
	return r.sumClientCounts(func(code wire.Code) bool { return code != wire.Code_CODE_REDIRECT })
}

var (
	responsesDescription = prometheus.NewDesc("driftproof_responses_total", "Responses by interface, operation and error code.", []string{"interface", "operation", "code"}, nil)
	failuresDescription  = prometheus.NewDesc("driftproof_requests_failed_total", "Valid requests of clients that the cluster could not serve.", nil, nil)
)

// Describe implements prometheus.Collector.
func (r *ResponseCounters) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- responsesDescription
	descriptions <- failuresDescription
}

// Collect implements prometheus.Collector.
func (r *ResponseCounters) Collect(metrics chan<- prometheus.Metric) {
	r.visitCounts(func(key operationKey, code wire.Code, count uint64) {
		metrics <- prometheus.MustNewConstMetric(responsesDescription, prometheus.CounterValue, float64(count), string(key.source), key.operation, code.Name())
	})
	metrics <- prometheus.MustNewConstMetric(failuresDescription, prometheus.CounterValue, float64(r.CountFailures()))
}
