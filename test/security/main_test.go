// Package security_test checks secured clusters of real processes with every kind of credential.
package security_test

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/rpc/batchwire"
	"github.com/driftproof/driftproof/internal/rpc/framing/framingtest"
	"github.com/driftproof/driftproof/internal/security/certs"
	"github.com/driftproof/driftproof/internal/security/clientauth"
	"github.com/driftproof/driftproof/internal/server/apijson"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	testTimeout  = time.Minute
	pollInterval = 50 * time.Millisecond
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// fixture is a secured cluster with an administrator's client.
type fixture struct {
	*localcluster.Cluster
	t     *testing.T
	ctx   context.Context
	admin *client.Client
	// anonymous trusts the CA and has no identity.
	anonymous clientauth.Credentials
}

func startFixture(t *testing.T, config localcluster.Config) *fixture {
	config.IsSecure = true
	f := &fixture{Cluster: clustertest.Start(t, config), t: t}
	var cancel context.CancelFunc
	f.ctx, cancel = context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	var err error
	f.anonymous, err = clientauth.CredentialSource{CAFile: f.Security.CAFile}.Load()
	require.NoError(t, err)
	f.admin, err = client.Connect(f.ctx, f.Endpoints(), client.WithCAFile(f.Security.CAFile), client.WithTokenFile(f.Security.AdminTokenFile))
	require.NoError(t, err)
	t.Cleanup(f.admin.Close)
	return f
}

// createTenant also stores the tenant's name at the key "k".
func (f *fixture) createTenant(name string) client.TenantInfo {
	tenant, err := f.admin.CreateTenant(f.ctx, name)
	require.NoError(f.t, err)
	_, err = tenant.Put(f.ctx, []byte("k"), []byte(name))
	require.NoError(f.t, err)
	return tenant.Info()
}

func (f *fixture) withToken(token string) clientauth.Credentials {
	return clientauth.Credentials{TLS: f.anonymous.TLS, Token: token}
}

func (f *fixture) createToken(role client.Role, tenant string) (clientauth.Credentials, uint64) {
	secret, info, err := f.admin.CreateToken(f.ctx, client.TokenSpec{Role: role, Tenant: tenant})
	require.NoError(f.t, err)
	return f.withToken(secret), info.ID
}

// withCertificate presents certificate even if the node does not list its issuer.
func (f *fixture) withCertificate(certificate tls.Certificate) clientauth.Credentials {
	config := f.anonymous.TLS.Clone()
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil }
	return clientauth.Credentials{TLS: config}
}

// createUserCertificate returns a client certificate of the cluster's CA that is not a node's.
func (f *fixture) createUserCertificate() tls.Certificate {
	authority, err := tls.LoadX509KeyPair(f.Security.CAFile, filepath.Join(f.Security.CADirectory, certs.CAKeyFile))
	require.NoError(f.t, err)
	publicKey, key, err := ed25519.GenerateKey(rand.Reader)
	require.NoError(f.t, err)
	encoded, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{
		Subject: pkix.Name{CommonName: "user"}, NotAfter: authority.Leaf.NotAfter, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}, authority.Leaf, publicKey, authority.PrivateKey)
	require.NoError(f.t, err)
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}
}

func (f *fixture) connect(credentials clientauth.Credentials) *client.Client {
	connection, err := client.Connect(f.ctx, f.Endpoints(), client.WithTLS(credentials.TLS), client.WithToken(credentials.Token))
	require.NoError(f.t, err)
	f.t.Cleanup(connection.Close)
	return connection
}

func (f *fixture) dial(credentials clientauth.Credentials) *grpc.ClientConn {
	connection, err := grpc.NewClient(f.Nodes[0].Address, credentials.DialOptions()...)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = connection.Close() })
	return connection
}

// sendHTTP takes "METHOD PATH [BODY]", and returns the error code or "ok", and the body.
func (f *fixture) sendHTTP(node *localcluster.Node, credentials clientauth.Credentials, request string) (code, body string) {
	return f.sendHTTPWithHeader(node, credentials, request, http.Header{})
}

// readFirstAttempt returns a timestamp after every change of the catalog.
func (f *fixture) readFirstAttempt() *uint64 {
	_, err := f.admin.ListTenants(f.ctx)
	require.NoError(f.t, err)
	return new(uint64(f.admin.SessionTimestamp()))
}

// sendDestructiveHTTP is sendHTTP for a request that must name its first attempt.
func (f *fixture) sendDestructiveHTTP(node *localcluster.Node, credentials clientauth.Credentials, request string) (code, body string) {
	return f.sendHTTPWithHeader(node, credentials, request, http.Header{"Driftproof-First-Attempt": {fmt.Sprint(*f.readFirstAttempt())}})
}

func (f *fixture) sendHTTPWithHeader(node *localcluster.Node, credentials clientauth.Credentials, request string, header http.Header) (code, body string) {
	fields := strings.SplitN(request+" ", " ", 3)
	sent, err := http.NewRequestWithContext(f.ctx, fields[0], credentials.FormatURL(node.HTTPAddress, fields[1]), strings.NewReader(strings.TrimSpace(fields[2])))
	require.NoError(f.t, err, request)
	if sent.Header = header; credentials.Token != "" {
		header.Set("Authorization", "Bearer "+credentials.Token)
	}
	response, err := (&http.Transport{TLSClientConfig: credentials.TLS, DisableKeepAlives: true}).RoundTrip(sent)
	require.NoError(f.t, err, request)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	require.NoError(f.t, err, request)
	if response.StatusCode < http.StatusBadRequest {
		return "ok", string(data)
	}
	var document apijson.Error
	require.NoError(f.t, json.Unmarshal(data, &document), request)
	return document.Code, string(data)
}

// sendWire sends one request on a new stream. It converts the stream's refusal to a response.
func (f *fixture) sendWire(credentials clientauth.Credentials, request *wire.Request) *wire.Response {
	stream, err := framingtest.Open(f.ctx, f.t, credentials.NewDialer(), f.Nodes[0].Address, batchwire.ServiceName)
	if err != nil {
		require.Equal(f.t, unauthenticated, classifyGRPC(err), "%v", err)
		return &wire.Response{Code: wire.Code_CODE_UNAUTHENTICATED}
	}
	defer stream.Close()
	batch := &wire.ResponseBatch{}
	stream.SendMessage(f.t, &wire.RequestBatch{Requests: []*wire.Request{request}})
	stream.ReceiveMessage(f.t, batch)
	return batch.Responses[0]
}

// callMethod exchanges one message with a method of any kind.
func callMethod(ctx context.Context, connection *grpc.ClientConn, method string, request, response any) error {
	stream, err := connection.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true, ClientStreams: true}, method)
	if err != nil {
		return err
	}
	_ = stream.SendMsg(request) // RecvMsg reports the cause.
	_ = stream.CloseSend()
	return stream.RecvMsg(response)
}
