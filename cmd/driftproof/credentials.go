package main

import (
	"cmp"
	"os"

	"github.com/spf13/cobra"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/security/clientauth"
)

const (
	caFileVariable        = "DRIFTPROOF_CA_FILE"
	tokenVariable         = "DRIFTPROOF_TOKEN"
	tokenFileVariable     = "DRIFTPROOF_TOKEN_FILE"
	certDirectoryVariable = "DRIFTPROOF_CERT_DIR"
)

// credentialFlags are the flags for a secured cluster. The variables are not flag defaults, which --help would print.
type credentialFlags clientauth.CredentialSource

func (f *credentialFlags) addTo(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.CAFile, "ca-file", "", "use TLS, and trust this CA certificate (default $"+caFileVariable+")")
	flags.StringVar(&f.TokenFile, "token-file", "", "file that holds the token (default $"+tokenFileVariable+")")
	flags.StringVar(&f.Token, "token", "", "the token, which other users can see in the process list (default $"+tokenVariable+")")
	flags.StringVar(&f.CertDirectory, "cert-dir", "", "authenticate with a node's certificate directory in place of a token (default $"+certDirectoryVariable+")")
}

// loadCredentials lets any flag that names an identity override every variable that does.
func (f *credentialFlags) loadCredentials() (clientauth.Credentials, error) {
	source := clientauth.CredentialSource(*f)
	source.CAFile = cmp.Or(source.CAFile, os.Getenv(caFileVariable))
	if cmp.Or(source.Token, source.TokenFile, source.CertDirectory) == "" {
		source.Token, source.TokenFile, source.CertDirectory = os.Getenv(tokenVariable), os.Getenv(tokenFileVariable), os.Getenv(certDirectoryVariable)
	}
	if err := validateDirectory("$"+certDirectoryVariable, source.CertDirectory); err != nil {
		return clientauth.Credentials{}, err
	}
	return source.Load()
}

// listCredentialOptions passes files by their paths, so that a long export or backup follows their changes.
func listCredentialOptions(credentials clientauth.Credentials) []client.ConnectOption {
	authority, token := client.WithTLS(credentials.TLS), client.WithToken(credentials.Token)
	if credentials.CertDirectory != "" {
		authority = client.WithCertDirectory(credentials.CertDirectory)
	} else if credentials.CAFile != "" {
		authority = client.WithCAFile(credentials.CAFile)
	}
	if credentials.TokenFile != "" {
		token = client.WithTokenFile(credentials.TokenFile)
	}
	return []client.ConnectOption{authority, token}
}
