package shard

import (
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
	"github.com/driftproof/driftproof/internal/wire"
)

// findCheckedProposal returns the newest proposal if a key that call checks has a pending write, or else nil.
func (p *pipeline) findCheckedProposal(call *Call) *proposal {
	for _, checked := range call.Request.CheckedKeys {
		for range p.visitWrites(call.tenant(), checked.Key) {
			return p.proposals[len(p.proposals)-1]
		}
	}
	return nil
}

// checkKeys lists the shard's checked keys that have no version above their since, up to the read's timestamp (T13).
func (read Read) checkKeys(reader *mvcc.Reader) (*wire.Response, error) {
	// The watermark is read after the reader has pinned its state, so it covers every sweep in that state.
	tenant, watermark := read.Call.tenant(), read.view.watermark.Load()
	response := &wire.Response{HasCheckedKeys: true, HasWriteLocks: read.Call.hasMetLocks}
	for index, checked := range read.Call.Request.CheckedKeys {
		// A sweep may have removed a tombstone at or below the watermark, even above an exact snapshot.
		// safeguard: T13-watermark
		if checked.Since < watermark || !read.view.Span.Contains(tenant, checked.Key) {
			continue
		}
		hasChanged, err := reader.HasVersionBetween(tenant, checked.Key, hlc.Timestamp(checked.Since), read.Timestamp)
		if err != nil {
			return nil, err
		}
		if !hasChanged {
			response.UnchangedIndexes = append(response.UnchangedIndexes, uint32(index))
		}
	}
	return response, nil
}
