package server

import (
	"encoding/json"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/admission"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/server/apijson"
)

func (f *optionalField[T]) getPointer() *T {
	if !f.IsSet {
		return nil
	}
	return &f.Value
}

func decodeWatch(in *input) *watchRequest {
	var body struct {
		Key              []byte                       `json:"key"`
		Prefix           []byte                       `json:"prefix"`
		Start            []byte                       `json:"start"`
		End              []byte                       `json:"end"`
		Since            optionalField[hlc.Timestamp] `json:"since"`
		Cursor           optionalField[string]        `json:"cursor"`
		WithInitialScan  bool                         `json:"initial_scan"`
		IsKeysOnly       bool                         `json:"keys_only"`
		MaxDelay         optionalField[string]        `json:"max_delay"`
		ProgressInterval optionalField[string]        `json:"progress_interval"`
		Hold             optionalField[string]        `json:"hold"`
	}
	in.decodeBody(&body)
	if body.Cursor.IsSet && body.Cursor.Value == "" { // Starting from the present would lose events.
		in.failf("request body: field cursor is empty; give it a value or omit it")
	}
	request := &watchRequest{tenant: in.variables.tenant, tenantID: in.getTenantID("tenant_id"), after: in.getAfter(), query: kvclient.WatchQuery{
		Key: body.Key, Prefix: body.Prefix, Start: body.Start, End: body.End, Since: kvclient.OptionalTimestamp(body.Since).Encode(), Cursor: body.Cursor.Value,
		WithInitialScan: body.WithInitialScan, IsKeysOnly: body.IsKeysOnly, StartTimeout: in.getTimeout(),
	}}
	in.fail(request.parseDurations(body.MaxDelay.getPointer(), body.ProgressInterval.getPointer(), body.Hold.getPointer()))
	return request
}

// streamWatch answers with a line of JSON for each event. If hasStarted, it has sent the error as the last line.
func (h *httpHandler) streamWatch(writer http.ResponseWriter, request *http.Request, route *route, variables pathVariables, memory *callMemory) (hasStarted bool, err error) {
	in := parseInput(request, route, variables)
	timeout := in.getTimeout()
	if in.err != nil {
		return false, in.err
	}
	if in.body, err = receiveBody(request, route, timeout, memory); err != nil {
		return false, err
	}
	watch := decodeWatch(in)
	if in.fail(memory.reserveBase(2 * admission.GoroutineBytes)); in.err != nil {
		return false, in.err
	}
	stream := &lineStream{writer: writer, controller: http.NewResponseController(writer), isKeysOnly: watch.query.IsKeysOnly}
	defer stream.close()
	err = serveWatch(request.Context(), h.config, memory, watch, stream)
	if err == nil || !stream.hasStarted {
		return stream.hasStarted, err
	}
	code, message := describeError(err)
	line, _ := json.Marshal(apijson.ErrorEvent{Type: "error", Error: apijson.Error{Code: code.Name(), Message: message}}) // It has only strings.
	_ = stream.write(append(line, '\n'), closingTimeout)                                                                  // The client may be gone.
	return true, err
}

// lineStream is a response that is sent as its lines arise.
type lineStream struct {
	writer     http.ResponseWriter
	controller *http.ResponseController
	isKeysOnly bool
	hasStarted bool
	sentBytes  atomic.Int64
	// mutex guards the write deadline, which isClosed makes final. HTTP/2 forbids to set it after the handler has returned.
	mutex    sync.Mutex
	isClosed bool
}

func (s *lineStream) getSentBytes() int64 { return s.sentBytes.Load() }

func (s *lineStream) abort() {
	s.setDeadline(-time.Second)
	s.close()
}

func (s *lineStream) close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
}

func (s *lineStream) setDeadline(timeout time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isClosed {
		_ = s.controller.SetWriteDeadline(time.Now().Add(timeout)) // The write reports a closed connection.
	}
}

func (s *lineStream) sendEvents(events []kvclient.Event) error {
	var lines []byte
	for index := range events {
		if lines = apijson.AppendEvent(lines, &events[index], s.isKeysOnly); len(lines) >= watchChunkBytes || index == len(events)-1 {
			if err := s.write(lines, transferTimeout); err != nil {
				return err
			}
			lines = lines[:0]
		}
	}
	return s.controller.Flush()
}

func (s *lineStream) write(lines []byte, timeout time.Duration) error {
	if !s.hasStarted {
		s.hasStarted = true
		header := s.writer.Header()
		header.Set("Content-Type", "application/x-ndjson")
		// These keep a proxy from collecting the lines, also for compression.
		header.Set("X-Accel-Buffering", "no")
		header.Set("Cache-Control", "no-store, no-transform")
	}
	for piece := range slices.Chunk(lines, watchPieceBytes) {
		s.setDeadline(timeout)
		if _, err := s.writer.Write(piece); err != nil {
			return err
		}
		s.sentBytes.Add(int64(len(piece)))
	}
	return nil
}

func servePartitionCursor(in *input) (response, error) {
	var body struct {
		Cursor string `json:"cursor"`
		Count  int64  `json:"count"`
	}
	if in.decodeBody(&body); in.err != nil {
		return response{}, in.err
	}
	cursors, err := kvclient.PartitionCursor(body.Cursor, int(body.Count))
	return response{document: apijson.Cursors{Cursors: cursors}}, err
}
