package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/kvclient"
)

// startReads gets a key of tenant about 500 times a second, until the returned function is called.
func startReads(c *Cluster, tenant kvclient.TenantInfo) (stop func()) {
	isStopped := false
	for range 5 {
		c.Go(func() {
			for client := c.NewClient(); !isStopped; c.Sleep(8 * time.Millisecond) {
				client.Get(tenant, "key", Read{})
			}
		})
	}
	c.Sleep(2 * time.Second)
	return func() { isStopped = true }
}

func TestBusyLeaderPacesABacklogThatNoCommitNeeds(t *testing.T) {
	const backlogBytes = 14 << 20
	for name, test := range map[string]struct{ hasReads, losesVoter, losesAppends, isPaced bool }{
		"busy":                                 {hasReads: true, isPaced: true},
		"idle":                                 {},
		"the other voter dies":                 {hasReads: true, losesVoter: true},
		"the other voter gets only heartbeats": {hasReads: true, losesAppends: true},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, retainingConfig, func(c *Cluster) {
				client, tenant, lagging := isolateFollower(c)
				putValues(client, tenant, backlogBytes)
				client.MustPut(tenant, "last")
				if c.Sleep(2 * time.Second); test.hasReads {
					defer startReads(c, tenant)()
				}
				c.HealNetwork()
				link := c.GetLink(c.Nodes[0], lagging)
				c.WaitUntil("the backlog has started", func() bool { return link.SentBytes > 2<<20 })
				if test.losesVoter {
					c.Nodes[1].Kill()
				}
				if test.losesAppends {
					c.GetLink(c.Nodes[0], c.Nodes[1]).DropsBulkFrames = true
					defer c.HealNetwork()
					c.Go(func() { c.NewClient().Write(tenant, "waiting", Write{}) })
				}
				c.Sleep(time.Second)
				require.Equal(c, test.isPaced, link.SentBytes < backlogBytes*2/3, "%d bytes are sent", link.SentBytes)
				c.Sleep(3 * time.Second)
				require.Positive(c, countStoredVersions(lagging, tenant, "last"))
				require.Zero(c, lagging.instance.components.Store.Stats().SnapshotsInstalled)
			})
		})
	}
}

// The writes have ended before the follower returns, so no fetch meets one that waits.
func TestBacklogIsNotPacedAfterASlowCommit(t *testing.T) {
	const backlogBytes, valueBytes = 14 << 20, 32 << 10
	for name, test := range map[string]struct {
		commitDelays          []time.Duration
		delay, returningDelay time.Duration
		isPaced               bool
	}{
		"a narrow link":                  {commitDelays: []time.Duration{70 * time.Millisecond}},
		"a short wait":                   {commitDelays: []time.Duration{20 * time.Millisecond}, isPaced: true},
		"a later commit is fast":         {commitDelays: []time.Duration{70 * time.Millisecond, 0}, isPaced: true},
		"both followers are distant":     {commitDelays: []time.Duration{0}, delay: 60 * time.Millisecond, returningDelay: 60 * time.Millisecond, isPaced: true},
		"the returning follower is near": {commitDelays: []time.Duration{0}, delay: 60 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, retainingConfig, func(c *Cluster) {
				client, tenant, lagging := isolateFollower(c)
				putValues(client, tenant, backlogBytes)
				c.Sleep(2 * time.Second)
				defer startReads(c, tenant)()
				currentLink, laggingLink := c.GetLink(c.Nodes[0], c.Nodes[1]), c.GetLink(c.Nodes[0], lagging)
				currentLink.Delay = test.delay
				for _, delay := range test.commitDelays {
					currentLink.BulkByteTime = delay / valueBytes
					require.True(c, client.Write(tenant, "probe", Write{PaddingBytes: valueBytes}).IsServed())
				}
				c.HealNetwork()
				currentLink.Delay, laggingLink.Delay = test.delay, test.returningDelay
				c.WaitUntil("the backlog has started", func() bool { return laggingLink.SentBytes > 2<<20 })
				c.Sleep(time.Second)
				require.Equal(c, test.isPaced, laggingLink.SentBytes < backlogBytes*2/3, "%d bytes are sent", laggingLink.SentBytes)
			})
		})
	}
}

// The writes exceed the lowest rate of a backlog.
func TestPacedFollowerCatchesUpWithHeavyWrites(t *testing.T) {
	runScenarioWithSeeds(t, 1, retainingConfig, func(c *Cluster) {
		client, tenant, lagging := isolateFollower(c)
		defer startReads(c, tenant)()
		writeFor := func(duration time.Duration) {
			for end := c.now + duration; c.now < end; c.Sleep(20 * time.Millisecond) {
				require.True(c, client.Write(tenant, "large", Write{PaddingBytes: 160 << 10}).IsServed())
			}
		}
		writeFor(2 * time.Second)
		c.HealNetwork()
		writeFor(2 * time.Second)
		client.MustPut(tenant, "last")
		c.Sleep(500 * time.Millisecond)
		require.Positive(c, countStoredVersions(lagging, tenant, "last"))
		require.Zero(c, lagging.instance.components.Store.Stats().SnapshotsInstalled)
	})
}

// The returning voter and most other nodes are fast, but only the equally slow voter could take the leadership.
func TestLaggingVoterCausesNoHandoverToAnEquallySlowOne(t *testing.T) {
	config := retainingConfig
	config.NodeCount, config.ShardCount = 6, 6
	runScenario(t, config, func(c *Cluster) {
		f := newSettledFixture(c)
		c.Partition(f.lagging)
		f.client.MustLead(f.tenant.ID, "key", f.leader)
		putValues(f.client, f.tenant, 4<<20)
		defer startReads(c, f.tenant)()
		c.HealNetwork()
		c.GetLink(f.leader, f.lagging).BulkByteTime = time.Second / (1 << 20)
		f.leader.SyncDelay, f.acknowledging.SyncDelay = 25*time.Millisecond, 25*time.Millisecond
		measurePuts(c, f.client, f.tenant, 3*time.Second)
		require.Zero(c, getHealth(f.leader).DegradationCount)
		c.WaitUntil("the leader yields to the voter that has caught up", func() bool { return getHealth(f.leader).IsDegraded() })
	})
}
