package admission

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

const testCapacity = 16 << 20

// fillShare adds reservations of byteCount until one is refused, and returns their sum.
func fillShare(queue *Queue, tenantID uint64, connection any, byteCount int64) (heldBytes int64) {
	for new(queue.NewReservation(Owner{TenantID: tenantID}, connection)).TryResize(byteCount) {
		heldBytes += byteCount
	}
	return heldBytes
}

func TestEachOwnerLeavesAsMuchAsItHolds(t *testing.T) {
	queue := NewQueue(task.System{}, testCapacity)
	for tenantID := range uint64(5) {
		require.EqualValues(t, testCapacity>>(tenantID+1), fillShare(queue, tenantID, nil, 1<<10))
	}
}

func TestLargestRequestFitsBesideAnyOneOwner(t *testing.T) {
	for _, byteCount := range []int64{1 << 10, 3 << 20, testCapacity / 2} {
		queue := NewQueue(task.System{}, testCapacity)
		fillShare(queue, 1, nil, byteCount)
		require.True(t, new(queue.NewReservation(Owner{TenantID: 2}, nil)).TryResize(10*testCapacity), "beside reservations of %d bytes", byteCount)
	}
}

func TestSlowConnectionsLeaveRoomToAFastOneOfTheirOwner(t *testing.T) {
	const connectionCount, responseBytes = 32, 16 << 10
	queue := NewQueue(task.System{}, testCapacity)
	for isGrowing := true; isGrowing; {
		isGrowing = false
		for connection := range connectionCount {
			isGrowing = new(queue.NewReservation(Owner{TenantID: 1}, connection)).TryResize(responseBytes) || isGrowing
		}
	}
	require.GreaterOrEqual(t, fillShare(queue, 1, "fast", 4<<10), int64(64<<10))
	require.GreaterOrEqual(t, fillShare(queue, 2, "other", 4<<10), int64(2<<20))
}

func TestConnectionThatWaitsForItsOwnBytesDelaysNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const resultBytes = 512 << 10
		queue, owner := NewAccount(4*testCapacity).Calls, Owner{TenantID: 1}
		fillShare(queue, 1, "slow", resultBytes)
		waitForSlow := new(queue.NewReservation(owner, "slow")).Enqueue("slow", resultBytes, time.Minute)
		first := queue.NewReservation(owner, "fast")
		require.True(t, first.TryResize(3*resultBytes))
		waitForFast := new(queue.NewReservation(owner, "fast")).Enqueue("fast", 3*resultBytes, time.Minute)
		first.Release()
		require.NoError(t, waitForFast(t.Context()))
		require.Error(t, waitForSlow(t.Context()))
	})
}

// flood is one tenant's callers, each of which holds byteCount for a millisecond and then asks again.
type flood struct{ callerCount, byteCount int64 }

func measureAdmittedBytes(t *testing.T, floods ...flood) []int64 {
	queue, admittedBytes := NewQueue(task.System{}, testCapacity), make([]int64, len(floods))
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	var callers sync.WaitGroup
	for tenantID, flood := range floods {
		for range flood.callerCount {
			callers.Go(func() {
				for memory := queue.NewReservation(Owner{TenantID: uint64(tenantID)}, nil); ctx.Err() == nil && memory.Acquire(ctx, nil, flood.byteCount, time.Minute) == nil; memory.Release() {
					atomic.AddInt64(&admittedBytes[tenantID], flood.byteCount)
					time.Sleep(time.Millisecond + rand.N(time.Microsecond))
				}
			})
		}
	}
	callers.Wait()
	require.Zero(t, queue.heldBytes)
	require.Empty(t, queue.shares)
	return admittedBytes
}

func TestWaitingOwnersGetEqualBytes(t *testing.T) {
	for name, floods := range map[string][]flood{
		"unequal caller counts": {{200, 1 << 20}, {10, 1 << 20}},
		"unequal sizes":         {{4, 8 << 20}, {4, 8 << 20}, {4, 8 << 20}, {50, 4 << 20}, {50, 4 << 20}, {50, 4 << 20}},
	} {
		synctest.Test(t, func(t *testing.T) {
			admittedBytes := measureAdmittedBytes(t, floods...)
			for _, byteCount := range admittedBytes {
				require.InEpsilon(t, admittedBytes[0], byteCount, 0.25, "%s: %d", name, admittedBytes)
			}
		})
	}
}

func TestOwnerThatWaitsForItsOwnBytesDelaysNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := NewQueue(task.System{}, testCapacity)
		fillShare(queue, 1, nil, 1<<20)
		wait := new(queue.NewReservation(Owner{TenantID: 1}, nil)).Enqueue(nil, 1<<20, 5*time.Second)
		other := queue.NewReservation(Owner{TenantID: 2}, nil)
		require.True(t, other.TryResize(testCapacity/2))
		require.False(t, other.IsNeeded())
		startedAt := time.Now()
		require.Equal(t, wire.Code_CODE_OVERLOADED, wire.CodeOf(wait(t.Context())))
		require.Equal(t, 4500*time.Millisecond, time.Since(startedAt))
	})
}

func TestRequestIsRefusedAtOnceBehindAStandingQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := NewQueue(task.System{}, testCapacity)
		fillShare(queue, 0, nil, 1<<20)
		new(queue.NewReservation(Owner{}, nil)).Enqueue(nil, 1<<20, time.Minute)
		time.Sleep(3 * time.Second)
		for timeout, expectedWait := range map[time.Duration]time.Duration{5 * time.Second: 0, 20 * time.Second: 18 * time.Second} {
			startedAt := time.Now()
			require.Error(t, new(queue.NewReservation(Owner{}, nil)).Acquire(t.Context(), nil, 1<<20, timeout))
			require.Equal(t, expectedWait, time.Since(startedAt))
		}
	})
}

func TestOversizedRequestsOfAllOwnersRunOneAtATime(t *testing.T) {
	queue := NewQueue(task.System{}, testCapacity)
	tryRequest := func(tenantID uint64, requestBytes int64) bool {
		memory, byteCount := queue.NewRequestReservation(Owner{TenantID: tenantID}, requestBytes)
		return memory.TryResize(byteCount)
	}
	require.True(t, tryRequest(1, testCapacity))
	require.False(t, tryRequest(2, testCapacity))
	require.False(t, tryRequest(1, 4<<20), "an oversized request counts toward its owner")
	memory, byteCount := queue.NewRequestReservation(Owner{TenantID: 3}, testCapacity)
	memory.Enqueue(nil, byteCount, time.Minute)
	require.True(t, tryRequest(2, 4<<20), "a waiting oversized request delays no other owner")
}

// slowSender is an upload that takes byteDuration nanoseconds for each byte. Its methods may be called by several goroutines.
type slowSender struct {
	ctx           context.Context
	abort         func()
	byteDuration  float64
	receivedBytes atomic.Int64
}

func (s *slowSender) GetReceivedBytes() int64 { return s.receivedBytes.Load() }

func (s *slowSender) Abort() { s.abort() }

func (s *slowSender) Read(buffer []byte) (int, error) {
	byteCount := min(len(buffer), 16<<10)
	if err := (task.System{}).Sleep(s.ctx, time.Duration(float64(byteCount)*s.byteDuration)); err != nil {
		return 0, err
	}
	s.receivedBytes.Add(int64(byteCount))
	return byteCount, nil
}

// tryUpload transfers requestBytes at a constant rate within duration, and reports whether it was neither refused nor aborted.
func tryUpload(ctx context.Context, queue *Queue, tenantID uint64, requestBytes int64, duration time.Duration) bool {
	memory, byteCount := queue.NewRequestReservation(Owner{TenantID: tenantID}, requestBytes)
	if memory.Acquire(ctx, nil, byteCount, wire.DefaultTimeout) != nil {
		return false
	}
	defer memory.Release()
	sender := &slowSender{byteDuration: float64(duration) / float64(requestBytes)}
	sender.ctx, sender.abort = context.WithCancel(ctx)
	defer sender.abort()
	_, err := memory.ReadUpload(ctx, sender, sender, int(requestBytes), wire.DefaultTimeout)
	return err == nil
}

func TestSlowTransfersAboveTheCapacityComplete(t *testing.T) {
	for _, test := range []struct {
		clientCount  uint64
		requestBytes int64
		duration     time.Duration
	}{
		{16, 4 << 20, 20 * time.Second}, {4, 4 << 20, 90 * time.Second}, {12, testCapacity / 2, 20 * time.Second},
		{2, testCapacity / 2, 90 * time.Second}, {3, 2 * testCapacity, 5 * time.Minute},
	} {
		synctest.Test(t, func(t *testing.T) {
			queue := NewQueue(task.System{}, testCapacity)
			ctx, cancel := context.WithTimeout(t.Context(), time.Duration(test.clientCount)*(test.duration+time.Second))
			defer cancel()
			var clients sync.WaitGroup
			for tenantID := range test.clientCount {
				clients.Go(func() {
					for !tryUpload(ctx, queue, tenantID, test.requestBytes, test.duration) && assert.NoError(t, ctx.Err(), "%+v", test) {
						time.Sleep(100 * time.Millisecond)
					}
				})
			}
			clients.Wait()
			require.Zero(t, queue.heldBytes)
		})
	}
}

func TestStalledTransferEndsSoonerIfItsMemoryIsNeeded(t *testing.T) {
	for waiterID, expected := range map[uint64]time.Duration{1: stallTimeout, 2: maxStallTimeout} {
		synctest.Test(t, func(t *testing.T) {
			queue, startedAt := NewQueue(task.System{}, testCapacity), time.Now()
			go func() {
				time.Sleep(time.Second) // The waiter's timeout ends after stallTimeout.
				assert.True(t, tryUpload(t.Context(), queue, waiterID, 4<<20, time.Millisecond))
			}()
			require.False(t, tryUpload(t.Context(), queue, 1, 4<<20, 24*time.Hour))
			require.Equal(t, expected, time.Since(startedAt))
			time.Sleep(time.Second)
		})
	}
}

func TestFastBatchIsAdmittedAfterAStalledUploadOfItsTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := NewQueue(task.System{}, testCapacity)
		require.False(t, tryUpload(t.Context(), queue, 1, testCapacity/2, 24*time.Hour))
		go tryUpload(t.Context(), queue, 2, testCapacity/2, 30*time.Second)
		time.Sleep(5 * time.Second)
		require.True(t, tryUpload(t.Context(), queue, 1, testCapacity/2, time.Millisecond))
	})
}

func TestFastBatchIsAdmittedAfterASlowUploadOfItsTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := NewQueue(task.System{}, testCapacity)
		time.AfterFunc(time.Second, func() { tryUpload(t.Context(), queue, 2, testCapacity/2, 55*time.Second) })
		tryUpload(t.Context(), queue, 1, testCapacity/2, 6*time.Second)
		time.Sleep(20 * time.Second)
		require.True(t, tryUpload(t.Context(), queue, 1, testCapacity/2, time.Millisecond))
	})
}

// isAdmittedBesideTwoUploads reports whether another tenant's three concurrent requests of requestBytes are admitted, delay after two uploads of duration have begun.
func isAdmittedBesideTwoUploads(t *testing.T, duration, delay time.Duration, requestBytes int64) bool {
	var isRefused atomic.Bool
	synctest.Test(t, func(t *testing.T) {
		queue := NewAccount(4 * testCapacity).Calls
		for tenantID := range uint64(2) {
			go tryUpload(t.Context(), queue, tenantID, testCapacity/3+1, duration)
		}
		time.Sleep(delay)
		var requests sync.WaitGroup
		for range 3 {
			requests.Go(func() {
				if !tryUpload(t.Context(), queue, 2, requestBytes, time.Millisecond) {
					isRefused.Store(true)
				}
			})
		}
		requests.Wait()
	})
	return !isRefused.Load()
}

func TestSlowBatchesBlockNoOtherTenant(t *testing.T) {
	require.True(t, isAdmittedBesideTwoUploads(t, 20*time.Second, 20*time.Second/3, 128<<10))
	for _, delay := range []time.Duration{20 * time.Second / 3, 40 * time.Second / 3} {
		for _, requestBytes := range []int64{2 << 20, 4 << 20, testCapacity} {
			require.True(t, isAdmittedBesideTwoUploads(t, 20*time.Second, delay, requestBytes), "requests of %d bytes after %v", requestBytes, delay)
		}
	}
}

func TestSlowTransfersLeaveRoomForTheLargestPut(t *testing.T) {
	for _, capacity := range []int64{testCapacity, 8 * testCapacity} {
		synctest.Test(t, func(t *testing.T) {
			queue := NewAccount(4 * capacity).Calls
			for tenantID := range uint64(64) { // Downloads take all that they can get.
				new(queue.NewReservation(Owner{TenantID: tenantID}, nil)).TryResize(capacity >> (1 + tenantID/4))
			}
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			for tenantID := range uint64(3) {
				go func() {
					for ctx.Err() == nil {
						tryUpload(ctx, queue, 100+tenantID, 4<<20, 20*time.Second)
					}
				}()
			}
			for range 20 {
				time.Sleep(time.Second)
				startedAt := time.Now()
				require.True(t, tryUpload(ctx, queue, 200, 4<<20, 200*time.Millisecond))
				require.Less(t, time.Since(startedAt), time.Second)
			}
		})
	}
}

func TestWatchesOfManyOwnersLeaveRoomToEventsAndRequests(t *testing.T) {
	queue := NewQueue(task.System{}, testCapacity)
	fillClass := func(class Class, ownerCount uint64) (heldBytes int64) {
		for tenantID := range ownerCount {
			for new(queue.NewReservation(Owner{TenantID: tenantID, Class: class}, nil)).TryResize(1 << 10) {
				heldBytes += 1 << 10
			}
		}
		return heldBytes
	}
	require.InEpsilon(t, testCapacity/2, fillClass(OpenStreams, 1), 0.01)
	require.InEpsilon(t, testCapacity/6, fillClass(OpenStreams, 20_000), 0.01)
	require.InEpsilon(t, testCapacity/12, fillClass(Events, 20_000), 0.01)
	require.InEpsilon(t, testCapacity/8, fillClass(Requests, 1), 0.01)
}

func TestStalledUploadsBlockNoOtherTenant(t *testing.T) {
	require.True(t, isAdmittedBesideTwoUploads(t, 24*time.Hour, time.Millisecond, 128<<10))
}

func TestWaitingUploadsDelayNoRequestThatFitsTheReserve(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := NewAccount(4 * testCapacity).Calls
		for tenantID := range uint64(8) {
			go tryUpload(t.Context(), queue, tenantID, 4<<20, time.Minute)
		}
		synctest.Wait()
		require.True(t, new(queue.NewReservation(Owner{TenantID: 8}, nil)).TryResize(testCapacity/16))
		require.False(t, new(queue.NewReservation(Owner{TenantID: 8}, nil)).TryResize(1), "an owner has one reservation in the reserve")
		require.False(t, new(queue.NewReservation(Owner{TenantID: 9}, nil)).TryResize(testCapacity/32+1))
		require.True(t, new(queue.NewReservation(Owner{TenantID: 9}, nil)).TryResize(testCapacity/32))
	})
}

func TestStalledUploadsBlockNoRequestAboveTheReserve(t *testing.T) {
	require.True(t, isAdmittedBesideTwoUploads(t, 24*time.Hour, time.Millisecond, 1<<20))
}

func TestSlowUploadsHoldOnlyTheirBuffers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := NewAccount(4 * testCapacity).Calls
		for tenantID := range uint64(2) {
			go func() { assert.True(t, tryUpload(t.Context(), queue, tenantID, 4<<20, 32*time.Second)) }()
		}
		time.Sleep(time.Second)
		for _, bufferBytes := range []int64{256 << 10, 1 << 20, 4 << 20} {
			require.Equal(t, 2*bufferBytes, queue.getHeldBytes())
			startedAt := time.Now()
			require.True(t, tryUpload(t.Context(), queue, 2, 4<<20, 0))
			require.Zero(t, time.Since(startedAt))
			time.Sleep(5 * time.Second)
		}
		time.Sleep(time.Minute)
		require.Zero(t, queue.getHeldBytes())
	})
}

func TestSlowOversizedUploadDelaysNoFastOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := NewQueue(task.System{}, testCapacity)
		time.AfterFunc(time.Second, func() { assert.True(t, tryUpload(t.Context(), queue, 2, testCapacity, time.Millisecond)) })
		require.True(t, tryUpload(t.Context(), queue, 1, testCapacity, 2*time.Minute))
	})
}

func TestOversizedUploadResumesOnlyAfterTheOneThatUsedItsMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, startedAt := NewQueue(task.System{}, testCapacity), time.Now()
		other, _ := queue.NewRequestReservation(Owner{TenantID: 2}, testCapacity)
		time.AfterFunc(2*lendingDelay, func() { assert.True(t, other.TryResize(testCapacity/8)) })
		time.AfterFunc(3*time.Second, other.Release)
		require.True(t, tryUpload(t.Context(), queue, 1, testCapacity, time.Second))
		require.GreaterOrEqual(t, time.Since(startedAt), 3*time.Second, "two oversized requests ran at once")
	})
}

// With a timeout that never ends, only the rule for reclaiming prevents a deadlock.
func TestPartialUploadsDoNotDeadlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 1000 * time.Hour
		queue := NewAccount(4 * testCapacity).Calls
		var clients sync.WaitGroup
		for seed := range uint64(60) {
			clients.Go(func() {
				random := rand.New(rand.NewPCG(seed, 0))
				requestBytes := SmallBytes + random.IntN(testCapacity>>random.IntN(6))
				memory, byteCount := queue.NewRequestReservation(Owner{TenantID: seed % 20}, int64(requestBytes))
				defer memory.Release()
				assert.NoError(t, memory.Acquire(t.Context(), nil, byteCount, timeout))
				sender := &slowSender{ctx: t.Context(), abort: t.Fail, byteDuration: float64(random.IntN(10_000))}
				data, err := memory.ReadUpload(t.Context(), sender, sender, requestBytes, timeout)
				assert.NoError(t, err)
				assert.Equal(t, requestBytes, len(data))
				assert.LessOrEqual(t, queue.getHeldBytes(), queue.capacity+queue.reserveCapacity+queue.uploadCapacity)
			})
		}
		clients.Wait()
		require.Zero(t, queue.getHeldBytes())
		require.Zero(t, queue.passedBytes)
		require.Empty(t, queue.shares)
	})
}

func TestRequestsThatPassTheLargestOneDoNotStarveIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		floods := append(slices.Repeat([]flood{{1, 1 << 20}}, 30), flood{1, testCapacity / 2})
		require.GreaterOrEqual(t, measureAdmittedBytes(t, floods...)[30], int64(10*testCapacity))
	})
}

func TestOnlyDataFramesKeepATransferOpen(t *testing.T) {
	const dataFrameBytes, pingFrameBytes = 16 << 10, 17
	for frameBytes, expected := range map[int64]bool{dataFrameBytes: false, pingFrameBytes: true} {
		synctest.Test(t, func(t *testing.T) {
			var sentBytes atomic.Int64
			var isAborted atomic.Bool
			defer WatchTransfer(sentBytes.Load, func() bool { return false }, func() { isAborted.Store(true) })()
			for range 30 {
				time.Sleep(maxStallTimeout / 10)
				sentBytes.Add(frameBytes)
			}
			require.Equal(t, expected, isAborted.Load(), "with frames of %d bytes", frameBytes)
		})
	}
}

func TestRandomReservationsStayWithinTheCapacity(t *testing.T) {
	checkRandomReservations(t, NewQueue(task.System{}, testCapacity), testCapacity)
	checkRandomReservations(t, NewAccount(4*testCapacity).Calls, testCapacity+testCapacity/reserveDivisor)
}

func checkRandomReservations(t *testing.T, queue *Queue, maxBytes int64) {
	synctest.Test(t, func(t *testing.T) {
		var callers sync.WaitGroup
		for seed := range uint64(50) {
			callers.Go(func() {
				random := rand.New(rand.NewPCG(seed, 0))
				for range 200 {
					memory := queue.NewReservation(Owner{TenantID: random.Uint64N(5)}, random.IntN(3))
					if memory.Acquire(t.Context(), random.IntN(3), 1+random.Int64N(testCapacity>>random.IntN(8)), time.Duration(random.IntN(50))*time.Millisecond) == nil {
						memory.TryResize(random.Int64N(testCapacity >> random.IntN(8)))
						assert.LessOrEqual(t, queue.getHeldBytes(), maxBytes)
						time.Sleep(time.Millisecond)
					}
					memory.Release()
				}
			})
		}
		callers.Wait()
		require.Zero(t, queue.heldBytes)
		require.Empty(t, queue.shares)
		require.Zero(t, queue.passedBytes)
		require.Empty(t, queue.waitingShares)
		require.Empty(t, queue.connectionBytes)
		require.False(t, queue.isBlocked)
	})
}
