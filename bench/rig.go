package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/driftproof/driftproof/internal/security/clientauth"
	"github.com/driftproof/driftproof/internal/testing/faults"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

const (
	replicaCount      = 3
	defaultRetention  = 20 * time.Second
	defaultGCInterval = 2 * time.Second
	// largeValueBytes is the mean value size of the fleet, 6.5 KiB.
	largeValueBytes = 6656
)

// rig describes the machines that a benchmark emulates. Each command sets its own defaults.
type rig struct {
	nodeCount, coresPerNode, shardCount int
	loadProcessCount                    int
	retention, gcInterval               time.Duration
	// memory is each node's --memory. Empty selects the node's default.
	memory string
	// profilePath receives a CPU profile of the first node during each run. Empty turns profiling off.
	profilePath     string
	binary          string
	parentDirectory string
	allowsTmpfs     bool
	needsFaults     bool
	// stopsNodes is set if node processes end during a run, whose server CPU time is then not measured.
	stopsNodes bool
	// isUnpinned lets the nodes outnumber the cores. Each then has coresPerNode as its GOMAXPROCS.
	isUnpinned bool
	// spareNodeCount nodes may be added during a run. Each then has cores of its own.
	spareNodeCount int
	// nodeFlags are appended to each Driftproof node's command.
	nodeFlags []string
	// isSecure gives Driftproof TLS, and its load an administrator's token.
	isSecure bool

	// The remaining fields are set by open.
	executable string
	directory  string
	basePort   int
	cores      corePlan
}

// newDenseRig returns 3 nodes of 4 cores.
func newDenseRig() *rig {
	return &rig{nodeCount: 3, coresPerNode: 4, shardCount: 16, loadProcessCount: 2, retention: defaultRetention, gcInterval: defaultGCInterval}
}

// newCommand returns a command with the rig's flags, which calls run on the open rig.
func (r *rig) newCommand(name, summary string, run func(context.Context) error) *cobra.Command {
	command := &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs}
	flags := command.Flags()
	flags.IntVar(&r.nodeCount, "nodes", r.nodeCount, "number of nodes")
	flags.IntVar(&r.coresPerNode, "cores-per-node", r.coresPerNode, "cores that each node is pinned to")
	flags.IntVar(&r.shardCount, "shards", r.shardCount, "number of shards")
	flags.IntVar(&r.loadProcessCount, "load-processes", r.loadProcessCount, "load generators, which divide the remaining cores")
	flags.DurationVar(&r.retention, "retention", r.retention, "retention of old versions")
	flags.DurationVar(&r.gcInterval, "gc-interval", r.gcInterval, "cleanup interval")
	flags.StringVar(&r.memory, "memory", r.memory, "each Driftproof node's memory budget (empty: the node's default)")
	flags.StringVar(&r.profilePath, "profile", "", "file for a CPU profile of node 1 under load; each run overwrites it")
	flags.StringVar(&r.binary, "binary", "", "driftproof executable (default: the one that run.sh built)")
	flags.StringVar(&r.parentDirectory, "directory", os.TempDir(), "directory on the disk under test, for temporary data")
	flags.BoolVar(&r.allowsTmpfs, "allow-tmpfs", false, "accept a --directory in memory, to measure without the disk that all nodes share")
	command.RunE = func(command *cobra.Command, _ []string) error {
		ports, err := r.open(command.Context())
		if err != nil {
			return err
		}
		defer ports.Close()
		if r.directory, err = os.MkdirTemp(r.parentDirectory, "driftproof-bench-"); err != nil {
			return err
		}
		return errors.Join(run(command.Context()), os.RemoveAll(r.directory))
	}
	return command
}

// open validates the flags, assigns cores and reserves ports.
func (r *rig) open(ctx context.Context) (ports io.Closer, err error) {
	if r.nodeCount < replicaCount || r.nodeCount > localcluster.MaxReservedNodes {
		return nil, fmt.Errorf("--nodes is %d, outside the range %d to %d", r.nodeCount, replicaCount, localcluster.MaxReservedNodes)
	}
	err = errors.Join(checkPositive("cores-per-node", r.coresPerNode), checkPositive("shards", r.shardCount),
		checkPositive("load-processes", r.loadProcessCount), checkPositive("retention", r.retention),
		checkPositive("gc-interval", r.gcInterval), checkRealDisk(r.parentDirectory, r.allowsTmpfs))
	if err != nil {
		return nil, err
	}
	if r.executable, err = os.Executable(); err != nil {
		return nil, err
	}
	if r.binary == "" {
		r.binary = r.findSibling("driftproof")
	}
	if r.isUnpinned {
		fmt.Printf("rig: %d nodes that share all cores, %d shards\n", r.nodeCount, r.shardCount)
		err = os.Setenv("GOMAXPROCS", strconv.Itoa(r.coresPerNode)) // Only child processes read it.
	} else {
		err = r.assignCores()
	}
	if err != nil {
		return nil, err
	}
	r.basePort, ports, err = localcluster.ReservePorts(ctx)
	return ports, err
}

func (r *rig) assignCores() error {
	available, err := listAvailableCores()
	if err != nil {
		return err
	}
	r.cores = planCores(available, r.nodeCount+r.spareNodeCount, r.coresPerNode, r.loadProcessCount)
	if r.cores.isScaledDown {
		fmt.Printf("WARNING: %d cores are too few for %d nodes of %d cores and the load. The rig is scaled down, and its figures are not comparable.\n",
			len(available), r.nodeCount, r.coresPerNode)
	}
	r.nodeCount = min(r.nodeCount, len(r.cores.nodes))
	fmt.Printf("rig: %d nodes on cores %v, %d shards, load on cores %v\n", r.nodeCount, r.cores.nodes, r.shardCount, r.cores.load)
	// This process generates load too, so it must stay off the nodes' cores.
	return exec.Command("taskset", "--all-tasks", "--cpu-list", "--pid", strings.Join(r.cores.load, ","), strconv.Itoa(os.Getpid())).Run()
}

func (r *rig) findSibling(name string) string { return filepath.Join(filepath.Dir(r.executable), name) }

func checkPositive[T int | float64 | time.Duration](flag string, value T) error {
	if value > 0 {
		return nil
	}
	return fmt.Errorf("--%s is %v, expected a value above 0", flag, value)
}

func checkRealDisk(directory string, allowsTmpfs bool) error {
	var fileSystem unix.Statfs_t
	if err := unix.Statfs(directory, &fileSystem); err != nil {
		return fmt.Errorf("--directory %s: %w", directory, err)
	}
	if fileSystem.Type != unix.TMPFS_MAGIC {
		return nil
	}
	if !allowsTmpfs {
		return fmt.Errorf("--directory %s is on tmpfs, where a sync does nothing; choose a directory on a disk", directory)
	}
	fmt.Println("WARNING: --directory is on tmpfs, where a sync does nothing. The figures are not comparable with those of a disk.")
	return nil
}

// servers is a running cluster of either store.
type servers struct {
	store     storeName
	endpoints []string
	// cluster is nil for etcd.
	cluster *localcluster.Cluster
	// startupTime runs from starting the processes until every shard serves. It is 0 for etcd.
	startupTime time.Duration
	listPIDs    func() []int
	// discard kills the processes and removes their data.
	discard func()
}

// startServers starts a new cluster. The rig holds one at a time.
func (r *rig) startServers(ctx context.Context, store storeName) (*servers, error) {
	directory, err := os.MkdirTemp(r.directory, string(store))
	if err != nil {
		return nil, err
	}
	if store == storeEtcd {
		return r.startEtcd(ctx, directory)
	}
	start := time.Now()
	cluster, err := localcluster.Start(ctx, localcluster.Config{
		Binary: r.binary, Directory: directory, NodeCount: r.nodeCount, ShardCount: r.shardCount, BasePort: r.basePort,
		Retention: r.retention, GCInterval: r.gcInterval, Memory: r.memory, CPULists: r.cores.nodes, ExtraFlags: r.nodeFlags,
		FaultInjection: r.needsFaults || r.profilePath != "", IsSecure: r.isSecure, Logger: slog.Default(),
	})
	if err != nil {
		return nil, err
	}
	return &servers{
		store: store, endpoints: cluster.Endpoints(), cluster: cluster, startupTime: time.Since(start),
		listPIDs: func() (pids []int) {
			for _, node := range cluster.Nodes {
				pids = append(pids, node.PID())
			}
			return pids
		},
		discard: func() {
			cluster.Kill()
			_ = os.RemoveAll(directory) // The removal of rig.directory reports what is left.
		},
	}, nil
}

// getCredentialSource names the files of a Driftproof cluster's administrator. They are empty unless it is secured.
func (s *servers) getCredentialSource() clientauth.CredentialSource {
	return clientauth.CredentialSource{CAFile: s.cluster.Security.CAFile, TokenFile: s.cluster.Security.AdminTokenFile}
}

// setFaults applies settings to every Driftproof node.
func (s *servers) setFaults(ctx context.Context, settings faults.Settings) (err error) {
	for _, node := range s.cluster.Nodes {
		err = errors.Join(err, node.SetFaults(ctx, settings))
	}
	return err
}

// sumMetric adds the metric driftproof_NAME over all nodes.
func (s *servers) sumMetric(ctx context.Context, name string) (sum float64, err error) {
	for _, node := range s.cluster.Nodes {
		value, err := node.ReadMetric(ctx, "driftproof_"+name)
		if err != nil {
			return 0, err
		}
		sum += value
	}
	return sum, nil
}

// newClusterCommand is newCommand for a benchmark that uses one Driftproof cluster.
func (r *rig) newClusterCommand(name, summary string, run func(context.Context, *servers) error) *cobra.Command {
	return r.newCommand(name, summary, func(ctx context.Context) error {
		target, err := r.startServers(ctx, storeDriftproof)
		if err != nil {
			return err
		}
		defer target.discard()
		return run(ctx, target)
	})
}
