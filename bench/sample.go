package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/testing/workload"
)

const probeSampleRate = 1000

var latencyLimits = workload.DefaultParcelConfig().Limits

// sample is one call of an open loop. Its latency runs from its scheduled start.
type sample struct {
	start   time.Time
	latency time.Duration
	isWrite bool
	err     error
}

// runOpenLoop starts rate calls a second for duration, or until ctx ends, and waits for all of them.
// probeTimeout bounds each call, and so the number in flight.
func runOpenLoop(ctx context.Context, rate float64, duration time.Duration, call func(ctx context.Context, index int) (isWrite bool, err error)) []*sample {
	var samples []*sample
	var calls sync.WaitGroup
	origin := time.Now()
	for index := 0; index < int(rate*duration.Seconds()) && ctx.Err() == nil; index++ {
		s := &sample{start: origin.Add(time.Duration(float64(index) / rate * float64(time.Second)))}
		samples = append(samples, s)
		time.Sleep(time.Until(s.start))
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), probeTimeout)
			defer cancel()
			s.isWrite, s.err = call(ctx, index)
			s.latency = time.Since(s.start)
		})
	}
	calls.Wait()
	return samples
}

// sampleProbes alternates between puts and gets on each probe. A wrong answer is an error.
func sampleProbes(ctx context.Context, probes []*probe, duration time.Duration) ([]*sample, error) {
	samples := runOpenLoop(ctx, probeSampleRate, duration, func(ctx context.Context, index int) (bool, error) {
		p := probes[index/2%len(probes)]
		if index%2 == 0 {
			return false, p.read(ctx)
		}
		_, err := p.tenant.Put(ctx, probeKey, probeValue)
		return true, err
	})
	return samples, errors.Join(findWrongAnswer(samples), context.Cause(ctx))
}

// findWrongAnswer returns the first error that is neither a refusal nor a timeout.
func findWrongAnswer(samples []*sample) error {
	for _, s := range samples {
		if s.err != nil && !isRefusalOrTimeout(s.err) {
			return s.err
		}
	}
	return nil
}

func isRefusalOrTimeout(err error) bool {
	return slices.ContainsFunc([]error{
		client.ErrOverloaded, client.ErrUnavailable, client.ErrOutcomeUnknown, client.ErrCeilingExhausted, client.ErrClockSkew, context.DeadlineExceeded,
	}, func(target error) bool { return errors.Is(err, target) })
}

func (s *sample) isWithinLimit() bool {
	if s.isWrite {
		return s.err == nil && s.latency <= latencyLimits.WriteP99
	}
	return s.err == nil && s.latency <= latencyLimits.CurrentReadP99
}

// selectLatencies returns the latencies of the matching samples in ascending order.
func selectLatencies(samples []*sample, matches func(*sample) bool) (latencies []time.Duration) {
	for _, s := range samples {
		if matches(s) {
			latencies = append(latencies, s.latency)
		}
	}
	slices.Sort(latencies)
	return latencies
}

// getQuantile returns 0 for no latencies.
func getQuantile(sorted []time.Duration, quantile float64) time.Duration {
	if len(sorted) == 0 {
		return 0
	}
	return sorted[min(int(quantile*float64(len(sorted))), len(sorted)-1)]
}

func countFailedSamples(samples []*sample) int {
	return len(selectLatencies(samples, func(s *sample) bool { return s.err != nil }))
}

// formatSamples returns name=value lines that compare samples with the limits of parcel.
func formatSamples(prefix string, samples []*sample) string {
	writes := selectLatencies(samples, func(s *sample) bool { return s.isWrite })
	reads := selectLatencies(samples, func(s *sample) bool { return !s.isWrite })
	writeP99, readP99, p999 := getQuantile(writes, 0.99), getQuantile(reads, 0.99), max(getQuantile(writes, 0.999), getQuantile(reads, 0.999))
	failureCount := countFailedSamples(samples)
	areLimitsMet := writeP99 <= latencyLimits.WriteP99 && readP99 <= latencyLimits.CurrentReadP99 && p999 <= latencyLimits.P999 &&
		float64(failureCount) <= (1-latencyLimits.SuccessRate)*float64(len(samples))
	return fmt.Sprintf("%[1]s_write_p99_ms=%.2[2]f\n%[1]s_read_p99_ms=%.2[3]f\n%[1]s_p999_ms=%.2[4]f\n%[1]s_failed_requests=%[5]d\n%[1]s_limits_met=%[6]t\n",
		prefix, toMilliseconds(writeP99), toMilliseconds(readP99), toMilliseconds(p999), failureCount, areLimitsMet)
}
