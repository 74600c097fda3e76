package client_test

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClientCompilesForOtherPlatforms(t *testing.T) {
	if testing.Short() {
		t.Skip("-short omits the compilation of every dependency for two more systems")
	}
	for _, system := range []string{"windows", "darwin"} {
		command := exec.CommandContext(t.Context(), "go", "build", "-race=false", ".", "../api/...")
		command.Env = append(os.Environ(), "GOOS="+system, "CGO_ENABLED=0")
		output, err := command.CombinedOutput()
		require.NoError(t, err, "GOOS=%s: %s", system, output)
	}
}
