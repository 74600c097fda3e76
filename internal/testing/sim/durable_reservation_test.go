package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

func TestReservationSurvivesARestart(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		observer, reserved, killed, client := c.Nodes[0], c.Nodes[1], c.Nodes[2], c.NewClient()
		restartObserver := func() {
			observer.CutPower(1)
			observer.Start()
			c.WaitUntil("the observer has restarted", observer.IsOpen)
		}
		reservation := &wire.Declaration{Id: 1, LostNodeIds: []uint64{uint64(reserved.id)}}
		require.NoError(c, submitToNode(c, observer, wire.Operation_OPERATION_INSPECT_NODE, &wire.InspectionRequest{Reservation: reservation}).Err())
		restartObserver()
		killed.Kill()
		require.ErrorContains(c, client.DeclareLost(killed.id), "no majority")

		// An expired reservation does not return with the next start.
		c.Sleep(time.Minute)
		restartObserver()
		killed.lostID = killed.id
		require.NoError(c, client.DeclareLost(killed.id))
	})
}
