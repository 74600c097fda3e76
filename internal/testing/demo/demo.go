// Package demo runs the parcel workload on a temporary local cluster with faults, and checks its history.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/testing/checker"
	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/testing/workload"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

const (
	nodeCount   = 3
	shardCount  = 8
	retention   = 3 * time.Second
	clockOffset = 300 * time.Millisecond
	// The leader is killed at killDelay into the run, and is down for downtime.
	duration, killDelay, downtime = 14 * time.Second, 6 * time.Second, 2 * time.Second
	startTimeout                  = 30 * time.Second
	// The rate is one that the machine sustains beside the nodes. It is not a peak.
	ratePerCore, maxRate = 1500, 20_000
)

// Result is what the demo measured and checked.
type Result struct {
	Summary *workload.Summary `json:"summary"`
	Report  *checker.Report   `json:"report"`
}

func (r *Result) String() string { return "\n" + r.Summary.String() + "\n" + r.Report.String() }

// Run starts nodes from binary and writes progress lines to progress. It removes its processes and files before it returns.
func Run(ctx context.Context, binary string, progress io.Writer) (result *Result, err error) {
	directory, err := os.MkdirTemp("", "driftproof-demo-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	basePort, reservation, err := localcluster.ReservePorts(ctx)
	if err != nil {
		return nil, err
	}
	defer reservation.Close()

	fmt.Fprintf(progress, "starting %d nodes and %d shards with a retention of %s; clocks will be set from -%s to +%[4]s\n",
		nodeCount, shardCount, retention, clockOffset)
	starting, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	cluster, err := localcluster.Start(starting, localcluster.Config{
		Binary: binary, Directory: directory, NodeCount: nodeCount, ShardCount: shardCount, BasePort: basePort,
		Retention: retention, GCInterval: 500 * time.Millisecond, FaultInjection: true, Memory: "256MiB",
	})
	if err != nil {
		return nil, err
	}
	defer cluster.Kill()

	target := workload.DefaultTarget()
	target.Endpoints, target.HistoryPath = cluster.Endpoints(), filepath.Join(directory, "history")
	target.Retention, target.ClockOffset = retention, clockOffset
	summary, err := runWithLeaderKill(ctx, cluster, target, progress)
	if err != nil {
		return nil, err
	}
	for _, node := range cluster.Nodes {
		if !node.IsRunning() {
			return nil, fmt.Errorf("%s exited by itself; its log ends with:\n%s", node.Name, node.ReadLogTail())
		}
	}
	return &Result{Summary: summary, Report: checker.Check(history.Load(target.HistoryPath), checker.DefaultOptions())}, nil
}

func runWithLeaderKill(ctx context.Context, cluster *localcluster.Cluster, target workload.Target, progress io.Writer) (summary *workload.Summary, err error) {
	group, ctx := errgroup.WithContext(ctx)
	config := workload.DefaultParcelConfig()
	config.Duration, config.Warmup, config.Rate = duration, 0, float64(min(ratePerCore*runtime.GOMAXPROCS(0), maxRate))
	config.TenantCount, config.KeyCount = 200, 10_000
	config.ChurnInterval, config.ChurnTenantCount, config.BillingInterval = time.Second, 6, time.Second
	config.Limits, config.Progress = workload.Limits{}, progress // The limits are for a run without failures.
	config.OnStart = func() { group.Go(func() error { return killAndRestartLeader(ctx, cluster, progress) }) }
	group.Go(func() (err error) {
		summary, err = workload.RunParcel(ctx, target, config)
		return err
	})
	err = group.Wait()
	return summary, err
}

func killAndRestartLeader(ctx context.Context, cluster *localcluster.Cluster, progress io.Writer) error {
	if err := (task.System{}).Sleep(ctx, killDelay); err != nil {
		return err
	}
	location, err := locateShard(ctx, cluster)
	if err != nil {
		return fmt.Errorf("find a leader to kill: %w", err)
	}
	leader := cluster.FindNode(location.Leader)
	if leader == nil {
		return fmt.Errorf("leader %q of shard %d is not a node of the cluster", location.Leader, location.ShardID)
	}
	fmt.Fprintf(progress, "killing %s, the leader of shard %d\n", leader.Name, location.ShardID)
	leader.Kill()
	if err := (task.System{}).Sleep(ctx, downtime); err != nil {
		return err
	}
	fmt.Fprintf(progress, "restarting %s\n", leader.Name)
	return leader.Restart()
}

func locateShard(ctx context.Context, cluster *localcluster.Cluster) (client.Location, error) {
	connection, err := client.Connect(ctx, cluster.Endpoints())
	if err != nil {
		return client.Location{}, err
	}
	defer connection.Close()
	tenant, err := connection.CreateTenant(ctx, "demo")
	if err != nil {
		return client.Location{}, err
	}
	return tenant.Locate(ctx, []byte("key"))
}
