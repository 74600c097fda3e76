package shard

import (
	"bytes"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// The window is the number of entries between proposal and apply: one for each proposalInterval of the round trip, within these
	// limits. Writes that arrive meanwhile share the next entry, so batches grow with the load, and a long link does not lower a shard's rate.
	minProposalWindow, maxProposalWindow = 4, 32
	proposalInterval                     = time.Millisecond
	// Each limit closes an entry; the write that crosses it still fits. Together with the number
	// in flight, they bound how long one busy shard can hold up the others on its nodes.
	maxProposalBytes  = 128 << 10
	maxProposalWrites = 128
	// maxProposalSteps does the same for the steps of batches, each of which may read the engine although it adds no bytes.
	maxProposalSteps = 512
	// fairShareWrites of each tenant go ahead of a queue that does not fit one entry.
	fairShareWrites = 16
)

// proposal is one Raft entry that the leader has not applied yet.
type proposal struct {
	command wire.Command
	// results were computed on the assumption that all earlier proposals commit. Raft
	// guarantees that if this one does, so they are released when it is applied.
	results []result
	writes  []*pendingWrite
	// reads wait for this entry (T3).
	reads []Read
	// callCount and stepCount include the calls that were evaluated without a result.
	byteCount, callCount, stepCount int
	isApplied                       bool
	proposedAt                      time.Duration
}

type result struct {
	call     *Call
	response *wire.Response
}

func (p *proposal) addResult(call *Call, response *wire.Response) {
	p.results = append(p.results, result{call: call, response: response})
}

func (p *proposal) isFull() bool {
	return p.byteCount >= maxProposalBytes || p.callCount >= maxProposalWrites || p.stepCount >= maxProposalSteps || p.command.Fence != nil || p.changesDescriptor()
}

func (p *proposal) changesDescriptor() bool {
	return p.command.NewDescriptor != nil || p.command.SplitMerge != nil
}

// pendingWrite is a mutation that the engine does not hold yet.
type pendingWrite struct {
	mutation wire.Mutation
	proposal *proposal
	keyHash  uint64
	// previous is the next older write with the same keyHash. It may be applied already.
	previous *pendingWrite
	// isLocked is set if a resolution stores the write. Reads wait for its lock, since it is committed already.
	isLocked bool
}

// pipeline indexes the proposals in flight.
type pipeline struct {
	// proposals are in log order, with consecutive sequence numbers that end at lastSequence.
	proposals    []*proposal
	lastSequence uint64
	// appliedSequence <= lastSequence.
	appliedSequence uint64
	// lastCommitDelay is the time from the proposal of the newest applied write to its application.
	lastCommitDelay time.Duration
	// newestWrites maps a key's hash to the newest pending write with that hash.
	newestWrites map[uint64]*pendingWrite
	// rangeChecks observe every write in their ranges, which checkedRanges has.
	rangeChecks   []*rangeCheck
	checkedRanges rangeIndex[*rangeCheck]
}

// hasCapacity counts the bytes beyond minProposalWindow too, because one large value can exceed maxProposalBytes.
func (l *leadership) hasCapacity() bool {
	if len(l.proposals) < minProposalWindow {
		return true
	}
	window, byteCount := min(int(l.GetRoundTrip()/proposalInterval), maxProposalWindow), 0
	for _, pending := range l.proposals {
		byteCount += pending.byteCount
	}
	return len(l.proposals) < window && byteCount < window*maxProposalBytes
}

func hashKey(tenant keyspace.TenantID, key []byte) uint64 { return xxhash.Sum64(key) + uint64(tenant) }

func (p *pipeline) addWrite(to *proposal, write *pendingWrite) {
	p.indexWrite(to, write)
	to.command.Mutations = append(to.command.Mutations, &write.mutation)
}

// indexWrite makes write pending, but leaves the command unchanged.
func (p *pipeline) indexWrite(to *proposal, write *pendingWrite) {
	if p.newestWrites == nil {
		p.newestWrites = map[uint64]*pendingWrite{}
	}
	mutation := &write.mutation
	write.proposal, write.keyHash = to, hashKey(keyspace.TenantID(mutation.TenantId), mutation.Key)
	write.previous = p.newestWrites[write.keyHash]
	p.newestWrites[write.keyHash] = write
	to.writes = append(to.writes, write)
	// safeguard: X2-write-during-search
	for check := range p.checkedRanges.visitOverlapping(makeIndexedKey(mutation.TenantId, mutation.Key)) {
		check.observeWrite(mutation)
	}
	to.byteCount += len(mutation.Key) + len(mutation.Value)
}

// visitWrites yields the pending writes to one key, newest first.
func (p *pipeline) visitWrites(tenant keyspace.TenantID, key []byte) iter.Seq[*pendingWrite] {
	return func(yield func(*pendingWrite) bool) {
		if len(p.newestWrites) == 0 {
			return
		}
		for write := p.newestWrites[hashKey(tenant, key)]; write != nil && !write.proposal.isApplied; write = write.previous {
			if write.mutation.TenantId == uint64(tenant) && bytes.Equal(write.mutation.Key, key) && !yield(write) {
				return
			}
		}
	}
}

// findPendingFence returns the newest proposal that fences tenant, or nil.
func (p *pipeline) findPendingFence(tenant keyspace.TenantID) *proposal {
	for _, pending := range slices.Backward(p.proposals) {
		if fence := pending.command.Fence; fence != nil && fence.TenantId == uint64(tenant) {
			return pending
		}
	}
	return nil
}

// propose appends p to the log. The entry records highWater, which lets any replica that applies it read up to there.
func (l *leadership) propose(p *proposal) {
	l.lastSequence++
	p.command.Sequence, p.command.MinAppliedTimestamp = l.lastSequence, uint64(l.HighWater)
	if endsLineage(&p.command) {
		p.command.LineageId = l.makeLineageID(l.lastSequence)
	}
	l.proposals = append(l.proposals, p)
	if p.changesDescriptor() || len(p.reads) > 0 {
		l.AnnounceCommits()
	}
	l.Propose(wire.Marshal(&p.command), p.command.NewDescriptor)
}

// finishProposals releases the results and reads of the proposals that the engine now holds.
func (r *Replica) finishProposals() {
	l := r.leader
	count := len(l.proposals) - int(l.lastSequence-l.appliedSequence)
	for _, p := range l.proposals[:count] {
		p.isApplied = true
		if p.proposedAt != 0 {
			l.lastCommitDelay = r.now() - p.proposedAt
		}
		for _, write := range p.writes {
			write.previous = nil
			if mutation := &write.mutation; mutation.StoresVersion() {
				r.host.Cache().put(l.evaluator.cacheOwner, write.keyHash, keyspace.TenantID(mutation.TenantId), mutation.Key, makeVersion(mutation))
			}
			if write.mutation.ExpiresAt != 0 {
				r.recordExpiry(&write.mutation)
			}
			if l.newestWrites[write.keyHash] == write {
				delete(l.newestWrites, write.keyHash)
			}
		}
		if l.polls != nil {
			r.publishChanges(p)
		}
		if p.command.Sequence == 1 {
			// safeguard: X6-leader-loads-records
			r.loadRecords()
		}
		for _, resolution := range p.command.Resolutions {
			l.locks.removeRecord(resolution.RecordTimestamp)
		}
		for _, result := range p.results {
			if p.changesDescriptor() {
				result.response.Route = r.makeRoute()
			}
			result.call.Finish(result.response)
		}
		for _, read := range p.reads {
			r.startRead(read)
		}
	}
	l.proposals = slices.Delete(l.proposals, 0, count)
	if count > 0 {
		r.retryLockedReads()
		l.ObserveAppliedProposal()
	}
	r.proposeFloor()
}

// recordApplied matches an applied entry of the leader's own term with its proposal.
func (l *leadership) recordApplied(command *wire.Command) error {
	if command.Sequence != l.appliedSequence+1 || command.Sequence > l.lastSequence {
		return fmt.Errorf("applied proposal %d after %d, with %d proposed", command.Sequence, l.appliedSequence, l.lastSequence)
	}
	l.appliedSequence = command.Sequence
	return nil
}
