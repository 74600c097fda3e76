package certs

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCreateAndLoad(t *testing.T) {
	caDirectory, directory := t.TempDir(), filepath.Join(t.TempDir(), "node")
	require.NoError(t, CreateCA(caDirectory, time.Hour))
	require.ErrorIs(t, CreateCA(caDirectory, time.Hour), os.ErrExist)
	for _, host := range []string{"", "node.test:7400", "https://node.test", "a,b"} {
		require.ErrorContains(t, CreateNode(caDirectory, directory, []string{host}, time.Hour), "is not a DNS name or an IP address")
	}
	require.NoError(t, CreateNode(caDirectory, directory, []string{"*.nodes.test", "::1"}, DefaultNodeLifetime))
	require.NoFileExists(t, filepath.Join(directory, CAKeyFile))
	for _, path := range []string{filepath.Join(caDirectory, CAKeyFile), filepath.Join(directory, NodeKeyFile)} {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Equal(t, os.FileMode(0o600), info.Mode())
	}
	for _, host := range []string{"a.nodes.test", "::1"} {
		reloader, err := NewReloader(directory, host)
		require.NoError(t, err)
		require.True(t, reloader.GetExpiry().Before(time.Now().Add(2*time.Hour)), "the certificate expires with the CA")
	}
	_, err := NewReloader(directory, "other.test")
	require.ErrorContains(t, err, "does not cover the advertised host")

	require.NoError(t, CreateNode(caDirectory, directory, []string{"::1"}, -time.Minute))
	_, err = LoadNodeConfig(directory)
	require.ErrorContains(t, err, "expired")
}

func TestNodeDialsOnlyNodes(t *testing.T) {
	caDirectory, directory := t.TempDir(), t.TempDir()
	require.NoError(t, CreateCA(caDirectory, time.Hour))
	require.NoError(t, CreateNode(caDirectory, directory, []string{"node.test"}, time.Hour))
	reloader, err := NewReloader(directory, "node.test")
	require.NoError(t, err)
	authority, err := tls.LoadX509KeyPair(filepath.Join(caDirectory, CAFile), filepath.Join(caDirectory, CAKeyFile))
	require.NoError(t, err)
	for _, commonName := range []string{NodeCommonName, "web-server"} {
		template := &x509.Certificate{Subject: pkix.Name{CommonName: commonName}, DNSNames: []string{"node.test"}, NotAfter: authority.Leaf.NotAfter}
		require.NoError(t, writeKeyPair(directory, "server.crt", "server.key", template, &authority))
		pair, err := tls.LoadX509KeyPair(filepath.Join(directory, "server.crt"), filepath.Join(directory, "server.key"))
		require.NoError(t, err)
		dialed, accepted := net.Pipe()
		go func() {
			defer accepted.Close()
			_ = tls.Server(accepted, &tls.Config{Certificates: []tls.Certificate{pair}, NextProtos: []string{"h2"}, SessionTicketsDisabled: true}).Handshake()
		}()
		_, _, err = reloader.NewTransportCredentials().ClientHandshake(t.Context(), "node.test:7400", dialed)
		if commonName == NodeCommonName {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, `does not have the common name "driftproof-node"`)
		}
	}
}

func TestRenewalKeepsABundleThatHasItsCA(t *testing.T) {
	oldCA, newCA, unrelatedCA, directory := t.TempDir(), t.TempDir(), t.TempDir(), t.TempDir()
	readBundle := func(directory string) []byte {
		bundle, err := os.ReadFile(filepath.Join(directory, CAFile))
		require.NoError(t, err)
		return bundle
	}
	for _, caDirectory := range []string{oldCA, newCA, unrelatedCA} {
		require.NoError(t, CreateCA(caDirectory, time.Hour))
	}
	both := append(readBundle(oldCA), readBundle(newCA)...)
	require.NoError(t, os.WriteFile(filepath.Join(directory, CAFile), both, 0o600))
	require.NoError(t, CreateNode(newCA, directory, []string{"node.test"}, time.Hour))
	require.Equal(t, both, readBundle(directory))
	require.NoError(t, CreateNode(unrelatedCA, directory, []string{"node.test"}, time.Hour))
	require.Equal(t, readBundle(unrelatedCA), readBundle(directory))
}
