package certs

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// ReadTextFile returns UTF-8 without a byte order mark. A file that has one may be UTF-16.
func ReadTextFile(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if err == nil {
		data, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	}
	return data, err
}

// LoadClientConfig returns a client's configuration that trusts only the CAs in caFile.
func LoadClientConfig(caFile string) (*tls.Config, error) {
	data, err := ReadTextFile(caFile)
	if err != nil {
		return nil, fmt.Errorf("read the CA certificate: %w", err)
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(data) {
		return nil, fmt.Errorf("%s holds no PEM certificate", caFile)
	}
	return &tls.Config{RootCAs: authorities, MinVersion: tls.VersionTLS13}, nil
}

// LoadNodeConfig returns the configuration of a node, for both ends of a connection. It fails unless
// other nodes with the same CAFile would accept the certificate now.
func LoadNodeConfig(directory string) (*tls.Config, error) {
	loaded, err := loadNodeIdentity(directory)
	if err != nil {
		return nil, err
	}
	return loaded.config, nil
}

// nodeIdentity is the content of a node's certificate directory.
type nodeIdentity struct {
	config *tls.Config
	// expiresAt is when the certificate stops being accepted, because it or one of its issuers expires.
	expiresAt time.Time
}

func loadNodeIdentity(directory string) (*nodeIdentity, error) {
	config, err := LoadClientConfig(filepath.Join(directory, CAFile))
	if err != nil {
		return nil, err
	}
	path := filepath.Join(directory, NodeFile)
	pair, err := tls.LoadX509KeyPair(path, filepath.Join(directory, NodeKeyFile))
	if err != nil {
		return nil, fmt.Errorf("load the node certificate in %s: %w", directory, err)
	}
	expiresAt, err := verifyNodeCertificate(pair, config.RootCAs)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	config.Certificates = []tls.Certificate{pair}
	config.ClientAuth, config.ClientCAs = tls.VerifyClientCertIfGiven, config.RootCAs
	config.SessionTicketsDisabled = true // Every handshake verifies against the current CAs.
	return &nodeIdentity{config: config, expiresAt: expiresAt}, nil
}

func verifyNodeCertificate(pair tls.Certificate, authorities *x509.CertPool) (expiresAt time.Time, err error) {
	if name := pair.Leaf.Subject.CommonName; name != NodeCommonName {
		return time.Time{}, fmt.Errorf("the subject's common name is %q, expected %q", name, NodeCommonName)
	}
	options := x509.VerifyOptions{Roots: authorities, Intermediates: x509.NewCertPool()}
	for _, encoded := range pair.Certificate[1:] {
		intermediate, err := x509.ParseCertificate(encoded)
		if err != nil {
			return time.Time{}, err
		}
		options.Intermediates.AddCert(intermediate)
	}
	var expiries []time.Time
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		options.KeyUsages = []x509.ExtKeyUsage{usage}
		chains, err := pair.Leaf.Verify(options)
		if err != nil {
			return time.Time{}, err
		}
		expiries = append(expiries, findLastExpiry(chains))
	}
	return slices.MinFunc(expiries, time.Time.Compare), nil
}

// findLastExpiry returns when none of chains is valid any longer. A chain expires with its first certificate to do so.
func findLastExpiry(chains [][]*x509.Certificate) (lastExpiry time.Time) {
	for _, chain := range chains {
		earliest := slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
		if earliest.NotAfter.After(lastExpiry) {
			lastExpiry = earliest.NotAfter
		}
	}
	return lastExpiry
}

// IsNode reports whether the other end of a connection proved a node certificate. state may be nil.
func IsNode(state *tls.ConnectionState) bool {
	return state != nil && len(state.VerifiedChains) > 0 && state.VerifiedChains[0][0].Subject.CommonName == NodeCommonName
}
