package apijson

import (
	"encoding/base64"
	"strconv"

	"github.com/driftproof/driftproof/internal/kvclient"
)

// ErrorEvent is the last line of a watch that has failed.
type ErrorEvent struct {
	Type string `json:"type"`
	Error
}

// Cursors are the partitions of a cursor.
type Cursors struct {
	Cursors []string `json:"cursors"`
}

// AppendEvent appends one line of a watch. No character of a type, a tenant's name or a cursor needs an escape.
func AppendEvent(line []byte, event *kvclient.Event, isKeysOnly bool) []byte {
	line = append(append(line, `{"type":"`...), event.Type...)
	if event.TenantID != 0 {
		line = strconv.AppendUint(append(line, `","tenant_id":"`...), uint64(event.TenantID), 10)
	}
	if event.TenantName != "" {
		line = append(append(line, `","tenant":"`...), event.TenantName...)
	}
	if len(event.Key) > 0 {
		line = base64.StdEncoding.AppendEncode(append(line, `","key":"`...), event.Key)
	}
	if event.Type == kvclient.EventPut && !isKeysOnly {
		line = base64.StdEncoding.AppendEncode(append(line, `","value":"`...), event.Value)
	}
	line = strconv.AppendUint(append(line, `","timestamp":"`...), uint64(event.Timestamp), 10)
	if event.Cursor != "" {
		line = append(append(line, `","cursor":"`...), event.Cursor...)
	}
	if event.ExpiresAt != 0 {
		line = strconv.AppendUint(append(line, `","expires_at":"`...), uint64(event.ExpiresAt), 10)
	}
	if event.IsExpired {
		return append(line, `","expired":true}`+"\n"...)
	}
	return append(line, "\"}\n"...)
}
