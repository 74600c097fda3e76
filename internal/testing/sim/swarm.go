package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/cluster/placement"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/testing/transactions"
)

const (
	// One seed in longRunPeriod has a fault phase of longRunDuration.
	longRunPeriod    = 32
	longRunDuration  = 40 * time.Second
	shortRunDuration = 6 * time.Second
	// warmUpDuration precedes the faults, so that watermarks, which trail the retention by seconds, move during them.
	warmUpDuration = 3 * time.Second
	// maxCommonClockStep bounds a step of all clocks together.
	maxCommonClockStep = 5 * time.Second
)

// action is one kind of operation, administrative change or fault, with its weight before the seed's own choice.
type action[T any] struct {
	name   string
	weight int
	run    func(T)
}

// drawActions leaves out each action with probability omitRate, and repeats the others by a random multiple of their weight.
// A run without some kinds of actions reaches states that the full mix keeps undoing (swarm testing).
func drawActions[T any](random *rand.Rand, all []action[T], omitRate float64) (mix []action[T]) {
	for _, candidate := range all {
		if random.Float64() >= omitRate {
			for range candidate.weight * drawElement(random, 1, 1, 3) {
				mix = append(mix, candidate)
			}
		}
	}
	return mix
}

// swarm is the state that the tasks of a random run share.
type swarm struct {
	*Cluster
	// groupedTenant takes the atomic batches. It is zero until a worker needs it.
	groupedTenant kvclient.TenantInfo

	// end is when the tasks stop starting actions.
	end      time.Duration
	keyCount int
	names    []string
	// tenants holds every incarnation that a client has opened, oldest first.
	tenants []kvclient.TenantInfo
	// timestamps holds the timestamp of every served read and write, in order of completion.
	timestamps []hlc.Timestamp
	// heldTimestamps holds the timestamp of every exact snapshot.
	heldTimestamps []hlc.Timestamp
	faults         faultState
	// watchCount counts the running watches.
	watchCount int
	counters   transactions.Counters
	// requiredOperations are added to the workers' random mix.
	requiredOperations []action[*worker]
}

// RunSeed runs a random cluster, workload and fault mix. trace may be nil.
func RunSeed(seed uint64, trace io.Writer) Result {
	random := rand.New(rand.NewPCG(seed, 1))
	config, duration := drawConfig(random), shortRunDuration
	if random.IntN(longRunPeriod) == 0 {
		duration = longRunDuration
	}
	return runSwarm(config, seed, trace, func(s *swarm) { s.runMixedFaults(duration, allFaults) })
}

func drawConfig(random *rand.Rand) Config {
	drawDuration := func(unit time.Duration, counts ...time.Duration) time.Duration {
		return unit * drawElement(random, counts...)
	}
	drawRate := func() float64 { return drawElement(random, 0, 0, 0, 0.002, 0.02, 0.1) }
	config := Config{
		NodeCount: drawElement(random, 3, 3, 3, 4, 4, 4, 5, 6), ZoneCount: drawElement(random, 1, 3, 3),
		ShardCount: drawElement(random, 1, 1, 2, 4), WorkerCount: drawElement(random, 1, 2, 3),
		Retention: drawDuration(time.Millisecond, 500, 500, 1000, 2000), GCInterval: drawDuration(time.Millisecond, 200, 500, 1000),
		RepairDelay: drawDuration(time.Second, 1, 4, 60), CacheBytes: drawElement[int64](random, 0, 2<<10, 1<<20),
		SegmentBytes: drawElement[int64](random, 16, 32, 128) << 10, SeparatesEagerly: true, FlushInterval: drawDuration(time.Second, 1, 2, 6),
		NetworkLatency:    drawDuration(time.Microsecond, 200, 2000, 2000, 20_000),
		SyncLatency:       drawDuration(time.Microsecond, 200, 2000, 10_000, 30_000),
		SchedulingLatency: drawDuration(time.Microsecond, 20, 200, 2000), LongLatencyRate: drawElement(random, 0, 0.001, 0.01),
		LossRate: drawRate(), DuplicationRate: drawRate(), ReorderRate: drawRate(), CallLossRate: drawRate() / 2,
		MinLease:         lease.MinLease,
		HasClockErrors:   random.IntN(4) > 0,
		CommonClockError: drawElement(random, 0, 0, 0, 0, 0, maxCommonClockStep),
	}
	config.EngineLatency = drawDuration(time.Millisecond, 0, 5, 50, 300, 300, 1500)
	// The default thresholds are beyond what a run reaches.
	if random.IntN(2) == 0 {
		config.Placement = placement.Policy{
			SplitBytes: drawElement[uint64](random, 0, 8<<10), SplitRate: drawElement(random, 0, 15.0), BusyRate: drawElement(random, 0, 10.0),
			MergeDelay: drawDuration(time.Second, 1, 3), MergeInterval: 200 * time.Millisecond, TransferCooldown: time.Second, MoveCooldown: time.Second,
		}
	}
	return config
}

// runSwarm creates tenants, warms the cluster up, and calls run.
func runSwarm(config Config, seed uint64, trace io.Writer, run func(*swarm)) Result {
	description := fmt.Sprintf("%+v", config)
	config.Seed, config.Trace = seed, trace
	return runWithBothInstallations(config, func(c *Cluster) {
		c.Logf("configuration: %s", description)
		run(newSwarm(c))
	})
}

func newSwarm(c *Cluster) *swarm {
	s := &swarm{Cluster: c, keyCount: drawElement(c.random, 2, 6, 20)}
	client := c.NewClient()
	for index := range drawElement(c.random, 1, 2, 3) {
		s.names = append(s.names, "tenant-"+strconv.Itoa(index))
		s.tenants = append(s.tenants, client.MustCreateTenant(s.names[index]))
	}
	for end := c.now + warmUpDuration; c.now < end; c.Sleep(100 * time.Millisecond) {
		client.Write(s.drawTenant(), s.drawKey(), Write{IsDelete: c.drawBool(0.25)})
	}
	return s
}

// startWorkers returns the group of the workers' tasks, which run until s.end.
func (s *swarm) startWorkers() *task.Group {
	tasks, operations := task.NewGroup(&s.driver), append(drawActions(s.random, allOperations, 0.25), s.requiredOperations...)
	for range drawElement(s.random, 2, 3, 5) {
		w := &worker{swarm: s, client: s.NewClient(), maxThinkTime: drawElement[time.Duration](s.random, 30, 100, 300) * time.Millisecond}
		tasks.Go(func() { repeatActions(s, w, operations, w.prepare) })
	}
	return tasks
}

// runMixedFaults runs workers, administrators and faults, all independent of each other.
func (s *swarm) runMixedFaults(duration time.Duration, possibleFaults []action[*swarm]) {
	s.end = s.now + duration
	tasks := s.startWorkers()
	changes := drawActions(s.random, allChanges, 0.3)
	for range drawElement(s.random, 1, 1, 2) {
		a := &administrator{swarm: s, client: s.NewClient(), maxInterval: drawElement[time.Duration](s.random, 200, 1000, 3000) * time.Millisecond}
		tasks.Go(func() { repeatActions(s, a, changes, a.prepare) })
	}
	faults := drawActions(s.random, possibleFaults, 0.6)
	for range drawElement(s.random, 1, 2, 3) {
		tasks.Go(func() { repeatActions(s, s, faults, s.prepareFault) })
	}
	tasks.Wait()
}

func repeatActions[T any](s *swarm, actor T, mix []action[T], prepare func()) {
	for prepare(); len(mix) > 0 && s.now < s.end && len(s.errors) == 0; prepare() {
		chosen := drawElement(s.random, mix...)
		if chosen.name != "" {
			s.Logf("fault: %s", chosen.name)
			s.counts["fault: "+chosen.name]++
		}
		chosen.run(actor)
	}
}

// sleepUpTo sleeps for a random time that is often much shorter than limit, and not past the end.
func (s *swarm) sleepUpTo(limit time.Duration) {
	s.Sleep(min(s.drawDuration(0, limit/drawElement[time.Duration](s.random, 1, 1, 8)), s.end-s.now))
}

func (s *swarm) drawKey() string { return "key-" + strconv.Itoa(10+s.random.IntN(s.keyCount)) }

// drawRecent returns an element that is usually among the last count.
func drawRecent[T any](random *rand.Rand, elements []T, count int) T {
	if random.IntN(8) > 0 {
		elements = elements[max(len(elements)-count, 0):]
	}
	return drawElement(random, elements...)
}

// drawTenant usually returns a live tenant, and sometimes a stale handle.
func (s *swarm) drawTenant() kvclient.TenantInfo {
	tenant := drawElement(s.random, s.tenants...)
	if s.drawBool(0.9) {
		for _, other := range s.tenants {
			if other.Name == tenant.Name && other.ID.Sequence() > tenant.ID.Sequence() {
				tenant = other
			}
		}
	}
	return tenant
}
