package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/testing/faults"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

const (
	catchUpCase = "catch-up"
	// A starved node shares each of its cores with spinnersPerCore busy processes.
	spinnersPerCore              = 4
	pauseDuration, pauseInterval = 200 * time.Millisecond, time.Second
	catchUpKiBPerSecond          = 12 << 10
)

// nodeFault is one fault on one node. It lasts at least until end, and the cluster is discarded afterwards.
type nodeFault struct {
	*slowNodeBenchmark
	target *servers
	// peer shares the catalog with victim, if that is the catalog's leader.
	victim, peer *localcluster.Node
	end          time.Time
}

type faultInjector = func(nodeFault, context.Context) error

// slowdowns can apply to one node or to all.
var slowdowns = map[string]faultInjector{
	"disk":   newSettingsInjector(faults.Settings{SyncDelayMS: new(int64(40))}),
	"delay":  newSettingsInjector(faults.Settings{SendDelayMS: new(int64(60))}),
	"loss":   newSettingsInjector(faults.Settings{LossPercent: new(int64(5))}),
	"cpu":    nodeFault.starveCPU,
	"pauses": nodeFault.pauseRepeatedly,
}

var otherSlowNodeCases = map[string]faultInjector{
	"none": newSettingsInjector(faults.Settings{}),
	"cut-link": func(f nodeFault, ctx context.Context) error {
		return f.checkServiceUnder(ctx, faults.Settings{BlockedPeers: &[]string{f.peer.Address}})
	},
	"refused": func(f nodeFault, ctx context.Context) error {
		return f.checkServiceUnder(ctx, faults.Settings{Inbound: new(faults.InboundRefused)})
	},
	"stalled-proxy": func(f nodeFault, ctx context.Context) error {
		return f.checkServiceUnder(ctx, faults.Settings{Inbound: new(faults.InboundStalled)})
	},
	catchUpCase: nodeFault.restartFarBehind,
}

// injectCase returns at end or later. A single victim is the catalog's leader, which also leads data shards.
func (b *slowNodeBenchmark) injectCase(ctx context.Context, name string, target *servers, end time.Time) error {
	members, err := target.cluster.FindReplicaNodes(ctx, keyspace.MakeKey(keyspace.CatalogTenant, nil))
	if err != nil {
		return err
	}
	victims := members[:1]
	name, isEverywhere := strings.CutPrefix(name, allNodesPrefix)
	if isEverywhere {
		victims = target.cluster.Nodes
	}
	inject, isSlowdown := slowdowns[name]
	if !isSlowdown {
		inject = otherSlowNodeCases[name]
	}
	err = runInParallel(ctx, len(victims), len(victims), func(ctx context.Context, index int) error {
		return inject(nodeFault{b, target, victims[index], members[1], end}, ctx)
	})
	if err != nil {
		return err
	}
	return sleep(ctx, time.Until(end))
}

func newSettingsInjector(settings faults.Settings) faultInjector {
	return func(f nodeFault, ctx context.Context) error { return f.victim.SetFaults(ctx, settings) }
}

func (f nodeFault) starveCPU(ctx context.Context) error {
	spinning, cancel := context.WithDeadline(ctx, f.end)
	defer cancel()
	coreList, count := f.cores.nodes[slices.Index(f.target.cluster.Nodes, f.victim)], spinnersPerCore*f.coresPerNode
	err := runInParallel(spinning, count, count, func(ctx context.Context, _ int) error {
		return newPinnedCommand(ctx, coreList, "sh", "-c", "while :; do :; done").Run()
	})
	if spinning.Err() != nil {
		return context.Cause(ctx)
	}
	return fmt.Errorf("a busy process ended early: %w", err)
}

func (f nodeFault) pauseRepeatedly(ctx context.Context) error {
	ctx, cancel := context.WithDeadline(ctx, f.end)
	defer cancel()
	return f.victim.PauseRepeatedly(ctx, pauseDuration, pauseInterval-pauseDuration)
}

// checkServiceUnder applies settings, and after reactionTime uses the HTTP API of the victim and of its peer.
func (f nodeFault) checkServiceUnder(ctx context.Context, settings faults.Settings) error {
	if err := errors.Join(f.victim.SetFaults(ctx, settings), sleep(ctx, reactionTime)); err != nil {
		return err
	}
	var milliseconds []float64
	failureCount := 0
	for index := 0; index == 0 || (time.Now().Before(f.end) && sleep(ctx, pauseInterval/10) == nil); index++ {
		start := time.Now()
		if err := []*localcluster.Node{f.victim, f.peer}[index%2].CheckTenantLifecycle(ctx); err != nil {
			fmt.Println("HTTP check failed:", err)
			failureCount++
		}
		milliseconds = append(milliseconds, toMilliseconds(time.Since(start)))
	}
	fmt.Printf("%d of %d tenant lifecycles over HTTP failed; median %.0f ms, worst %.0f ms\n",
		failureCount, len(milliseconds), computeMedian(milliseconds), slices.Max(milliseconds))
	return nil
}

// restartFarBehind stops the victim for a quarter of the fault's duration, and starts it behind a slow link.
// Once it is ready, the other nodes restart in turn.
func (f nodeFault) restartFarBehind(ctx context.Context) error {
	if err := errors.Join(f.victim.Stop(), sleep(ctx, f.spec.Duration/4), f.victim.Restart()); err != nil {
		return err
	}
	start := time.Now()
	ctx, cancel := context.WithDeadlineCause(ctx, f.end, fmt.Errorf("the restarts exceed --duration %s", f.spec.Duration))
	defer cancel()
	err := localcluster.PollUntilNil(ctx, func(ctx context.Context) error {
		return f.victim.SetFaults(ctx, faults.Settings{PeerReceiveKiBPerSecond: new(int64(catchUpKiBPerSecond))})
	})
	if err := errors.Join(err, f.target.cluster.WaitUntilServing(ctx)); err != nil {
		return err
	}
	fmt.Printf("catch_up_ready_seconds=%.1f\n", time.Since(start).Seconds())
	others := slices.DeleteFunc(slices.Clone(f.target.cluster.Nodes), func(node *localcluster.Node) bool {
		return node == f.victim || node == f.peer
	})
	return restartInTurn(ctx, f.target, slices.Insert(others, 0, f.peer))
}
