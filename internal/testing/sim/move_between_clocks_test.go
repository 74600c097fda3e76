package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

// blockedMove is a move from replaced to added, after which the shard would need added and remaining, because its third member is down.
type blockedMove struct {
	*splitFixture
	cluster                    *Cluster
	remaining, replaced, added *Node
}

func runWithBlockedMove(t *testing.T, isLeaderReplaced bool, addFault, test func(*blockedMove)) {
	runScenario(t, Config{NodeCount: 6, RepairDelay: time.Hour}, func(c *Cluster) {
		f := newSettledFixture(c)
		m := &blockedMove{splitFixture: f, cluster: c, remaining: f.leader, replaced: f.acknowledging}
		if isLeaderReplaced {
			m.remaining, m.replaced = m.replaced, m.remaining
		}
		m.added = f.findSpare(m.replaced)
		addFault(m)
		f.lagging.Kill()
		c.Sleep(3 * time.Second)
		descriptor, _ := c.Locate(f.tenant.ID, "right")
		require.NoError(c, f.client.ChangeReplicas(descriptor, m.added.id, m.replaced.id))
		c.Sleep(10 * time.Second)
		test(m)
		m.added.SetClockOffset(0)
		m.remaining.SetClockOffset(0)
	})
}

// setDisagreeingClocks leaves both clocks within the bound of all others.
func (m *blockedMove) setDisagreeingClocks() {
	m.remaining.SetClockOffset(400 * time.Millisecond)
	m.added.SetClockOffset(-400 * time.Millisecond)
}

func (m *blockedMove) requireWritable() {
	require.True(m.cluster, isWritableWithin(m.client, m.tenant, "right", 10*time.Second), "the shard needs both clocks")
}

func TestMoveWaitsIfTheRemainingClocksDisagreeWithEachOther(t *testing.T) {
	for name, isLeaderReplaced := range map[string]bool{"a follower is replaced": false, "the leader is replaced": true} {
		t.Run(name, func(t *testing.T) {
			runWithBlockedMove(t, isLeaderReplaced, (*blockedMove).setDisagreeingClocks, (*blockedMove).requireWritable)
		})
	}
}

func TestBriefFaultDoesNotCompleteAWaitingMove(t *testing.T) {
	for name, injectFault := range map[string]func(*blockedMove){
		"a clock step of the replaced voter": func(m *blockedMove) {
			m.replaced.SetClockOffset(2 * time.Second)
			m.cluster.Sleep(time.Second)
			m.replaced.SetClockOffset(0)
		},
		"a slow link to the learner": func(m *blockedMove) {
			link := m.cluster.GetLink(m.remaining, m.added)
			link.Delay += 80 * time.Millisecond
			m.cluster.Sleep(time.Second)
			link.Delay -= 80 * time.Millisecond
		},
		"a restart of the leader during a slow link": func(m *blockedMove) {
			links := []*Link{m.cluster.GetLink(m.remaining, m.added), m.cluster.GetLink(m.replaced, m.added)}
			for _, link := range links {
				link.Delay += 80 * time.Millisecond
			}
			m.remaining.Kill()
			m.remaining.Start()
			m.cluster.Sleep(4 * time.Second)
			for _, link := range links {
				link.Delay -= 80 * time.Millisecond
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithBlockedMove(t, false, (*blockedMove).setDisagreeingClocks, func(m *blockedMove) {
				injectFault(m)
				m.cluster.Sleep(15 * time.Second)
				m.requireWritable()
			})
		})
	}
}

func TestOnlyALastingSlowMajorityAcceptsAMoveToASlowDisk(t *testing.T) {
	runScenario(t, Config{NodeCount: 6, RepairDelay: time.Hour}, func(c *Cluster) {
		f := newSettledFixture(c)
		added := f.findSpare(f.acknowledging)
		f.lagging.SyncDelay, added.SyncDelay = time.Second, time.Second
		c.Sleep(3 * time.Second)
		_, err := f.client.session.SetNodeMode(t.Context(), f.acknowledging.id, wire.NodeMode_NODE_MODE_DECOMMISSIONED.Enum())
		require.NoError(c, err)
		isPromoted := func() bool { return f.findDescriptor(f.leader, "right").FindByNode(added.id).IsVoter() }
		c.WaitUntil("the learner has its copy", func() bool { return f.findDescriptor(added, "right") != nil })
		require.False(c, isTrueWithin(c, 10*time.Second, isPromoted))
		for range 2 {
			f.acknowledging.SyncDelay = time.Second
			c.Sleep(3 * time.Second)
			f.acknowledging.SyncDelay = 0
			// The writes keep the learner behind between the stalls.
			require.False(c, isTrueWithin(c, 15*time.Second, func() bool {
				f.client.Write(f.tenant, "right", Write{})
				return isPromoted()
			}), "every write waits for a slow disk")
		}
		f.acknowledging.SyncDelay = time.Second
		c.WaitUntil("the move completes", isPromoted)
		f.lagging.SyncDelay, f.acknowledging.SyncDelay, added.SyncDelay = 0, 0, 0
		_, err = f.client.session.SetNodeMode(t.Context(), f.acknowledging.id, wire.NodeMode_NODE_MODE_ACTIVE.Enum())
		require.NoError(c, err)
	})
}

func TestLearnerWhoseClockDisagreesWithAVotersIsRemoved(t *testing.T) {
	runWithBlockedMove(t, false, (*blockedMove).setDisagreeingClocks, func(m *blockedMove) {
		isRemoved := isTrueWithin(m.cluster, time.Minute, func() bool { return m.findDescriptor(m.remaining, "right").FindByNode(m.added.id) == nil })
		require.True(m.cluster, isRemoved, "the learner blocks all other changes of its shard")
	})
}
