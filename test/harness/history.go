package harness

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

// operation is one attempt to put or get a key.
type operation struct {
	key, value string
	isPut      bool
	start, end time.Time
	result     Response
}

// History records concurrent puts and gets on one tenant. Each put has a key of its own.
type History struct {
	owner   Tenant
	cancel  context.CancelFunc
	running sync.WaitGroup

	mutex sync.Mutex
	// operations is ordered by end.
	operations []operation
}

// StartLoad runs one client for each node, which alternates between putting a new key and getting
// the key that it will put next. Each attempt has a deadline of timeout and is not retried.
func StartLoad(t *testing.T, owner Tenant, nodes []*localcluster.Node, timeout time.Duration) *History {
	ctx, cancel := context.WithCancel(t.Context())
	load := &History{owner: owner, cancel: cancel}
	t.Cleanup(load.Stop)
	for _, node := range nodes {
		load.running.Go(func() {
			for index := 0; ctx.Err() == nil; index++ {
				key, value := fmt.Sprintf("%s-%06d", node.Name, index), strconv.Itoa(index)
				load.record(t, node, operation{key: key}, owner.MakeGet(key).AddParameter("timeout", timeout))
				load.record(t, node, operation{key: key, value: value, isPut: true}, owner.MakePut(key, value).AddParameter("timeout", timeout))
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	return load
}

func (h *History) record(t *testing.T, node *localcluster.Node, recorded operation, attempt Request) {
	recorded.start = time.Now()
	recorded.result = attempt.Send(t.Context(), node)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	recorded.end = time.Now()
	h.operations = append(h.operations, recorded)
}

// Stop ends the load and waits for its clients.
func (h *History) Stop() {
	h.cancel()
	h.running.Wait()
}

// WaitForPuts returns once putCount puts that started after this call have been acknowledged.
func (h *History) WaitForPuts(t *testing.T, putCount int) {
	t.Helper()
	since := time.Now()
	WaitUntil(t, fmt.Sprintf("%d more puts are acknowledged", putCount), func() bool {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		acknowledgedCount := 0
		for _, recorded := range h.operations {
			if recorded.isPut && recorded.result.IsSuccess() && recorded.start.After(since) {
				acknowledgedCount++
			}
		}
		return acknowledgedCount >= putCount
	})
}

// CheckKeys stops the load and compares each answer with the final contents, which it returns.
// Unlike Check, it holds for a tenant on several shards.
func (h *History) CheckKeys(t *testing.T, node *localcluster.Node) map[string]Version {
	t.Helper()
	h.Stop()
	stored := h.owner.ScanKeys(t, node, 0)
	for _, recorded := range h.operations {
		result := recorded.result
		found, isStored := stored[recorded.key]
		switch {
		case recorded.isAbsentRead():
			require.True(t, !isStored || found.Timestamp > result.Timestamp,
				"key %s was absent at %s, and then written at %s", recorded.key, result.Timestamp, found.Timestamp)
		case !result.IsRetryable():
			require.True(t, recorded.isPut && result.IsSuccess(), "key %s: unexpected %s", recorded.key, result)
			require.Equal(t, Version{recorded.value, result.Timestamp}, found, "acknowledged key %s", recorded.key)
		case recorded.isPut && !result.IsOutcomeUnknown():
			require.False(t, isStored, "key %s is stored, but its put was refused with %s", recorded.key, result)
		}
	}
	return stored
}

func (o operation) isAbsentRead() bool { return !o.isPut && o.result.Code == "key_not_found" }

// Check is CheckKeys, and also requires the timestamps of one shard: unique, and above every earlier answer.
func (h *History) Check(t *testing.T, node *localcluster.Node) {
	t.Helper()
	keysByTimestamp := map[hlc.Timestamp]string{}
	for key, found := range h.CheckKeys(t, node) {
		require.Empty(t, keysByTimestamp[found.Timestamp], "key %s has the timestamp of another key", key)
		keysByTimestamp[found.Timestamp] = key
	}
	// highestByIndex[i] is the highest timestamp that h.operations[:i+1] returned.
	var highest hlc.Timestamp
	highestByIndex := make([]hlc.Timestamp, len(h.operations))
	for index, recorded := range h.operations {
		result := recorded.result
		if result.IsSuccess() || recorded.isAbsentRead() {
			highest = max(highest, result.Timestamp)
		}
		highestByIndex[index] = highest
		if recorded.isPut && result.IsSuccess() {
			for earlier := index - 1; earlier >= 0; earlier-- {
				if h.operations[earlier].end.Before(recorded.start) {
					require.Greater(t, result.Timestamp, highestByIndex[earlier], "key %s is stamped below an earlier answer", recorded.key)
					break
				}
			}
		}
	}
}

// RequireStalled checks the operations that ran entirely between start and end.
func (h *History) RequireStalled(t *testing.T, start, end time.Time, ceilingBound hlc.Timestamp) {
	t.Helper()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, recorded := range h.operations {
		if recorded.start.After(start) && recorded.end.Before(end) {
			require.False(t, recorded.isPut && recorded.result.IsSuccess(), "key %s was acknowledged without a durable majority", recorded.key)
			require.Less(t, recorded.result.Timestamp, ceilingBound, "key %s was read above the ceiling", recorded.key)
		}
	}
}
