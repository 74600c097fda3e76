package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/rpc/batchconn"
	"github.com/driftproof/driftproof/internal/wire"
)

// handoffWindow is how long a probe keeps writing after the handoff has been accepted.
const handoffWindow = 200 * time.Millisecond

// runHandoffs transfers the leadership of each shard in turn, in one cluster under load.
func (b *failoverBenchmark) runHandoffs(ctx context.Context, name string) error {
	target, err := b.startServers(ctx, storeDriftproof)
	if err != nil {
		return err
	}
	defer target.discard()
	pool := batchconn.NewPool(batchconn.Config{})
	defer pool.Close()
	// This router shares no cache with the probes, which learn of each handoff as any client does.
	shardRouter := router.New(router.Config{Caller: pool, Runtime: task.System{}, Seeds: target.endpoints})
	spec := b.spec
	spec.Duration += time.Duration(b.shardCount) * handoffWindow
	return b.runWithProbes(ctx, target, func(probes []*probe) error {
		var outages []float64
		var failureCount uint64
		result, err := b.runLoad(ctx, target, spec, func(ctx context.Context) error {
			for _, p := range probes {
				outage, err := measureHandoff(ctx, shardRouter, p)
				if err != nil {
					return err
				}
				outages, failureCount = append(outages, outage), failureCount+uint64(p.failureCount.Load())
			}
			return nil
		})
		if err != nil {
			return err
		}
		failureCount += result.countFailures()
		slices.Sort(outages)
		fmt.Printf("%s: outage of each shard %.1f ms; load %s\n", name, outages, result)
		printLatencies(name+"_outage", outages)
		fmt.Printf("%s_failed_requests=%d\n", name, failureCount)
		return nil
	})
}

// measureHandoff returns the outage in milliseconds. It fails unless the shard's term has risen.
func measureHandoff(ctx context.Context, shardRouter *router.Router, p *probe) (float64, error) {
	send := func(operation wire.Operation, successor uint64) (*wire.Route, error) {
		response := shardRouter.Do(ctx, &wire.Request{Operation: operation, TenantId: uint64(p.tenant.Info().ID), Key: probeKey, AddNodeId: successor})
		if response.Code != wire.Code_CODE_OK {
			return nil, fmt.Errorf("%s returned %s: %s", operation, response.Code, response.Message)
		}
		return response.Route, nil
	}
	before, err := send(wire.Operation_OPERATION_READ_TIMESTAMP, 0)
	if err != nil {
		return 0, err
	}
	replicas := before.Shard.Replicas
	leaderIndex := slices.IndexFunc(replicas, func(replica *wire.Replica) bool { return replica.NodeId == before.LeaderNodeId })
	outages, err := measureOutages(ctx, []*probe{p}, handoffWindow, func() error {
		_, err := send(wire.Operation_OPERATION_TRANSFER_LEADER, replicas[(leaderIndex+1)%len(replicas)].NodeId)
		return err
	})
	if err != nil {
		return 0, err
	}
	after, err := send(wire.Operation_OPERATION_READ_TIMESTAMP, 0)
	if err == nil && after.Term <= before.Term {
		err = fmt.Errorf("shard %d is still in term %d after the handoff", before.Shard.ShardId, after.Term)
	}
	return outages[0], err
}
