package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"
)

// step is a call that checks its own answer. index runs from 0 to the number of calls.
type step struct {
	name string
	call func(ctx context.Context, index int) error
}

// timing is the result of a closed loop.
type timing struct {
	// latencies is in ascending order.
	latencies          []time.Duration
	elapsed, serverCPU time.Duration
}

// timeCalls makes callCount calls from callerCount goroutines. The first error ends it.
func (s *servers) timeCalls(ctx context.Context, callCount, callerCount int, call func(ctx context.Context, index int) error) (timing, error) {
	result := timing{latencies: make([]time.Duration, callCount)}
	initialCPU, err := s.readCPUTime()
	if err != nil {
		return result, err
	}
	var nextIndex atomic.Int64
	start := time.Now()
	err = runInParallel(ctx, callerCount, callerCount, func(ctx context.Context, _ int) error {
		for index := int(nextIndex.Add(1)) - 1; index < callCount; index = int(nextIndex.Add(1)) - 1 {
			callStart := time.Now()
			if err := call(ctx, index); err != nil {
				return fmt.Errorf("call %d: %w", index, err)
			}
			result.latencies[index] = time.Since(callStart)
		}
		return nil
	})
	if result.elapsed = time.Since(start); err != nil {
		return result, err
	}
	slices.Sort(result.latencies)
	finalCPU, err := s.readCPUTime()
	result.serverCPU = finalCPU - initialCPU
	return result, err
}

// readCPUTime returns the user and system time of all servers.
func (s *servers) readCPUTime() (total time.Duration, err error) {
	for _, pid := range s.listPIDs() {
		stat, err := readProcessStat(pid)
		if err != nil {
			return 0, err
		}
		total += time.Duration(stat.CPUTime() * float64(time.Second))
	}
	return total, nil
}

// printSteps times each step in turn, and prints a line for it.
func (s *servers) printSteps(ctx context.Context, prefix string, callCount, callerCount int, steps ...step) error {
	for _, step := range steps {
		result, err := s.timeCalls(ctx, callCount, callerCount, step.call)
		if errors.Is(err, errors.ErrUnsupported) {
			continue
		} else if err != nil {
			return fmt.Errorf("%s_%s: %w", prefix, step.name, err)
		}
		fmt.Printf("%-44s callers=%-4d median_ms=%-8.2f p99_ms=%-8.2f per_second=%-8.1f server_cpu_us=%d\n", prefix+"_"+step.name, callerCount,
			toMilliseconds(getQuantile(result.latencies, 0.5)), toMilliseconds(getQuantile(result.latencies, 0.99)),
			float64(callCount)/result.elapsed.Seconds(), result.serverCPU.Microseconds()/int64(callCount))
	}
	return nil
}

// checkAnswer returns err, or else an error unless actual equals expected.
func checkAnswer[T comparable](err error, name string, actual, expected T) error {
	if err == nil && actual != expected {
		return fmt.Errorf("%s is %v, expected %v", name, actual, expected)
	}
	return err
}
