package proxies

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/test/harness"
)

// With a progress interval of 10 s, a proxy that collects lines would pass on none before the client's timeout.
func TestProxiesPassOnEachEventOfAWatch(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	httpClient := f.newHTTPClient(false)
	for name, through := range map[string]proxy{"haproxy": f.startHAProxy(), "nginx": f.startNginx()} {
		request, err := http.NewRequest(http.MethodPost, through.httpURL+"/v1/tenants/"+tenantName+"/watch", strings.NewReader(`{"progress_interval": "10s"}`))
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+f.credentials.Token)
		response, err := httpClient.Do(request) //nolint:bodyclose // ReadHTTPWatch closes it.
		stream := harness.ReadHTTPWatch(t, response, err)
		_, err = f.sendRequest(t.Context(), httpClient, http.MethodPut, through.httpURL+keysPath+name, "v")
		require.NoError(t, err)
		require.Equal(t, name, string(stream.SkipResolved().Key))
	}
}
