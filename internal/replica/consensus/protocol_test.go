package consensus

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// TestProtocol runs the scripts in testdata. -rewrite regenerates their output.
//
// A directive performs the actions on its input lines. "run" then lets every timeout pass, and "deliver" no time at all.
// Both print the changes of leadership, the messages whose kinds trace=(...) lists, and each node's status. An entry is term/index.
func TestProtocol(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		c := &testCluster{}
		datadriven.RunTest(t, path, func(t *testing.T, directive *datadriven.TestData) string {
			require.Contains(t, []string{"run", "deliver"}, directive.Cmd)
			c.t, c.output, c.tracedKinds = t, nil, arguments(directive.CmdArgs).getValues("trace")
			for line := range strings.Lines(strings.TrimSpace(directive.Input + "\n" + directive.Cmd)) {
				c.performAction(line)
			}
			for _, node := range c.nodes {
				c.printf("%s: %s", node, strings.Join(node.listStatusFields(), " "))
			}
			return strings.Join(c.output, "\n")
		})
	})
}

// nodeActions apply to each node on their line.
var nodeActions = map[string]func(*testNode){
	// These three lose unsynced writes. Only reboot loses the boot memory.
	"stop":    (*testNode).stop,
	"restart": (*testNode).restart,
	"reboot":  (*testNode).reboot,

	"copy-disk": func(n *testNode) { n.image = n.disk },
	"roll-back": func(n *testNode) { n.disk = n.image; n.reboot() },
	// The machine that the disk was copied from has a boot memory that matches the image.
	"start-original": func(n *testNode) { n.disk, n.isSpanConfirmed = n.image, true; n.restart() },
	"mark-removed":   func(n *testNode) { n.member.MarkRemoved() },
	"declare-lost":   func(n *testNode) { n.isLost = true },
	"checkpoint": func(n *testNode) {
		n.checkpoint = &Checkpoint{Spans: keyspace.SpanSet{keyspace.FullSpan()}, Peers: n.table.ExcludeSilentPeers()}
		n.sync()
	},
	"clear-checkpoint-spans": func(n *testNode) { n.checkpoint.Spans = nil },
	"remove-checkpoint":      func(n *testNode) { n.checkpoint = nil; n.table.AllowPeers(&wire.Checkpoint{}) },

	"suspend-syncs":   func(n *testNode) { n.isSyncSuspended = true },
	"resume-syncs":    func(n *testNode) { n.isSyncSuspended = false },
	"suspend-fetches": func(n *testNode) { n.isFetchSuspended = true },
	"resume-fetches":  func(n *testNode) { n.isFetchSuspended = false },
	"suspend-ticks":   func(n *testNode) { n.isTickSuspended = true },
	"resume-ticks":    func(n *testNode) { n.isTickSuspended = false },
	"unverify-clock":  func(n *testNode) { n.isClockUnverified = true },
	"overload":        func(n *testNode) { n.conditions.IsOverloaded = true },

	"propose": func(n *testNode) { n.propose(&wire.Command{}) },
	"freeze": func(n *testNode) {
		n.propose(&wire.Command{SplitMerge: &wire.SplitMerge{Merge: &wire.Merge{Phase: wire.MergePhase_MERGE_PHASE_FROZEN}}})
	},
	"unfreeze":  func(n *testNode) { n.propose(&wire.Command{SplitMerge: &wire.SplitMerge{}}) },
	"step-down": func(n *testNode) { n.getLeader().stepDown() },
	"read": func(n *testNode) {
		leader, timestamp := n.getLeader(), n.readClock().Timestamp()
		leader.HighWater = max(leader.HighWater, timestamp)
		require.LessOrEqual(n.cluster.t, leader.HighWater, leader.GetCeiling(), "the ceiling of %s", n)
		n.cluster.readTimestamp = max(n.cluster.readTimestamp, leader.HighWater)
	},
}

var clusterActions = map[string]func(*testCluster, arguments){
	"create":     (*testCluster).createNodes,
	"run":        func(c *testCluster, _ arguments) { c.settle() },
	"deliver":    func(c *testCluster, _ arguments) { c.deliverPackets() },
	"wait-until": (*testCluster).waitForStatusField,
	"change":     (*testCluster).changeMembers,
	"transfer-leadership": func(c *testCluster, a arguments) {
		from, to := c.findNode(a[0].Key), c.findNode(a[1].Key)
		if !from.getLeader().TransferLeadershipTo(from.state.Shard.FindByNode(to.id)) {
			c.printf("%s refuses to transfer leadership to %s", from, to)
		}
	},
	"step-clocks-back": func(c *testCluster, _ arguments) { c.wallOrigin -= time.Hour },

	// These three take from=, to= and kind=. A held message arrives once it passes.
	"drop": func(c *testCluster, a arguments) { c.addFilter(a, actionDrop) },
	"hold": func(c *testCluster, a arguments) { c.addFilter(a, actionHold) },
	"pass": func(c *testCluster, a arguments) { c.addFilter(a, actionPass) },
	// disconnect separates its first node from the further ones, or from all.
	"disconnect": func(c *testCluster, a arguments) {
		nodes := c.findNodes(a.listKeys())
		c.filters = append(c.filters, filter{from: nodes[:1], to: nodes[1:], action: actionDrop},
			filter{from: nodes[1:], to: nodes[:1], action: actionDrop})
	},
	"heal": func(c *testCluster, _ arguments) { c.filters = nil },
}

type arguments []datadriven.CmdArg

func (a arguments) listKeys() (keys []string) {
	for _, argument := range a {
		keys = append(keys, argument.Key)
	}
	return keys
}

func (a arguments) getValues(key string) []string {
	if index := slices.Index(a.listKeys(), key); index >= 0 {
		return a[index].Vals
	}
	return nil
}

func (c *testCluster) performAction(line string) {
	name, parsed, err := datadriven.ParseLine(line)
	require.NoError(c.t, err)
	if action := clusterActions[name]; action != nil {
		action(c, parsed)
		return
	}
	require.NotNil(c.t, nodeActions[name], "action %q is unknown", name)
	for _, node := range c.findNodes(arguments(parsed).listKeys()) {
		nodeActions[name](node)
	}
}

func (c *testCluster) findNode(name string) *testNode {
	index := slices.IndexFunc(c.nodes, func(node *testNode) bool { return node.String() == name })
	require.NotEqual(c.t, -1, index, "node %q is unknown", name)
	return c.nodes[index]
}

func (c *testCluster) findNodes(names []string) (nodes []*testNode) {
	for _, name := range names {
		nodes = append(nodes, c.findNode(name))
	}
	return nodes
}

func (c *testCluster) addFilter(a arguments, action filterAction) {
	c.filters = append(c.filters, filter{
		from: c.findNodes(a.getValues("from")), to: c.findNodes(a.getValues("to")), kinds: a.getValues("kind"), action: action,
	})
}

// setRoles gives each node, from n1 on, the role at its index. "none" is no member.
func (c *testCluster) setRoles(descriptor *wire.Descriptor, roles []string) {
	descriptor.Replicas = nil
	for index, name := range roles {
		role, isMember := wire.Role_value["ROLE_"+strings.ToUpper(name)]
		require.True(c.t, isMember || name == "none", "role %q is unknown", name)
		if id := uint64(index + 1); isMember {
			descriptor.Replicas = append(descriptor.Replicas, &wire.Replica{NodeId: id, ReplicaId: id, Role: wire.Role(role)})
			descriptor.NextReplicaId = max(descriptor.NextReplicaId, id+1)
		}
	}
}

// createNodes performs "create [roles=(...)] [stateless=NODE] [catalog]", which replaces the cluster. The default is a data shard of three voters.
func (c *testCluster) createNodes(a arguments) {
	*c = testCluster{t: c.t, tracedKinds: c.tracedKinds, now: time.Second, wallOrigin: 500_000 * time.Hour, leadersByTerm: map[uint64]*testNode{}}
	descriptor, roles := &wire.Descriptor{ShardId: uint64(keyspace.CatalogShard), StartKey: keyspace.FullSpan().Start}, a.getValues("roles")
	if !slices.Contains(a.listKeys(), "catalog") {
		descriptor.ShardId++
	}
	if roles == nil {
		roles = []string{"voter", "voter", "voter"}
	}
	c.setRoles(descriptor, roles)
	for index := range roles {
		node := &testNode{cluster: c, id: keyspace.NodeID(index + 1), disk: testDisk{record: &wire.PeerRecord{}}, isSpanConfirmed: true}
		if descriptor.FindByNode(node.id) != nil && !slices.Contains(a.getValues("stateless"), node.String()) {
			node.disk.state = NewState(descriptor)
		}
		c.nodes = append(c.nodes, node)
		node.restart()
	}
}

// changeMembers performs "change LEADER roles=(...)", which proposes one step of a membership change.
func (c *testCluster) changeMembers(a arguments) {
	node := c.findNode(a[0].Key)
	command := &wire.Command{NewDescriptor: node.state.Shard.CloneVT()}
	command.NewDescriptor.Generation++
	c.setRoles(command.NewDescriptor, a.getValues("roles"))
	if command.NewDescriptor.IsJoint() {
		command.MemberRuns = node.getLeader().ListMemberRuns()
	}
	node.propose(command)
}

// waitForStatusField performs "wait-until NODE FIELD".
func (c *testCluster) waitForStatusField(a arguments) {
	node := c.findNode(a[0].Key)
	for deadline := c.now + settleDuration; !slices.Contains(node.listStatusFields(), a[1].Key); c.tick() {
		require.Less(c.t, c.now, deadline, "the status of %s is %s, expected %s", node, node.listStatusFields(), a[1].Key)
	}
}
