package client

import (
	"bytes"
	"iter"
	"slices"

	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/wire"
)

// Scan is [Tenant.Scan] over the stored keys and the transaction's earlier writes, whose Timestamp is 0. query takes no cursor,
// UncheckedSince or PageToken. The transaction depends on the range up to the last item that the caller has taken, or on all of it
// after the last item. Ranges that touch count as one toward [MaxTransactionRanges].
func (t *Transaction) Scan(query ScanQuery) iter.Seq2[Item, error] {
	query.Prefix, query.Start, query.End = bytes.Clone(query.Prefix), bytes.Clone(query.Start), bytes.Clone(query.End)
	return func(yield func(Item, error) bool) {
		scan := &transactionScan{Transaction: t, query: query, yield: yield}
		if err := scan.run(); err != nil {
			yield(Item{}, t.fail(err))
		}
	}
}

// transactionScan merges the pages of one iteration with the buffered writes.
type transactionScan struct {
	*Transaction
	query ScanQuery
	yield func(Item, error) bool
	// keys is the range of query, and covered is its element of readRanges, or nil.
	keys    KeyRange
	covered *KeyRange
	// written holds the remaining buffered writes in the order of the scan.
	written []Item
}

func (s *transactionScan) run() error {
	if s.query.WithCursor || s.query.Cursor != "" || s.query.UncheckedSince != 0 || s.query.PageToken != "" {
		return wire.InvalidArgumentf("a scan in a transaction takes no WithCursor, Cursor, UncheckedSince or PageToken")
	}
	keys, isEmpty, err := new(kvclient.ScanQuery(s.query)).GetKeyRange()
	if s.keys = KeyRange(keys); err != nil || isEmpty {
		return err
	}
	for isLast := false; !isLast; {
		page, err := s.tenant.ScanPage(s.ctx, s.query, s.getReadOption())
		if err != nil {
			return err
		}
		if s.readTimestamp = page.Timestamp; s.query.PageToken == "" {
			if err := s.listWrites(); err != nil {
				return err
			}
		}
		s.query.PageToken, isLast = page.NextPageToken, page.NextPageToken == ""
		for _, item := range page.Items {
			if !s.deliverThrough(item) {
				return nil
			}
		}
	}
	for _, item := range s.written {
		if !s.deliver(item) {
			return nil
		}
	}
	s.cover(s.keys)
	return nil
}

func (s *transactionScan) listWrites() error {
	for key := range s.writes {
		if key < string(s.keys.Start) || (len(s.keys.End) > 0 && key >= string(s.keys.End)) {
			continue
		}
		if err := s.evaluateAdd([]byte(key)); err != nil {
			return err
		}
		write := s.writes[key].item
		item := Item{Key: []byte(key), IsDeleted: write.IsDelete, ExpiresAt: s.getExpiry(s.writes[key])}
		if !s.query.IsKeysOnly {
			item.Value = bytes.Clone(write.Value)
		}
		s.written = append(s.written, item)
	}
	slices.SortFunc(s.written, s.compareItems)
	return nil
}

func (s *transactionScan) compareItems(a, b Item) int {
	if s.query.IsReverse {
		a, b = b, a
	}
	return bytes.Compare(a.Key, b.Key)
}

// deliverThrough delivers the writes that precede stored, and then stored or the write that replaces it.
func (s *transactionScan) deliverThrough(stored Item) (continues bool) {
	for ; len(s.written) > 0 && s.compareItems(s.written[0], stored) <= 0; s.written = s.written[1:] {
		if bytes.Equal(s.written[0].Key, stored.Key) {
			stored = s.written[0]
		} else if !s.deliver(s.written[0]) {
			return false
		}
	}
	return s.deliver(stored)
}

func (s *transactionScan) deliver(item Item) (continues bool) {
	if item.IsDeleted {
		return true
	}
	if s.query.IsReverse {
		s.cover(KeyRange{bytes.Clone(item.Key), s.keys.End})
	} else {
		s.cover(KeyRange{s.keys.Start, append(slices.Clip(item.Key), 0)})
	}
	return s.yield(item, nil)
}

func (s *transactionScan) cover(keys KeyRange) {
	if s.covered == nil {
		s.covered = &KeyRange{}
		s.readRanges = append(s.readRanges, s.covered)
	}
	*s.covered = keys
}

// mergeRanges returns the union of ranges as the fewest possible.
func mergeRanges(ranges []*KeyRange) (merged []KeyRange) {
	for _, keys := range slices.SortedFunc(slices.Values(ranges), func(a, b *KeyRange) int { return bytes.Compare(a.Start, b.Start) }) {
		last := len(merged) - 1
		switch {
		case last < 0 || (len(merged[last].End) > 0 && bytes.Compare(merged[last].End, keys.Start) < 0):
			merged = append(merged, *keys)
		case len(merged[last].End) > 0 && (len(keys.End) == 0 || bytes.Compare(merged[last].End, keys.End) < 0):
			merged[last].End = keys.End
		}
	}
	return merged
}
