package blackbox

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

// restartFaults follow "Restarts and old disks" in docs/guarantees.md. Each needs a cluster without another fault.
var restartFaults = []fault{
	{"reboot_all", func(i *injector, _ *node, _ func()) {
		i.powerOffNodes(i.nodes...)
		i.startNodes(i.nodes...)
	}},
	{"chown_and_copy", (*injector).restartOnCurrentCopy},
	{"rollback_without_witness", (*injector).rollBackWithoutObserver},
	{"declare_lost", (*injector).declareNodeLost},
	{"rolling_restart", (*injector).restartNodesInTurn},
}

var rebootFault = fault{"reboot", func(i *injector, n *node, hold func()) {
	i.powerOffNodes(n)
	hold()
	i.startNodes(n)
}}

// clearBootMemory makes the next start of a stopped node like one after a reboot.
func (c *cluster) clearBootMemory(n *node) {
	require.NoError(c.t, (&localcluster.Node{DataDirectory: n.DataDirectory}).PowerOff())
}

func (i *injector) powerOffNodes(nodes ...*node) {
	i.stopNodes(syscall.SIGKILL, nodes...)
	for _, n := range nodes {
		i.clearBootMemory(n)
	}
}

func (i *injector) runProgram(name string, arguments ...string) {
	output, err := exec.Command(name, arguments...).CombinedOutput()
	require.NoError(i.t, err, "%s %v: %s", name, arguments, output)
}

// waitForRecovery waits until every replica answers a read, which it does only once it is confirmed.
func (i *injector) waitForRecovery() {
	i.waitForReplication(i.nodes[0], "")
	waitUntil(i.t, "equal replicas", func() error { return i.runCommand("cluster", "check") })
}

// waitForService waits for a snapshot of all tenants, which needs the catalog and a current read of every shard.
func (i *injector) waitForService(condition string) {
	waitUntil(i.t, "service "+condition, func() error { return i.runCommand("snapshot", "create", "--ttl", "1s") })
}

// restartOnCurrentCopy requires that a node serves after `cp -a` and `chown -R` although a peer is down.
func (i *injector) restartOnCurrentCopy(n *node, _ func()) {
	peer, copyDirectory := i.listPeers(n)[0], n.DataDirectory+".copy"
	i.stopNodes(syscall.SIGKILL, n, peer)
	i.runProgram("cp", "-a", n.DataDirectory, copyDirectory)
	i.replaceDirectory(n.DataDirectory, copyDirectory)
	i.runProgram("chown", "-R", fmt.Sprint(os.Getuid(), ":", os.Getgid()), n.DataDirectory)
	i.startNodes(n)
	i.waitForService("after chown, with a peer down")
	i.startNodes(peer)
}

func (i *injector) replaceDirectory(directory, replacement string) {
	require.NoError(i.t, os.RemoveAll(directory))
	require.NoError(i.t, os.Rename(replacement, directory))
}

// rollBackWithoutObserver returns a node to a copy from the same run, while the only other node with its last writes is
// down. The node and the lagging third replica are then a majority that lacks acknowledged writes.
func (i *injector) rollBackWithoutObserver(n *node, hold func()) {
	peers, copyDirectory := i.listPeers(n), n.DataDirectory+".copy"
	lagging, observers := peers[:1], peers[1:]
	i.isolateNodes(lagging, func() {
		i.pauseNode(n, func() {
			// A file operation that began before SIGSTOP can still remove a file that cp has listed.
			waitUntil(i.t, "a copy of "+filepath.Base(n.DataDirectory), func() error {
				require.NoError(i.t, os.RemoveAll(copyDirectory))
				return exec.Command("cp", "-a", n.DataDirectory, copyDirectory).Run()
			})
		})
		time.Sleep(time.Second)
		hold()
		i.stopNodes(syscall.SIGKILL, append([]*node{n}, observers...)...)
	})
	i.replaceDirectory(n.DataDirectory, copyDirectory)
	if i.random.IntN(2) == 0 {
		i.clearBootMemory(n)
	}
	i.startNodes(append([]*node{n}, observers[1:]...)...)
	time.Sleep(2 * time.Second)
	hold()
	i.startNodes(observers[0])
	i.waitForRecovery()
}

// declareNodeLost requires service after a power loss once the missing node is declared lost. That node then returns.
func (i *injector) declareNodeLost(n *node, hold func()) {
	id := i.waitForReplication(n, "")
	i.powerOffNodes(i.nodes...)
	i.startNodes(i.listPeers(n)...)
	hold()
	waitUntil(i.t, "cluster declare-lost", func() error { return i.runCommand("cluster", "declare-lost", id) })
	i.waitForService("after declare-lost")
	i.startNodes(n)
	i.waitForReplication(n, id)
}

// restartNodesInTurn follows "Upgrade" in docs/operations.md, and requires that no write of a Go client fails.
func (i *injector) restartNodesInTurn(*node, func()) {
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(i.t.Context())
	defer cancel()
	group.Go(func() {
		for ; ctx.Err() == nil; sleepWithContext(ctx, 10*time.Millisecond) {
			put := operation{Kind: kindPut, Tenant: chooseElement(i.writer.random, stableTenants), Key: formatKey(1), Value: i.writer.makeValue()}
			result := i.writer.send(put, recoveryTimeout)
			// A flood may be in progress.
			assert.Contains(i.t, []string{codeOK, "overloaded"}, result.Code, "a write failed during a rolling restart: %v", result)
		}
	})
	for _, n := range i.nodes {
		i.stopNodes(syscall.SIGTERM, n)
		i.startNodes(n)
		i.waitForReplication(n, "")
	}
}
