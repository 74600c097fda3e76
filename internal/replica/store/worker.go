package store

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/replica/consensus"
	"github.com/driftproof/driftproof/internal/replica/shard"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
	"github.com/driftproof/driftproof/internal/wire"
)

// writesPerFrame writes or appends take about as much CPU time as sending one frame.
const writesPerFrame = 2

// input is one item of a worker's inbox. Exactly one of calls, envelopes and action is set.
type input struct {
	calls     []*shard.Call
	envelopes []envelope
	// entryBytes is the part of Store.inboxEntryBytes that envelopes hold.
	entryBytes int64
	// action runs in the worker's cycle, or not at all once the store has stopped.
	action func()
}

// worker runs the replicas whose shard ID is congruent to its index. One cycle
// takes everything that has arrived, so the batch size follows the load. The Batcher spaces the cycles of a busy node.
type worker struct {
	store   *Store
	trigger *task.Trigger

	mutex     sync.Mutex
	inbox     []input
	isStopped bool

	isTickDue atomic.Bool
	// isIdle is set between cycles while all replicas are idle.
	isIdle atomic.Bool
	// cycleStartedAt is the monotonic time at which the cycle in progress began; 0 between cycles.
	cycleStartedAt atomic.Int64
	// awaitsSync asks the syncer for a cycle after its next pass.
	awaitsSync atomic.Bool

	// The remaining fields belong to the cycle.
	roundNumber uint64
	isInRound   bool
	// Unless takesWrites is set, writes join deferredWrites, and messages defers the appends.
	takesWrites    bool
	deferredWrites []*shard.Call
	slots          map[keyspace.ShardID]*slot
	// ordered holds the same slots, in order of creation.
	ordered []*slot
	// active slots have input for this cycle. waiting slots have messages that wait for a sync.
	active, waiting []*slot
	// postponed slots are active, but come first in the next cycle.
	postponed  []*slot
	spareInbox []input
	conditions consensus.Conditions
	batch      *mvcc.Batch
	reader     *mvcc.Reader
	cache      *shard.Cache
	outbox     outbox
	prober     prober
	gets       []shard.Read
	// demand is the highest timestamp that this cycle used or, if isBlocked, could not use.
	demand    hlc.Timestamp
	isBlocked bool
	// ticking slots are not idle. All slots were last ticked under tickedConditions.
	ticking          []*slot
	tickedConditions consensus.Conditions
	tickPacer        tickPacer
	messages         messageBudget
	// created holds the right halves of this cycle's splits.
	created []*wire.ShardState
	// afterCommit runs once this cycle's batch is in the engine.
	afterCommit []func()
}

func newWorker(store *Store, index int) *worker {
	w := &worker{store: store, slots: map[keyspace.ShardID]*slot{}, cache: shard.NewCache(store.config.CacheBytes / int64(store.config.WorkerCount))}
	w.prober = prober{route: keyspace.ShardID(index), peers: map[keyspace.NodeID]*probedPeer{}}
	w.trigger = task.NewTrigger(store.tasks, w.runCycle)
	return w
}

// post reports false if the worker has stopped.
func (w *worker) post(item input) bool {
	w.mutex.Lock()
	isStopped := w.isStopped
	if !isStopped {
		w.inbox = append(w.inbox, item)
	}
	w.mutex.Unlock()
	w.trigger.Fire()
	return !isStopped
}

// postForReplica runs action if the shard has an open replica by then.
func (w *worker) postForReplica(id keyspace.ShardID, action func(*shard.Replica)) {
	w.post(input{action: func() {
		if slot := w.slots[id]; slot != nil && slot.replica != nil {
			action(slot.replica)
			w.activate(slot)
		}
	}})
}

// runAction runs action on the worker, and waits for its result or for the store to close.
func (w *worker) runAction(action func() error) error {
	var result error
	finished := w.store.config.Runtime.NewSignal()
	w.post(input{action: func() {
		result = action()
		finished.Set()
	}})
	if err := finished.Wait(w.store.ctx); err != nil {
		return err
	}
	return result
}

func (w *worker) activate(slot *slot) {
	if !slot.isActive {
		slot.isActive = true
		w.active = append(w.active, slot)
	}
	w.startTicking(slot)
}

func (w *worker) runCycle() {
	isWriteRound := true
	w.isInRound = false
	if batcher := w.store.config.Batcher; batcher != nil && !w.messages.isExhausted() {
		previousNumber := w.roundNumber
		w.roundNumber, isWriteRound = batcher.WaitForRound(previousNumber)
		w.isInRound = w.roundNumber != previousNumber
	}
	isStopping := w.store.ctx.Err() != nil
	w.mutex.Lock()
	inbox := w.inbox
	w.inbox, w.isStopped = w.spareInbox, isStopping
	w.mutex.Unlock()
	w.conditions = w.store.readConditions()
	w.cycleStartedAt.Store(int64(w.conditions.Now.Monotonic))
	defer w.cycleStartedAt.Store(0)
	if isStopping {
		w.closeReplicas(inbox)
		return
	}
	w.dispatchInbox(inbox, isWriteRound)
	if w.messages.hasDeferred() || len(w.deferredWrites) > 0 {
		w.trigger.Fire()
	}
	w.spareInbox = slices.Delete(inbox, 0, len(inbox))
	w.tickPacer.beginCycle(&w.prober, &w.conditions)
	if w.isTickDue.Swap(false) {
		w.tickReplicas()
		w.prober.tick(&w.outbox, &w.conditions)
	}
	w.tickDeferredReplicas()
	w.activateSynced()
	w.advanceReplicas()
	w.tickPacer.probeBatch(&w.prober, &w.outbox, w.conditions.Now.Monotonic)
	// Peers and the disk start their work before this node applies.
	w.sendFrames()
	var writeDelay time.Duration
	if w.batch != nil {
		writeDelay = w.batch.GetWriteDelay()
	}
	if w.commitBatch() {
		w.updateClaims()
		w.finishReplicas()
	}
	w.startGets()
	w.sendFrames()
	w.publishDemand()
	w.cache.Trim()
	isIdle := len(w.ticking) == 0 && len(w.tickPacer.queue) == 0 && len(w.prober.pending) == 0 && w.outbox.isEmpty()
	if w.isIdle.Store(isIdle); !isIdle {
		w.store.ticker.start()
	}
	if writeDelay > 0 {
		_ = w.store.config.Runtime.Sleep(w.store.ctx, writeDelay) // The next cycle sees a cancellation.
	}
}

// dispatchInbox takes a round's writes last, so that the responses to the confirmed reads do not wait for them. Neither do the probes and
// their answers, if the writes take longer than a frame to each peer. See journal/decisions/reads-before-writes.md.
func (w *worker) dispatchInbox(inbox []input, isWriteRound bool) {
	w.beginPhase(!w.isInRound && isWriteRound)
	if !w.isInRound {
		w.dispatchAll(inbox)
		return
	}
	w.store.config.Batcher.CollectWrites(func() { w.dispatchAll(inbox) })
	if isWriteRound {
		if len(w.deferredWrites)+len(w.messages.deferred) >= writesPerFrame*len(w.outbox.peers) {
			w.sendFrames()
		}
		w.beginPhase(true)
	}
}

func (w *worker) dispatchAll(inbox []input) {
	for _, item := range inbox {
		w.dispatch(item)
	}
}

// beginPhase dispatches the deferred writes and messages if takesWrites is set.
func (w *worker) beginPhase(takesWrites bool) {
	w.takesWrites = takesWrites
	w.dispatch(input{envelopes: w.messages.beginCycle(takesWrites)})
	if takesWrites {
		w.dispatch(input{calls: w.deferredWrites})
		w.deferredWrites = slices.Delete(w.deferredWrites, 0, len(w.deferredWrites))
	}
}

func (w *worker) sendFrames() {
	w.prober.sendProbes(&w.outbox, w.conditions.Now.Monotonic)
	w.outbox.flush(w.store, w.conditions.Now.Monotonic, w.mayWaitForTurn)
}

func (w *worker) dispatch(item input) {
	if item.action != nil {
		item.action()
	}
	requestCount, writeCount := 0, 0
	for _, envelope := range item.envelopes {
		w.outbox.getPeer(envelope.node).turn.recordReceived(envelope.message)
		if !w.deliverProbe(envelope) && w.messages.admit(envelope) {
			writeCount += len(envelope.message.Raft.GetEntries())
			w.deliver(envelope)
		}
	}
	if item.entryBytes > 0 {
		w.store.inboxEntryBytes.Add(-item.entryBytes)
	}
	for _, call := range item.calls {
		if !w.takesWrites && call.Request.IsWrite() {
			w.deferredWrites = append(w.deferredWrites, call)
		} else if slot := w.slots[keyspace.ShardID(call.Request.ShardId)]; slot != nil && slot.replica != nil {
			if call.Request.IsWrite() {
				writeCount++
			}
			call.Timing.DispatchedAt = w.conditions.Now.Monotonic
			slot.replica.Submit(call)
			requestCount++
			w.activate(slot)
		} else {
			w.Redirect(call)
		}
	}
	if requestCount > 0 {
		w.store.writeLoad.requestCount.Add(int64(requestCount))
	}
	if writeCount > 0 {
		w.store.writeLoad.writeCount.Add(int64(writeCount))
	}
}

func (w *worker) activateSynced() {
	w.waiting = slices.DeleteFunc(w.waiting, func(slot *slot) bool {
		if slot.replica != nil {
			if sequence, isWaiting := slot.replica.Member.AwaitedSequence(); isWaiting && sequence > w.conditions.SyncedSequence {
				return false
			}
			w.activate(slot)
		}
		slot.isWaiting = false
		return true
	})
}

// advanceReplicas postpones the replicas that follow a full batch. After a crash, every replica may have entries to apply.
func (w *worker) advanceReplicas() {
	for index, slot := range w.active {
		if w.batch != nil && w.batch.MeasureBytes() >= maxCycleBatchBytes {
			w.postponed, w.active = append(w.postponed, w.active[index:]...), w.active[:index]
			break
		}
		if slot.replica == nil || slot.replica.IsRemoved() {
			continue
		}
		slot.replica.Advance()
		if _, isWaiting := slot.replica.Member.AwaitedSequence(); isWaiting && !slot.isWaiting {
			slot.isWaiting = true
			w.waiting = append(w.waiting, slot)
		}
	}
	if len(w.waiting) > 0 && !w.awaitsSync.Swap(true) {
		w.store.syncer.trigger.Fire()
	}
}

func (w *worker) commitBatch() bool {
	reader, batch := w.reader, w.batch
	w.reader, w.batch = nil, nil
	if reader != nil {
		w.store.check(reader.Close())
	}
	// A failure during Advance may have left the batch incomplete.
	return !w.store.isFailed.Load() && (batch == nil || w.store.check(batch.Commit()))
}

func (w *worker) finishReplicas() {
	w.active = slices.DeleteFunc(w.active, func(slot *slot) bool {
		if slot.replica != nil {
			slot.replica.Finish()
			w.reserveLockedBytes(slot, slot.replica.MeasureLockedBytes())
			if slot.replica.IsRemoved() {
				w.destroyReplica(slot)
			}
		}
		slot.isActive = slot.replica != nil && slot.replica.HasWork()
		return !slot.isActive
	})
	w.active, w.postponed = slices.Insert(w.active, 0, w.postponed...), nil
	for _, function := range w.afterCommit {
		function()
	}
	w.afterCommit = nil
	if len(w.active) > 0 {
		w.trigger.Fire()
	}
}

func (w *worker) closeReplicas(inbox []input) {
	refuseCalls(w.deferredWrites)
	w.spareInbox, w.deferredWrites = nil, nil
	for _, item := range inbox {
		refuseCalls(item.calls)
	}
	for _, slot := range w.ordered {
		w.closeReplica(slot)
	}
	w.prober.close()
}
