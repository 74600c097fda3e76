package apijson

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/kvclient"
)

func TestEventsShowTheirExpiry(t *testing.T) {
	put := &kvclient.Event{Type: kvclient.EventPut, Key: []byte("a"), Timestamp: 5, ExpiresAt: 7}
	require.JSONEq(t, `{"type":"put","key":"YQ==","value":"","timestamp":"5","expires_at":"7"}`, string(AppendEvent(nil, put, false)))
	expiry := &kvclient.Event{Type: kvclient.EventDelete, Key: []byte("a"), Timestamp: 8, IsExpired: true}
	require.JSONEq(t, `{"type":"delete","key":"YQ==","timestamp":"8","expired":true}`, string(AppendEvent(nil, expiry, false)))
}
