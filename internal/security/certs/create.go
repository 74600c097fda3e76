// Package certs creates, loads and reloads the certificates of a secured cluster.
//
// A cluster has one certificate authority (CA). A node certificate serves both as a server and as
// a client certificate. Clients have none: they verify the node and present a token.
package certs

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"time"
)

// The files of a CA directory, and of a node's certificate directory. Both hold CAFile.
const (
	CAFile      = "ca.crt"
	CAKeyFile   = "ca.key"
	NodeFile    = "node.crt"
	NodeKeyFile = "node.key"
)

// Default lifetimes of certificates.
const (
	DefaultCALifetime   = 10 * DefaultNodeLifetime
	DefaultNodeLifetime = 365 * 24 * time.Hour
)

const (
	// NodeCommonName marks a node certificate. No other certificate of the CA authenticates anybody.
	NodeCommonName = "driftproof-node"
	// backdateInterval makes a new certificate valid on a machine whose clock is behind.
	backdateInterval = time.Hour
)

var hostNamePattern = regexp.MustCompile(`^(\*\.)?[A-Za-z0-9_-]{1,63}(\.[A-Za-z0-9_-]{1,63})*$`)

// CreateCA writes CAFile and CAKeyFile into directory. It never replaces either.
func CreateCA(directory string, lifetime time.Duration) error {
	for _, name := range []string{CAFile, CAKeyFile} {
		path := filepath.Join(directory, name)
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("%s: %w: a new CA needs another directory", path, os.ErrExist)
		}
	}
	template := &x509.Certificate{
		// The suffix tells the CAs apart in errors, and in a CAFile that holds several.
		Subject:  pkix.Name{CommonName: "Driftproof CA " + rand.Text()[:8]},
		NotAfter: time.Now().Add(lifetime),
		KeyUsage: x509.KeyUsageCertSign, BasicConstraintsValid: true, IsCA: true, MaxPathLenZero: true,
	}
	return writeKeyPair(directory, CAFile, CAKeyFile, template, nil)
}

// CreateNode writes a node's certificate directory for hosts, which are DNS names or IP addresses.
// It replaces an earlier certificate, and a CAFile that lacks the CA. The new one expires with the CA at the latest.
func CreateNode(caDirectory, directory string, hosts []string, lifetime time.Duration) error {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: NodeCommonName},
		NotAfter:    time.Now().Add(lifetime),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	if len(hosts) == 0 {
		return errors.New("a node certificate needs at least one host")
	}
	for _, host := range hosts {
		switch address := net.ParseIP(host); {
		case address != nil:
			template.IPAddresses = append(template.IPAddresses, address)
		case hostNamePattern.MatchString(host):
			template.DNSNames = append(template.DNSNames, host)
		default:
			return fmt.Errorf("host %.300q is not a DNS name or an IP address without a port", host)
		}
	}
	trusted, err := ReadTextFile(filepath.Join(caDirectory, CAFile))
	if err != nil {
		return err
	}
	authority, err := tls.LoadX509KeyPair(filepath.Join(caDirectory, CAFile), filepath.Join(caDirectory, CAKeyFile))
	if err != nil {
		return fmt.Errorf("load the CA in %s: %w", caDirectory, err)
	}
	if expiry := authority.Leaf.NotAfter; expiry.Before(time.Now()) {
		return fmt.Errorf("the CA in %s expired at %s", caDirectory, expiry.Format(time.RFC3339))
	} else if expiry.Before(template.NotAfter) {
		template.NotAfter = expiry
	}
	if err := writeKeyPair(directory, NodeFile, NodeKeyFile, template, &authority); err != nil {
		return err
	}
	// During the replacement of a CA, the node must keep trusting the peers that have the other one.
	if existing, err := ReadTextFile(filepath.Join(directory, CAFile)); err == nil && includesCertificates(existing, trusted) {
		return nil
	}
	return replaceFile(filepath.Join(directory, CAFile), trusted, 0o644)
}

// includesCertificates reports whether bundle has each PEM block of required.
func includesCertificates(bundle, required []byte) bool {
	isIncluded := map[string]bool{}
	for block, rest := pem.Decode(bundle); block != nil; block, rest = pem.Decode(rest) {
		isIncluded[string(block.Bytes)] = true
	}
	for block, rest := pem.Decode(required); block != nil; block, rest = pem.Decode(rest) {
		if !isIncluded[string(block.Bytes)] {
			return false
		}
	}
	return true
}

// writeKeyPair signs template for a new key. The certificate is self-signed if authority is nil.
func writeKeyPair(directory, certificateName, keyName string, template *x509.Certificate, authority *tls.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	template.NotBefore = time.Now().Add(-backdateInterval)
	issuer, issuerKey := template, crypto.PrivateKey(key)
	if authority != nil {
		issuer, issuerKey = authority.Leaf, authority.PrivateKey
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, issuer, key.Public(), issuerKey)
	if err != nil {
		return err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	if err := replaceFile(filepath.Join(directory, keyName), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600); err != nil {
		return err
	}
	return replaceFile(filepath.Join(directory, certificateName), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o644)
}

// replaceFile is atomic, because a running node may read path at any time.
func replaceFile(path string, data []byte, mode os.FileMode) error {
	file, err := os.CreateTemp(filepath.Dir(path), ".tmp-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(data)
	if err := errors.Join(err, file.Chmod(mode), file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}
