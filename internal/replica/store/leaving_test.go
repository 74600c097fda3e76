package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

func TestLeavingStateFollowsTheNewestRecord(t *testing.T) {
	s := &Store{config: Config{Node: 1}}
	descriptor := &wire.Descriptor{Replicas: []*wire.Replica{{NodeId: 1, Role: wire.Role_ROLE_LEARNER}}}
	s.SetLeaving(2, true)
	s.SetLeaving(3, false)
	require.NoError(t, s.claims.leaving.checkSnapshot(descriptor))
	require.Zero(t, s.GetVacatedVersion())

	s.SetLeaving(5, true)
	s.SetLeaving(4, false)
	require.Error(t, s.claims.leaving.checkSnapshot(descriptor))
	require.EqualValues(t, 5, s.GetVacatedVersion())
}
