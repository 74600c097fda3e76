package clusterversion

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPeersNeedACommonVersion(t *testing.T) {
	older, newer := Range{2, 4}, Range{2, 5}
	before, during := State{Active: 2, Required: 2}, State{Active: 2, Required: 5}
	require.NoError(t, CheckPeers(older.Restrict(before), newer.Restrict(before)))
	require.NoError(t, CheckPeers(newer.Restrict(during), newer.Restrict(before)))
	require.ErrorContains(t, CheckPeers(older.Restrict(before), newer.Restrict(during)), "one that supports version 5")
	require.ErrorContains(t, CheckPeers(newer.Restrict(during), older.Restrict(State{})), "one that supports version 5")
	require.ErrorIs(t, CheckPeers(Range{2, 3}, newer.Restrict(before)), ErrOutdatedPeer)
}

func TestBuildMustSupportActiveAndRequiredVersion(t *testing.T) {
	state := State{Active: 3, Required: 4}
	require.NoError(t, Range{3, 4}.CheckState(state))
	require.ErrorContains(t, Range{2, 3}.CheckState(state), "start a build that supports version 4")
	require.ErrorContains(t, Range{4, 5}.CheckState(state), "first start a build that supports version 3")
}

func TestRequiredVersionIsNotActive(t *testing.T) {
	state := State{Active: 2, Required: 3}
	gate := Gate(func() State { return state })
	require.True(t, gate.IsActive(2))
	require.False(t, gate.IsActive(3))
	state = state.Merge(State{Active: 3, Required: 3}).Merge(State{Active: 2, Required: 2})
	require.True(t, gate.IsActive(3))
}
