package certs

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestExpiryIsTheEarliestInTheChain(t *testing.T) {
	earliest := time.Now().Add(time.Hour).Truncate(time.Second)
	names := []string{CAFile, "intermediate.crt", NodeFile}
	for _, expiringName := range names {
		directory := t.TempDir()
		var issuer *tls.Certificate
		for _, name := range names {
			template := &x509.Certificate{
				Subject: pkix.Name{CommonName: name}, NotAfter: earliest.Add(time.Hour), BasicConstraintsValid: true, IsCA: name != NodeFile,
			}
			if name == NodeFile {
				template.Subject.CommonName, template.DNSNames = NodeCommonName, []string{"node.test"}
			}
			if name == expiringName {
				template.NotAfter = earliest
			}
			require.NoError(t, writeKeyPair(directory, name, NodeKeyFile, template, issuer))
			pair, err := tls.LoadX509KeyPair(filepath.Join(directory, name), filepath.Join(directory, NodeKeyFile))
			require.NoError(t, err)
			issuer = &pair
		}
		leaf, err := os.ReadFile(filepath.Join(directory, NodeFile))
		require.NoError(t, err)
		intermediate, err := os.ReadFile(filepath.Join(directory, "intermediate.crt"))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(directory, NodeFile), slices.Concat(leaf, intermediate), 0o600))

		reloader, err := NewReloader(directory, "node.test")
		require.NoError(t, err)
		require.WithinDuration(t, earliest, reloader.GetExpiry(), 0, expiringName)
	}
}
