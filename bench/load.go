package main

import (
	"context"
	"encoding/json"
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/driftproof/driftproof/internal/security/clientauth"
	"github.com/driftproof/driftproof/internal/testing/workload"
)

type storeName string

const (
	storeDriftproof storeName = "driftproof"
	storeEtcd       storeName = "etcd"

	// loadGCPercent keeps the generator's own garbage collection out of the latencies, at the cost of its memory.
	loadGCPercent = 400
	// A generator's heap grows to nine times its ballast, which is then under 4% of the machine's memory.
	ballastDivisor, maxBallastBytes = 256, 384 << 20
	// preloadConcurrency is the number of calls in flight over all processes while the keys are loaded.
	preloadConcurrency = 1024
	// billingConcurrency scans in each process keep up with the highest rates, which the workload's default does not.
	billingConcurrency = 12
)

// loadSpec describes one run. Concurrency and Rate are totals over the processes.
type loadSpec struct {
	IsParcel                          bool
	Duration, Warmup                  time.Duration
	Concurrency                       int
	Rate                              float64
	KeyCount, TenantCount, ValueBytes int
	// WriteFraction applies to the kv workload.
	WriteFraction float64
	ClockOffset   time.Duration
	// IsBillingOff applies to the parcel workload.
	IsBillingOff  bool
	NeedsTimeline bool

	// The remaining fields are set by rig.startLoad.
	Store                      storeName
	Endpoints                  []string
	Credentials                clientauth.CredentialSource
	Retention                  time.Duration
	RunID                      string
	Seed                       uint64
	ProcessIndex, ProcessCount int

	// onMeasurement is set by the load process.
	onMeasurement func(*workload.Measurement) error
}

// loadEvent is one line of a load process's output. The first has no Summary and marks the end of the loading.
type loadEvent struct {
	Summary *workload.Summary
	// Measurement is nil unless loadSpec.NeedsTimeline is set.
	Measurement *workload.Measurement
}

// newLoadCommand returns the entry point of a load process. It measures one run for each loadSpec on its standard input.
func newLoadCommand() *cobra.Command {
	return &cobra.Command{Use: "load SPEC", Hidden: true, Args: cobra.ExactArgs(1), RunE: func(command *cobra.Command, arguments []string) error {
		var spec loadSpec
		if err := json.Unmarshal([]byte(arguments[0]), &spec); err != nil {
			return err
		}
		debug.SetGCPercent(loadGCPercent)
		defer runtime.KeepAlive(allocateBallast())
		events, runs := json.NewEncoder(os.Stdout), json.NewDecoder(os.Stdin)
		var measurement *workload.Measurement
		if spec.NeedsTimeline {
			spec.onMeasurement = func(finished *workload.Measurement) error { measurement = finished; return nil }
		}
		_, err := spec.runWorkload(command.Context(), func(previous *workload.Summary, next *workload.Config) bool {
			var run loadSpec
			if events.Encode(loadEvent{previous, measurement}) != nil || runs.Decode(&run) != nil {
				return false
			}
			spec.Rate, spec.Concurrency, spec.Warmup, spec.Duration = run.Rate, run.Concurrency, run.Warmup, run.Duration
			spec.configure(next, next.PlanRun)
			return true
		})
		return err
	}}
}

// allocateBallast returns memory that is never touched but counts as live heap. A collection stalls a generator for
// over 10 ms, and with its small heap that would happen to more than 1% of the operations (journal/measurements/tail-latency.md).
func allocateBallast() []byte {
	var system unix.Sysinfo_t
	_ = unix.Sysinfo(&system) // It fails only for an invalid address.
	return make([]byte, min(system.Totalram*uint64(system.Unit)/ballastDivisor, maxBallastBytes))
}

type runPlanner = func(previous *workload.Summary, next *workload.Config) bool

func (s *loadSpec) runWorkload(ctx context.Context, planRun runPlanner) (*workload.Summary, error) {
	target := workload.DefaultTarget()
	target.Endpoints, target.RunID, target.Retention, target.ClockOffset = s.Endpoints, s.RunID, s.Retention, s.ClockOffset
	credentials, err := s.Credentials.Load()
	if err != nil {
		return nil, err
	}
	target.Credentials = credentials
	if s.IsParcel {
		config := workload.DefaultParcelConfig()
		s.configure(&config.Config, planRun)
		config.KeyCount, config.TenantCount, config.MeanValueBytes = s.KeyCount, s.TenantCount, s.ValueBytes
		config.BillingConcurrency = billingConcurrency
		if s.IsBillingOff {
			config.BillingBytes = 0
		}
		return workload.RunParcel(ctx, target, config)
	}
	config := workload.DefaultKVConfig()
	s.configure(&config.Config, planRun)
	config.KeyCount, config.ValueBytes, config.WriteFraction = s.KeyCount, s.ValueBytes, s.WriteFraction
	if s.Store == storeDriftproof {
		return workload.RunKVOnCluster(ctx, target, config, s.TenantCount)
	}
	store, err := connectEtcd(s.Endpoints, s.ProcessIndex, s.ProcessCount)
	if err != nil {
		return nil, err
	}
	defer store.close()
	return workload.RunKV(ctx, store, config)
}

// configure gives config this process's share of the load.
func (s *loadSpec) configure(config *workload.Config, planRun runPlanner) {
	config.Seed, config.Duration, config.Warmup, config.PlanRun = s.Seed, s.Duration, s.Warmup, planRun
	config.ProcessIndex, config.ProcessCount, config.OnMeasurement = s.ProcessIndex, s.ProcessCount, s.onMeasurement
	config.Concurrency = (s.Concurrency + s.ProcessIndex) / s.ProcessCount
	config.Rate = s.Rate / float64(s.ProcessCount)
	config.LoadConcurrency = max(preloadConcurrency/s.ProcessCount, 1)
}
