// Package workload generates the parcel and kv workloads, checks each answer, and records a history.
package workload

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"
)

// Config holds what every workload needs. Rate and Concurrency apply to this process alone.
type Config struct {
	// Seed determines every random choice, together with ProcessIndex.
	Seed uint64
	// Duration is measured, and follows Warmup.
	Duration, Warmup time.Duration
	// Rate is the mean number of Poisson arrivals a second. Zero selects a closed loop.
	Rate float64
	// Concurrency is the number of clients in a closed loop, and the most calls in flight in an open one.
	Concurrency int
	// LoadConcurrency is the number of calls in flight while loading and reading back. RunParcel loads that many blocks of keys at a time.
	LoadConcurrency int
	Timeout         time.Duration
	// 0 <= ProcessIndex < ProcessCount.
	ProcessIndex, ProcessCount int
	Limits                     Limits
	// Progress receives one line a second. It may be nil.
	Progress io.Writer
	// OnStart, if not nil, is called between the load phase and the warm-up.
	OnStart func()
	// OnStop, if not nil, is called between the last write and the read-back of a run on a cluster.
	OnStop func()
	// PlanRun, if not nil, repeats the measurement on the same loaded keys until it returns false. It precedes each run,
	// and may change Rate, Concurrency, Warmup and Duration in next. previous is nil before the first run.
	PlanRun func(previous *Summary, next *Config) bool
	// AreRunsAligned makes the processes wait for each other before each run.
	AreRunsAligned bool
	// OnMeasurement, if not nil, receives each run's counts, with a timeline.
	OnMeasurement func(*Measurement) error
}

func newDefaultConfig() Config {
	return Config{Seed: rand.Uint64(), Warmup: 2 * time.Second, LoadConcurrency: 256, Timeout: 5 * time.Second, ProcessCount: 1}
}

const (
	maxConcurrency  = 1 << 17
	maxProcessCount = 1 << 12
	maxDuration     = 365 * 24 * time.Hour
	maxKeyCount     = 1_000_000_000
	maxTenantCount  = 1_000_000
)

// checkRange names the parameter by its flag. It refuses NaN.
func checkRange[T cmp.Ordered](flag string, value, lowest, highest T) error {
	if value >= lowest && value <= highest {
		return nil
	}
	return fmt.Errorf("--%s is %v, outside the range %v to %v", flag, value, lowest, highest)
}

func checkFraction(flag string, value float64) error { return checkRange(flag, value, 0, 1) }

func (c *Config) validate() error {
	return errors.Join(
		checkRange("duration", c.Duration, time.Millisecond, maxDuration),
		checkRange("warmup", c.Warmup, 0, maxDuration),
		checkRange("rate", c.Rate, 0, 1e8),
		checkRange("concurrency", c.Concurrency, 1, maxConcurrency),
		checkRange("load-concurrency", c.LoadConcurrency, 1, maxConcurrency),
		checkRange("timeout", c.Timeout, time.Millisecond, time.Hour),
		checkRange("process-count", c.ProcessCount, 1, maxProcessCount),
		checkRange("process-index", c.ProcessIndex, 0, max(c.ProcessCount-1, 0)),
		checkFraction("limit-success-rate", c.Limits.SuccessRate),
		checkRange("limit-latency", min(c.Limits.WriteP99, c.Limits.CurrentReadP99, c.Limits.PastReadP99, c.Limits.P999), 0, math.MaxInt64),
	)
}

// isOwner reports whether this process loads and reads back the item with this index.
func (c *Config) isOwner(index int) bool { return index%c.ProcessCount == c.ProcessIndex }

// ParseRun sets Rate, Warmup and Duration from a line such as "10000 5s 1m".
func (c *Config) ParseRun(line string) error {
	fields := strings.Fields(line)
	if len(fields) != 3 {
		return fmt.Errorf("line %.80q has %d fields, expected a rate, a warm-up and a duration", line, len(fields))
	}
	var errs [3]error
	c.Rate, errs[0] = strconv.ParseFloat(fields[0], 64)
	c.Warmup, errs[1] = time.ParseDuration(fields[1])
	c.Duration, errs[2] = time.ParseDuration(fields[2])
	if err := errors.Join(errs[:]...); err != nil {
		return fmt.Errorf("line %.80q: %w", line, err)
	}
	return c.validate()
}

func (c *Config) logf(format string, arguments ...any) {
	if c.Progress != nil {
		_, _ = fmt.Fprintf(c.Progress, format+"\n", arguments...)
	}
}
