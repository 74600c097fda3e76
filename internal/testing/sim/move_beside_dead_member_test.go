package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
)

func TestLiveReplicasMoveWhileAZoneIsDown(t *testing.T) {
	for _, rebootsTarget := range []bool{false, true} {
		t.Run(fmt.Sprint("reboot=", rebootsTarget), func(t *testing.T) {
			runScenario(t, Config{NodeCount: 12}, func(c *Cluster) {
				f := newSettledFixture(c)
				descriptor, _ := c.Locate(f.tenant.ID, "right")
				catalog, _ := c.Locate(keyspace.CatalogTenant, "")
				for node := f.lagging; node.IsOpen(); node = f.findSpare(node) {
					node.CutPower(1)
				}
				c.Sleep(10 * time.Second)
				var target *Node
				for _, source := range c.listFollowers(descriptor, f.lagging) {
					// The catalog has no majority after the reboot of a third voter.
					for target = f.findSpare(source); catalog.FindByNode(target.id) != nil; {
						target = f.findSpare(target)
					}
					c.WaitUntil("the replica has moved", func() bool {
						current, _ := c.Locate(f.tenant.ID, "right")
						if current.FindByNode(target.id) == nil {
							_ = f.client.ChangeReplicas(current, target.id, source.id) // A refusal is repeated.
						}
						return current.FindByNode(source.id) == nil
					})
					f.waitForWrite("the moved shard serves")
					if rebootsTarget {
						c.Sleep(3 * time.Second) // The new member needs a checkpoint (R4).
						target.CutPower(1)
						target.Start()
						f.waitForWrite("the shard serves after the reboot")
					}
				}
				c.Heal()
				c.WaitUntilSettled()
				target.Kill()
				f.waitForWrite("the returned member completes a majority")
			})
		})
	}
}
