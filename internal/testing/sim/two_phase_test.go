package sim

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/wire"
)

var twoPhaseConfig = Config{Retention: 20 * time.Second, CacheBytes: 1 << 20}

func TestCommitTimestampIsOrderedOnEveryShard(t *testing.T) {
	runTwoPhase(t, twoPhaseConfig, func(f *twoPhaseFixture) {
		f.client.MustSplit(f.tenant.ID, "y")
		f.client.MustLead(f.tenant.ID, "z", f.Nodes[0])
		f.client.MustLead(f.tenant.ID, "a", f.Nodes[2])
		for _, hasFailover := range []bool{false, true} {
			f.Sleep(2 * time.Second)
			before := f.put("z1")
			// Only the shard of "z" has the fast clock, and the resolution does not reach the shard of "n".
			f.GetLink(f.Nodes[2], f.Nodes[1]).Delay = 20 * time.Millisecond
			result, err := f.transact(kvclient.Transaction{Items: makePuts("a", "n", "z")})
			require.NoError(f, err)
			require.Greater(f, result.Timestamp, before, "the transaction is below an earlier write")
			if hasFailover {
				f.Nodes[2].Kill()
				f.Nodes[2].Start()
			}
			require.Greater(f, f.put("n1"), result.Timestamp, "a later write is below the transaction")
			for _, key := range []string{"a", "n", "z"} {
				require.Equal(f, result.Timestamp, f.getVersion(key))
			}
			f.HealNetwork()
		}
	})
}

func TestReadsWaitForALock(t *testing.T) {
	runTwoPhase(t, twoPhaseConfig, func(f *twoPhaseFixture) {
		old := f.put("z")
		require.Equal(f, old, f.getVersion("z")) // The cache has the key now.
		a := f.prepareBoth()
		f.put("y") // Every replica's applied timestamp passes the commit timestamp.
		f.Sleep(3 * time.Second)
		require.Equal(f, old, f.get("z", kvclient.ReadOptions{At: kvclient.OptionalTimestamp{Value: old, IsSet: true}}).Version)
		descriptor, _ := f.Locate(f.tenant.ID, "z")
		var waits []func()
		for _, read := range []func() uint64{
			func() uint64 { return uint64(f.get("z", a.atCommit()).Version) },
			func() uint64 { return uint64(f.getVersion("z")) },
			func() uint64 {
				return a.send(&wire.Request{Operation: wire.Operation_OPERATION_SCAN, Key: []byte("y1"), At: a.commit}).Items[0].Timestamp
			},
			func() uint64 {
				return a.send(&wire.Request{Operation: wire.Operation_OPERATION_HISTORY, Key: []byte("z"), At: a.commit}).Items[0].Timestamp
			},
		} {
			waits = append(waits, f.start(func() { require.Equal(f, a.commit, read(), "a read passed a lock") }))
		}
		waits = append(waits, f.start(func() {
			check := a.send(&wire.Request{
				Operation: wire.Operation_OPERATION_READ_TIMESTAMP, Key: []byte("z"), CheckedKeys: []*wire.CheckedKey{{Key: []byte("z"), Since: uint64(old)}},
			})
			require.Empty(f, check.UnchangedIndexes, "a read passed a lock")
		}))
		fromFollower := f.client.router.DoOnNode(context.Background(), f.Nodes[2].ID(), &wire.Request{
			Operation: wire.Operation_OPERATION_GET, ShardId: descriptor.ShardId, TenantId: uint64(f.tenant.ID), Key: []byte("z"), At: a.commit, AllowFollower: true,
		})
		require.Equal(f, wire.Code_CODE_UNAVAILABLE, fromFollower.Code, "a follower passed a lock")
		a.mustCommit()
		for _, wait := range waits {
			wait()
		}
	})
}

func TestCurrentReadDoesNotMoveBelowAResolution(t *testing.T) {
	runTwoPhase(t, twoPhaseConfig, func(f *twoPhaseFixture) {
		a := f.prepareBoth()
		a.mustCommit()
		stallAllDisks(f.Cluster, shortStall)
		wait := f.start(func() { a.resolve("z", a.commit) })
		response := f.client.Do(&wire.Request{Operation: wire.Operation_OPERATION_GET, TenantId: uint64(f.tenant.ID), Key: []byte("z")})
		require.Equal(f, a.commit, response.VersionTimestamp, "a current read missed an acknowledged transaction")
		wait()
	})
}

func TestWritesWaitForALock(t *testing.T) {
	for name, prepare := range map[string]func(*manualAttempt){
		"write": func(a *manualAttempt) { a.prepare(makePutStep("x")) },
		"read": func(a *manualAttempt) {
			a.prepare(&wire.TransactionStep{Operation: wire.Operation_OPERATION_GET, Key: []byte("x"), IsRead: true})
		},
		"range": func(a *manualAttempt) { a.prepareRanges(nil, []*wire.KeyRange{{Start: []byte("w"), End: []byte("y")}}) },
	} {
		t.Run(name, func(t *testing.T) {
			runTwoPhase(t, twoPhaseConfig, func(f *twoPhaseFixture) {
				a := f.beginAttempt()
				prepare(a)
				var written hlc.Timestamp
				wait := f.start(func() { written = f.put("x") })
				f.put("y")
				require.Zero(f, written, "a write passed a lock")
				a.prepare(makePutStep("a"))
				a.admit("x")
				a.mustCommit()
				wait()
				require.Greater(f, uint64(written), a.commit)
			})
		})
	}
}

func TestLocksAreResolvedAfterEachChangeOfTheShards(t *testing.T) {
	restartLeader := func(key string) func(*twoPhaseFixture) {
		return func(f *twoPhaseFixture) {
			_, leader := f.Locate(f.tenant.ID, key)
			leader.Kill()
			f.Sleep(time.Second)
			leader.Start()
		}
	}
	for name, test := range map[string]struct {
		change        func(*twoPhaseFixture)
		keepsAttempts bool
	}{
		"none":                 {func(*twoPhaseFixture) {}, true},
		"participant_failover": {restartLeader("z"), true},
		"participant_split":    {func(f *twoPhaseFixture) { f.client.MustSplit(f.tenant.ID, "y") }, true},
		"primary_transfer":     {func(f *twoPhaseFixture) { f.client.MustLead(f.tenant.ID, "a", f.Nodes[2]) }, false},
		"primary_split":        {func(f *twoPhaseFixture) { f.client.MustSplit(f.tenant.ID, "b") }, false},
		"primary_failover":     {restartLeader("a"), false},
		"power_loss":           {func(f *twoPhaseFixture) { restartAfterPowerLoss(f.Cluster) }, false},
	} {
		for _, isDecidedFirst := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s_%t", name, isDecidedFirst), func(t *testing.T) {
				runTwoPhase(t, twoPhaseConfig, func(f *twoPhaseFixture) {
					a := f.beginAttempt()
					a.prepare(makePutStep("x"), makePutStep("z"))
					a.prepare(makePutStep("a"), makePutStep("c"))
					a.admit("z")
					if isDecidedFirst {
						a.mustCommit()
					}
					test.change(f)
					_, a.leader = f.Locate(f.tenant.ID, "a")
					switch {
					case isDecidedFirst:
					case test.keepsAttempts:
						a.mustCommit()
					default:
						require.NotEqual(f, wire.Code_CODE_OK, a.decide(), "an attempt was committed that a shard may have aborted")
						a.commit = 0
					}
					f.WaitUntilSettled()
					a.requireVersions(a.commit, "a", "c", "x", "z")
				})
			})
		}
	}
}

func TestLockedKeyIsUsableSoonAfterTheCoordinatorDies(t *testing.T) {
	runTwoPhase(t, twoPhaseConfig, func(f *twoPhaseFixture) {
		f.prepareBoth()
		f.Nodes[0].Kill()
		killedAt := f.now
		f.put("z")
		require.Less(f, f.now-killedAt, time.Second)
	})
}

func TestDeposedLeaderAnswersNoDecision(t *testing.T) {
	runTwoPhase(t, twoPhaseConfig, func(f *twoPhaseFixture) {
		deposed := f.beginAttempt()
		f.Partition(f.Nodes[0])
		response := deposed.submit(&wire.Request{
			Operation: wire.Operation_OPERATION_GET_DECISION, ShardId: deposed.request.ShardId, TenantId: uint64(f.tenant.ID), Key: []byte("a"),
			Attempt: &wire.Attempt{Id: []byte("a successor's ID")},
		})
		require.NotEqual(f, wire.Code_CODE_OK, response.Code, "an isolated leader called an attempt aborted")
	})
}

func TestUncommittedDecisionResolvesNoLock(t *testing.T) {
	runTwoPhase(t, twoPhaseConfig, func(f *twoPhaseFixture) {
		a := f.prepareBoth()
		for _, follower := range f.Nodes[1:] {
			f.GetLink(f.Nodes[0], follower).BulkByteTime = time.Second // Calls and heartbeats still arrive.
		}
		f.start(func() { a.decide() })
		f.Sleep(400 * time.Millisecond)
		f.Nodes[0].CutPower(1)
		for _, follower := range f.Nodes[1:] {
			*f.GetLink(f.Nodes[0], follower) = Link{} // The next process has new connections.
		}
		a.requireVersions(0, "a", "z")
	})
}

func TestParticipantAnswersOnlyACommittedPrepare(t *testing.T) {
	runTwoPhase(t, twoPhaseConfig, func(f *twoPhaseFixture) {
		a, startedAt := f.beginAttempt(), f.now
		stallAllDisks(f.Cluster, shortStall)
		a.prepare(makePutStep("a"))
		require.Less(f, f.now-startedAt, shortStall)
		a.prepare(makePutStep("z"))
		require.GreaterOrEqual(f, f.now-startedAt, shortStall, "a participant answered before its lock was committed")
		a.admit("z")
		a.mustCommit()
	})
}

func TestDuplicatePrepareAfterTheResolutionIsDiscarded(t *testing.T) {
	runTwoPhase(t, twoPhaseConfig, func(f *twoPhaseFixture) {
		a := f.prepareBoth()
		a.mustCommit()
		commit := a.commit
		a.resolve("z", commit)
		later := f.put("z")
		a.prepare(makePutStep("z"))
		a.resolve("z", commit)
		require.Equal(f, later, f.getVersion("z"))
	})
}

func TestWatermarkStaysBelowALock(t *testing.T) {
	runTwoPhase(t, Config{Retention: 2 * time.Second}, func(f *twoPhaseFixture) {
		f.put("z")
		a := f.prepareBoth()
		for range 15 {
			f.put("y")
			f.Sleep(time.Second)
		}
		watermark := a.send(&wire.Request{Operation: wire.Operation_OPERATION_READ_TIMESTAMP, Key: []byte("z")}).Watermark
		require.Less(f, watermark, a.commit, "the watermark passed a lock")
		a.mustCommit()
		a.requireVersions(a.commit, "a", "z")
	})
}

// startWatch lists the keys from "z" that are written above since, until "z9".
func (f *twoPhaseFixture) startWatch(since hlc.Timestamp, progressInterval time.Duration) (wait func() []string) {
	var keys []string
	resolved, errDone := since, errors.New("done")
	deliver := func(events []kvclient.Event) error {
		for _, event := range events {
			if event.Type == kvclient.EventResolved {
				resolved = event.Timestamp
			} else if require.Greater(f, event.Timestamp, resolved, "a watch resolved a locked write"); string(event.Key) == "z9" {
				return errDone
			} else {
				keys = append(keys, string(event.Key))
			}
		}
		return nil
	}
	waitForEnd := f.start(func() {
		query := kvclient.WatchQuery{Start: []byte("z"), Since: since, ProgressInterval: progressInterval}
		require.ErrorIs(f, f.openTenant().Watch(context.Background(), query, kvclient.Consumer{Deliver: deliver}), errDone)
	})
	return func() []string {
		waitForEnd()
		return keys
	}
}

func TestWatchDeliversALockedWrite(t *testing.T) {
	for _, progressInterval := range []time.Duration{100 * time.Millisecond, 10 * time.Second} {
		t.Run(progressInterval.String(), func(t *testing.T) {
			runTwoPhase(t, twoPhaseConfig, func(f *twoPhaseFixture) {
				wait := f.startWatch(0, progressInterval)
				f.Sleep(time.Second)
				a := f.prepareBoth()
				f.put("y")
				f.Sleep(300 * time.Millisecond)
				a.mustCommit()
				// Later writes precede the resolution in the log, and are applied with it.
				stallAllDisks(f.Cluster, 2*shortStall)
				var later hlc.Timestamp
				f.start(func() { f.put("y") }) // It takes the stalled sync.
				waitForPut := f.start(func() { later = f.put("z1") })
				f.start(func() { f.put("z2") })
				a.resolve("z", a.commit)
				waitForPut()
				waitForLater := f.startWatch(later, progressInterval)
				f.put("z9")
				require.ElementsMatch(f, []string{"z", "z1", "z2"}, wait(), "a watch missed a locked write")
				require.Equal(f, []string{"z2"}, waitForLater())
			})
		})
	}
}

func TestFenceWaitsForALock(t *testing.T) {
	runTwoPhase(t, twoPhaseConfig, func(f *twoPhaseFixture) {
		a := f.prepareBoth()
		isDeleted := false
		wait := f.start(func() { isDeleted = f.client.clone().DeleteTenant(f.tenant).IsServed() })
		f.Sleep(time.Second)
		require.False(f, isDeleted, "a fence passed a lock")
		a.mustCommit()
		wait()
		require.True(f, isDeleted)
	})
}

func TestMergeWaitsForALock(t *testing.T) {
	runTwoPhase(t, twoPhaseConfig, func(f *twoPhaseFixture) {
		f.client.MustSplit(f.tenant.ID, "y")
		f.WaitUntilSettled()
		a := f.prepareBoth()
		left, _ := f.Locate(f.tenant.ID, "x")
		right, _ := f.Locate(f.tenant.ID, "z")
		require.NoError(f, f.client.Merge(left, right))
		f.Sleep(5 * time.Second)
		a.mustCommit()
		a.requireVersions(a.commit, "a", "z")
		f.client.MustMerge(f.tenant.ID, "x", "z")
	})
}

func TestExpiryWaitsForALock(t *testing.T) {
	runTwoPhase(t, twoPhaseConfig, func(f *twoPhaseFixture) {
		for _, key := range []string{"x", "z"} {
			_, err := f.openTenant().Write(context.Background(), kvclient.Write{Key: []byte(key), Expiry: kvclient.Expiry{TTL: time.Second, HasTTL: true}})
			require.NoError(f, err)
		}
		a := f.prepareBoth()
		a.prepare(&wire.TransactionStep{Operation: wire.Operation_OPERATION_GET, Key: []byte("x")})
		a.admit("z")
		f.Sleep(4 * time.Second)
		a.mustCommit()
		f.Sleep(time.Second)
		items := a.send(&wire.Request{Operation: wire.Operation_OPERATION_SCAN, Key: []byte("x")}).Items
		require.Len(f, items, 1, "an expiry passed a lock, or was forgotten")
		require.Equal(f, a.commit, items[0].Timestamp)
	})
}

func TestSnapshotCarriesALock(t *testing.T) {
	config := makeTruncatingConfig(3)
	config.Retention = time.Minute
	runSnapshotScenario(t, config, withTwoPhaseFixture(func(f *twoPhaseFixture) {
		f.Nodes[2].Kill()
		a := f.prepareBoth()
		for range 50 {
			_, err := f.openTenant().Write(context.Background(), kvclient.Write{Key: []byte("y"), Value: makeValue(1, 4<<10)})
			require.NoError(f, err)
		}
		f.Sleep(truncationDelay)
		f.Nodes[2].Start()
		f.client.MustLead(f.tenant.ID, "z", f.Nodes[2])
		a.mustCommit()
		a.requireVersions(a.commit, "a", "z")
	}))
}

func TestRebuiltShardResolvesItsLock(t *testing.T) {
	runTwoPhase(t, Config{NodeCount: 9, RepairDelay: time.Hour, Retention: 20 * time.Second}, func(f *twoPhaseFixture) {
		primary, _ := f.Locate(f.tenant.ID, "a")
		f.separateShards()
		a := f.prepareBoth()
		secondary, _ := f.Locate(f.tenant.ID, "z")
		f.put("y")
		f.Sleep(time.Second)
		var lost []*Node
		for _, member := range secondary.Replicas {
			if primary.FindByNode(member.Node()) == nil {
				lost = append(lost, f.FindNode(member.Node()))
				f.FindNode(member.Node()).Kill()
			}
		}
		f.Sleep(4 * time.Second) // The survivor leads no more, so it logs no resolution.
		a.mustCommit()
		result, err := f.client.Rebuild(true, lost...)
		require.NoError(f, err)
		require.Less(f, listRebuilt(result, secondary.Span())[0].Survivor.GetCompleteUntil(), a.commit, "a rebuild calls a locked write complete")
		f.Sleep(3 * time.Second)
		a.requireVersions(a.commit, "a", "z")
	})
}

func TestChangedReadIsAConflict(t *testing.T) {
	for name, reads := range map[string]kvclient.Transaction{
		"key":   {ReadKeys: [][]byte{[]byte("x")}},
		"range": {ReadRanges: []kvclient.KeyRange{{Start: []byte("w")}}},
	} {
		for _, writtenKey := range []string{"a", "n"} {
			t.Run(name+"_"+writtenKey, func(t *testing.T) {
				runTwoPhase(t, twoPhaseConfig, func(f *twoPhaseFixture) {
					transaction := reads
					transaction.Items, transaction.ReadTimestamp = makePuts(writtenKey), f.put("x")
					_, err := f.transact(transaction)
					require.NoError(f, err)
					requireConflict := func(message string) {
						_, err := f.transact(transaction)
						require.Equal(f, wire.Code_CODE_CONFLICT, wire.CodeOf(err), message)
					}
					_, err = f.openTenant().Write(context.Background(), kvclient.Write{Key: []byte("x"), IsDelete: true})
					require.NoError(f, err)
					requireConflict("a transaction missed an applied change")

					transaction.ReadTimestamp = f.put("x")
					stallAllDisks(f.Cluster, shortStall)
					wait := f.start(func() { f.put("x") })
					requireConflict("a transaction missed a pending change")
					wait()

					// The change arrives while the transaction waits for its lock.
					transaction.ReadTimestamp = f.put("x")
					a := f.beginAttempt()
					a.prepare(makePutStep("x"))
					a.prepare(makePutStep("a"))
					a.admit("x")
					wait = f.start(func() { requireConflict("a transaction missed a locked change") })
					a.mustCommit()
					wait()
				})
			})
		}
	}
}

func TestReadThatCannotBeValidatedIsRefused(t *testing.T) {
	runTwoPhase(t, Config{Retention: 2 * time.Second}, func(f *twoPhaseFixture) {
		transaction := kvclient.Transaction{Items: makePuts("a"), ReadKeys: [][]byte{[]byte("x")}, ReadTimestamp: f.put("x")}
		_, err := f.openTenant().Write(context.Background(), kvclient.Write{Key: []byte("x"), IsDelete: true})
		require.NoError(f, err)
		waitForStoredVersions(f.Cluster, f.tenant, "x", 0)
		f.client.MustLead(f.tenant.ID, "x", f.Nodes[2])
		_, err = f.transact(transaction)
		require.Equal(f, wire.Code_CODE_BELOW_WATERMARK, wire.CodeOf(err), "a transaction missed a swept change")

		transaction.ReadTimestamp = f.put("x")
		require.True(f, f.client.DeleteTenant(f.tenant).IsServed())
		f.tenant = f.client.MustCreateTenant(f.tenant.Name)
		_, err = f.client.openTenant(kvclient.TenantInfo{Name: f.tenant.Name}).Transact(context.Background(), &transaction)
		require.Equal(f, wire.Code_CODE_CONFLICT, wire.CodeOf(err), "a transaction depends on another tenant's keys")
	})
}

func TestRepeatedTransactionReturnsItsFirstResult(t *testing.T) {
	for _, otherKey := range []string{"b", "z"} {
		t.Run(otherKey, func(t *testing.T) {
			runTwoPhase(t, twoPhaseConfig, func(f *twoPhaseFixture) {
				transaction := kvclient.Transaction{
					Items:    []kvclient.TransactionItem{makeAddition(otherKey, 7, nil), makeAddition("a", -3, nil)},
					ReadKeys: [][]byte{[]byte(otherKey)}, ReadTimestamp: f.put("a0"), IdempotencyKey: "transfer",
				}
				var results [3]kvclient.TransactionResult
				var waits []func()
				stallAllDisks(f.Cluster, shortStall)
				for index := range results {
					waits = append(waits, f.start(func() {
						var err error
						results[index], err = f.transact(transaction)
						require.NoError(f, err, "a repeated transaction failed")
					}))
				}
				for index, wait := range waits {
					wait()
					require.Equal(f, kvclient.TransactionResult{Timestamp: f.getVersion("a"), Sums: []int64{7, -3}}, results[index])
				}
				transaction.Items[0].Addition.Amount++
				_, err := f.transact(transaction)
				require.ErrorContains(f, err, "idempotency key was already used")

				debit := kvclient.Transaction{Items: []kvclient.TransactionItem{makeAddition("a", 8, nil), makeAddition(otherKey, -8, new(int64))}, IdempotencyKey: "debit"}
				for range 2 {
					_, err = f.transact(debit)
					failure, isFailure := errors.AsType[*kvclient.ConditionError](err)
					require.True(f, isFailure, "a failed transaction succeeded later: %v", err)
					require.Equal(f, 1, failure.Index)
					_, err = f.transact(kvclient.Transaction{Items: []kvclient.TransactionItem{makeAddition(otherKey, 100, nil)}})
					require.NoError(f, err)
				}
			})
		})
	}
}

func TestAdditionNeedsAnIntegerInRange(t *testing.T) {
	runTwoPhase(t, twoPhaseConfig, func(f *twoPhaseFixture) {
		for _, value := range []string{"", "1\n", "1.5", "000000000000000000001", strconv.Itoa(math.MaxInt64), strconv.Itoa(math.MinInt64)} {
			amount := int64(1)
			if strings.HasPrefix(value, "-") {
				amount = -1
			}
			version, err := f.openTenant().Write(context.Background(), kvclient.Write{Key: []byte("a"), Value: []byte(value)})
			require.NoError(f, err)
			_, err = f.transact(kvclient.Transaction{Items: []kvclient.TransactionItem{makeAddition("a", amount, nil)}})
			require.Equal(f, wire.Code_CODE_CONDITION_FAILED, wire.CodeOf(err), "value %q", value)
			require.Equal(f, version, f.getVersion("a"))
		}
	})
}

func TestTransfersInOppositeOrdersAllCommit(t *testing.T) {
	runTwoPhase(t, twoPhaseConfig, func(f *twoPhaseFixture) {
		for _, boundary := range []string{"x", "y", "z"} {
			f.client.MustSplit(f.tenant.ID, boundary)
		}
		keys, remainingCount := []string{"a", "n", "x"}, 24
		for index := range remainingCount {
			f.Go(func() {
				for range 5 {
					_, err := f.transact(kvclient.Transaction{Items: []kvclient.TransactionItem{
						makeAddition(keys[index%3], 2, nil), makeAddition(keys[(index+1)%3], -1, nil), makeAddition(keys[(index+2)%3], 1, nil),
						makeAddition(fmt.Sprint("z", index), 1, nil), // No two callers queue in the last shard.
					}})
					require.NoError(f, err)
				}
				remainingCount--
			})
		}
		f.WaitUntil("all transfers end", func() bool { return remainingCount == 0 })
		for _, key := range keys {
			require.Equal(f, "80", string(f.get(key, kvclient.ReadOptions{}).Value))
		}
	})
}

func TestBusyKeysCommitAtTheirRateUnderOverload(t *testing.T) {
	runTwoPhase(t, Config{Retention: 20 * time.Second, NetworkLatency: 15 * time.Millisecond}, func(f *twoPhaseFixture) {
		f.client.MustSplit(f.tenant.ID, "x")
		f.client.MustSplit(f.tenant.ID, "y")
		f.WaitUntilSettled()
		items := []kvclient.TransactionItem{makeAddition("a", 1, nil), makeAddition("n", 1, nil), makeAddition("x", 1, nil), makeAddition("z", 1, nil)}
		countCommits := func(callerCount int) (commitCount int) {
			startedAt, runningCount := f.now, callerCount
			for index := range callerCount {
				f.Go(func() {
					f.Sleep(time.Duration(index) * time.Second / time.Duration(callerCount)) // Callers in step would all return with a full timeout.
					for tenant := f.openTenant(); f.now < startedAt+6*time.Second; f.Sleep(10 * time.Millisecond) {
						ctx, cancel := f.driver.WithTimeout(context.Background(), time.Second)
						if _, err := tenant.Transact(ctx, &kvclient.Transaction{Items: items}); err == nil && f.now > startedAt+2*time.Second && f.now < startedAt+6*time.Second {
							commitCount++
						}
						cancel()
					}
					runningCount--
				})
			}
			f.WaitUntil("the callers end", func() bool { return runningCount == 0 })
			return commitCount
		}
		normalCount := countCommits(2)
		require.Greater(f, countCommits(100), normalCount*2/3, "the rate fell under overload, from %d commits", normalCount)
	})
}
