package sim

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/wire"
)

// The bounds include the failover at the fault's start.
const (
	// commitBound includes the client's repeats.
	commitBound = 10 * time.Second
	// expiryBound starts at the end of the TTL.
	expiryBound = 10 * time.Second
	// watchBound starts when a write is acknowledged.
	watchBound = 10 * time.Second
	// repairBound starts at the end of the repair delay.
	repairBound = 30 * time.Second
	// probeDuration is how long after the fault's start new checks start. The load and the fault last until those have ended.
	probeDuration = 15 * time.Second
)

// lastingFault is a fault of one node that the cluster must tolerate indefinitely. Only Heal ends it.
type lastingFault struct {
	name string
	// needsRepair is set if the node's replicas must move.
	needsRepair bool
	inject      func(*Cluster, *Node)
}

var allLastingFaults = []lastingFault{
	{"kill", true, func(_ *Cluster, node *Node) { node.Kill() }},
	{"pause", true, func(_ *Cluster, node *Node) { node.Pause() }},
	{"partition", true, func(c *Cluster, node *Node) { c.Partition(node) }},
	{"outbound cut", true, makeLinkFault(func(out, _ *Link) { out.IsCut = true })},
	{"inbound cut", false, makeLinkFault(func(_, in *Link) { in.IsCut = true })},
	{"slow links", false, makeLinkFault(func(out, in *Link) { out.Delay, in.Delay = 100*time.Millisecond, 100*time.Millisecond })},
	{"cut of one pair", false, func(c *Cluster, node *Node) {
		cutBothDirections(c, node, drawElement(c.random, listOthers(c, node)...))
	}},
	{"no incoming calls", false, func(_ *Cluster, node *Node) { node.DropsCalls = true }},
	{"disk stall", true, func(_ *Cluster, node *Node) { node.StallDisk(time.Hour) }},
	{"slow disk", false, func(_ *Cluster, node *Node) { node.SyncDelay = 200 * time.Millisecond }},
	{"full disk", false, func(_ *Cluster, node *Node) { node.SetDiskFull(true) }},
	{"clock beyond the bound", false, func(c *Cluster, node *Node) { node.SetClockOffset(drawElement(c.random, -time.Minute, time.Minute)) }},
	{"wiped disk", true, func(_ *Cluster, node *Node) {
		node.WipeDisk()
		node.Start()
	}},
}

func makeLinkFault(degrade func(out, in *Link)) func(*Cluster, *Node) {
	return func(c *Cluster, node *Node) { c.visitCrossingLinks([]*Node{node}, degrade) }
}

// Writes commit, keys expire, a watch advances and a repair ends within their bounds, while the load and a fault continue.
func TestProgressSeeds(t *testing.T) {
	t.Parallel()
	totals := runSeeds(t, runProgressSeed, listSeeds(*firstSeed, getSeedCount(2*uint64(len(allLastingFaults)), 1)))
	if *seedCount == 0 && !isQuickRun() {
		for _, name := range []string{"write", "transaction", "expiry", "wait for the watch", "repair"} {
			require.Positive(t, totals["progress: "+name], name)
		}
	}
}

func runProgressSeed(seed uint64, trace io.Writer) Result {
	config, fault := drawConfig(rand.New(rand.NewPCG(seed, 12))), allLastingFaults[seed%uint64(len(allLastingFaults))]
	// Higher values would be a second fault, on all nodes.
	config.LossRate, config.ReorderRate, config.CallLossRate = min(config.LossRate, 0.002), min(config.ReorderRate, 0.002), min(config.CallLossRate, 0.002)
	config.EngineLatency, config.CommonClockError = min(config.EngineLatency, 300*time.Millisecond), 0
	config.RepairDelay, config.RemembersSilence = min(config.RepairDelay, 4*time.Second), true
	return runSwarm(config, seed, trace, func(s *swarm) {
		s.groupedTenant = createSplitTenant(s.NewClient())
		s.WaitUntilSettled()
		s.requiredOperations = slices.Repeat([]action[*worker]{{run: (*worker).contendWithTransactions}, {run: (*worker).contendForGroup}}, 15)
		s.end = s.now + time.Hour
		load := s.startWorkers()
		defer load.Wait()
		defer func() { s.end = s.now }()
		p := &progressProbes{swarm: s, fault: fault, watch: s.NewClient().NewWatch(s.groupedTenant, kvclient.WatchQuery{})}
		stopWatch := p.watch.Start()
		s.Sleep(s.drawDuration(time.Second, 2*time.Second))
		p.run()
		if err := stopWatch(); err != nil {
			s.Errorf("the watch has ended during the fault %q: %v", fault.name, err)
		}
	})
}

// progressProbes checks the bounds on swarm.groupedTenant.
type progressProbes struct {
	*swarm
	fault lastingFault
	watch *Watch
}

func (p *progressProbes) run() {
	node, end, probes := p.drawNode(), p.now+probeDuration, task.NewGroup(&p.driver)
	id := node.id
	p.Logf("fault: %s on %s", p.fault.name, node)
	p.fault.inject(p.Cluster, node)
	for _, check := range []func(*Client){p.checkTransaction, p.checkExpiry, p.checkWatch} {
		probes.Go(func() {
			for client := p.NewClient(); p.now < end && len(p.errors) == 0; p.Sleep(p.drawDuration(time.Millisecond, time.Second)) {
				check(client)
			}
		})
	}
	if p.fault.needsRepair && !p.isRepairComplete(node, id) {
		p.checkBound("repair", p.config.RepairDelay+repairBound, func() bool { return p.isRepairComplete(node, id) })
	}
	probes.Wait()
}

// checkBound fails the run unless a call of attempt has returned true within bound.
func (p *progressProbes) checkBound(name string, bound time.Duration, attempt func() bool) (isMet bool) {
	startedAt := p.now
	if isMet = isTrueWithin(p.Cluster, bound, attempt) && p.now-startedAt <= bound; !isMet {
		p.Errorf("the %s has not ended within %s during the fault %q\n%s", name, bound, p.fault.name, p.describeReplicas())
	}
	p.counts["progress: "+name]++
	p.counts[fmt.Sprintf("progress: %s within %2d s", name, (p.now-startedAt)/time.Second+1)]++
	return isMet
}

// commitWrite returns nil if no write of a random kind has committed within commitBound.
func (p *progressProbes) commitWrite(client *Client, write Write) (key string, result *history.Record) {
	kind := drawElement(p.random, allWriteKinds...)
	if !p.checkBound("write", commitBound, func() bool {
		key, result = kind.writeNewKey(client, p.groupedTenant, write)
		return result.IsServed()
	}) {
		return "", nil
	}
	return key, result
}

// checkTransaction writes a key that the load contends for in each of the three groups.
func (p *progressProbes) checkTransaction(client *Client) {
	p.checkBound("transaction", commitBound, func() bool {
		var transaction kvclient.Transaction
		for _, group := range []string{lowGroup, middleGroup, highGroup} {
			transaction.Items = append(transaction.Items, client.makePutItem(group+drawElement(p.random, groupSuffixes...), Write{}))
		}
		return client.Transact(p.groupedTenant, transaction, 0).IsServed()
	})
}

// checkExpiry keeps the key locked by overlapping transactions that require its version.
func (p *progressProbes) checkExpiry(client *Client) {
	const ttl, lockerCount = time.Second, 2
	key, put := p.commitWrite(client, Write{TTL: ttl})
	if put == nil {
		return
	}
	isEnded, lockers := false, task.NewGroup(&p.driver)
	for index := range lockerCount {
		locker := client.clone()
		lockers.Go(func() {
			check := kvclient.TransactionItem{AtomicItem: kvclient.AtomicItem{IsCheck: true, Write: kvclient.Write{Key: []byte(key), IfMatch: kvclient.Explicit(put.Timestamp)}}}
			for ; !isEnded; p.Sleep(20 * time.Millisecond) {
				items := []kvclient.TransactionItem{check, locker.makePutItem(fmt.Sprint(lowGroup, "locker-", index), Write{})}
				locker.Transact(p.groupedTenant, kvclient.Transaction{Items: items}, 0)
			}
		})
	}
	p.Sleep(ttl)
	p.checkBound("expiry", expiryBound, func() bool { return client.Get(p.groupedTenant, key, Read{}).Code == wire.Code_CODE_KEY_NOT_FOUND })
	isEnded = true
	lockers.Wait()
}

// checkWatch waits for the resolved timestamp. The checker requires the events up to it.
func (p *progressProbes) checkWatch(client *Client) {
	if _, put := p.commitWrite(client, Write{}); put != nil {
		p.checkBound("wait for the watch", watchBound, func() bool { return p.watch.GetResolved() >= put.Timestamp })
	}
}

// isRepairComplete reports whether every key has a serving shard with enough voters.
// A shard may list id, which failed had, only if the zone of that node has no other to take the replica.
func (c *Cluster) isRepairComplete(failed *Node, id keyspace.NodeID) bool {
	position := keyspace.FullSpan().Start
	for _, route := range c.ListRoutes() {
		shard := route.Shard
		isTarget := func(node *Node) bool {
			return c.config.getZone(node.index) == c.config.getZone(failed.index) && (node.lostID == id || shard.FindByNode(node.id) == nil)
		}
		needsMove := shard.FindByNode(id) != nil && slices.ContainsFunc(c.Nodes, isTarget)
		if bytes.Equal(shard.StartKey, position) && !needsMove && len(listLastingVoters(shard)) >= tolerantCount {
			position = shard.EndKey
		}
	}
	return len(position) == 0
}
