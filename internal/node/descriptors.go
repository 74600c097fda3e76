package node

import (
	"fmt"
	"math"
	"os"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/unix"

	"github.com/driftproof/driftproof/internal/rpc/connlimit"
)

const (
	// logDescriptors covers two for each segment of the Raft log: the 64 that a slow follower can hold, and 16 until the next truncation.
	logDescriptors = 2 * (64 + 16)
	// minReservedDescriptors adds the listeners, locks and pipes, and the outgoing connections of a small cluster.
	minReservedDescriptors = logDescriptors + 64
	// minEngineDescriptors leaves Pebble, which gets two thirds, the 64 tables and 10 other files that it opens whatever its limit is.
	minEngineDescriptors = 112
	minDescriptorLimit   = 512
	// preallocatedDescriptors take 64 KiB of the kernel's memory, and are below the 10,240 that macOS permits by default.
	preallocatedDescriptors = 8192
	// memoryPerClientConnection keeps idle connections, of up to about 64 KiB each, within the Go heap's half of --memory.
	memoryPerClientConnection = 256 << 10
)

// descriptorPlan divides the process's file descriptors. A quarter stays unassigned, for the Raft log and outgoing connections.
type descriptorPlan struct {
	totalLimit       int
	engineFileLimit  int
	connectionLimits [connlimit.ClassCount]int
}

// readDescriptorLimit returns the soft limit, which the Go runtime has raised to the hard one.
func readDescriptorLimit() (int, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return 0, fmt.Errorf("read the limit of open files: %w", err)
	}
	if limit.Cur < minDescriptorLimit {
		return 0, fmt.Errorf("the limit of open files (ulimit -n) is %d, below the minimum of %d", limit.Cur, minDescriptorLimit)
	}
	return int(min(limit.Cur, math.MaxInt32)), nil
}

// growDescriptorTable makes the kernel allocate the process's table now. Linux otherwise doubles it on demand, and
// meanwhile blocks every open and accept for an RCU grace period, which was 40 ms (journal/measurements/read-tails.md).
func growDescriptorTable(descriptorLimit int) error {
	file, err := os.Open(os.DevNull)
	if err != nil {
		return err
	}
	defer file.Close()
	duplicate, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, min(descriptorLimit, preallocatedDescriptors)-1)
	if err != nil {
		return fmt.Errorf("grow the table of open files: %w", err)
	}
	return unix.Close(duplicate)
}

func planDescriptors(descriptorLimit int, memory ByteSize) descriptorPlan {
	assignedCount := descriptorLimit - max(descriptorLimit/4, minReservedDescriptors)
	engineLimit := max(assignedCount/3, minEngineDescriptors)
	share := (assignedCount - engineLimit) / 2
	clientLimit := min(share, int(memory/memoryPerClientConnection))
	return descriptorPlan{
		totalLimit:       descriptorLimit,
		engineFileLimit:  engineLimit,
		connectionLimits: [...]int{connlimit.Unauthenticated: clientLimit / 2, connlimit.Client: clientLimit, connlimit.Peer: share / 2},
	}
}

func registerConnectionMetrics(registry prometheus.Registerer, limiter *connlimit.Limiter) {
	for class := range connlimit.ClassCount {
		makeOptions := func(name, help string) prometheus.Opts {
			return prometheus.Opts{Name: "driftproof_" + name, Help: help, ConstLabels: prometheus.Labels{"class": class.String()}}
		}
		registry.MustRegister(
			prometheus.NewGaugeFunc(prometheus.GaugeOpts(makeOptions("connections", "Accepted connections that are open.")),
				func() float64 { return float64(limiter.GetStats(class).OpenCount) }),
			prometheus.NewGaugeFunc(prometheus.GaugeOpts(makeOptions("connections_limit", "The most connections that stay open.")),
				func() float64 { return float64(limiter.GetStats(class).Limit) }),
			prometheus.NewCounterFunc(prometheus.CounterOpts(makeOptions("connections_evicted_total", "Connections closed at the limit, to admit new ones.")),
				func() float64 { return float64(limiter.GetStats(class).EvictedCount) }),
			prometheus.NewCounterFunc(prometheus.CounterOpts(makeOptions("connections_refused_total", "Requests refused because their connection was beyond the limit.")),
				func() float64 { return float64(limiter.GetStats(class).RefusedCount) }))
	}
}
