package clientauth

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"github.com/driftproof/driftproof/internal/security/certs"
)

func TestTokenInPipeIsReadOnce(t *testing.T) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	secret, _ := GenerateSecret()
	_, err = writer.WriteString(secret)
	require.NoError(t, err)
	require.NoError(t, writer.Close())

	loaded, err := CredentialSource{TokenFile: fmt.Sprint("/dev/fd/", reader.Fd())}.Load()
	require.NoError(t, err)
	reloaded, err := loaded.ReloadToken()
	require.NoError(t, err)
	require.Equal(t, secret, reloaded.Token)
}

func TestCredentialFilesMayHaveAByteOrderMark(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, certs.CreateCA(directory, time.Hour))
	source := CredentialSource{CAFile: filepath.Join(directory, certs.CAFile), TokenFile: filepath.Join(directory, "token")}
	certificate, err := os.ReadFile(source.CAFile)
	require.NoError(t, err)
	secret, _ := GenerateSecret()
	for _, format := range []encoding.Encoding{unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)} {
		for path, content := range map[string][]byte{source.CAFile: certificate, source.TokenFile: []byte(secret + "\r\n")} {
			encoded, err := format.NewEncoder().Bytes(content)
			require.NoError(t, errors.Join(err, os.WriteFile(path, encoded, 0o600)))
		}
		loaded, err := source.Load()
		require.NoError(t, err, format)
		require.Equal(t, secret, loaded.Token)
	}
}

func TestMalformedTokenFileIsNamed(t *testing.T) {
	path := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	_, err := CredentialSource{TokenFile: path}.Load()
	require.ErrorIs(t, err, errMalformedSecret)
	require.ErrorContains(t, err, path)
}
