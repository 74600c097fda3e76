package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/security/certs"
	"github.com/driftproof/driftproof/internal/security/clientauth"
)

// SecurityFiles are the paths of a secured cluster. They are empty for an unsecured one.
type SecurityFiles struct {
	CADirectory, CAFile string
	// CertDirectory is shared by all nodes.
	CertDirectory string
	// AdminTokenFile is the operator's copy. No node reads it.
	AdminTokenFile string
}

var credentialVariablePattern = regexp.MustCompile(`^DRIFTPROOF_(CA_FILE|TOKEN|TOKEN_FILE|CERT_DIR|NODE_CERT_DIR|NODE_INSECURE)=`)

// listNodeEnvironment omits the credentials and the --insecure that the user has set for some other cluster.
func listNodeEnvironment() []string {
	// This package polls /readyz, but is no load balancer. Its nodes share one cgroup, so none may take half of the limit. Later entries take precedence.
	defaults := []string{"DRIFTPROOF_NODE_SHUTDOWN_DELAY=0s", "DRIFTPROOF_NODE_MEMORY=2GiB"}
	return append(defaults, slices.DeleteFunc(os.Environ(), credentialVariablePattern.MatchString)...)
}

// getSecurityFiles returns the paths within c.Directory.
func (c *Config) getSecurityFiles() SecurityFiles {
	if !c.IsSecure {
		return SecurityFiles{}
	}
	caDirectory := filepath.Join(c.Directory, "ca")
	return SecurityFiles{
		CADirectory: caDirectory, CAFile: filepath.Join(caDirectory, certs.CAFile),
		CertDirectory: filepath.Join(c.Directory, "certs"), AdminTokenFile: filepath.Join(c.Directory, "admin.token"),
	}
}

// createCertificates keeps an existing CA, and renews the nodes' certificate.
func (c *Cluster) createCertificates() (err error) {
	if !c.config.IsSecure {
		return nil
	}
	c.Security = c.config.getSecurityFiles()
	if err := certs.CreateCA(c.Security.CADirectory, certs.DefaultCALifetime); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	if err := certs.CreateNode(c.Security.CADirectory, c.Security.CertDirectory, []string{"127.0.0.1", "localhost"}, certs.DefaultNodeLifetime); err != nil {
		return err
	}
	c.config.credentials, err = clientauth.CredentialSource{CertDirectory: c.Security.CertDirectory}.Load()
	return err
}

// createAdminToken keeps an existing file.
func (c *Cluster) createAdminToken(ctx context.Context) error {
	if _, err := os.Stat(c.Security.AdminTokenFile); !c.config.IsSecure || err == nil {
		return nil
	}
	connection, err := client.Connect(ctx, c.Endpoints(), client.WithTLS(c.config.credentials.TLS))
	if err != nil {
		return err
	}
	defer connection.Close()
	secret, _, err := connection.CreateToken(ctx, client.TokenSpec{Role: client.RoleAdmin, Description: "driftproof local"})
	if err != nil {
		return fmt.Errorf("create the administrator's token: %w", err)
	}
	return os.WriteFile(c.Security.AdminTokenFile, []byte(secret+"\n"), 0o600)
}

// GetNodeCredentials returns credentials that permit everything. They are zero for an unsecured cluster.
func (c *Cluster) GetNodeCredentials() clientauth.Credentials { return c.config.credentials }
