package catalog

import (
	"context"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/wire"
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

// ListMemberAddresses returns the ID and the address of each node that is not retired, in ID order. It needs no controller.
func ListMemberAddresses(ctx context.Context, shardRouter *router.Router) (nodes []*wire.Node, err error) {
	records, err := (&Catalog{config: Config{Router: shardRouter}}).ListNodes(ctx)
	for _, stored := range records {
		if !stored.Retired {
			nodes = append(nodes, &wire.Node{Id: stored.Node.Id, Address: stored.Node.Address})
		}
	}
	return nodes, err
}
