package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/driftproof/driftproof/internal/testing/workload"
)

func newWorkloadCommand() *cobra.Command {
	return newGroupCommand("workload", "Generate load, check every answer, and record a history",
		newParcelCommand(), newKVCommand(), newMergeCommand())
}

func newParcelCommand() *cobra.Command {
	c := workload.DefaultParcelConfig()
	command := newLoadCommand("parcel", "Multi-tenant parcel tracking, with billing scans and tenant churn", &c.Config,
		func(ctx context.Context, target workload.Target) (*workload.Summary, error) {
			return workload.RunParcel(ctx, target, c)
		})
	flags := command.Flags()
	flags.IntVar(&c.TenantCount, "tenants", c.TenantCount, "number of tenants")
	flags.Float64Var(&c.TenantExponent, "tenant-exponent", c.TenantExponent, "Zipf exponent of the tenants' traffic and sizes")
	flags.IntVar(&c.KeyCount, "keys", c.KeyCount, "keys to load, over all tenants and processes")
	flags.Float64Var(&c.HotAccessFraction, "hot-access-fraction", c.HotAccessFraction, "fraction of accesses that go to the hot set")
	flags.Float64Var(&c.HotKeyFraction, "hot-key-fraction", c.HotKeyFraction, "fraction of each tenant's keys in its hot set")
	flags.Float64Var(&c.HotExponent, "hot-exponent", c.HotExponent, "Zipf exponent within the hot set")
	flags.Float64Var(&c.RecentAgeFraction, "recent-age-fraction", c.RecentAgeFraction,
		"mean age of an accessed parcel, as a fraction of the tenant's parcels")
	flags.Float64Var(&c.WriteFraction, "write-fraction", c.WriteFraction, "fraction of operations that write")
	flags.Float64Var(&c.InsertFraction, "insert-fraction", c.InsertFraction, "fraction of writes that insert")
	flags.Float64Var(&c.DeleteFraction, "delete-fraction", c.DeleteFraction, "fraction of writes that delete the oldest parcel")
	flags.Float64Var(&c.ConditionalFraction, "conditional-fraction", c.ConditionalFraction, "fraction of overwrites that are conditional")
	flags.Float64Var(&c.PastReadFraction, "past-read-fraction", c.PastReadFraction, "fraction of reads at a past timestamp")
	flags.Float64Var(&c.AbsentReadFraction, "absent-read-fraction", c.AbsentReadFraction, "fraction of reads of absent keys")
	flags.Float64Var(&c.PastAgeFraction, "past-age-fraction", c.PastAgeFraction, "greatest age of a past read, as a fraction of --retention")
	flags.IntVar(&c.MeanValueBytes, "value-bytes", c.MeanValueBytes, "mean value size")
	flags.IntVar(&c.MaxValueBytes, "max-value-bytes", c.MaxValueBytes, "greatest value size")
	flags.Float64Var(&c.ValueSigma, "value-sigma", c.ValueSigma, "standard deviation of the logarithm of the value size")
	flags.IntVar(&c.BillingBytes, "billing-bytes", c.BillingBytes, "bytes scanned for each foreground operation; 0 turns billing off")
	flags.IntVar(&c.BillingConcurrency, "billing-concurrency", c.BillingConcurrency, "billing scans in flight")
	flags.IntVar(&c.BillingPageItems, "billing-page-items", c.BillingPageItems, "items in a billing page")
	flags.DurationVar(&c.BillingInterval, "billing-interval", c.BillingInterval, "how long a billing snapshot takes new scans")
	flags.DurationVar(&c.AtomicInterval, "atomic-interval", c.AtomicInterval, "time between rounds of competing atomic batches; 0 turns them off")
	flags.DurationVar(&c.ChurnInterval, "churn-interval", c.ChurnInterval, "time between tenant re-creations; 0 turns churn off")
	flags.IntVar(&c.ChurnTenantCount, "churn-tenants", c.ChurnTenantCount, "extra tenants that are re-created in turn")
	flags.Float64Var(&c.ChurnFraction, "churn-fraction", c.ChurnFraction, "fraction of operations on those tenants")
	flags.DurationVar(&c.ChurnOverlap, "churn-overlap", c.ChurnOverlap, "how long the old handle stays in use after a re-creation")
	flags.DurationVar(&c.AuditInterval, "audit-interval", c.AuditInterval, "time between watermark, history and scan audits; 0 turns them off")
	flags.DurationVar(&c.Limits.PastReadP99, "limit-past-read-p99", c.Limits.PastReadP99, "limit of the p99 of reads at a timestamp; 0 is none")
	return command
}

func newKVCommand() *cobra.Command {
	c, tenantCount := workload.DefaultKVConfig(), workload.DefaultKVTenantCount
	command := newLoadCommand("kv", "Linearizable gets and puts, which other stores can run too", &c.Config,
		func(ctx context.Context, target workload.Target) (*workload.Summary, error) {
			return workload.RunKVOnCluster(ctx, target, c, tenantCount)
		})
	flags := command.Flags()
	flags.IntVar(&tenantCount, "tenants", tenantCount, "number of tenants that the keys are spread over")
	flags.IntVar(&c.KeyCount, "keys", c.KeyCount, "number of keys")
	flags.Float64Var(&c.KeyExponent, "key-exponent", c.KeyExponent, "Zipf exponent of the keys")
	flags.Float64Var(&c.WriteFraction, "write-fraction", c.WriteFraction, "fraction of operations that write")
	flags.IntVar(&c.ValueBytes, "value-bytes", c.ValueBytes, "value size")
	return command
}

// newLoadCommand returns a command with the flags that all workloads share, bound to c.
func newLoadCommand(name, summary string, c *workload.Config, run func(context.Context, workload.Target) (*workload.Summary, error)) *cobra.Command {
	command := &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs}
	target, flags := workload.DefaultTarget(), command.Flags()
	flags.SortFlags = false
	endpoints, output := addEndpointsFlag(command), addOutputFlag(command)
	flags.StringVar(&target.HistoryPath, "history", "", "file to record the history to, for verify")
	flags.BoolVar(&target.IsHistoryStandalone, "standalone-history", false,
		"record only the keys that no other process writes, so that verify needs only this file")
	measurementsPath := flags.String("measurements", "", "file to write each run's histograms and timeline to, for 'workload merge'")
	runsPath := flags.String("runs", "", "file or named pipe with a line 'RATE WARMUP DURATION' for each run on the same loaded keys")
	flags.DurationVar(&c.Duration, "duration", c.Duration, "measured time")
	flags.DurationVar(&c.Warmup, "warmup", c.Warmup, "unmeasured time before it")
	flags.Float64Var(&c.Rate, "rate", c.Rate, "this process's arrivals a second (open loop); 0 is a closed loop")
	flags.IntVar(&c.Concurrency, "concurrency", c.Concurrency, "this process's clients (closed loop), or its most calls in flight (open loop)")
	flags.IntVar(&c.LoadConcurrency, "load-concurrency", c.LoadConcurrency, "calls in flight while loading and reading back; parcel loads this many blocks of up to 64 keys")
	flags.DurationVar(&c.Timeout, "timeout", c.Timeout, "deadline of each call")
	seed := flags.Uint64("seed", 0, "seed of every random choice (default: a fresh one)")
	flags.IntVar(&c.ProcessIndex, "process-index", c.ProcessIndex, "index of this process, from 0")
	flags.IntVar(&c.ProcessCount, "process-count", c.ProcessCount, "number of processes in the run")
	flags.StringVar(&target.RunID, "run-id", "", "unused name that the processes of a run share (default for one process: random)")
	flags.DurationVar(&target.BarrierTimeout, "barrier-timeout", target.BarrierTimeout, "limit of each wait for the other processes")
	flags.DurationVar(&target.Retention, "retention", target.Retention, "the cluster's retention, or less")
	flags.DurationVar(&target.ClockOffset, "clock-offset", 0,
		"spread the nodes' clocks from minus to plus this, such as 300ms; needs --fault-injection on the nodes")
	flags.Float64Var(&c.Limits.SuccessRate, "limit-success-rate", c.Limits.SuccessRate, "least fraction of operations that succeed")
	flags.DurationVar(&c.Limits.WriteP99, "limit-write-p99", c.Limits.WriteP99, "limit of the p99 of writes; 0 is none")
	flags.DurationVar(&c.Limits.CurrentReadP99, "limit-read-p99", c.Limits.CurrentReadP99, "limit of the p99 of current reads; 0 is none")
	flags.DurationVar(&c.Limits.P999, "limit-p999", c.Limits.P999, "limit of the p99.9 of each class; 0 is none")

	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if target.Endpoints, err = endpoints.resolveAddresses(); err != nil {
			return err
		}
		if target.Credentials, err = endpoints.loadCredentials(); err != nil {
			return err
		}
		if flags.Changed("seed") {
			c.Seed = *seed
		}
		c.Progress = command.ErrOrStderr()
		if *measurementsPath != "" {
			file, err := os.Create(*measurementsPath)
			if err != nil {
				return fmt.Errorf("--measurements: %w", err)
			}
			defer func() { _ = file.Close() }() // Each write is unbuffered and checked.
			c.OnMeasurement = func(measurement *workload.Measurement) error { return json.NewEncoder(file).Encode(measurement) }
		}
		report := func(summary *workload.Summary) error {
			return errors.Join(printReport(command, *output, summary), summary.Err())
		}
		if *runsPath != "" {
			return runSchedule(command, *runsPath, c, report, func() (*workload.Summary, error) { return run(command.Context(), target) })
		}
		result, err := run(command.Context(), target)
		err = describeInterruption(command, err)
		if result == nil {
			return err
		}
		return errors.Join(report(result), err)
	}
	return command
}

// runSchedule calls run with c set to measure each line of the file at path, and reports each summary as it ends.
func runSchedule(command *cobra.Command, path string, c *workload.Config, report func(*workload.Summary) error, run func() (*workload.Summary, error)) error {
	file, err := os.Open(path)
	if err != nil {
		return fmt.Errorf("--runs: %w", err)
	}
	defer func() { _ = file.Close() }()
	// Closing a pipe ends a wait for its next line.
	defer context.AfterFunc(command.Context(), func() { _ = file.Close() })()
	lines := bufio.NewScanner(file)
	var reported *workload.Summary
	var errs []error
	reportOnce := func(summary *workload.Summary) {
		if summary != reported {
			reported, errs = summary, append(errs, report(summary))
		}
	}
	c.AreRunsAligned = true
	c.PlanRun = func(previous *workload.Summary, next *workload.Config) bool {
		reportOnce(previous)
		hasLine, err := scanNonBlankLine(lines), lines.Err()
		if hasLine {
			err = next.ParseRun(lines.Text())
		}
		if err != nil {
			errs = append(errs, fmt.Errorf("--runs: %w", err))
		}
		return hasLine && err == nil
	}
	last, err := run()
	if last != nil {
		reportOnce(last)
	}
	return errors.Join(append(errs, describeInterruption(command, err))...)
}

func scanNonBlankLine(lines *bufio.Scanner) bool {
	for lines.Scan() {
		if strings.TrimSpace(lines.Text()) != "" {
			return true
		}
	}
	return false
}

func newMergeCommand() *cobra.Command {
	command := &cobra.Command{Use: "merge FILE...", Short: "Summarize the --measurements files of all processes of a run", Args: requireArguments}
	hasTimeline := command.Flags().Bool("timeline", false, "also print the counts and latencies of each second")
	output := addOutputFlag(command)
	command.RunE = func(command *cobra.Command, paths []string) error {
		runs, err := workload.MergeMeasurements(paths)
		for _, run := range runs {
			summary := run.Summarize()
			if *hasTimeline {
				summary.Timeline = run.BuildTimeline()
			}
			err = errors.Join(err, printReport(command, *output, summary), summary.Err())
		}
		return err
	}
	return command
}

// describeInterruption replaces an error that a signal caused.
func describeInterruption(command *cobra.Command, err error) error {
	if err != nil && command.Context().Err() != nil {
		return errors.New("interrupted by a signal")
	}
	return err
}
