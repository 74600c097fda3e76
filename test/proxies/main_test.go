// Package proxies tests secured clusters behind HAProxy and nginx, with the configuration files of deploy/.
package proxies

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/security/clientauth"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
	"github.com/driftproof/driftproof/test/harness"
)

const (
	tenantName = "acme"
	keysPath   = "/v1/tenants/" + tenantName + "/keys/"
)

// nginxMainFile compresses responses, as many installations do.
const nginxMainFile = `
daemon off; master_process off; pid nginx.pid; error_log stderr error;
events {}
http {
    access_log off; gzip on; gzip_types *; gzip_min_length 1;
    client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
    %s
}`

func TestMain(m *testing.M) { clustertest.Main(m) }

// fixture is a secured cluster of three with one tenant.
type fixture struct {
	*localcluster.Cluster
	t *testing.T
	// credentials have a token of the tenant.
	credentials clientauth.Credentials
	// replacedAddresses alternates between a node's address and the one that a proxy gets in its place.
	replacedAddresses []string
}

func startFixture(t *testing.T, flags ...string) *fixture {
	f := &fixture{Cluster: clustertest.Start(t, localcluster.Config{IsSecure: true, ExtraFlags: flags}), t: t}
	admin, err := client.Connect(t.Context(), f.Endpoints(), client.WithCAFile(f.Security.CAFile), client.WithTokenFile(f.Security.AdminTokenFile))
	require.NoError(t, err)
	defer admin.Close()
	_, err = admin.CreateTenant(t.Context(), tenantName)
	require.NoError(t, err)
	f.credentials, err = clientauth.CredentialSource{CAFile: f.Security.CAFile}.Load()
	require.NoError(t, err)
	f.credentials.Token, _, err = admin.CreateToken(t.Context(), client.TokenSpec{Role: client.RoleReadWrite, Tenant: tenantName})
	require.NoError(t, err)
	return f
}

// proxy has the plaintext addresses of a running proxy.
type proxy struct{ httpURL, grpcAddress string }

// startHAProxy disables retries, so that only the probes keep requests from a node.
func (f *fixture) startHAProxy() proxy {
	return f.startProxy("haproxy", "haproxy.cfg", func(path, content string) (string, []string) {
		return "global\n    maxconn 200\n" + strings.Replace(content, "retries 2", "retries 0", 1), []string{"-db", "-f", path}
	})
}

// startNginx makes nginx pass on each 503, which it would otherwise hide.
func (f *fixture) startNginx() proxy {
	return f.startProxy("nginx", "nginx.conf", func(path, content string) (string, []string) {
		return fmt.Sprintf(nginxMainFile, strings.Replace(content, " http_503;", " off;", 1)), listNginxArguments(path)
	})
}

// startProxy runs program with a file of deploy/ that has the fixture's addresses. Outside CI, it skips the test if program is missing.
func (f *fixture) startProxy(program, fileName string, configure func(path, content string) (finalContent string, arguments []string)) proxy {
	t := f.t
	executable, err := exec.LookPath(program)
	if err != nil && os.Getenv("CI") == "" {
		t.Skipf("this test needs %s: %v", program, err)
	}
	require.NoError(t, err)
	port := clustertest.ReservePorts(t)
	grpcAddress, httpAddress := fmt.Sprintf("127.0.0.1:%d", port), fmt.Sprintf("127.0.0.1:%d", port+1)
	replacements := []string{
		"127.0.0.1:8400", grpcAddress, "127.0.0.1:8401", httpAddress, "/etc/driftproof/ca.crt", f.Security.CAFile, "driftproof.internal", "localhost",
	}
	for index, node := range f.Nodes {
		replacements = append(replacements, fmt.Sprintf("10.0.%d.1:7400", index), node.Address, fmt.Sprintf("10.0.%d.1:7401", index), node.HTTPAddress)
	}
	original, err := os.ReadFile(filepath.Join("../../deploy", fileName))
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), fileName)
	content, arguments := configure(path, strings.NewReplacer(f.replacedAddresses...).Replace(strings.NewReplacer(replacements...).Replace(string(original))))
	require.NotContains(t, content, " 10.0.", "an address of the example remains")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))

	var output strings.Builder
	command := exec.CommandContext(t.Context(), executable, arguments...)
	command.Stdout, command.Stderr = &output, &output
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Wait() // The end of the test has killed it.
		t.Logf("output of %s:\n%.3000s", program, &output)
	})
	harness.WaitUntil(t, program+" listens", func() bool {
		connection, err := net.Dial("tcp", httpAddress)
		return err == nil && connection.Close() == nil
	})
	return proxy{httpURL: "http://" + httpAddress, grpcAddress: grpcAddress}
}

func (f *fixture) newHTTPClient(disablesKeepAlives bool) *http.Client {
	transport := &http.Transport{TLSClientConfig: f.credentials.TLS, DisableKeepAlives: disablesKeepAlives}
	f.t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport, Timeout: harness.WaitTimeout}
}

// response is a complete HTTP response.
type response struct {
	status int
	header http.Header
	body   string
}

// sendRequest makes one attempt with the tenant's token. headers alternates between names and values.
func (f *fixture) sendRequest(ctx context.Context, httpClient *http.Client, method, url, body string, headers ...string) (response, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err != nil {
		return response{}, err
	}
	request.GetBody = nil // net/http then never repeats a request with a body.
	request.Header.Set("Authorization", "Bearer "+f.credentials.Token)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	received, err := httpClient.Do(request)
	if err != nil {
		return response{}, err
	}
	defer received.Body.Close()
	content, err := io.ReadAll(received.Body)
	return response{status: received.StatusCode, header: received.Header, body: string(content)}, err
}
