package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRequestFarAheadOfTheClusterTimeIsRefused(t *testing.T) {
	network, nodes := startTriple([3]time.Duration{})
	ahead, grantor := nodes[0], nodes[1]
	network.runRounds(3, nodes...)
	ahead.Demand(ahead.read().Timestamp().Add(time.Hour), ahead.read())
	network.runRounds(3, nodes...)
	require.Less(t, grantor.GetView().MaxGranted.Sub(grantor.read().Timestamp()), 2*time.Second, "a grant is far ahead of the cluster time")
	require.Less(t, ahead.GetView().MaxGranted.Sub(grantor.read().Timestamp()), 2*time.Second)
	require.Greater(t, ahead.GetHighestTimestamp().Sub(grantor.read().Timestamp()), 59*time.Minute)
}
