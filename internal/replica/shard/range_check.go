package shard

// A transaction's ranges may be large, so the engine is searched for their changes on another task.
// The leader meanwhile compares each write with them, so the result still holds when it evaluates the transaction.

import (
	"slices"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
	"github.com/driftproof/driftproof/internal/wire"
)

// rangeCheck finds out whether the ranges of call have a version above its read timestamp.
type rangeCheck struct {
	call  *Call
	view  *View
	nodes []*rangeNode[*rangeCheck]
	// unsearched are the spans whose applied versions remain to be searched, up to until.
	unsearched []keyspace.Span
	until      hlc.Timestamp
	// changedKey is nil unless a change is known.
	changedKey []byte
	// isSearching is set while the call is in no queue. isUsed is set once its result has been taken.
	isSearching, isUsed bool
}

// rangePage belongs to a read task until that responds.
type rangePage struct {
	span    keyspace.Span
	options mvcc.ChangeOptions
	result  mvcc.ChangePage
}

func (p *rangePage) fetch(reader *mvcc.Reader) (err error) {
	p.result, err = reader.ListChanges(p.span, p.options)
	return err
}

func (c *rangeCheck) observeWrite(mutation *wire.Mutation) {
	request := c.call.Request
	if !c.call.isFinished && mutation.TenantId == request.TenantId && mutation.StoresVersion() && mutation.Timestamp > request.ReadTimestamp &&
		slices.ContainsFunc(request.Ranges, func(keys *wire.KeyRange) bool { return keys.Contains(mutation.Key) }) {
		c.changedKey = mutation.Key
	}
}

// awaitRangeCheck reports whether it has started a search, after which call is evaluated again. open is the next proposal.
func (r *Replica) awaitRangeCheck(call *Call, open *proposal) bool {
	l, request := r.leader, call.Request
	if len(request.Ranges) == 0 || request.Operation == wire.Operation_OPERATION_DECIDE || (call.rangeCheck != nil && call.rangeCheck.view == r.view) {
		return false
	}
	check := &rangeCheck{call: call, view: r.view, until: l.HighWater, isSearching: true}
	for _, keys := range request.Ranges {
		check.unsearched = append(check.unsearched, keys.Span(call.tenant()).Intersect(r.view.Span))
		check.nodes = append(check.nodes, l.checkedRanges.add(makeIndexedRange(request.TenantId, keys), check))
	}
	// safeguard: X2-pending-range-write
	for _, pending := range append(slices.Clip(l.proposals), open) {
		for _, write := range pending.writes {
			check.observeWrite(&write.mutation)
		}
	}
	call.rangeCheck, l.rangeChecks = check, append(l.rangeChecks, check)
	r.searchNextPage(l, check)
	return true
}

// searchNextPage takes one page at a time, so that a long range delays no other scan.
func (r *Replica) searchNextPage(l *leadership, check *rangeCheck) {
	page := &rangePage{span: check.unsearched[0], options: mvcc.ChangeOptions{
		Since: hlc.Timestamp(check.call.Request.ReadTimestamp), Until: check.until, Limit: 1, IsKeysOnly: true,
	}}
	host, id := r.host, check.view.Shard
	read := r.newRead(&Call{
		Request: &wire.Request{Operation: wire.Operation_OPERATION_SCAN, TenantId: check.call.Request.TenantId, Limit: 1},
		Respond: func(_ *Call, response *wire.Response) {
			host.Post(id, func() {
				if r.leader == l && !check.call.isFinished {
					r.continueRangeCheck(check, page, response)
				}
			})
		},
	}, hlc.Max)
	read.rangePage = page
	r.host.StartRead(read)
}

func (r *Replica) continueRangeCheck(check *rangeCheck, page *rangePage, response *wire.Response) {
	switch result := page.result; {
	case check.view != r.view: // The evaluation starts another check.
	case response.Code != wire.Code_CODE_OK:
		check.call.Finish(response)
		return
	case len(result.Changes) > 0:
		// safeguard: X2-range-change
		check.changedKey = result.Changes[0].Key
	case result.ResumeKey != nil:
		check.unsearched[0].Start = result.ResumeKey
	default:
		check.unsearched = check.unsearched[1:]
	}
	if check.view == r.view && check.changedKey == nil && len(check.unsearched) > 0 {
		r.searchNextPage(r.leader, check)
	} else {
		check.isSearching, r.leader.writes = false, slices.Insert(r.leader.writes, 0, check.call)
	}
}

// takeChangedKey returns a key in the ranges of call that has changed, or nil. call must not be evaluated again.
func (p *pipeline) takeChangedKey(call *Call) []byte {
	if call.rangeCheck == nil {
		return nil
	}
	call.rangeCheck.isUsed = true
	p.removeFinishedRangeChecks()
	return call.rangeCheck.changedKey
}

func (p *pipeline) removeFinishedRangeChecks() {
	p.removeRangeChecks(func(check *rangeCheck) bool {
		return check.isUsed || check.call.isFinished || check.call.rangeCheck != check
	})
}

func (p *pipeline) removeRangeChecks(remove func(*rangeCheck) bool) {
	p.rangeChecks = slices.DeleteFunc(p.rangeChecks, func(check *rangeCheck) bool {
		isRemoved := remove(check)
		if isRemoved {
			p.checkedRanges.remove(check.nodes)
		}
		return isRemoved
	})
}
