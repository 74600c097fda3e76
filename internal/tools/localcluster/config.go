package localcluster

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"path/filepath"
	"strings"
	"time"

	"github.com/driftproof/driftproof/internal/security/clientauth"
)

// PortsPerNode is how many consecutive ports a node takes: gRPC, then HTTP.
const PortsPerNode = 2

// maxSeedCount bounds the length of --join.
const maxSeedCount = 5

var zones = []string{"a", "b", "c"}

// Config describes a local cluster. Zero values of the node settings select the node's defaults.
type Config struct {
	// Binary is the path of the driftproof executable.
	Binary string
	// Directory holds cluster.json and, for node N, node-N/ and node-N.log. Existing data is reused.
	Directory string
	NodeCount int
	// ShardCount applies only when the cluster is created.
	ShardCount int
	// BasePort is the first of the PortsPerNode ports of each node.
	BasePort int

	Retention, GCInterval time.Duration
	FaultInjection        bool
	// ClockOffset is injected into each node before a new cluster is initialized. It requires FaultInjection.
	ClockOffset time.Duration
	// IsSecure makes the nodes require TLS and tokens. See Cluster.Security.
	IsSecure bool
	// Memory is each node's --memory, such as "256MiB".
	Memory string
	// DescriptorLimit, unless it is 0, is each node's limit of open files.
	DescriptorLimit int
	// ExtraFlags are appended to every node's command.
	ExtraFlags []string
	// CPULists pins the node at each index to a taskset list such as "0-3". Further nodes are not pinned.
	CPULists []string
	// Logger receives a record for each node that exits without being stopped through this package.
	Logger *slog.Logger
	// OnExit, if not nil, gets the status and the end of the log of each such node.
	OnExit func(error)

	// credentials are set by Start.
	credentials clientauth.Credentials
}

// normalize validates c, and makes its paths absolute so that commands work from any directory.
func (c *Config) normalize() (err error) {
	switch {
	case c.Binary == "" || c.Directory == "":
		return errors.New("the binary path and the data directory must not be empty")
	case c.NodeCount < 1:
		return fmt.Errorf("node count is %d, below the minimum of 1", c.NodeCount)
	case c.ShardCount < 1:
		return fmt.Errorf("shard count is %d, below the minimum of 1", c.ShardCount)
	case c.BasePort < 1 || c.NodeCount > (math.MaxUint16+1-c.BasePort)/PortsPerNode:
		return fmt.Errorf("base port %d with %d nodes of %d ports each is outside the port range 1 to %d",
			c.BasePort, c.NodeCount, PortsPerNode, math.MaxUint16)
	}
	if c.Logger == nil {
		c.Logger = slog.New(slog.DiscardHandler)
	}
	if c.Binary, err = filepath.Abs(c.Binary); err != nil {
		return err
	}
	c.Directory, err = filepath.Abs(c.Directory)
	return err
}

func (c *Config) getAddress(nodeIndex, portOffset int) string {
	return makeLoopbackAddress(c.BasePort + PortsPerNode*nodeIndex + portOffset)
}

// describeNode returns the node at index, not started.
func (c *Config) describeNode(index int) *Node {
	name := fmt.Sprintf("node-%d", index+1)
	node := &Node{
		Name:          name,
		Zone:          zones[index%len(zones)],
		Address:       c.getAddress(index, 0),
		HTTPAddress:   c.getAddress(index, 1),
		DataDirectory: filepath.Join(c.Directory, name),
		LogPath:       filepath.Join(c.Directory, name+".log"),
		logger:        c.Logger,
		credentials:   c.credentials,
		onExit:        c.OnExit,
	}
	seeds := make([]string, min(c.NodeCount, maxSeedCount))
	for seedIndex := range seeds {
		seeds[seedIndex] = c.getAddress(seedIndex, 0)
	}
	var command []string
	if index < len(c.CPULists) {
		command = []string{"taskset", "--cpu-list", c.CPULists[index]}
	}
	if c.DescriptorLimit != 0 {
		command = append(command, "sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, c.DescriptorLimit), "sh")
	}
	command = append(command, c.Binary, "node", "--listen", node.Address, "--advertise", node.Address,
		"--http", node.HTTPAddress, "--zone", node.Zone, "--data-dir", node.DataDirectory, "--join", strings.Join(seeds, ","))
	if c.Retention != 0 {
		command = append(command, "--retention", c.Retention.String())
	}
	if c.GCInterval != 0 {
		command = append(command, "--gc-interval", c.GCInterval.String())
	}
	if c.Memory != "" {
		command = append(command, "--memory", c.Memory)
	}
	if c.FaultInjection {
		command = append(command, "--fault-injection")
	}
	if c.IsSecure {
		command = append(command, "--cert-dir", c.getSecurityFiles().CertDirectory)
	}
	command = append(command, c.ExtraFlags...)
	node.Command = command
	return node
}
