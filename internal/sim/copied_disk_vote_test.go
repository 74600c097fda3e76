package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

// The copy has logged the promotion of the only witness, but still lists it as a learner. The lagging voter
// does not list it at all and would grant its vote, so the copy could win a term that the witness has led.
func TestCopiedDiskDoesNotCampaignBeforeItsLearnerVouches(t *testing.T) {
	runScenario(t, Config{NodeCount: 9, NetworkLatency: 10 * time.Millisecond}, func(c *Cluster) {
		f := newSplitFixture(c)
		copied, added := f.acknowledging, f.findSpare(f.leader)
		isPromotedOn := func(node *Node) bool {
			member := f.findDescriptor(node, "right").FindByNode(added.id)
			return member != nil && member.Role != wire.Role_ROLE_LEARNER
		}
		f.client.MustLead(f.tenant.ID, "right", f.leader)
		require.NoError(c, f.client.ChangeReplicas(f.original, added.id, f.leader.id))
		f.waitForStep("the leader applies the promotion", func() bool { return isPromotedOn(f.leader) })
		require.False(c, isPromotedOn(copied))
		image := copied.CopyDisk()
		for _, other := range listOthers(c, added) {
			c.GetLink(copied, other).IsCut = other != copied
		}
		f.replaceReplica("right", added, f.leader)
		getLaggingTerm := func() uint64 {
			replica, _ := f.lagging.instance.components.Store.GetReplica(f.original.ID())
			return replica.Route.Term
		}
		expectedTerm := getLaggingTerm()
		f.restoreAfterWrite(copied, added, image)
		require.Equal(c, expectedTerm, getLaggingTerm(), "the copy requested a vote")
	})
}
