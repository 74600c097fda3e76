package harness

import (
	"encoding/json"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
)

// WatchEvent is one line of a watch.
type WatchEvent struct {
	Type, Tenant, Cursor, Code, Message string
	TenantID                            uint64 `json:"tenant_id,string"`
	Key, Value                          []byte
	Timestamp                           hlc.Timestamp
}

// WatchStream reads the lines of a watch.
type WatchStream struct {
	// Cursor is that of the last resolved event.
	Cursor  string
	t       *testing.T
	decoder *json.Decoder
}

// ReadWatch returns once lines has had the first event, which must be a resolved one.
func ReadWatch(t *testing.T, lines io.Reader) *WatchStream {
	s := &WatchStream{t: t, decoder: json.NewDecoder(lines)}
	s.decoder.DisallowUnknownFields()
	require.Equal(t, "resolved", s.ReadEvent().Type)
	return s
}

// ReadHTTPWatch is ReadWatch for the result of a request.
func ReadHTTPWatch(t *testing.T, response *http.Response, err error) *WatchStream {
	require.NoError(t, err)
	t.Cleanup(func() { _ = response.Body.Close() })
	require.Equal(t, http.StatusOK, response.StatusCode)
	return ReadWatch(t, response.Body)
}

// ReadEvent returns the next event.
func (s *WatchStream) ReadEvent() (event WatchEvent) {
	require.NoError(s.t, s.decoder.Decode(&event))
	if event.Cursor != "" {
		s.Cursor = event.Cursor
	}
	return event
}

// SkipResolved returns the next event of another type than resolved.
func (s *WatchStream) SkipResolved() (event WatchEvent) {
	for {
		if event = s.ReadEvent(); event.Type != "resolved" {
			return event
		}
	}
}

// RequireResolved requires that only resolved events follow until one reaches timestamp.
func (s *WatchStream) RequireResolved(timestamp hlc.Timestamp) {
	for event := (WatchEvent{}); event.Timestamp < timestamp; {
		event = s.ReadEvent()
		require.Equal(s.t, "resolved", event.Type, "%+v", event)
	}
}

// RequireEnd requires that the stream has ended in order.
func (s *WatchStream) RequireEnd() { require.ErrorIs(s.t, s.decoder.Decode(&WatchEvent{}), io.EOF) }
