package coordinator

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// maxRequestPositionCount keeps a request with the longest keys below 4 MiB.
	maxRequestPositionCount = 256
	// livenessPollInterval separates the checks of a node that has a request.
	livenessPollInterval = 500 * time.Millisecond
	// avoidanceDuration is how long a node gets no request after its own failure, while others can take it.
	avoidanceDuration = time.Minute
)

// assignment holds the positions whose shards one node led when it was made.
type assignment struct {
	leader    keyspace.NodeID
	positions []*wire.SpanPosition
	// timeout carries over from one object to the next, which a slow store takes as long to accept.
	timeout *task.Backoff
}

// assignPositions takes positions in key order. Stale routes cost only network traffic.
func assignPositions(positions []*wire.SpanPosition, routes []*wire.Route) (assignments []*assignment) {
	byLeader := map[uint64]*assignment{}
	for _, position := range positions {
		index := findRoute(routes, position)
		for rest := position.GetSpan(); ; index++ {
			part, leader := rest, routes[index].LeaderNodeId
			isLast := index+1 == len(routes) || (len(rest.End) > 0 && bytes.Compare(routes[index+1].Shard.StartKey, rest.End) >= 0)
			if !isLast {
				part.End, rest.Start = routes[index+1].Shard.StartKey, routes[index+1].Shard.StartKey
			}
			if byLeader[leader] == nil {
				byLeader[leader] = &assignment{leader: keyspace.NodeID(leader), timeout: newTimeout()}
				assignments = append(assignments, byLeader[leader])
			}
			byLeader[leader].positions = append(byLeader[leader].positions, &wire.SpanPosition{StartKey: part.Start, EndKey: part.End, Evidence: position.Evidence})
			if isLast {
				break
			}
		}
	}
	return assignments
}

// findRoute returns the index of the route that has the first key of position.
func findRoute(routes []*wire.Route, position *wire.SpanPosition) int {
	return max(sort.Search(len(routes), func(index int) bool { return bytes.Compare(routes[index].Shard.StartKey, position.StartKey) > 0 })-1, 0)
}

func sortPositions(positions []*wire.SpanPosition) {
	slices.SortFunc(positions, func(a, b *wire.SpanPosition) int { return bytes.Compare(a.StartKey, b.StartKey) })
}

// uploadObject makes one attempt, on leader if that can take it.
func (s *session) uploadObject(ctx context.Context, leader keyspace.NodeID, request *wire.UploadRequest) (*wire.UploadResult, error) {
	target, err := s.openTarget()
	if err != nil {
		return nil, err
	}
	node := s.nodes.selectNode(s.Config, leader)
	if node == 0 {
		return nil, errors.New("no node has reported to the controller")
	}
	request.Url, request.KeyId = s.settings.Url, s.keyID
	result, err := s.callNode(ctx, node, request)
	// A node with another endpoint, or without the shared mount, has put the object elsewhere.
	// safeguard: P2-object-is-present
	if count := len(result.GetSections()); err == nil && count > 0 {
		if err = target.CheckPresence(ctx, result.Sections[count-1]); err != nil {
			err = fmt.Errorf("the controller cannot read what node %d has uploaded: %w", node, err)
		}
	}
	isNodeOutcome := result.GetReadCode() == wire.Code_CODE_OK && !errors.Is(ctx.Err(), context.Canceled)
	// safeguard: P2-other-node
	if isNodeOutcome && s.nodes.recordOutcome(node, err == nil, s.Runtime.Now()) {
		s.Logger.Warn("an upload of the continuous backup failed, and other nodes will be tried", "error", err)
	}
	if err != nil {
		return nil, err
	}
	return result, nil
}

// callNode returns an error if the result has one. Only the failure of a poll is a *wire.Error.
func (c *Coordinator) callNode(ctx context.Context, node keyspace.NodeID, request *wire.UploadRequest) (*wire.UploadResult, error) {
	ctx, stop := c.cancelUnless(ctx, livenessPollInterval, func() bool { return c.Cluster.IsLive(node) })
	defer stop()
	result := &wire.UploadResult{}
	switch err := c.Router.DoOnNode(ctx, node, &wire.Request{Operation: wire.Operation_OPERATION_UPLOAD, Value: wire.Marshal(request)}).DecodeResult(result); {
	case err != nil:
		return nil, fmt.Errorf("node %d: %s", node, wire.ErrorResponse(err).Message)
	case result.ReadCode != wire.Code_CODE_OK:
		return result, wire.Errorf(result.ReadCode, "node %d cannot read a shard: %s", node, result.Error)
	case result.Error != "":
		return result, fmt.Errorf("node %d: %s", node, result.Error)
	}
	return result, nil
}

// nodeSelector keeps a node that cannot reach the store from delaying every round.
type nodeSelector struct {
	mutex    sync.Mutex
	failedAt map[keyspace.NodeID]time.Time
}

// selectNode returns 0 if no node is live.
func (n *nodeSelector) selectNode(config Config, preferred keyspace.NodeID) keyspace.NodeID {
	now := config.Runtime.Now()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if config.Cluster.IsLive(preferred) && !n.isAvoided(preferred, now) {
		return preferred
	}
	candidates := config.Cluster.ListLiveNodes()
	if working := slices.DeleteFunc(slices.Clone(candidates), func(node keyspace.NodeID) bool { return n.isAvoided(node, now) }); len(working) > 0 {
		candidates = working
	}
	if len(candidates) == 0 {
		return 0
	}
	return candidates[config.Runtime.Uint64()%uint64(len(candidates))]
}

func (n *nodeSelector) isAvoided(node keyspace.NodeID, now time.Time) bool {
	failedAt, hasFailed := n.failedAt[node]
	return hasFailed && now.Sub(failedAt) < avoidanceDuration
}

// recordOutcome reports whether the node is avoided from now on.
func (n *nodeSelector) recordOutcome(node keyspace.NodeID, isSuccess bool, now time.Time) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if isSuccess {
		delete(n.failedAt, node)
	}
	if isSuccess || n.isAvoided(node, now) {
		return false
	}
	if n.failedAt == nil {
		n.failedAt = map[keyspace.NodeID]time.Time{}
	}
	n.failedAt[node] = now
	return true
}
