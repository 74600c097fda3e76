package consensus

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	testTickInterval = 10 * time.Millisecond
	// settleDuration outlasts the end of an epoch, and the elections and rounds of queries that follow.
	settleDuration = 10*lease.Period + 3*unboundTimeout
)

// committedEntry was first known to be committed by a member in observerTerm.
type committedEntry struct{ term, observerTerm uint64 }

// testCluster runs the nodes of one shard on one goroutine, in virtual time, and checks the invariants after each cycle.
type testCluster struct {
	t               *testing.T
	now, wallOrigin time.Duration
	nextHeartbeatAt time.Duration
	bootCount       lease.BootID
	nodes           []*testNode
	packets         []packet
	filters         []filter

	// tracedKinds and output belong to the present directive.
	tracedKinds, output []string

	leadersByTerm map[uint64]*testNode
	// newestTerm is the highest key of leadersByTerm.
	newestTerm uint64
	// committed starts after initialIndex.
	committed []committedEntry
	// readTimestamp is the highest one that a leader has read at.
	readTimestamp hlc.Timestamp
}

func (c *testCluster) printf(format string, arguments ...any) {
	c.output = append(c.output, fmt.Sprintf(format, arguments...))
}

func (c *testCluster) tick() {
	c.deliverPackets()
	c.now += testTickInterval
	isHeartbeatDue := c.now >= c.nextHeartbeatAt
	for _, node := range c.nodes {
		if node.isRunning() && isHeartbeatDue {
			c.nextHeartbeatAt = c.now + lease.HeartbeatInterval
			node.sync()
			for _, other := range c.nodes {
				node.sendHeartbeat(other)
			}
		}
		if node.isRunning() {
			node.table.EndSilentEpochs(node.readClock())
		}
		if node.hasMember() && !node.isTickSuspended && node.member.Tick() && node.member.leader != nil {
			node.member.leader.Tick()
		}
	}
	c.deliverPackets()
}

func (c *testCluster) settle() {
	for end := c.now + settleDuration; c.now < end; {
		c.tick()
	}
}

// requireInvariant fails the test also under -rewrite.
func (c *testCluster) requireInvariant(holds bool, format string, arguments ...any) {
	if !holds {
		c.t.Fatalf("invariant violated: %s\n%s", fmt.Sprintf(format, arguments...), strings.Join(c.output, "\n"))
	}
}

// hasEntry counts the entries that a snapshot has replaced.
func (n *testNode) hasEntry(index, term uint64) bool {
	return index < n.disk.state.AppliedIndex || HasEntry(&n.log, index, term)
}

func (c *testCluster) checkNewLeader(node *testNode, term uint64) {
	c.printf("%s leads term %d", node, term)
	c.requireInvariant(c.leadersByTerm[term] == nil, "%s and %s both led term %d", c.leadersByTerm[term], node, term)
	c.leadersByTerm[term], c.newestTerm = node, max(c.newestTerm, term)
	for offset, entry := range c.committed {
		index := initialIndex + 1 + uint64(offset)
		c.requireInvariant(term < entry.observerTerm || node.hasEntry(index, entry.term), "%s lacks committed entry %d/%d", node, entry.term, index)
	}
}

func (c *testCluster) checkMember(node *testNode) {
	status := node.member.raft.BasicStatus()
	for offset := range int(status.GetCommit() - initialIndex) {
		entry := getEntryID(&node.log, initialIndex+1+uint64(offset))
		if offset == len(c.committed) {
			c.committed = append(c.committed, committedEntry{term: entry.Term, observerTerm: status.GetTerm()})
		}
		c.requireInvariant(node.hasEntry(entry.Index, c.committed[offset].term),
			"%s lacks committed entry %d/%d", node, c.committed[offset].term, entry.Index)
	}
	if leader := node.member.leader; leader != nil && leader.Phase == PhaseServing && leader.HasLease() {
		c.requireInvariant(leader.Term == c.newestTerm, "%s has a lease in term %d, after term %d had a leader", node, leader.Term, c.newestTerm)
	}
}

func (c *testCluster) checkFloor(node *testNode) {
	floor := node.getLeader().HighWater
	c.requireInvariant(floor > c.readTimestamp, "the floor of %s is not above an earlier read", node)
	if floor.UnixMilli() == c.readTimestamp.UnixMilli() && c.readTimestamp != 0 {
		c.printf("%s takes a floor directly above the last read", node)
	} else if c.readTimestamp != 0 {
		c.printf("%s takes a floor above a ceiling", node)
	}
}

func formatEntry(entry *wire.EntryID) string { return fmt.Sprintf("%d/%d", entry.Term, entry.Index) }

func formatRole(role wire.Role) string {
	return strings.ToLower(strings.TrimPrefix(role.String(), "ROLE_"))
}

// listStatusFields returns the words of the node's line in a script's output.
func (n *testNode) listStatusFields() (fields []string) {
	switch {
	case !n.isRunning():
		return []string{"down"}
	case n.disk.isDestroyed:
		return []string{"destroyed"}
	case n.member == nil:
		return []string{"stateless"}
	}
	addField := func(isPresent bool, format string, arguments ...any) {
		if isPresent {
			fields = append(fields, fmt.Sprintf(format, arguments...))
		}
	}
	m, status := n.member, n.member.GetStatus()
	addField(!status.IsActive, "silent")
	addField(status.IsActive, "%s", strings.ToLower(strings.TrimPrefix(m.role.String(), "State")))
	addField(true, "term=%d last=%s applied=%d", status.Term, formatEntry(GetLastEntry(&n.log)), n.state.AppliedIndex)
	addField(status.IsServing, "serving")
	addField(status.IsServing && m.leader.HasLease(), "lease")
	// isBound would modify the member.
	addField(m.binding.epoch != 0 && m.binding.epoch == m.getPeer(m.binding.leaderNode).Epoch, "bound-to=n%d", m.binding.leaderNode)
	addField(status.Recovery != nil, "unconfirmed")
	if status.Recovery != nil && m.recovery.isBounded() {
		addField(true, "entry-bound=%s", formatEntry(m.binding.entryBound))
	}
	for _, node := range status.Recovery.GetAwaitedNodes() {
		addField(true, "awaits=n%d", node)
	}
	var members []string
	for _, member := range n.state.Shard.Replicas {
		members = append(members, strings.TrimSuffix(fmt.Sprintf("n%d:%s", member.NodeId, formatRole(member.Role)), ":voter"))
	}
	addField(n.state.Shard.Generation > 0, "members=%s", strings.Join(members, ","))
	return fields
}
