package server

import (
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

func TestAdminLogQuotesOnlyAcceptedParameters(t *testing.T) {
	target, route := &url.URL{Path: "/v1/tokens", RawQuery: "tenant_id=7&secret_access_key=secret"}, &route{parameters: []string{"tenant_id"}}
	require.Equal(t, "/v1/tokens?tenant_id=7 (31 bytes)", formatHTTPParameters(target, route, []byte(`{"secret_access_key": "secret"}`), wire.Code_CODE_INVALID_ARGUMENT))
	padding := strings.Repeat(" ", 5000)
	text := formatHTTPParameters(target, route, []byte(padding+`{"description": "`+padding+`", "role": "\u0061dmin"}`), wire.Code_CODE_OK)
	require.True(t, strings.HasSuffix(text, `"role":"admin"}`) && len(text) < 400, text)
}
