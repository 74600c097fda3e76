package exitnotice

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCloseDoesNotWaitForABlockedObserver(t *testing.T) {
	observer := &Observer{command: exec.CommandContext(t.Context(), "sleep", "60")}
	var err error
	observer.pipe, err = observer.command.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, observer.command.Start())
	require.ErrorContains(t, observer.Close(), "did not exit")
}
