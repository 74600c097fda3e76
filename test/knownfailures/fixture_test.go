package knownfailures

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/testing/faults"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
	"github.com/driftproof/driftproof/internal/wire"
	"github.com/driftproof/driftproof/test/harness"
)

// attemptTimeout bounds one attempt, which a test repeats or allows to fail.
const attemptTimeout = time.Second

// fixture is a cluster with one data shard and one tenant. Methods take that tenant's keys.
type fixture struct {
	*localcluster.Cluster
	t        *testing.T
	operator *localcluster.Operator
	client   *client.Client
	owner    harness.Tenant
	handle   *client.Tenant
}

func startFixture(t *testing.T, config localcluster.Config) *fixture {
	t.Helper()
	config.ShardCount = cmp.Or(config.ShardCount, 1)
	f := &fixture{Cluster: clustertest.Start(t, config), t: t}
	f.operator = f.NewOperator()
	t.Cleanup(f.operator.Close)
	var err error
	f.client, err = client.Connect(f.withTimeout(harness.WaitTimeout), f.Endpoints())
	require.NoError(t, err)
	t.Cleanup(f.client.Close)
	return f.withTenant(harness.CreateTenant(t, f.Nodes[0], "acme"))
}

// withTenant returns a fixture for owner on the same cluster.
func (f *fixture) withTenant(owner harness.Tenant) *fixture {
	f.t.Helper()
	handle, err := f.client.Tenant(f.withTimeout(harness.WaitTimeout), owner.Name)
	require.NoError(f.t, err)
	other := *f
	other.owner, other.handle = owner, handle
	return &other
}

// startCleaningFixture is startFixture with a retention of seconds.
func startCleaningFixture(t *testing.T) *fixture {
	t.Helper()
	return startFixture(t, localcluster.Config{Retention: harness.ShortRetention, GCInterval: harness.ShortGCInterval, ExtraFlags: harness.NoLogRetentionFlags})
}

func (f *fixture) withTimeout(timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(f.t.Context(), timeout)
	f.t.Cleanup(cancel)
	return ctx
}

func (f *fixture) makeKey(key string) keyspace.Key {
	return keyspace.MakeKey(f.handle.Info().ID, []byte(key))
}

func (f *fixture) makeRequest(operation wire.Operation, key string) *wire.Request {
	return localcluster.MakeRequest(operation, f.makeKey(key))
}

func (f *fixture) locate(key string) *wire.Route {
	f.t.Helper()
	route, err := f.operator.Locate(f.withTimeout(harness.WaitTimeout), f.makeKey(key))
	require.NoError(f.t, err)
	return route
}

// findNodeID returns the newest ID at node's address.
func (f *fixture) findNodeID(node *localcluster.Node) (id keyspace.NodeID) {
	f.t.Helper()
	harness.WaitUntil(f.t, node.Name+" has an ID", func() bool {
		for _, listed := range f.operator.Directory().Nodes {
			if listed.Address == node.Address {
				id = keyspace.NodeID(listed.Id)
			}
		}
		if id == 0 {
			_ = f.operator.Refresh(f.withTimeout(attemptTimeout))
		}
		return id != 0
	})
	return id
}

func (f *fixture) findLeader(key string) *localcluster.Node {
	f.t.Helper()
	leader := keyspace.NodeID(f.locate(key).LeaderNodeId)
	return f.Nodes[slices.IndexFunc(f.Nodes, func(node *localcluster.Node) bool { return f.findNodeID(node) == leader })]
}

// repeatUntilRoute calls request until the route of key's shard satisfies isExpected.
// A shard refuses a change while another is in progress, so errors are only logged.
func (f *fixture) repeatUntilRoute(description, key string, isExpected func(*wire.Route) bool, request func(context.Context, *wire.Route) error) {
	f.t.Helper()
	var lastError error
	isDone := false
	defer func() {
		if !isDone {
			f.t.Logf("last error while waiting until %s: %v", description, lastError)
		}
	}()
	harness.WaitUntil(f.t, description, func() bool {
		route := f.locate(key)
		if isDone = isExpected(route); !isDone {
			lastError = request(f.withTimeout(attemptTimeout), route)
		}
		return isDone
	})
}

// pauseBalancing keeps a leadership on the node that transferLeader chose, unless that node becomes unhealthy.
func (f *fixture) pauseBalancing() {
	f.t.Helper()
	require.NoError(f.t, f.client.PauseBalancing(f.withTimeout(harness.WaitTimeout)))
}

// transferLeader first moves the replica of target's zone to target, if the balancer has moved it away.
func (f *fixture) transferLeader(key string, target *localcluster.Node) {
	f.t.Helper()
	id := f.findNodeID(target)
	f.repeatUntilRoute(fmt.Sprintf("%s leads the shard of key %q", target.Name, key), key,
		func(route *wire.Route) bool { return route.LeaderNodeId == uint64(id) },
		func(ctx context.Context, route *wire.Route) error {
			for _, other := range harness.ListOtherNodes(f.Cluster, target) {
				if other.Zone == target.Zone && route.Shard.FindByNode(id) == nil {
					return f.operator.StartReplicaChange(ctx, f.makeKey(key), id, f.findNodeID(other))
				}
			}
			return f.operator.StartTransfer(ctx, f.makeKey(key), id)
		})
}

func (f *fixture) split(key string) {
	f.t.Helper()
	f.repeatUntilRoute("a shard starts at "+key, key,
		func(route *wire.Route) bool { return bytes.Equal(route.Shard.StartKey, f.makeKey(key)) },
		func(ctx context.Context, _ *wire.Route) error { return f.operator.Split(ctx, f.makeKey(key)) })
}

// merge extends the shard of leftKey until it holds rightKey.
func (f *fixture) merge(leftKey, rightKey string) {
	f.t.Helper()
	f.repeatUntilRoute("one shard holds "+leftKey+" and "+rightKey, leftKey,
		func(route *wire.Route) bool { return route.Shard.Span().Contains(f.handle.Info().ID, []byte(rightKey)) },
		func(ctx context.Context, _ *wire.Route) error { return f.operator.StartMerge(ctx, f.makeKey(leftKey)) })
}

// listReplicaNodes returns the nodes that have a replica of key's shard, and the others.
func (f *fixture) listReplicaNodes(key string) (members, others []*localcluster.Node) {
	f.t.Helper()
	shard := f.locate(key).Shard
	for _, node := range f.Nodes {
		if shard.FindByNode(f.findNodeID(node)) != nil {
			members = append(members, node)
		} else {
			others = append(others, node)
		}
	}
	return members, others
}

func (f *fixture) replaceReplica(key string, removed, added *localcluster.Node) {
	f.t.Helper()
	removedID, addedID := f.findNodeID(removed), f.findNodeID(added)
	f.repeatUntilRoute(added.Name+" has replaced "+removed.Name, key,
		func(route *wire.Route) bool {
			return route.Shard.FindByNode(removedID) == nil && route.Shard.FindByNode(addedID).IsVoter()
		},
		func(ctx context.Context, _ *wire.Route) error {
			return f.operator.StartReplicaChange(ctx, f.makeKey(key), addedID, removedID)
		})
}

// readAhead reads key at a timestamp that is ahead of real time, which leaves a promise but no log entry.
// It returns the request and its answer.
func (f *fixture) readAhead(key string, node *localcluster.Node, lead time.Duration) (read harness.Request, answer harness.Response) {
	f.t.Helper()
	read = f.owner.MakeGet(key).AddParameter("at", hlc.FromTime(time.Now().Add(lead)))
	return read, read.RequireSuccess(f.t, node)
}

// requireWriteAbove requires that a write to key is stamped above an earlier read, and leaves its answer unchanged.
func (f *fixture) requireWriteAbove(key string, node *localcluster.Node, read harness.Request, answer harness.Response) {
	f.t.Helper()
	written := f.owner.MakePut(key, "after "+answer.Timestamp.String()).RequireSuccess(f.t, node)
	require.Greater(f.t, written.Timestamp, answer.Timestamp, "write to %s", key)
	require.Equal(f.t, answer, read.RequireSuccess(f.t, node), "repeated read of %s", key)
}

// requireContentsOn makes node lead every shard of the tenant, and requires that it shows expected.
func (f *fixture) requireContentsOn(node *localcluster.Node, expected map[string]harness.Version) {
	f.t.Helper()
	f.requirePastContentsOn(node, f.owner.CreateSnapshot(f.t, node), expected) // The scans may outlast a retention of seconds.
}

func (f *fixture) requirePastContentsOn(node *localcluster.Node, at hlc.Timestamp, expected map[string]harness.Version) {
	f.t.Helper()
	actual := map[string]harness.Version{}
	for key, hasMore := "", true; hasMore; {
		scan := f.makeRequest(wire.Operation_OPERATION_SCAN, key)
		scan.At = uint64(at)
		page := f.callAsLeader(node, scan)
		for _, item := range page.Items {
			actual[string(item.Key)] = harness.Version{Value: string(item.Value), Timestamp: hlc.Timestamp(item.Timestamp)}
		}
		key, hasMore = string(page.ResumeKey), len(page.ResumeKey) > 0
	}
	f.owner.RequireContents(f.t, node, at, expected)
	require.True(f.t, maps.Equal(expected, actual), "the %d keys on %s differ from the %d expected ones", len(actual), node.Name, len(expected))
}

// callAsLeader repeats request until node itself has answered it as leader. The HTTP API would forward the
// request once balancing or the node's health has moved the leadership away.
func (f *fixture) callAsLeader(node *localcluster.Node, request *wire.Request) (response *wire.Response) {
	f.t.Helper()
	key := string(request.Key)
	harness.WaitUntil(f.t, fmt.Sprintf("%s answers %s of key %q", node.Name, request.Operation, key), func() bool {
		f.transferLeader(key, node)
		attempt := request.CloneVT()
		attempt.ShardId = f.locate(key).Shard.ShardId
		response = f.operator.DoOnNode(f.withTimeout(attemptTimeout), f.findNodeID(node), attempt)
		return response.Code == wire.Code_CODE_OK
	})
	return response
}

// countLeaderChanges counts the leadership transfers and campaigns that nodes have begun.
func countLeaderChanges(t *testing.T, nodes ...*localcluster.Node) float64 {
	t.Helper()
	return harness.SumMetric(t, "driftproof_raft_handoffs_total", nodes...) + harness.SumMetric(t, harness.ElectionsMetric, nodes...)
}

func (f *fixture) requireReplicasAgree() {
	f.t.Helper()
	checks, err := f.client.CheckReplicas(f.t.Context(), harness.WaitTimeout)
	require.NoError(f.t, err)
	for _, check := range checks {
		require.True(f.t, check.IsComplete() && !check.HasMismatch(), "%+v", check)
	}
}

func (f *fixture) isolate(node *localcluster.Node) {
	f.t.Helper()
	harness.SetBlockedPeers(f.t, node, harness.ListOtherNodes(f.Cluster, node)...)
}

// setFaults also waits for a node that is still starting.
func (f *fixture) setFaults(node *localcluster.Node, settings faults.Settings) {
	f.t.Helper()
	harness.WaitUntil(f.t, node.Name+" accepts faults", func() bool { return node.SetFaults(f.t.Context(), settings) == nil })
}

func (f *fixture) setPeerDelay(delay time.Duration, nodes ...*localcluster.Node) {
	f.t.Helper()
	for _, node := range nodes {
		f.setFaults(node, faults.Settings{PeerDelayMS: new(delay.Milliseconds())})
	}
}

func (f *fixture) killAll() {
	for _, node := range f.Nodes {
		node.Kill()
	}
}

func (f *fixture) restartAll() {
	f.t.Helper()
	f.killAll()
	harness.RestartNodes(f.t, f.Cluster, f.Nodes...)
}

func (f *fixture) waitForSweeps(versionCount int, nodes ...*localcluster.Node) {
	f.t.Helper()
	for _, node := range nodes {
		harness.WaitUntil(f.t, fmt.Sprintf("%s has removed %d versions", node.Name, versionCount), func() bool {
			return harness.SumMetric(f.t, harness.VersionsRemovedMetric, node) >= float64(versionCount)
		})
	}
}

// startLoop calls step repeatedly on its own goroutine, until stop is called or the test ends.
func (f *fixture) startLoop(interval time.Duration, step func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(interval) {
			attempt, cancelAttempt := context.WithTimeout(ctx, attemptTimeout)
			step(attempt)
			cancelAttempt()
		}
	})
	stop = func() {
		cancel()
		running.Wait()
	}
	f.t.Cleanup(stop)
	return stop
}

// runCommand requires that a command of the CLI succeeds.
func (f *fixture) runCommand(arguments ...string) {
	f.t.Helper()
	arguments = append(arguments, "--endpoints", strings.Join(f.Endpoints(), ","), "--timeout", harness.WaitTimeout.String())
	output, err := exec.CommandContext(f.t.Context(), clustertest.BuildBinary(f.t), arguments...).CombinedOutput()
	require.NoError(f.t, err, "%q: %s", arguments, output)
}
