// Package blackbox checks Driftproof's promises through its public surface only. It shares no code with the product's
// own recorder and checker. README.md lists the promises.
package blackbox

import (
	"context"
	"errors"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/localcluster/clustertest"
)

const retention = 4 * time.Second

var (
	durationFlag = flag.Duration("duration", 0, "repeat rounds of longer faults for at least this long; 0 runs one short round")
	seedFlag     = flag.Uint64("seed", 1, "seed of the fault schedule and the clients")
	nodesFlag    = flag.Int("nodes", 3, "number of nodes")
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestPromises(t *testing.T) {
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

	counts := map[string]int{}
	for _, o := range r.record.Operations {
		if o.Kind == kindFault {
			counts["fault:"+o.Key]++
		} else {
			counts[o.Code]++
		}
	}
	t.Logf("%d operations in %s: %v", len(r.record.Operations), r.readClock().Round(time.Second), counts)
	if counts["fault:split"] == 0 {
		t.Error("no split succeeded")
	}
	verdict := checkRecord(&r.record)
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

func recordRun(t *testing.T, c *cluster, r *recorder) {
	var addresses []string
	for _, n := range c.nodes {
		addresses = append(addresses, n.HTTPAddress)
	}
	clientCount := 0
	makeClient := func() *client {
		clientCount++
		return &client{
			index: clientCount, recorder: r, addresses: addresses, hasSession: clientCount%2 == 0, node: clientCount % len(addresses),
			random: rand.New(rand.NewPCG(*seedFlag, uint64(clientCount))), tenantIDs: map[string]uint64{},
		}
	}
	administrator := makeClient()
	writeInitialData(t, administrator)

	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	stopClients := func() { cancel(); group.Wait() }
	defer stopClients()
	startClients := func(count int, runStep func(*client, context.Context)) {
		for range count {
			user := makeClient()
			group.Go(func() {
				for ctx.Err() == nil {
					runStep(user, ctx)
					time.Sleep(2 * time.Millisecond)
				}
			})
		}
	}
	startClients(24, (*client).runMixedStep)
	startClients(3, (*client).runFutureStep)
	startClients(2, (*client).runInsertStep)
	startClients(8, (*client).runLateRetryStep)
	startClients(2, (*client).runSnapshotStep)
	startClients(2, (*client).runWatermarkStep)
	startClients(1, func(user *client, ctx context.Context) {
		user.locateKeys(ctx)
		sleepWithContext(ctx, 500*time.Millisecond)
	})
	for _, name := range recreatedTenants {
		startClients(1, func(user *client, ctx context.Context) { user.recreateTenant(ctx, name) })
	}

	faults := &injector{cluster: c, recorder: r, random: rand.New(rand.NewPCG(*seedFlag, 0)), isLongRun: *durationFlag > 0}
	for faults.runRound(); r.readClock() < *durationFlag; {
		faults.runRound()
	}
	stopClients()
	c.stopNodes(syscall.SIGKILL, c.nodes...)
	c.startNodes(c.nodes...)
	c.waitForReplication(c.nodes[0], "")
	readFinalData(t, administrator)
	waitUntil(t, "equal replicas", func() error { return c.runCommand("cluster", "check") })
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
}

func readFinalData(t *testing.T, c *client) {
	ctx, cancel := context.WithTimeout(t.Context(), recoveryTimeout)
	defer cancel()
	for _, name := range append(slices.Clone(allTenants), insertTenant) {
		// A deletion that was in progress when the clients stopped may finish at any time.
		waitUntil(t, "a complete scan of "+name, func() error {
			c.send(operation{Kind: kindCreateTenant, Tenant: name}, time.Second)
			scan := operation{Kind: kindScan, Tenant: name, Limit: 10_000, IsFinal: true}
			if c.send(operation{Kind: kindGetTenant, Tenant: name}, time.Second).Code != codeOK || !c.sendPages(scan, 1000, 5*time.Second) {
				return errors.New("the tenant or a page is unavailable")
			}
			return nil
		})
		put := operation{Kind: kindPut, Tenant: name, Key: "final", Value: c.makeValue()}
		put.IdempotencyKey = put.Value
		require.NotNil(t, c.sendUntil(ctx, put, codeOK, "tenant_not_found"), "tenant %s accepts no write after the faults", name)
	}
}
