// Package blackbox checks Driftproof's promises through its public surface only. It shares no code with the product's
// own recorder and checker. README.md lists the promises.
package blackbox

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	goclient "github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
)

const retention = 4 * time.Second

var (
	durationFlag = flag.Duration("duration", 0, "repeat rounds of longer faults for at least this long; 0 runs one short round")
	seedFlag     = flag.Uint64("seed", 1, "seed of the fault schedule and the clients; 0 chooses a random one")
	faultsFlag   = flag.String("faults", "", "regular expression that selects faults by name")
	nodesFlag    = flag.Int("nodes", 3, "number of nodes")
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestPromises(t *testing.T) {
	clustertest.SkipIfShort(t)
	if *seedFlag == 0 {
		*seedFlag = rand.Uint64()
		t.Cleanup(func() { *seedFlag = 0 }) // so that each run of -count has its own
	}
	t.Logf("seed %d", *seedFlag)
	directory, err := os.MkdirTemp("", "driftproof-blackbox-")
	require.NoError(t, err)
	r := &recorder{record: record{Origin: time.Now(), Retention: retention}}
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("seed %d: the record, logs and data are in %s", *seedFlag, directory)
			require.NoError(t, r.record.writeFile(filepath.Join(directory, "record.jsonl")))
		} else {
			require.NoError(t, os.RemoveAll(directory))
		}
	})
	// The subtest stops the cluster before the check, and a run that hangs still has its record checked.
	t.Run("record", func(t *testing.T) {
		c := startCluster(t, directory, *nodesFlag, retention)
		r.record.Origin = time.Now()
		recordRun(t, c, r)
	})

	reportCoverage(t, r)
	verdict := checkRecord(&r.record)
	t.Logf("under exact snapshots: %v", verdict.indexCollection().countHeldShardChanges())
	for _, p := range allPromises {
		violations := verdict.violations[p]
		t.Logf("%-18s %8d checked, %d violated", p, verdict.evidence[p], len(violations))
		if verdict.evidence[p] == 0 {
			t.Errorf("%s: the record has no evidence", p)
		}
		if len(violations) > 0 {
			require.NoError(t, os.WriteFile(filepath.Join(directory, string(p)+".txt"), []byte(strings.Join(violations, "\n")), 0o600))
		}
		for _, violation := range violations[:min(3, len(violations))] {
			t.Errorf("%s: %s", p, violation)
		}
	}
	if *durationFlag == 0 {
		t.Run("corruption", func(t *testing.T) { checkCorruptions(t, verdict) })
	}
}

// reportCoverage logs what the run contained, and fails if it lacked a split or, in a long run, a merge.
func reportCoverage(t *testing.T, r *recorder) {
	faults, codes, answers := map[string]int{}, map[string]int{}, map[string]int{}
	var snapshotStarts []time.Duration // of the unexpired short snapshots
	peakSnapshotCount := 0
	for _, o := range r.record.Operations {
		if o.Kind == kindFault {
			faults[o.Key]++
			continue
		}
		if codes[o.Code]++; o.isAnswered() {
			answers[string(o.Kind)]++
			answers[string(cmp.Or(o.Protocol, "other"))]++
		}
		if o.Code == "overloaded" && o.Tenant != limitedTenant {
			codes["overloaded_without_limit"]++
		}
		if o.Code == codeOK && o.TTL == retention {
			for snapshotStarts = append(snapshotStarts, o.Start); len(snapshotStarts) > 0 && snapshotStarts[0]+retention < o.End; {
				snapshotStarts = snapshotStarts[1:]
			}
			peakSnapshotCount = max(peakSnapshotCount, len(snapshotStarts))
		}
	}
	t.Logf("%d operations in %s, at most %d snapshots at once\nfaults: %v\ncodes: %v\nanswers: %v",
		len(r.record.Operations), r.readClock().Round(time.Second), peakSnapshotCount, faults, codes, answers)
	if faults[eventSplit] == 0 || (*durationFlag > 0 && faults[eventMerge] == 0) {
		t.Errorf("%d splits and %d merges succeeded", faults[eventSplit], faults[eventMerge])
	}
}

// clientPool makes clients and runs them until it is stopped.
type clientPool struct {
	template    client
	goClients   []*goclient.Client
	clientCount int
	ctx         context.Context
	cancel      context.CancelFunc
	group       sync.WaitGroup
}

func newClientPool(c *cluster, r *recorder) *clientPool {
	p := &clientPool{template: client{recorder: r, targetTenants: allTenants, stubs: c.connectStubs()}, goClients: []*goclient.Client{c.connectGoClient(), c.connectGoClient(), c.connectGoClient()}}
	p.template.isLargeBurst = new(atomic.Bool)
	for _, n := range c.nodes {
		p.template.addresses = append(p.template.addresses, n.HTTPAddress)
	}
	p.ctx, p.cancel = context.WithCancel(c.t.Context())
	return p
}

func (p *clientPool) makeClient(selected protocol) *client {
	p.clientCount++
	c := p.template
	c.index, c.protocol, c.hasSession = p.clientCount, selected, p.clientCount%2 == 0 || selected == protocolGo
	c.node, c.goClient = c.index%len(c.addresses), p.goClients[c.index%len(p.goClients)]
	c.random, c.tenantIDs, c.creationTimestamps = rand.New(rand.NewPCG(*seedFlag, uint64(c.index))), map[string]uint64{}, map[uint64]uint64{}
	return &c
}

func (p *clientPool) startClients(count int, selected protocol, runStep func(*client, context.Context)) {
	for range count {
		user := p.makeClient(selected)
		p.group.Go(func() {
			for p.ctx.Err() == nil {
				runStep(user, p.ctx)
				time.Sleep(2 * time.Millisecond)
			}
		})
	}
}

func (p *clientPool) stopClients() {
	p.cancel()
	p.group.Wait()
}

func (p *clientPool) startTraffic(c *cluster, backups *backupSeries) {
	p.startClients(14, protocolHTTP, (*client).runMixedStep)
	p.startClients(4, protocolGRPC, (*client).runMixedStep)
	p.startClients(12, protocolGo, (*client).runMixedStep)
	p.startClients(2, protocolGo, (*client).runBatchStep)
	p.startClients(3, protocolHTTP, (*client).runFutureStep)
	p.startClients(8, protocolHTTP, (*client).runLateRetryStep)
	for _, selected := range []protocol{protocolHTTP, protocolGo} {
		p.startClients(1, selected, func(user *client, _ context.Context) { user.insertKey(insertTenant) })
		p.startClients(1, selected, func(user *client, _ context.Context) { user.insertKey(limitedTenant) })
		p.startClients(1, selected, (*client).runSnapshotStep)
		p.startClients(1, selected, (*client).runWatermarkStep)
		p.startClients(1, selected, (*client).runReinsertStep)
	}
	p.startClients(1, protocolGo, (*client).runQueueStep)
	p.startClients(6, protocolHTTP, (*client).runHoldStep)
	p.startClients(2, protocolGo, (*client).runColdStep)
	p.startClients(1, protocolGo, (*client).observeShards)
	p.startClients(1, protocolGo, func(user *client, ctx context.Context) { user.runCopyStep(ctx, c) })
	p.startClients(1, protocolGo, func(user *client, ctx context.Context) { backups.runStep(ctx, user) })
	p.startClients(1, protocolHTTP, func(user *client, ctx context.Context) {
		user.locateKeys(ctx)
		sleepWithContext(ctx, 500*time.Millisecond)
	})
	for _, name := range recreatedTenants {
		p.startClients(1, protocolHTTP, func(user *client, ctx context.Context) { user.recreateTenant(ctx, name) })
	}
	floodWriters, floodClient := make([]*client, 128), c.connectGoClient()
	for index := range floodWriters {
		floodWriters[index] = p.makeClient(protocolGo)
		floodWriters[index].goClient = floodClient
	}
	p.startClients(1, protocolGo, func(user *client, ctx context.Context) { user.floodTenant(ctx, floodWriters) })
	p.startClients(2, protocolGRPC, (*client).runLeaseStep)
	p.startClients(1, protocolGo, func(user *client, ctx context.Context) { user.runExportAllStep(ctx, c) })
	for _, selected := range []protocol{protocolHTTP, protocolGRPC, protocolGo} {
		p.startClients(1, selected, (*client).runAtomicStep)
		p.startClients(1, selected, (*client).runLargeWriteStep)
		p.startClients(1, selected, (*client).runLargeReadStep)
		p.startClients(1, selected, func(user *client, ctx context.Context) {
			user.runExactStep(ctx, c, chooseElement(user.random, exactTenants))
		})
	}
	for _, name := range []string{coldTenant, groupTenant, largeTenant} {
		p.startClients(1, protocolGo, func(user *client, ctx context.Context) { user.runExactStep(ctx, c, name) })
	}
	p.startClients(2, protocolGo, (*client).runGroupStep)
	p.startClients(1, protocolHTTP, (*client).observeExactSnapshots)
	p.startClients(1, protocolHTTP, (*client).observeCleaners)
}

func recordRun(t *testing.T, c *cluster, r *recorder) {
	pool := newClientPool(c, r)
	defer pool.stopClients()
	administrator := pool.makeClient(protocolHTTP)
	require.NoError(t, c.runCommand("tenant", "create", groupTenant, "--group-delimiter", groupDelimiter, "--group-depth", "1"))
	writeInitialData(t, administrator)
	require.NoError(t, c.runCommand("tenant", "set-limit", limitedTenant, strconv.Itoa(limitedRate)))
	backups := &backupSeries{source: c, directory: filepath.Join(c.directory, "backups")}
	pool.startTraffic(c, backups)

	faults := &injector{
		cluster: c, recorder: r, random: rand.New(rand.NewPCG(*seedFlag, 0)), isLongRun: *durationFlag > 0,
		writer: pool.makeClient(protocolGo), selection: regexp.MustCompile(*faultsFlag),
	}
	for range burstWriterCount {
		faults.burstWriters = append(faults.burstWriters, pool.makeClient(protocolGo))
	}
	for faults.runRound(); r.readClock() < *durationFlag; {
		faults.runRound()
	}
	waitUntil(t, "a split between key groups", r.newSearch((*operation).isGroupSplit))
	pool.stopClients()
	c.stopNodes(syscall.SIGKILL, c.nodes...)
	c.startNodes(c.nodes...)
	c.waitForReplication(c.nodes[0], "")
	readFinalData(t, administrator)
	waitUntil(t, "equal replicas", func() error { return c.runCommand("cluster", "check") })
	backups.restoreSelected(t, r)
}

func writeInitialData(t *testing.T, c *client) {
	ctx, cancel := context.WithTimeout(t.Context(), recoveryTimeout)
	defer cancel()
	for _, name := range append(slices.Clone(stableTenants), insertTenant) {
		require.NotNil(t, c.ensureTenant(ctx, name), "cannot create tenant %s", name)
		for index := range keyCount {
			value := c.makeValue()
			put := operation{Kind: kindPut, Tenant: name, Key: formatKey(index), Value: value, IdempotencyKey: value}
			require.NotNil(t, c.sendUntil(ctx, put, codeOK), "cannot write %v", &put)
		}
	}
	names := []string{queueTenant, limitedTenant, coldTenant, groupTenant, largeTenant}
	for index := range holdTenantCount {
		names = append(names, formatHoldTenant(index))
	}
	for _, name := range names {
		require.NotNil(t, c.ensureTenant(ctx, name), "cannot create tenant %s", name)
	}
}

func readFinalData(t *testing.T, c *client) {
	ctx, cancel := context.WithTimeout(t.Context(), recoveryTimeout)
	defer cancel()
	for _, name := range append(slices.Clone(allTenants), insertTenant, queueTenant, limitedTenant, coldTenant, groupTenant, largeTenant) {
		// A deletion that was in progress when the clients stopped may finish at any time.
		var tenant *operation
		waitUntil(t, "a complete scan of "+name, func() error {
			c.send(operation{Kind: kindCreateTenant, Tenant: name}, time.Second)
			scan := operation{Kind: kindScan, Tenant: name, Limit: 10_000, IsFinal: true}
			if tenant = c.send(operation{Kind: kindGetTenant, Tenant: name}, time.Second); tenant.Code != codeOK || !c.sendPages(scan, 1000, 5*time.Second) {
				return errors.New("the tenant or a page is unavailable")
			}
			return nil
		})
		put := operation{Kind: kindPut, Tenant: name, TenantID: tenant.ID, Key: "final", Value: c.makeValue()}
		put.IdempotencyKey = put.Value
		require.NotNil(t, c.sendUntil(ctx, put, codeOK, "tenant_not_found"), "tenant %s accepts no write after the faults", name)
	}
}
