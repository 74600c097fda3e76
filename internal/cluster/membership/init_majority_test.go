package membership_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInitNeedsAMajorityOfTheSeeds(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		seeds := []string{"a:1", "b:1", "c:1", "d:1", "a:1"}
		first := network.startEmpty("a:1", seeds...)
		network.startEmpty("b:1", seeds...)
		_, err := first.runInit(2)
		require.ErrorContains(t, err, "[c:1 d:1] (a majority of all --join addresses must answer)")
		require.Empty(t, first.getIdentity().ClusterId)

		network.startEmpty("c:1", seeds...)
		plan, err := first.runInit(2)
		require.NoError(t, err)
		require.Len(t, plan.Nodes, 3)
	})
}
