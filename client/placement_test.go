package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

func TestNodeProgressIncludesTheWaitCause(t *testing.T) {
	require.Equal(t, "cause", convertProgress(&wire.NodeProgress{WaitCause: "cause"}).WaitCause)
}
