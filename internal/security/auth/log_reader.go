package auth

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// scanFunction returns one page of the catalog's keys [start, end) from each of at least one source.
type scanFunction func(ctx context.Context, start, end []byte) ([]*wire.Response, error)

func (a *Authenticator) scanLeader(ctx context.Context, start, end []byte) ([]*wire.Response, error) {
	page, err := a.scanLeaderAt(ctx, start, end, 0)
	return []*wire.Response{page}, err
}

// scanLeaderAt reads at the present if at is 0.
func (a *Authenticator) scanLeaderAt(ctx context.Context, start, end []byte, at uint64) (*wire.Response, error) {
	if err := a.config.CheckReady(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	page := a.config.Send(ctx, &wire.Request{Operation: wire.Operation_OPERATION_SCAN, TenantId: uint64(keyspace.CatalogTenant), Key: start, EndKey: end, At: at})
	return page, page.Err()
}

// scanReplicas needs no majority. Each replica has a prefix of the committed log, so the table is then as if this node had lost the catalog at that entry.
func (a *Authenticator) scanReplicas(ctx context.Context, start, end []byte) ([]*wire.Response, error) {
	ctx, cancel := context.WithTimeout(ctx, appliedPageTimeout)
	defer cancel()
	if pages := a.config.ScanApplied(ctx, start, end); len(pages) > 0 {
		return pages, nil
	}
	return nil, errors.New("no replica of the catalog has answered")
}

// readLog applies every entry that was committed before the call.
func (a *Authenticator) readLog(ctx context.Context) error {
	return a.readLogAfter(ctx, a.scanLeader, a.table.countEntries)
}

// readLogAfter applies the longest log among the sources of scan, in pages that each start after the result of getSequence.
func (a *Authenticator) readLogAfter(ctx context.Context, scan scanFunction, getSequence func() uint64) error {
	for resumeKey := []byte(nil); ; {
		after := getSequence()
		// A page that has only passed deleted entries is empty, so the table's length alone would not advance.
		pages, err := scan(ctx, slices.MaxFunc([][]byte{makeLogKey(after + 1), resumeKey}, bytes.Compare), []byte(logEnd))
		if err != nil {
			return err
		}
		var resumeKeys [][]byte
		for _, page := range pages {
			if findLastMissing(after, page.Items) > a.table.getCheckpointSequence() {
				if _, _, err := a.readCheckpoint(ctx, scan); err != nil {
					return err
				}
			}
			if err := a.table.applyCatalogPage(after, page.Items); err != nil {
				return err
			}
			if len(page.ResumeKey) > 0 {
				resumeKeys = append(resumeKeys, page.ResumeKey)
			}
		}
		if len(resumeKeys) == 0 {
			return nil
		}
		resumeKey = slices.MinFunc(resumeKeys, bytes.Compare)
	}
}

// findLastMissing returns the highest sequence number above after that items skip, or 0.
func findLastMissing(after uint64, items []*wire.Item) (lastMissing uint64) {
	for _, item := range items {
		sequence := parseLogKey(item.Key)
		if sequence > after+1 {
			lastMissing = sequence - 1
		}
		after = sequence
	}
	return lastMissing
}

// applyCatalogPage applies the first entries that a replica of the catalog has after a sequence number, which is at most countEntries.
func (t *table) applyCatalogPage(after uint64, items []*wire.Item) error {
	defer t.compactEntries()
	for _, item := range items {
		sequence := parseLogKey(item.Key)
		if err := t.appendItem(item, t.skipDeletedEntries(after, sequence-1)); err != nil {
			return err
		}
		after = sequence
	}
	return nil
}

// readCreation returns nil if the catalog has deleted the entry with sequence, which has created a token.
func (a *Authenticator) readCreation(ctx context.Context, sequence uint64) (*wire.TokenCreation, error) {
	pages, err := a.scanLeader(ctx, makeLogKey(sequence), makeLogKey(sequence+1))
	if err != nil || len(pages[0].Items) == 0 {
		return nil, err
	}
	item := pages[0].Items[0]
	return (&logEntry{sequence: sequence, value: item.Value, timestamp: item.Timestamp}).decodeCreation(), nil
}
