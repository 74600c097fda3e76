package security_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

func TestErrorsQuoteNoMisplacedToken(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	credentials, _ := f.createToken(client.RoleAdmin, "")
	token := credentials.Token
	checkText := func(text string) {
		assert.Contains(t, text, "dp1_REDACTED")
		assert.NotContains(t, text, token[:12])
	}
	for _, arguments := range [][]string{
		{"tenant", "list", "-token=" + token}, {"get", "-token=" + token, "k"}, {"tenant", "list", "--timeout", token},
		{"token", "create", "--role", token}, {token},
	} {
		checkText(f.requireExitStatus(1, token, arguments...))
	}
	for _, request := range []string{
		"GET /v1/tenants/" + token + "!", "GET /v1/tenants?timeout=" + token, "GET /v1/tenants?" + token,
		"DELETE /v1/token/" + token, "DELETE /v1/tokens/" + token + "/",
	} {
		_, body := f.sendHTTP(f.Nodes[0], credentials, request)
		checkText(body)
	}
}

func TestErrorsQuoteNoTransformedToken(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	credentials, _ := f.createToken(client.RoleAdmin, "")
	token := credentials.Token
	checkText := func(text string) {
		assert.Contains(t, text, "dp1_REDACTED")
		assert.NotContains(t, strings.ToUpper(text), token[16:])
	}
	for _, index := range []int{0, 3, 5, 15} {
		_, body := f.sendHTTP(f.Nodes[0], credentials, fmt.Sprintf("GET /v1/token/%s%%%X%s", token[:index], token[index], token[index+1:]))
		checkText(body)
	}

	request, err := http.NewRequestWithContext(f.ctx, http.MethodGet, "https://"+f.Nodes[0].HTTPAddress+"/v1/tenants", nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	request.Header.Set("Driftproof-"+token, "1")
	response, err := (&http.Transport{TLSClientConfig: credentials.TLS, DisableKeepAlives: true}).RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	checkText(string(body))

	for _, method := range []string{
		healthpb.Health_Check_FullMethodName, "/driftproof.v1.Driftproof/" + token, "/" + token + "/Get",
		"/grpc.health.v1.Health/" + token, "/grpc.reflection.v1.ServerReflection/" + token,
	} {
		checkText(fmt.Sprint(callMethod(f.ctx, f.dial(credentials), method, &healthpb.HealthCheckRequest{Service: token}, &healthpb.HealthCheckResponse{})))
	}
}
