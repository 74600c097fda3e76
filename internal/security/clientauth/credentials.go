// Package clientauth is the client's end of authentication: its credentials, and the text of tokens and roles. Package auth is the node's end.
package clientauth

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"

	"github.com/driftproof/driftproof/internal/rpc/framing"
	"github.com/driftproof/driftproof/internal/security/certs"
)

// Credentials are a client's. The zero value is for an unsecured cluster.
type Credentials struct {
	// TLS may be nil with a Token, which then selects the system's CAs. A token is never sent in plaintext.
	TLS   *tls.Config
	Token string
	// CAFile, CertDirectory and TokenFile are empty unless TLS and Token can be reloaded from them.
	CAFile, CertDirectory, TokenFile string
}

// CredentialSource names a client's credentials. Any field may be empty.
type CredentialSource struct {
	CAFile string
	// CertDirectory is a node's. It takes precedence over CAFile.
	CertDirectory string
	// Token takes precedence over TokenFile.
	Token, TokenFile string
}

// Load reads the files. No error contains a token.
func (s CredentialSource) Load() (loaded Credentials, err error) {
	for _, path := range []string{s.CAFile, s.CertDirectory, s.TokenFile} {
		if ValidateSecret(strings.TrimSpace(path)) == nil {
			return loaded, errors.New("a token was given where a path is expected")
		}
	}
	if s.CertDirectory != "" {
		loaded.CertDirectory = findReloadableCertDirectory(s.CertDirectory)
		loaded.TLS, err = certs.LoadNodeConfig(s.CertDirectory)
	} else if s.CAFile != "" {
		loaded.CAFile = findReloadablePath(s.CAFile)
		loaded.TLS, err = certs.LoadClientConfig(s.CAFile)
	}
	if err != nil || (s.Token == "" && s.TokenFile == "") {
		return loaded, err
	}
	if s.Token == "" {
		loaded.TokenFile = findReloadablePath(s.TokenFile)
	}
	loaded.Token, err = s.loadToken()
	return loaded, err
}

func (s CredentialSource) loadToken() (string, error) {
	if s.Token == "" {
		return readTokenFile(s.TokenFile)
	}
	token := strings.TrimSpace(s.Token)
	return token, ValidateSecret(token)
}

func readTokenFile(path string) (string, error) {
	data, err := certs.ReadTextFile(path)
	if err != nil {
		return "", fmt.Errorf("read the token file: %w", err)
	}
	token := strings.TrimSpace(string(data))
	if err := ValidateSecret(token); err != nil {
		return token, fmt.Errorf("%w, as the only content of %s", err, path)
	}
	return token, nil
}

// findReloadablePath returns "" unless path is a regular file: a pipe can be read only once. The result
// is absolute, so that a change of the working directory selects no other file.
func findReloadablePath(path string) string {
	if status, err := os.Stat(path); err != nil || !status.Mode().IsRegular() {
		return ""
	}
	absolute, _ := filepath.Abs(path) // The result is empty after an error.
	return absolute
}

// findReloadableCertDirectory is findReloadablePath for all files of a node's certificate directory.
func findReloadableCertDirectory(directory string) string {
	var path string
	for _, name := range []string{certs.CAFile, certs.NodeFile, certs.NodeKeyFile} {
		if path = findReloadablePath(filepath.Join(directory, name)); path == "" {
			return ""
		}
	}
	return filepath.Dir(path)
}

// ReloadToken returns c with the present content of its TokenFile, if it has one.
func (c Credentials) ReloadToken() (_ Credentials, err error) {
	if c.TokenFile != "" {
		c.Token, err = readTokenFile(c.TokenFile)
	}
	return c, err
}

// IsSecure reports whether connections use TLS.
func (c Credentials) IsSecure() bool { return c.TLS != nil || c.Token != "" }

// DialOptions returns the options of a gRPC connection. They override an earlier plaintext transport.
func (c Credentials) DialOptions() (options []grpc.DialOption) {
	if c.IsSecure() {
		options = append(options, grpc.WithTransportCredentials(credentials.NewTLS(c.TLS)))
	}
	if c.Token != "" {
		options = append(options, grpc.WithPerRPCCredentials(bearerToken(c.Token)))
	}
	return options
}

// NewDialer is DialOptions for streams. It reads CertDirectory or CAFile again for each connection.
func (c Credentials) NewDialer() (dialer framing.Dialer) {
	switch {
	case c.CertDirectory != "":
		dialer.Credentials = certs.NewClientCredentials(c.TLS, func() (*tls.Config, error) { return certs.LoadNodeConfig(c.CertDirectory) })
	case c.CAFile != "":
		dialer.Credentials = certs.NewClientCredentials(c.TLS, func() (*tls.Config, error) { return certs.LoadClientConfig(c.CAFile) })
	case c.IsSecure():
		dialer.Credentials = credentials.NewTLS(c.TLS)
	}
	if c.Token != "" {
		dialer.Headers = metadata.Pairs("authorization", "Bearer "+c.Token)
	}
	return dialer
}

// FormatURL returns the URL of path on the node with an HTTP address.
func (c Credentials) FormatURL(address, path string) string {
	if c.IsSecure() {
		return "https://" + address + path
	}
	return "http://" + address + path
}

// SendHTTP sends one request on a connection of its own. The caller closes the response's body.
func (c Credentials) SendHTTP(ctx context.Context, method, address, path string, body io.Reader) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.FormatURL(address, path), body)
	if err != nil {
		return nil, err
	}
	if c.Token != "" {
		request.Header.Set("Authorization", "Bearer "+c.Token)
	}
	return (&http.Transport{TLSClientConfig: c.TLS, DisableKeepAlives: true}).RoundTrip(request)
}

// bearerToken implements credentials.PerRPCCredentials.
type bearerToken string

func (t bearerToken) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{"authorization": "Bearer " + string(t)}, nil
}

func (bearerToken) RequireTransportSecurity() bool { return true }
