package e2e

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/localcluster"
)

// operation is one attempt to put or get a key.
type operation struct {
	key, value string
	isPut      bool
	start, end time.Time
	result     response
}

// history records concurrent puts and gets on one shard. Each put has a key of its own.
type history struct {
	owner   tenant
	cancel  context.CancelFunc
	running sync.WaitGroup

	mutex sync.Mutex
	// operations is ordered by end.
	operations []operation
}

// startLoad runs one client for each node, which alternates between putting a new key and getting
// the key that it will put next. Each attempt has a deadline of timeout and is not retried.
func startLoad(t *testing.T, owner tenant, nodes []*localcluster.Node, timeout time.Duration) *history {
	ctx, cancel := context.WithCancel(t.Context())
	load := &history{owner: owner, cancel: cancel}
	t.Cleanup(load.stop)
	for _, node := range nodes {
		load.running.Go(func() {
			for index := 0; ctx.Err() == nil; index++ {
				key, value := fmt.Sprintf("%s-%06d", node.Name, index), strconv.Itoa(index)
				load.record(t, node, operation{key: key}, owner.makeGet(key).addParameter("timeout", timeout))
				load.record(t, node, operation{key: key, value: value, isPut: true}, owner.makePut(key, value).addParameter("timeout", timeout))
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	return load
}

func (h *history) record(t *testing.T, node *localcluster.Node, recorded operation, attempt request) {
	recorded.start = time.Now()
	recorded.result = attempt.send(t.Context(), node)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	recorded.end = time.Now()
	h.operations = append(h.operations, recorded)
}

func (h *history) stop() {
	h.cancel()
	h.running.Wait()
}

// waitForPuts returns once putCount puts that started after this call have been acknowledged.
func (h *history) waitForPuts(t *testing.T, putCount int) {
	t.Helper()
	since := time.Now()
	waitUntil(t, fmt.Sprintf("%d more puts are acknowledged", putCount), func() bool {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		acknowledgedCount := 0
		for _, recorded := range h.operations {
			if recorded.isPut && recorded.result.isSuccess() && recorded.start.After(since) {
				acknowledgedCount++
			}
		}
		return acknowledgedCount >= putCount
	})
}

// check stops the load and compares the record with the promises and with the final contents.
func (h *history) check(t *testing.T, node *localcluster.Node) {
	t.Helper()
	h.stop()
	stored := h.owner.scanKeys(t, node, 0)
	keysByTimestamp := map[hlc.Timestamp]string{}
	for key, found := range stored {
		require.Empty(t, keysByTimestamp[found.timestamp], "key %s has the timestamp of another key", key)
		keysByTimestamp[found.timestamp] = key
	}
	// highestByIndex[i] is the highest timestamp that h.operations[:i+1] returned.
	var highest hlc.Timestamp
	highestByIndex := make([]hlc.Timestamp, len(h.operations))
	for index, recorded := range h.operations {
		result := recorded.result
		found, isStored := stored[recorded.key]
		isAnswered := result.isSuccess()
		switch {
		case !recorded.isPut && result.code == "key_not_found":
			isAnswered = true
			require.True(t, !isStored || found.timestamp > result.timestamp,
				"key %s was absent at %s, and then written at %s", recorded.key, result.timestamp, found.timestamp)
		case !result.isRetryable():
			require.True(t, recorded.isPut && result.isSuccess(), "key %s: unexpected %s", recorded.key, result)
			require.Equal(t, version{recorded.value, result.timestamp}, found, "acknowledged key %s", recorded.key)
		case recorded.isPut && !result.isOutcomeUnknown():
			require.False(t, isStored, "key %s is stored, but its put was refused with %s", recorded.key, result)
		}
		if isAnswered {
			highest = max(highest, result.timestamp)
		}
		highestByIndex[index] = highest
		if recorded.isPut && result.isSuccess() {
			for earlier := index - 1; earlier >= 0; earlier-- {
				if h.operations[earlier].end.Before(recorded.start) {
					require.Greater(t, result.timestamp, highestByIndex[earlier], "key %s is stamped below an earlier answer", recorded.key)
					break
				}
			}
		}
	}
}
