package chaos

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/driftproof/driftproof/internal/base/task"
)

// fault is one kind of fault.
type fault struct {
	name string
	// inject applies the fault, holds it and ends it, early if ctx is done. It returns whether the fault took effect.
	inject func(c *cluster, ctx context.Context, e *event) bool
}

// lane injects its faults one at a time, with an idle interval of 0.5 to 1.5 times meanInterval
// before each. Lanes run concurrently, so that their faults overlap.
type lane struct {
	name         string
	meanInterval time.Duration
	faults       []fault
}

// One lane has all disk losses and one has all clock faults, so at most one node has either.
var lanes = []lane{
	{"process", 4 * time.Second, []fault{{"kill", (*cluster).killNode}, {"restart", (*cluster).restartNode}, {"pause", (*cluster).pauseNode}}},
	{"cluster", 20 * time.Second, []fault{{"kill-all", (*cluster).killAll}}},
	{"network", 4 * time.Second, []fault{
		{"partition-node", (*cluster).isolateNode}, {"partition-zone", (*cluster).isolateZone},
		{"partition-partial", (*cluster).cutLinks}, {"slow-link", (*cluster).delayLinks},
	}},
	{"disk", 7 * time.Second, []fault{{"stall-one", (*cluster).stallOne}, {"stall-majority", (*cluster).stallMajority}, {"stall-all", (*cluster).stallAll}}},
	{"clock", 4 * time.Second, []fault{{"skew-inside", (*cluster).skewInsideBound}, {"skew-beyond", (*cluster).skewBeyondBound}}},
	{"loss", 10 * time.Second, []fault{newExclusiveFault("wipe", (*cluster).wipeDisk), newExclusiveFault("rollback", (*cluster).rollBackDisk)}},
	{"power", 15 * time.Second, []fault{
		newExclusiveFault("reboot", (*cluster).rebootNode), newExclusiveFault("reboot-all", (*cluster).rebootAll),
		newExclusiveFault("rollback-unwitnessed", (*cluster).rollBackWithoutObserver),
	}},
	{"impairment", 4 * time.Second, impairmentFaults},
	{"client", 10 * time.Second, []fault{{"idle-connections", (*cluster).leakConnections}}},
	{"request", 2 * time.Second, []fault{newRequestFault("delay-requests", 3*retention), newRequestFault("duplicate-requests", probeInterval)}},
	{"burst", 15 * time.Second, []fault{{"burst-requests", (*cluster).sendBurst}}},
	{"leader", time.Second, []fault{newShardFault("transfer", requestTimeout, (*cluster).transferLeader)}},
	{"split", time.Second, []fault{newShardFault("split", requestTimeout, (*cluster).splitShard)}},
	{"merge", time.Second, []fault{mergeFault}},
}

// ListFaults returns the names of all kinds of fault.
func ListFaults() (names []string) {
	for _, l := range lanes {
		for _, f := range l.faults {
			names = append(names, f.name)
		}
	}
	return names
}

// event is one injection of a fault.
type event struct {
	fault
	// interval precedes the injection.
	interval time.Duration
	// Rand makes the fault's own choices. Later events do not depend on how many it makes.
	*rand.Rand
}

// drawDuration returns a whole number of milliseconds in [minimum, maximum).
func drawDuration(random *rand.Rand, minimum, maximum time.Duration) time.Duration {
	return (minimum + time.Duration(random.Int64N(int64(maximum-minimum)))).Truncate(time.Millisecond)
}

// generateEvents yields the lane's endless schedule for seed, restricted to the selected names (all if empty).
// Each round is a permutation of the faults, so that a short run has every kind.
func (l lane) generateEvents(seed uint64, selected []string) func(yield func(*event) bool) {
	return func(yield func(*event) bool) {
		random := rand.New(rand.NewPCG(seed, xxhash.Sum64String(l.name)))
		faults := slices.DeleteFunc(slices.Clone(l.faults), func(f fault) bool { return len(selected) > 0 && !slices.Contains(selected, f.name) })
		for len(faults) > 0 {
			for _, index := range random.Perm(len(faults)) {
				interval := drawDuration(random, l.meanInterval/2, l.meanInterval*3/2)
				if !yield(&event{faults[index], interval, rand.New(rand.NewPCG(random.Uint64(), random.Uint64()))}) {
					return
				}
			}
		}
	}
}

// sleep returns false if ctx ended first.
func sleep(ctx context.Context, duration time.Duration) bool {
	return task.System{}.Sleep(ctx, duration) == nil
}
