package router

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

func TestPeriodicRefreshSlowsWithTheClusterSize(t *testing.T) {
	for nodeCount, period := range map[int]time.Duration{6: 2 * time.Second, 600: 150 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			router, caller := newTestRouter(nil)
			directory := &wire.Directory{}
			for id := 1; id <= nodeCount; id++ {
				directory.Nodes = append(directory.Nodes, &wire.Node{Id: uint64(id), Address: fmt.Sprint("n", id)})
			}
			caller.directory = func(string) *wire.Directory { return directory }
			router.RefreshPeriodically(withTimeout(t, 30*period))
			require.Equal(t, nodeCount, router.CountNodes())
			require.InDelta(t, 35, caller.directoryCount, 5, "each wait is 75 to 100 percent of the period")
		})
	}
}
