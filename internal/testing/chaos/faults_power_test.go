package chaos

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
)

// A schedule rarely loses a disk before the rebooted replicas are confirmed, so this test does both at once.
func TestDiskLossDuringARebootIsDeclaredAndRepaired(t *testing.T) {
	for name, waitsInRecovery := range map[string]bool{"during the faults": false, "after the faults": true} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), recoveryTimeout)
			defer cancel()
			var timeline strings.Builder
			c := &cluster{
				Cluster:  clustertest.Start(t, localcluster.Config{}),
				recorder: &recorder{origin: time.Now(), abort: cancel, timeline: &timeline},
			}
			var err error
			c.client, err = client.Connect(ctx, c.Endpoints())
			require.NoError(t, err)
			defer c.client.Close()
			wiped := &node{Node: c.Nodes[0]}
			id, isFound := c.waitForNodeID(ctx, wiped)
			require.True(t, isFound)
			for _, process := range c.Nodes {
				require.NoError(t, process.PowerOff())
			}
			require.NoError(t, wiped.Wipe())
			for _, process := range c.Nodes {
				require.NoError(t, process.Restart())
			}

			repairing, endFaults := context.WithCancel(ctx)
			defer endFaults()
			if waitsInRecovery {
				endFaults()
			}
			c.waitForRepair(repairing, wiped, id, func(_ context.Context, status client.Status) error { return checkUnlisted(status, id) })
			require.NoError(t, c.waitForRecovery(ctx), timeline.String())
			require.Empty(t, c.recorder.failures)
			require.Contains(t, timeline.String(), "declare-lost")
			_, err = c.compareReplicas(ctx, checksumTimeout)
			require.NoError(t, err)
		})
	}
}
