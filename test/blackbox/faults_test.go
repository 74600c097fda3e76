package blackbox

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"
)

// injector applies faults in an order that the seed determines.
type injector struct {
	*cluster
	recorder     *recorder
	random       *rand.Rand
	writer       *client        // for faults that require successful writes
	selection    *regexp.Regexp // of the names of the faults to inject
	burstWriters []*client
	isLongRun    bool
	splits       sync.WaitGroup
}

type fault struct {
	name string
	// inject applies the fault to a node, calls hold while it is active, and ends it.
	inject func(i *injector, n *node, hold func())
}

// overlappingFaults leave every disk intact and every clock within the bound, so any two may overlap.
var overlappingFaults = []fault{
	{"kill", func(i *injector, n *node, hold func()) {
		i.stopNodes([]syscall.Signal{syscall.SIGKILL, syscall.SIGKILL, syscall.SIGTERM}[i.random.IntN(3)], n)
		hold()
		i.startNodes(n)
	}},
	{"pause", (*injector).pauseNode},
	{"partition", func(i *injector, n *node, hold func()) {
		var peers []string
		for _, peer := range i.listPeers(n) {
			peers = append(peers, peer.Address)
		}
		if i.random.IntN(3) == 0 {
			peers = peers[:1]
		}
		i.setFault(n, "blocked_peers", peers)
		hold()
		i.setFault(n, "blocked_peers", []string{})
	}},
	{"stall", func(i *injector, n *node, hold func()) {
		i.setFault(n, "disk_stall_ms", 60_000)
		hold()
		i.setFault(n, "disk_stall_ms", 0)
	}},
	{"delay", func(i *injector, n *node, hold func()) {
		i.setFault(n, "peer_delay_ms", 10+i.random.IntN(150))
		hold()
		i.setFault(n, "peer_delay_ms", 0)
	}},
}

var restartFault = fault{"restart_all", func(i *injector, _ *node, _ func()) {
	i.stopNodes(syscall.SIGKILL, i.nodes...)
	i.startNodes(i.nodes...)
}}

var exclusiveFaults = []fault{
	{"skew_beyond_bound", func(i *injector, n *node, hold func()) { i.skewClocks([]*node{n}, hold) }},
	restartFault,
	{"wipe", func(i *injector, n *node, _ func()) {
		id := i.waitForReplication(n, "")
		i.stopNodes(syscall.SIGKILL, n)
		require.NoError(i.t, os.RemoveAll(n.DataDirectory))
		i.startNodes(n)
		i.waitForReplication(n, id)
	}},
	{"rollback", (*injector).rollBackNode},
}

// listPeers returns the other nodes in random order.
func (i *injector) listPeers(n *node) (peers []*node) {
	for _, index := range i.random.Perm(len(i.nodes)) {
		if i.nodes[index] != n {
			peers = append(peers, i.nodes[index])
		}
	}
	return peers
}

// rollBackNode copies a data directory, lets the node run on, and restores the copy.
func (i *injector) rollBackNode(n *node, hold func()) {
	copyDirectory := n.DataDirectory + ".copy"
	i.stopNodes(syscall.SIGKILL, n)
	require.NoError(i.t, os.CopyFS(copyDirectory, os.DirFS(n.DataDirectory)))
	i.startNodes(n)
	id := i.waitForReplication(n, "")
	hold()
	waitUntil(i.t, "the restarted node to replicate", func() error { return i.runCommand("cluster", "check") })
	i.stopNodes(syscall.SIGKILL, n)
	i.replaceDirectory(n.DataDirectory, copyDirectory)
	i.startNodes(n)
	i.waitForReplication(n, id)
}

func (i *injector) sleepBetween(minimum, maximum time.Duration) {
	time.Sleep(minimum + time.Duration(i.random.Int64N(int64(maximum-minimum))))
}

func (i *injector) holdFault() {
	if i.isLongRun && i.random.IntN(4) == 0 {
		i.sleepBetween(2*time.Second, 7*time.Second) // may outlast the retention period
	}
	i.sleepBetween(600*time.Millisecond, 2*time.Second)
}

func (i *injector) injectFault(f fault, n *node, hold func()) {
	o := &operation{Kind: kindFault, Key: f.name, Message: filepath.Base(n.DataDirectory), Start: i.recorder.readClock(), Code: codeOK}
	defer func() {
		o.End = i.recorder.readClock()
		i.recorder.appendOperation(o)
	}()
	f.inject(i, n, hold)
}

// splitShard starts a split in the background, so that it races with the next fault. It may fail.
func (i *injector) splitShard() {
	tenant, key := chooseElement(i.random, allTenants), chooseElement(i.random, splitKeys)
	if i.random.IntN(4) == 0 {
		tenant, key = queueTenant, formatQueueKey(i.random.IntN(queueKeyCount))
	}
	delay := time.Duration(i.random.IntN(900)) * time.Millisecond
	i.splits.Go(func() {
		time.Sleep(delay)
		o := &operation{Kind: kindFault, Key: "split_request", Message: tenant + "/" + key, Start: i.recorder.readClock(), Code: codeOK}
		if err := i.runCommand("cluster", "split", "--tenant", tenant, key); err != nil {
			o.Key, o.Message = "split_failed", err.Error()
		}
		o.End = i.recorder.readClock()
		i.recorder.appendOperation(o)
	})
}

// countMergeRequests counts the merges that the nodes' logs show as begun.
func (i *injector) countMergeRequests() (count int) {
	paths, err := filepath.Glob(filepath.Join(i.directory, "node-*.log"))
	require.NoError(i.t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(i.t, err)
		count += bytes.Count(content, []byte("OPERATION_MERGE"))
	}
	return count
}

// interruptMerge waits for a merge, which needs several seconds without a fault, and injects a fault as it begins.
// Delayed messages lengthen the merge.
func (i *injector) interruptMerge() {
	i.setFaults(i.nodes, "peer_send_delay_ms", 10)
	defer i.setFaults(i.nodes, "peer_send_delay_ms", 0)
	formerCount := i.countMergeRequests()
	waitUntil(i.t, "a merge", func() error {
		if i.countMergeRequests() == formerCount {
			return errors.New("no log shows a new OPERATION_MERGE")
		}
		return nil
	})
	i.sleepBetween(0, 150*time.Millisecond)
	i.injectAnyFault("_in_merge")
}

func (i *injector) injectAnyFault(nameSuffix string) {
	f := chooseElement(i.random, append([]fault{restartFault}, overlappingFaults...))
	f.name += nameSuffix
	i.injectFault(f, chooseElement(i.random, i.nodes), i.holdFault)
}

// runRound interrupts merges and the cleaner, and injects every fault once, each under new clock offsets of -300, 0 or 300 ms.
func (i *injector) runRound() {
	defer i.splits.Wait()
	i.interruptMerge()
	if i.isLongRun {
		i.interruptMerge()
	}
	i.interruptCleaning()
	i.readLargeKeys()
	i.injectEach(overlappingFaults, exclusiveFaults, func() {})
	i.injectEach(append([]fault{rebootFault}, leaseFaults...), slices.Concat(clockFaults, restartFaults), i.waitForRecovery)
}

// injectEach injects the selected faults in random order. It calls prepare before each exclusive one.
func (i *injector) injectEach(overlapping, exclusive []fault, prepare func()) {
	faults := slices.Concat(overlapping, exclusive)
	for _, index := range i.random.Perm(len(faults)) {
		if !i.selection.MatchString(faults[index].name) {
			continue
		}
		if index >= len(overlapping) {
			prepare()
		}
		for _, n := range i.nodes {
			i.setFault(n, "clock_offset_ms", 300*(i.random.IntN(3)-1))
		}
		i.splitShard()
		i.sleepBetween(300*time.Millisecond, 900*time.Millisecond)
		n, hold := i.nodes[i.random.IntN(len(i.nodes))], i.holdFault
		mayOverlap := index < len(overlapping) || faults[index].name == "skew_beyond_bound"
		if mayOverlap && i.random.IntN(3) == 0 {
			hold = func() {
				i.sleepBetween(0, 700*time.Millisecond)
				i.injectFault(overlappingFaults[i.random.IntN(len(overlappingFaults))], i.listPeers(n)[0], i.holdFault)
			}
		}
		i.injectFault(faults[index], n, hold)
	}
}
