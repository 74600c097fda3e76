package blackbox

import (
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"
)

// leaseFaults try to make a deposed leader answer a current read. They may overlap like overlappingFaults.
var leaseFaults = []fault{
	{"short_pauses", func(i *injector, n *node, hold func()) {
		i.repeatAroundLease(func(hold func()) { i.pauseNode(n, hold) })
		hold()
	}},
	{"short_partitions", func(i *injector, n *node, hold func()) {
		i.repeatAroundLease(func(hold func()) { i.isolateNodes([]*node{n}, hold) })
		hold()
	}},
	{"pause_in_partition", func(i *injector, n *node, hold func()) {
		i.isolateNodes([]*node{n}, func() {
			i.pauseNode(n, i.sleepAroundLease)
			hold()
		})
	}},
	// The node receives at once, but what it sends arrives after every lease and epoch has ended.
	{"one_way_partition", func(i *injector, n *node, hold func()) {
		i.setFault(n, "peer_send_delay_ms", 2500)
		hold()
		i.setFault(n, "peer_send_delay_ms", 0)
	}},
	// The end of the observer process must not be taken for the end of its node.
	{"observer_signal", func(i *injector, n *node, hold func()) {
		i.isolateNodes([]*node{n}, func() {
			signal := chooseElement(i.random, []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP})
			require.NoError(i.t, syscall.Kill(i.findObserver(n), signal))
			hold()
		})
		i.stopNodes(syscall.SIGKILL, n)
		i.startNodes(n)
	}},
}

// clockFaults step several clocks by the same offset, for less than the 64 s after which the cluster follows most clocks.
var clockFaults = []fault{
	{"skew_two_nodes", func(i *injector, n *node, hold func()) { i.skewClocks([]*node{n, i.listPeers(n)[0]}, hold) }},
	{"skew_all_nodes", func(i *injector, _ *node, hold func()) { i.skewClocks(i.nodes, hold) }},
	{"skew_isolated_zone", func(i *injector, n *node, hold func()) {
		zone := slices.DeleteFunc(slices.Clone(i.nodes), func(other *node) bool { return other.Zone != n.Zone })
		i.isolateNodes(zone, func() { i.skewClocks(zone, hold) })
		i.stopNodes(syscall.SIGKILL, n)
		i.startNodes(n)
	}},
}

// sleepAroundLease covers the shortest lease, the longest, and the election after either.
func (i *injector) sleepAroundLease() { i.sleepBetween(70*time.Millisecond, 600*time.Millisecond) }

func (i *injector) repeatAroundLease(inject func(hold func())) {
	for range 3 {
		inject(i.sleepAroundLease)
		i.sleepBetween(10*time.Millisecond, 300*time.Millisecond)
	}
}

func (i *injector) pauseNode(n *node, hold func()) {
	i.signalNode(n, syscall.SIGSTOP)
	hold()
	i.signalNode(n, syscall.SIGCONT)
}

// isolateNodes cuts the links between the group and all other nodes during hold.
func (i *injector) isolateNodes(group []*node, hold func()) {
	var others []string
	for _, n := range i.nodes {
		if !slices.Contains(group, n) {
			others = append(others, n.Address)
		}
	}
	i.setFaults(group, "blocked_peers", others)
	hold()
	i.setFaults(group, "blocked_peers", []string{})
}

func (i *injector) skewClocks(group []*node, hold func()) {
	i.setFaults(group, "clock_offset_ms", chooseElement(i.random, []int{10_000, -10_000, 3_600_000, -3_600_000}))
	hold()
	i.setFaults(group, "clock_offset_ms", 0)
}

// findObserver returns the process ID of the node's only child.
func (i *injector) findObserver(n *node) int {
	output, err := exec.Command("pgrep", "-P", strconv.Itoa(n.PID)).Output()
	require.NoError(i.t, err, "node %s has no observer process", n.Address)
	pid, err := strconv.Atoi(strings.TrimSpace(string(output)))
	require.NoError(i.t, err)
	return pid
}
