package bulk

// A new tenant starts in one shard, on three nodes. A large load therefore splits its key range first, into parts of
// equal cost, and waits while the controller moves the empty shards to other nodes.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
)

const (
	// minPartCost takes a shard about as long to write as a split takes.
	minPartCost = 32 << 20
	// Three nodes write minMovedCost in about the time that the moves take.
	minMovedCost = 1 << 30
	partsPerNode = 2
	replicaCount = 3
	// The controller plans at least once in a second, so it has no move left once the shards have kept their nodes for settleTime.
	settleTime, maxSpreadTime, spreadPollInterval = 1500 * time.Millisecond, time.Minute, 100 * time.Millisecond
)

// Section is a piece of a load's input that can be read by itself. It is within one tenant.
type Section struct {
	Tenant *client.Tenant
	// StartKey is the key of its first write, and FirstLine that write's Line.
	StartKey  []byte
	FirstLine int64
	// Cost is ComputeCost of its writes.
	Cost int64
	// Read passes the writes to visit, which keeps them, and returns the first error. An *InputError names a line.
	Read func(visit func([]Write) error) error
}

func (s Section) getStart() keyspace.Key {
	return keyspace.MakeKey(s.Tenant.Info().ID, s.StartKey).AlignToGroup()
}

func sumCosts(sections []Section) (cost int64) {
	for _, section := range sections {
		cost += section.Cost
	}
	return cost
}

// divideSections cuts sections, which are in key order, into parts of about partCost. It also cuts at each of boundaries,
// which are the starts of the existing shards. newStarts holds the first section of each part that needs a new shard.
func divideSections(sections []Section, boundaries []keyspace.Key, partCost int64) (parts [][]Section, newStarts []Section) {
	var cost int64
	first := 0
	for index, section := range sections {
		start, passesBoundary := section.getStart(), false
		for ; len(boundaries) > 0 && bytes.Compare(boundaries[0], start) <= 0; boundaries = boundaries[1:] {
			passesBoundary = true
		}
		if index > 0 && (passesBoundary || (cost+section.Cost/2 >= partCost && !bytes.Equal(start, sections[first].getStart()))) {
			if !passesBoundary {
				newStarts = append(newStarts, section)
			}
			parts, first, cost = append(parts, sections[first:index]), index, 0
		}
		cost += section.Cost
	}
	return append(parts, sections[first:]), newStarts
}

// Spread sorts sections by key, and divides them into parts that each go to another shard. Splitting needs the admin role.
// Without it, or after any other failure, the load is only slower.
func (j Job) Spread(ctx context.Context, sections []Section) (parts [][]Section) {
	slices.SortStableFunc(sections, func(a, b Section) int { return bytes.Compare(a.getStart(), b.getStart()) })
	totalCost := sumCosts(sections)
	if totalCost < 2*minPartCost {
		return [][]Section{sections}
	}
	parts, err := j.splitRange(ctx, sections, totalCost)
	if errors.Is(err, client.ErrPermissionDenied) {
		j.Progress.Printf("Loading into the existing shards. With an admin token, the load would first be spread over the nodes")
	} else if err != nil && ctx.Err() == nil {
		j.Progress.Printf("warning: the load was not spread over the nodes: %v", err)
	}
	if parts == nil { // The tenant may have been split by hand.
		parts, _ = divideSections(sections, nil, max(totalCost/readerCount, minPartCost))
	}
	return parts
}

func (j Job) splitRange(ctx context.Context, sections []Section, totalCost int64) (parts [][]Section, err error) {
	shards, err := Fetch(ctx, j, j.Cluster.ListShards)
	if err != nil {
		return nil, err
	}
	status, err := Fetch(ctx, j, j.Cluster.Status)
	if err != nil {
		return nil, err
	}
	nodeCount := len(slices.DeleteFunc(status.Nodes, func(node client.NodeStatus) bool { return !node.IsLive || node.IsRetired }))
	boundaries := make([]keyspace.Key, len(shards))
	for index, shard := range shards {
		boundaries[index] = keyspace.MakeKey(client.TenantID(shard.StartTenantID), shard.StartKey)
	}
	parts, newStarts := divideSections(sections, boundaries, max(totalCost/int64(partsPerNode*max(nodeCount, 1)), minPartCost))
	if len(newStarts) == 0 {
		return parts, nil
	}
	j.Progress.Printf("Spreading the load over %d shards", len(parts))
	startedAt := time.Now()
	if err = j.splitAt(ctx, newStarts); err == nil && nodeCount > replicaCount && totalCost >= minMovedCost {
		err = j.waitForMoves(ctx, newStarts)
	}
	if err == nil {
		j.Progress.Printf("Spread the load in %.1f s", time.Since(startedAt).Seconds())
	}
	return parts, err
}

// splitAt starts in the middle, because a shard makes one split at a time.
func (j Job) splitAt(ctx context.Context, starts []Section) error {
	if len(starts) == 0 {
		return nil
	}
	middle := len(starts) / 2
	err := j.Call(ctx, func(ctx context.Context) error {
		_, err := starts[middle].Tenant.SplitShard(ctx, starts[middle].getStart().UserKey())
		return err
	})
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.Go(func() error { return j.splitAt(ctx, starts[:middle]) })
	return errors.Join(j.splitAt(ctx, starts[middle+1:]), group.Wait())
}

// waitForMoves returns once the shards at starts have settled, or after maxSpreadTime.
func (j Job) waitForMoves(ctx context.Context, starts []Section) error {
	isNew := map[string]bool{}
	for _, start := range starts {
		isNew[string(start.getStart())] = true
	}
	var previous string
	for startedAt, changedAt := time.Now(), time.Now(); time.Since(changedAt) < settleTime && time.Since(startedAt) < maxSpreadTime; {
		if err := (task.System{}).Sleep(ctx, spreadPollInterval); err != nil {
			return err
		}
		shards, err := Fetch(ctx, j, j.Cluster.ListShards)
		if err != nil {
			return err
		}
		var layout []byte
		for _, shard := range shards {
			if isNew[string(keyspace.MakeKey(client.TenantID(shard.StartTenantID), shard.StartKey))] {
				layout = fmt.Append(layout, shard.ReplicaNodeIDs)
			}
		}
		if string(layout) != previous {
			previous, changedAt = string(layout), time.Now()
		}
	}
	return nil
}
