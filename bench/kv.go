package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/spf13/cobra"

	"github.com/driftproof/driftproof/internal/workload"
)

const (
	// Later rounds probe only around the best concurrency of the round before.
	firstRoundProbeCount, firstRoundStep = 5, 2
	laterRoundProbeCount, laterRoundStep = 2, 1.25
	// extraProbeCount more probes are allowed while none has met the limit.
	extraProbeCount = 2
)

// newKVSpec returns the standard kv workload.
func newKVSpec() loadSpec {
	config := workload.DefaultKVConfig()
	return loadSpec{
		Duration: 10 * time.Second, Warmup: 2 * time.Second, KeyCount: config.KeyCount, TenantCount: workload.DefaultKVTenantCount,
		ValueBytes: config.ValueBytes, WriteFraction: config.WriteFraction,
	}
}

func addLoadFlags(command *cobra.Command, spec *loadSpec) {
	flags := command.Flags()
	flags.DurationVar(&spec.Duration, "duration", spec.Duration, "measured time of a run")
	flags.DurationVar(&spec.Warmup, "warmup", spec.Warmup, "unmeasured time before it")
	flags.IntVar(&spec.KeyCount, "keys", spec.KeyCount, "number of keys")
	flags.IntVar(&spec.TenantCount, "tenants", spec.TenantCount, "number of tenants")
	flags.IntVar(&spec.ValueBytes, "value-bytes", spec.ValueBytes, "mean value size")
}

type kvBenchmark struct {
	*rig
	// spec.Concurrency is 0 for a sweep.
	spec             loadSpec
	roundCount       int
	isOnlyDriftproof bool
}

// contender is one store's state across the rounds.
type contender struct {
	store       storeName
	search      search
	concurrency float64
	// throughputs holds each round's best within the limit, or 0.
	throughputs []float64
}

func newKVCommand() *cobra.Command {
	b := &kvBenchmark{rig: newDenseRig(), spec: newKVSpec()}
	command := b.newCommand("kv", "Best throughput with write p99 at most 20 ms, alternately with etcd", b.run)
	command.Example = "  bench/run.sh kv --only-driftproof --rounds 1 --concurrency 1024 --profile cpu.pprof"
	addLoadFlags(command, &b.spec)
	command.Flags().IntVar(&b.spec.Concurrency, "concurrency", 0, "number of clients (default: a sweep)")
	command.Flags().IntVar(&b.roundCount, "rounds", 3, "rounds; the result is the median of each round's best run")
	command.Flags().BoolVar(&b.isOnlyDriftproof, "only-driftproof", false, "skip etcd and the ratio")
	command.Flags().BoolVar(&b.isSecure, "secure", false, "use TLS and a token; requires --only-driftproof")
	return command
}

func (b *kvBenchmark) run(ctx context.Context) error {
	if err := checkPositive("rounds", b.roundCount); err != nil {
		return err
	}
	if b.isSecure && !b.isOnlyDriftproof {
		return errors.New("--secure requires --only-driftproof, because etcd runs without TLS")
	}
	if b.spec.Concurrency < 0 {
		return checkPositive("concurrency", b.spec.Concurrency)
	}
	coreCount := float64(b.cores.serverCoreCount)
	contenders := []*contender{{store: storeEtcd, concurrency: 16 * coreCount}, {store: storeDriftproof, concurrency: 64 * coreCount}}
	if b.isOnlyDriftproof {
		contenders = contenders[1:]
	}
	for round := range b.roundCount {
		if err := b.runRound(ctx, round, contenders); err != nil {
			return err
		}
	}
	for _, c := range contenders {
		fmt.Printf("%s, best run of each round within the limit (0: none): %.0f\n", c.store, c.throughputs)
		fmt.Printf("%s_ops_per_second=%.0f\n", c.store, computeMedian(c.throughputs))
	}
	if b.isOnlyDriftproof {
		return nil
	}
	etcdThroughput := computeMedian(contenders[0].throughputs)
	if etcdThroughput == 0 {
		return errors.New("the ratio is undefined, because etcd missed the limit in most rounds")
	}
	fmt.Printf("ratio=%.2f\n", computeMedian(contenders[1].throughputs)/etcdThroughput)
	return nil
}

// runRound alternates between the stores after every run.
func (b *kvBenchmark) runRound(ctx context.Context, round int, contenders []*contender) error {
	probeCount, maxProbeCount, step := firstRoundProbeCount, firstRoundProbeCount+extraProbeCount, float64(firstRoundStep)
	if round > 0 {
		probeCount, maxProbeCount, step = laterRoundProbeCount, laterRoundProbeCount+extraProbeCount, laterRoundStep
	}
	for _, c := range contenders {
		if b.spec.Concurrency > 0 {
			c.concurrency, maxProbeCount = float64(b.spec.Concurrency), 1
		}
		c.search, c.throughputs = search{next: c.concurrency, step: step}, append(c.throughputs, 0)
	}
	for probe := range maxProbeCount {
		for _, c := range contenders {
			if probe >= probeCount && c.search.highestMet > 0 {
				continue
			}
			spec := b.spec
			spec.Concurrency = int(math.Ceil(c.search.next))
			result, err := b.runOnNewServers(ctx, c.store, spec)
			if err != nil {
				return fmt.Errorf("%s with %d clients: %w", c.store, spec.Concurrency, err)
			}
			fmt.Printf("round %d, %s, %d clients: %s\n", round+1, c.store, spec.Concurrency, result)
			areLimitsMet := len(result.missedLimits) == 0
			if areLimitsMet && result.throughput > c.throughputs[round] {
				c.throughputs[round], c.concurrency = result.throughput, c.search.next
			}
			if c.search.record(areLimitsMet); c.search.highestMet == 0 {
				c.concurrency = c.search.next
			}
		}
	}
	return nil
}
