package main

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"github.com/driftproof/driftproof/internal/auth"
	"github.com/driftproof/driftproof/internal/workload"
)

type storeName string

const (
	storeDriftproof storeName = "driftproof"
	storeEtcd       storeName = "etcd"

	// loadGCPercent keeps the generator's own garbage collection out of the latencies, at the cost of its memory.
	loadGCPercent = 400
	// preloadConcurrency is the number of calls in flight over all processes while the keys are loaded.
	preloadConcurrency = 1024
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

	// The remaining fields are set by rig.runLoad.
	Store                      storeName
	Endpoints                  []string
	Credentials                auth.CredentialSource
	Retention                  time.Duration
	RunID                      string
	Seed                       uint64
	ProcessIndex, ProcessCount int
}

// loadEvent is one line of a load process's output. The first has no Summary and marks the start of the warm-up.
type loadEvent struct{ Summary *workload.Summary }

// newLoadCommand returns the entry point of a load process. It stays alive until its standard input
// ends, so that its CPU time can be read after the run.
func newLoadCommand() *cobra.Command {
	return &cobra.Command{Use: "load SPEC", Hidden: true, Args: cobra.ExactArgs(1), RunE: func(command *cobra.Command, arguments []string) error {
		var spec loadSpec
		if err := json.Unmarshal([]byte(arguments[0]), &spec); err != nil {
			return err
		}
		debug.SetGCPercent(loadGCPercent)
		events := json.NewEncoder(os.Stdout)
		summary, err := spec.runWorkload(command.Context(), func() { _ = events.Encode(loadEvent{}) })
		if err != nil {
			return err
		}
		if err := errors.Join(summary.Err(), events.Encode(loadEvent{summary})); err != nil {
			return err
		}
		_, err = io.Copy(io.Discard, os.Stdin)
		return err
	}}
}

func (s *loadSpec) runWorkload(ctx context.Context, onStart func()) (*workload.Summary, error) {
	target := workload.DefaultTarget()
	target.Endpoints, target.RunID, target.Retention, target.ClockOffset = s.Endpoints, s.RunID, s.Retention, s.ClockOffset
	credentials, err := s.Credentials.Load()
	if err != nil {
		return nil, err
	}
	target.Credentials = credentials
	if s.IsParcel {
		config := workload.DefaultParcelConfig()
		s.configure(&config.Config, onStart)
		config.KeyCount, config.TenantCount, config.MeanValueBytes = s.KeyCount, s.TenantCount, s.ValueBytes
		return workload.RunParcel(ctx, target, config)
	}
	config := workload.DefaultKVConfig()
	s.configure(&config.Config, onStart)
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
func (s *loadSpec) configure(config *workload.Config, onStart func()) {
	config.Seed, config.Duration, config.Warmup, config.OnStart = s.Seed, s.Duration, s.Warmup, onStart
	config.ProcessIndex, config.ProcessCount = s.ProcessIndex, s.ProcessCount
	config.Concurrency = (s.Concurrency + s.ProcessIndex) / s.ProcessCount
	config.Rate = s.Rate / float64(s.ProcessCount)
	config.LoadConcurrency = max(preloadConcurrency/s.ProcessCount, 1)
}
