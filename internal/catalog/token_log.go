package catalog

import (
	"context"

	"github.com/driftproof/driftproof/internal/keyspace"
)

// CountTokenEntries returns the current length of package auth's log, which has at least knownCount entries.
func (c *Catalog) CountTokenEntries(ctx context.Context, knownCount uint64) (uint64, error) {
	for start := makeIDKey(keyspace.TokenLogPrefix, knownCount+1); start != ""; {
		page, err := c.scanPage(ctx, keyspace.TokenLogPrefix, start, 0, 0)
		if err != nil {
			return 0, err
		}
		knownCount, start = knownCount+uint64(len(page.Items)), string(page.ResumeKey)
	}
	return knownCount, nil
}
