package auth

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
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
