package catalog

import (
	"context"
	"encoding/binary"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/wire"
)

// CountTokenEntries returns the current length of package auth's log, which is at least knownCount. It includes the deleted entries, of which none is the last.
func (c *Catalog) CountTokenEntries(ctx context.Context, knownCount uint64) (uint64, error) {
	for start := makeIDKey(keyspace.TokenLogPrefix, knownCount+1); start != ""; {
		page, err := c.scanPage(ctx, keyspace.TokenLogPrefix, start, 0, 0)
		if err != nil {
			return 0, err
		}
		if start = string(page.ResumeKey); len(page.Items) > 0 {
			knownCount = binary.BigEndian.Uint64(page.Items[len(page.Items)-1].Key[len(keyspace.TokenLogPrefix):])
		}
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
