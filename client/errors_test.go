package client

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryRetriedErrorMatchesACancellation(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for _, cause := range []error{ErrUnavailable, ErrOutcomeUnknown, ErrClockSkew, ErrCeilingExhausted, ErrOverloaded} {
		require.ErrorIs(t, wrapError(ctx, cause), context.Canceled)
		require.ErrorIs(t, wrapError(ctx, cause), cause)
		require.NotErrorIs(t, wrapError(t.Context(), cause), context.Canceled)
	}
}
