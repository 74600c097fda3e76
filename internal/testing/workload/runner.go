package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/kvclient/router"
)

const (
	progressInterval = time.Second
	// retryTimeout bounds the retries of a call outside the measured operations.
	retryTimeout = time.Minute
	// The delay before a retry doubles from retryDelay to maxRetryDelay.
	retryDelay    = 100 * time.Millisecond
	maxRetryDelay = time.Second
	// garbagePercent replaces GOGC while measuring. The live heap is small and every value is garbage,
	// so the default costs about 20 µs more for each operation: see journal/decisions/load-generator.md.
	garbagePercent = 800
)

// operation makes one foreground call, chosen with random, and checks its answer.
type operation func(ctx context.Context, random *rand.Rand) outcome

// runner paces one process's calls and measures them.
type runner struct {
	*Config
	stats       *stats
	streamCount atomic.Uint64
}

func newRunner(config *Config) *runner { return &runner{Config: config, stats: newStats()} }

// newRandom returns a generator that no other goroutine or process of the run shares.
func (r *runner) newRandom() *rand.Rand {
	stream := r.streamCount.Add(1)*maxProcessCount + uint64(r.ProcessIndex)
	return rand.New(rand.NewPCG(r.Seed, stream*goldenRatio))
}

// measure runs the warm-up and the measured period. It returns the measured time, which includes the wait
// for the last answers so that a queue lowers the throughput.
func (r *runner) measure(ctx context.Context, execute operation) time.Duration {
	if r.OnStart != nil {
		r.OnStart()
	}
	defer debug.SetGCPercent(debug.SetGCPercent(garbagePercent))
	begin := time.Now()
	start := begin.Add(r.Warmup)
	end := start.Add(r.Duration)
	var previousCount uint64
	stopProgress := r.reportProgress(func() string {
		count := r.stats.completedCount.Load()
		rate := float64(count-previousCount) / progressInterval.Seconds()
		previousCount = count
		return fmt.Sprintf("run: %3.0f s of %.0f, %.0f operations/s, %d failed",
			time.Since(begin).Seconds(), end.Sub(begin).Seconds(), rate, r.stats.countFailures())
	})
	defer stopProgress()

	var workers sync.WaitGroup
	startWorker := func(arrivals *arrivalQueue) {
		w := &worker{runner: r, execute: execute, random: r.newRandom(), start: start, cancel: func() {}}
		workers.Go(func() { w.run(ctx, arrivals, end) })
	}
	if r.Rate > 0 {
		r.scheduleArrivals(ctx, newArrivalQueue(r.Concurrency, startWorker), start, end)
	} else {
		for range r.Concurrency {
			startWorker(nil)
		}
	}
	workers.Wait()
	return max(time.Since(start), 0)
}

// scheduleArrivals sends each arrival at or after its scheduled time, however slow the answers are.
func (r *runner) scheduleArrivals(ctx context.Context, arrivals *arrivalQueue, start, end time.Time) {
	defer arrivals.close()
	random, now := r.newRandom(), time.Now()
	origin, seconds := start.Add(-r.Warmup), 0.0
	for {
		seconds = min(seconds+random.ExpFloat64()/r.Rate, end.Sub(origin).Seconds()+1)
		scheduled := origin.Add(time.Duration(seconds * float64(time.Second)))
		if !scheduled.Before(end) {
			sleep(ctx, time.Until(end))
			return
		}
		if scheduled.After(now) {
			if !sleep(ctx, time.Until(scheduled)) {
				return
			}
			now = time.Now()
		}
		if !arrivals.addArrival(scheduled) && !scheduled.Before(start) {
			r.stats.recordFailure(errDropped)
		}
	}
}

type worker struct {
	*runner
	execute operation
	random  *rand.Rand
	// start is the end of the warm-up.
	start time.Time
	// callContext serves every call that is scheduled before renewal, which saves a timer for each call.
	// A call's timeout is therefore between 90% and 100% of Timeout.
	callContext context.Context
	cancel      context.CancelFunc
	renewal     time.Time
	// receipt describes the current call, if the store is Driftproof.
	receipt router.Receipt
}

func (w *worker) run(ctx context.Context, arrivals *arrivalQueue, end time.Time) {
	defer func() { w.cancel() }()
	ctx = router.WithReceipt(ctx, &w.receipt)
	if arrivals == nil {
		for now := time.Now(); now.Before(end) && ctx.Err() == nil; {
			now = w.call(ctx, now)
		}
		return
	}
	for scheduled := range arrivals.takeArrivals {
		if ctx.Err() == nil {
			w.call(ctx, scheduled)
		}
	}
}

func (w *worker) call(ctx context.Context, scheduled time.Time) (returned time.Time) {
	if !scheduled.Before(w.renewal) {
		w.cancel()
		w.callContext, w.cancel = context.WithDeadline(ctx, scheduled.Add(w.Timeout))
		w.renewal = scheduled.Add(w.Timeout / 10)
	}
	w.receipt = router.Receipt{}
	result := w.execute(w.callContext, w.random)
	returned = time.Now()
	w.stats.completedCount.Add(1)
	if scheduled.Before(w.start) {
		w.stats.recordBackground(result.err)
	} else {
		w.stats.record(result, w.receipt.Address(), returned.Sub(scheduled))
	}
	if w.OnMeasurement != nil {
		w.stats.recordSecond(scheduled, returned.Sub(scheduled), result.err)
	}
	return returned
}

// forEach calls visit for each index below count, LoadConcurrency at a time, and stops at the first error.
func (r *runner) forEach(ctx context.Context, phase string, count int, visit func(ctx context.Context, random *rand.Rand, index int) error) error {
	return r.forEachConcurrently(ctx, phase, count, r.LoadConcurrency, visit)
}

func (r *runner) forEachConcurrently(ctx context.Context, phase string, count, concurrency int,
	visit func(ctx context.Context, random *rand.Rand, index int) error,
) error {
	var started atomic.Int64
	defer r.reportProgress(func() string { return fmt.Sprintf("%s: %d of %d", phase, min(int(started.Load()), count), count) })()
	group, ctx := errgroup.WithContext(ctx)
	for range min(concurrency, count) {
		random := r.newRandom()
		group.Go(func() error {
			for index := int(started.Add(1)) - 1; index < count; index = int(started.Add(1)) - 1 {
				if err := ctx.Err(); err != nil {
					return err
				}
				if err := visit(ctx, random, index); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("%s: %w", phase, err)
	}
	return nil
}

// callWithTimeout makes one call outside the measured operations.
func (r *runner) callWithTimeout(ctx context.Context, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	return call(ctx)
}

// retry repeats call until it succeeds, gives a wrong answer, or has failed for retryTimeout.
func (r *runner) retry(ctx context.Context, call func(context.Context) error) error {
	startedAt := time.Now()
	return r.retrySince(ctx, func() time.Time { return startedAt }, call)
}

// retrySince is retry with a retryTimeout that begins at the current result of getStart.
func (r *runner) retrySince(ctx context.Context, getStart func() time.Time, call func(context.Context) error) error {
	for backoff := task.NewBackoff(retryDelay, maxRetryDelay); ; backoff.Double() {
		err := r.callWithTimeout(ctx, call)
		switch {
		case err == nil || isWrongAnswer(err):
			return err
		case time.Since(getStart()) > retryTimeout:
			return fmt.Errorf("still failing after %s: %w", retryTimeout, err)
		case !sleep(ctx, backoff.Get()):
			return errors.Join(ctx.Err(), err)
		}
	}
}

// progress is the time of a phase's last success. With retrySince, no call gives up while the phase advances.
type progress struct{ succeededAt atomic.Pointer[time.Time] }

func newProgress() *progress {
	p := &progress{}
	p.recordSuccess()
	return p
}

func (p *progress) recordSuccess() { p.succeededAt.Store(new(time.Now())) }

func (p *progress) getLastSuccess() time.Time { return *p.succeededAt.Load() }

func (r *runner) reportProgress(describe func() string) (stop func()) {
	return startPeriodic(context.Background(), progressInterval, func(context.Context) { r.logf("%s", describe()) })
}

// startPeriodic calls step once each interval. stop cancels step's context and waits for it.
func startPeriodic(ctx context.Context, interval time.Duration, step func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		ticker := time.NewTicker(interval)
		defer ticker.Stop()
		for {
			select {
			case <-ctx.Done():
				return
			case <-ticker.C:
				step(ctx)
			}
		}
	})
	return func() {
		cancel()
		group.Wait()
	}
}

// sleep returns false if ctx ended first.
func sleep(ctx context.Context, duration time.Duration) bool {
	return task.System{}.Sleep(ctx, duration) == nil
}

// repeatRuns calls run once, or as often as PlanRun requests with new statistics each time. It returns the last summary.
// coordinator may be nil.
func (r *runner) repeatRuns(ctx context.Context, coordinator Coordinator, run func() (*Measurement, error)) (summary *Summary, err error) {
	for index := 0; err == nil; index++ {
		if isDone := (r.PlanRun == nil && index > 0) || (r.PlanRun != nil && !r.PlanRun(summary, r.Config)); isDone {
			break
		}
		if r.AreRunsAligned && coordinator != nil {
			if err := coordinator.WaitForProcesses(ctx, "run-"+strconv.Itoa(index)); err != nil {
				return summary, err
			}
		}
		r.stats = newStats()
		var measurement *Measurement
		measurement, err = run()
		summary = measurement.Summarize()
		if r.OnMeasurement != nil {
			err = errors.Join(err, r.OnMeasurement(measurement))
		}
	}
	return summary, err
}
