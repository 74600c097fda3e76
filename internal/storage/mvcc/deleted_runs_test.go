package mvcc

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// queueFixture commits each batch one second after the last, and counts the keys that scans visit.
type queueFixture struct {
	*fixture
	now        hlc.Timestamp
	visitCount atomic.Int64
}

func newQueueFixture(t *testing.T) *queueFixture {
	q := &queueFixture{now: hlc.FromTime(time.Unix(1e9, 0))}
	q.fixture = newFixture(t, Options{Pace: func(float64) { q.visitCount.Add(1) }, pacesShortScans: true})
	q.write(func(batch *Batch) { batch.PutState(makeState(testShard, keyspace.FullSpan(), 1)) })
	return q
}

func formatQueueKey(index int) string { return fmt.Sprintf("%06d", index) }

// writeRange deletes the keys in [first, last) if value is nil.
func (q *queueFixture) writeRange(first, last int, value []byte) {
	q.now = q.now.Add(time.Second)
	q.write(func(batch *Batch) {
		for index := first; index < last; index++ {
			putVersion(batch, formatQueueKey(index), q.now, value)
		}
	})
}

func makeQueueSpan(first int) keyspace.Span {
	return keyspace.UserSpan(testTenant, []byte(formatQueueKey(first)), nil)
}

// readHead returns the first key from index first on, or "".
func readHead(t testingT, reader *Reader, first int, at hlc.Timestamp) string {
	for span := makeQueueSpan(first); ; {
		items, resumeKey, err := reader.Scan(span, at, 1)
		require.NoError(t, err)
		if len(items) > 0 {
			return string(items[0].Key)
		} else if resumeKey == nil {
			return ""
		}
		span.Start = keyspace.MakeKey(testTenant, resumeKey)
	}
}

// requireHead scans three times: to propose a run, to confirm it and to use it. It returns the keys that the last scan visited.
func (q *queueFixture) requireHead(first int, expected string) int64 {
	for range 3 {
		q.visitCount.Store(0)
		q.read(func(reader *Reader) {
			require.Equal(q.t, expected, readHead(q.t, reader, first, q.now.Add(time.Second/2)))
		})
	}
	return q.visitCount.Load()
}

func TestHeadScanSkipsConsumedItems(t *testing.T) {
	const consumedCount, itemCount = 2 * maxScanSteps, 2*maxScanSteps + 200
	q := newQueueFixture(t)
	q.writeRange(0, itemCount, []byte("item"))
	beforeDeletes := q.now
	q.writeRange(0, consumedCount, nil)
	q.requireHead(consumedCount/3, formatQueueKey(consumedCount))
	q.requireHead(0, formatQueueKey(consumedCount))
	for head := consumedCount; head < itemCount; head++ {
		require.Less(t, q.requireHead(0, formatQueueKey(head)), int64(minRunSteps))
		q.writeRange(head, head+1, nil)
	}
	require.Less(t, q.requireHead(0, ""), int64(minRunSteps))
	q.read(func(reader *Reader) { require.Equal(t, formatQueueKey(0), readHead(t, reader, 0, beforeDeletes)) })
	q.writeRange(7, 8, []byte("again"))
	q.requireHead(0, formatQueueKey(7))
}

func TestScanSkipsDeletedKeysAfterALiveKey(t *testing.T) {
	const keyCount = 3 * maxScanSteps
	q := newQueueFixture(t)
	q.writeRange(0, keyCount, nil)
	q.writeRange(0, 1, []byte("item"))
	q.writeRange(keyCount, keyCount+1, []byte("item"))
	countItems := func() (itemCount int) {
		q.visitCount.Store(0)
		q.read(func(reader *Reader) {
			items, _ := scanAll(t, reader, makeQueueSpan(0), q.now, 0)
			itemCount = len(items)
		})
		return itemCount
	}
	for range 3 {
		require.Equal(t, 2, countItems())
	}
	require.Less(t, q.visitCount.Load(), int64(2*absentKeysBeforeSkip))
	q.writeRange(keyCount/2, keyCount/2+1, []byte("item"))
	require.Equal(t, 3, countItems())
}

func TestReaderOlderThanProposalDoesNotConfirmIt(t *testing.T) {
	q := newQueueFixture(t)
	q.writeRange(0, 100, nil)
	at := q.now.Add(time.Second / 2)
	q.read(func(reader *Reader) {
		q.writeRange(50, 51, []byte("item"))
		for range 3 {
			require.Empty(t, readHead(t, reader, 0, at))
		}
	})
	q.requireHead(0, formatQueueKey(50))
}

func TestInstallForgetsDeletedRuns(t *testing.T) {
	source, q := newQueueFixture(t), newQueueFixture(t)
	source.writeRange(50, 51, []byte("item"))
	q.writeRange(0, 100, nil)
	q.requireHead(0, "")
	require.NoError(t, q.stageShard(source.exportShard(testShard)).Install(keyspace.FullSpan()))
	q.requireHead(0, formatQueueKey(50))
}

func TestDeletedRunsAreBounded(t *testing.T) {
	const queueCount, stride = maxDeletedRuns + 10, 2 * minRunSteps
	q := newQueueFixture(t)
	for first := 0; first < queueCount*stride; first += stride {
		q.writeRange(first, first+stride-1, nil)
		q.writeRange(first+stride-1, first+stride, []byte("item"))
		require.Less(t, q.requireHead(first, formatQueueKey(first+stride-1)), int64(minRunSteps))
	}
	require.Len(t, q.deleted.runs, maxDeletedRuns)
}

// Readers stay open across writes and sweeps, and scan from several starts at any timestamp that they cover.
func TestScansAcrossDeletedRunsMatchModel(t *testing.T) {
	if testing.Short() {
		t.Skip("-short omits tests that take many CPU seconds")
	}
	const keyCount = 5 * absentKeysBeforeSkip
	type state struct {
		at     hlc.Timestamp
		keys   []string
		reader *Reader
	}
	for seed := range uint64(10) {
		random, q, live := rand.New(rand.NewPCG(seed, 0)), newQueueFixture(t), map[string]bool{}
		var states []state
		for range 300 {
			first, value := random.IntN(keyCount), []byte("item")
			last := first + 1
			if random.IntN(2) == 0 {
				last, value = min(first+random.IntN(keyCount), keyCount), nil
			}
			q.writeRange(first, last, value)
			for index := first; index < last; index++ {
				delete(live, formatQueueKey(index))
				if value != nil {
					live[formatQueueKey(index)] = true
				}
			}
			if states = append(states, state{q.now.Add(time.Second / 2), slices.Sorted(maps.Keys(live)), q.NewReader()}); len(states) > 4 {
				require.NoError(t, states[0].reader.Close())
				states = states[1:]
			}
			if random.IntN(30) == 0 {
				q.sweepAll(testShard, keyspace.FullSpan(), states[0].at)
			}
			for range 6 {
				readerIndex, first := random.IntN(len(states)), 60*random.IntN(4)
				expected := states[random.IntN(readerIndex+1)]
				items, _ := scanAll(t, states[readerIndex].reader, makeQueueSpan(first), expected.at, 0)
				skippedCount, _ := slices.BinarySearch(expected.keys, formatQueueKey(first))
				require.True(t, slices.EqualFunc(items, expected.keys[skippedCount:], func(item *wire.Item, key string) bool { return string(item.Key) == key }),
					"seed %d: the scan from %d returned %v, expected %q", seed, first, items, expected.keys[skippedCount:])
			}
		}
		require.NotZero(t, q.deleted.proposalCount.Load())
		for _, remaining := range states {
			require.NoError(t, remaining.reader.Close())
		}
	}
}

func TestConcurrentScansNeverHideAPut(t *testing.T) {
	const keyCount = 100
	q := newQueueFixture(t)
	q.writeRange(0, keyCount, nil)
	var isFinished atomic.Bool
	var scanners errgroup.Group
	for range 2 {
		scanners.Go(func() error {
			for !isFinished.Load() {
				q.read(func(reader *Reader) { readHead(t, reader, 0, hlc.Max) })
			}
			return nil
		})
	}
	defer func() {
		isFinished.Store(true)
		require.NoError(t, scanners.Wait())
	}()
	for round := range 1000 {
		index := round * 37 % keyCount
		q.writeRange(index, index+1, []byte("item"))
		q.requireHead(0, formatQueueKey(index))
		q.writeRange(index, index+1, nil)
	}
}
