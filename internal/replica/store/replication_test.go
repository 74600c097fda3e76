package store

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// Call answers for node 2 as a build of cluster version 2 does. Node 3 is restarting.
func (*storeFixture) Call(_ context.Context, to keyspace.NodeID, _ []byte) ([]byte, error) {
	if to == 2 {
		return nil, wire.ErrorResponse(errors.New("the call of kind 6 is not a snapshot part\nproto: wrong wireType = 0 for field TransferId")).Err()
	}
	return nil, wire.Errorf(wire.Code_CODE_UNAVAILABLE, "the node is starting or stopping")
}

func TestOlderBuildIsDistinguishedFromAFailedCall(t *testing.T) {
	runWithStore(t, func(f *storeFixture) {
		result, err := f.store.GetReplication(f.Context(), 2, 0)
		require.NoError(f, err)
		require.True(f, result.IsUnsupported)
		_, err = f.store.GetReplication(f.Context(), 3, 0)
		require.Error(f, err)
	})
}
