package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// freeze is Pause, and stops both clocks, as a hypervisor can.
func (n *Node) freeze() (resume func()) {
	frozenAt, resumeProcess := n.cluster.now, n.Pause()
	return func() {
		n.clock.monotonicOrigin -= n.cluster.now - frozenAt
		n.clock.offset -= n.cluster.now - frozenAt
		resumeProcess()
	}
}

func TestLeaderWithAFrozenClockServesNoStaleReadByDefault(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, leader := createTenantWithKey(c)
		reader := c.NewClient()
		reader.Timeout = 500 * time.Millisecond
		require.True(c, reader.GetFromNode(leader, tenant, "key", Read{RequireQuorum: true}).IsServed())
		resume := leader.freeze()
		c.Partition(leader)
		client.MustPut(tenant, "key")
		resume()
		require.False(c, reader.GetFromNode(leader, tenant, "key", Read{RequireQuorum: true}).IsServed())
	})
}
