package security_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/localcluster"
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
