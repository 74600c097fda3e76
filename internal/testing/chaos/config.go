package chaos

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

const (
	minNodeCount  = 3
	maxShardCount = 4000
	minDuration   = 10 * time.Second
	maxDuration   = 24 * time.Hour
	minRate       = 100
	maxRate       = 1_000_000
	// The default rate is one that the machine sustains beside the nodes.
	ratePerCore, maxDefaultRate = 500, 5000
)

// Config describes one run.
type Config struct {
	// Binary is the path of the driftproof executable.
	Binary string
	// Directory is the parent of the run's own directory. Empty selects the system's temporary directory.
	Directory string
	Duration  time.Duration
	// Seed determines the fault schedule and the workload's choices.
	Seed                  uint64
	NodeCount, ShardCount int
	// Rate is the number of operations offered each second.
	Rate float64
	// Memory is each node's --memory.
	Memory string
	// Faults lists the kinds to inject. Empty selects all.
	Faults []string
	// Timeline receives one line for each fault and phase, as it happens.
	Timeline io.Writer
}

// DefaultConfig returns a run of all faults with a fresh seed. The caller sets Binary.
func DefaultConfig() Config {
	return Config{
		Duration: time.Minute, Seed: rand.Uint64(), NodeCount: 5, ShardCount: 12, Memory: "512MiB",
		Rate: float64(min(ratePerCore*runtime.GOMAXPROCS(0), maxDefaultRate)), Timeline: io.Discard,
	}
}

func (c *Config) validate() error {
	switch {
	case c.Duration < minDuration || c.Duration > maxDuration:
		return fmt.Errorf("--duration is %s, outside the range %s to %s", c.Duration, minDuration, maxDuration)
	case c.NodeCount < minNodeCount || c.NodeCount > localcluster.MaxReservedNodes:
		return fmt.Errorf("--nodes is %d, outside the range %d to %d", c.NodeCount, minNodeCount, localcluster.MaxReservedNodes)
	case c.ShardCount < 1 || c.ShardCount > maxShardCount:
		return fmt.Errorf("--shards is %d, outside the range 1 to %d", c.ShardCount, maxShardCount)
	case !(c.Rate >= minRate && c.Rate <= maxRate): // NaN fails too.
		return fmt.Errorf("--rate is %g, outside the range %d to %d", c.Rate, minRate, maxRate)
	}
	for _, name := range c.Faults {
		if !slices.Contains(ListFaults(), name) {
			return fmt.Errorf("--faults has %.64q, which is not one of %s", name, strings.Join(ListFaults(), ", "))
		}
	}
	return nil
}
