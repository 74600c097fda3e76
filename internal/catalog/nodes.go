package catalog

import (
	"cmp"
	"context"

	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

const maxNodeFieldBytes = 512

// ValidateNode checks the fields that a node supplies about itself.
func ValidateNode(node *wire.Node) error {
	for _, field := range []struct {
		name, value string
		minBytes    int
	}{
		{"address", node.GetAddress(), 1},
		{"disk_token", node.GetDiskToken(), 1},
		{"http_address", node.GetHttpAddress(), 0},
		{"zone", node.GetZone(), 0},
		{"build name", node.GetBuild().GetName(), 0},
	} {
		if len(field.value) < field.minBytes || len(field.value) > maxNodeFieldBytes {
			return wire.InvalidArgumentf("the node's %s has %d bytes; it must have %d to %d",
				field.name, len(field.value), field.minBytes, maxNodeFieldBytes)
		}
	}
	return nil
}

// RegisterNode returns the record of node.DiskToken, updated if node.StartCount is higher and the
// node is not retired. That ends a drain. An unknown token gets a new ID, and retires the node that has its address (S3).
func (c *Catalog) RegisterNode(ctx context.Context, node *wire.Node) (*wire.NodeRecord, error) {
	if err := ValidateNode(node); err != nil {
		return nil, err
	}
	tokenKey, addressKey := tokenPrefix+node.DiskToken, addressPrefix+node.Address
	var stored *wire.NodeRecord
	_, err := c.submit(ctx, 0, func(t *transaction) error {
		if err := node.Build.GetRange().CheckState(t.root.ClusterVersion.GetState()); err != nil {
			return wire.InvalidArgumentf("%v", err)
		}
		switch stored = t.getIndexedNode(tokenKey); {
		case stored == nil && node.Id != 0:
			return wire.InvalidArgumentf("the disk token of node %d is unknown in cluster %q", node.Id, c.clusterID)
		case stored == nil:
			t.root.LastNodeId++
			stored = &wire.NodeRecord{Node: &wire.Node{Id: t.root.LastNodeId}, ReplacedNodeId: t.retireNodeAt(node.Address)}
		case stored.Retired || node.StartCount <= stored.Node.StartCount:
			return nil
		}
		if stored.Mode == wire.NodeMode_NODE_MODE_DRAINED {
			stored.Mode = wire.NodeMode_NODE_MODE_ACTIVE
		}
		id := stored.Node.Id
		stored.Node = node.CloneVT()
		stored.Node.Id = id
		t.putNode(stored)
		return nil
	}, tokenKey, addressKey)
	if err != nil {
		return nil, err
	}
	return stored, nil
}

// retireNodeAt retires the node that advertises address, and returns its ID, or 0 if there is none.
func (t *transaction) retireNodeAt(address string) uint64 {
	previous := t.getIndexedNode(addressPrefix + address)
	if previous == nil || previous.Node.Address != address {
		return 0
	}
	previous.Retired = true
	t.putNode(previous)
	return previous.Node.Id
}

// getIndexedNode follows a token or address key to the node's record.
func (t *transaction) getIndexedNode(indexKey string) *wire.NodeRecord {
	index, _ := getRecord[wire.Node](t, indexKey)
	if index == nil {
		return nil
	}
	stored, _ := getRecord[wire.NodeRecord](t, makeIDKey(nodePrefix, index.Id))
	return stored
}

func (t *transaction) putNode(stored *wire.NodeRecord) {
	node := stored.Node
	stored.Version++
	t.put(makeIDKey(nodePrefix, node.Id), stored)
	t.put(tokenPrefix+node.DiskToken, &wire.Node{Id: node.Id})
	t.put(addressPrefix+node.Address, &wire.Node{Id: node.Id})
}

// ListNodes returns every node that has ever joined, in ID order.
func (c *Catalog) ListNodes(ctx context.Context) ([]*wire.NodeRecord, error) {
	items, err := c.scanPrefix(ctx, nodePrefix, 0)
	if err != nil {
		return nil, err
	}
	return decodeItems[wire.NodeRecord](items)
}

// SetNodeMode returns the node's record with mode, or unchanged if the node is retired.
func (c *Catalog) SetNodeMode(ctx context.Context, id keyspace.NodeID, mode wire.NodeMode) (*wire.NodeRecord, error) {
	return c.updateNode(ctx, id, func(stored *wire.NodeRecord) { stored.Mode = mode })
}

// RetireDecommissioned retires the node unless its decommission has been canceled, and returns its record.
func (c *Catalog) RetireDecommissioned(ctx context.Context, id keyspace.NodeID) (*wire.NodeRecord, error) {
	return c.updateNode(ctx, id, func(stored *wire.NodeRecord) { stored.Retired = stored.Mode == wire.NodeMode_NODE_MODE_DECOMMISSIONED })
}

func (c *Catalog) updateNode(ctx context.Context, id keyspace.NodeID, change func(*wire.NodeRecord)) (*wire.NodeRecord, error) {
	key := makeIDKey(nodePrefix, uint64(id))
	var stored *wire.NodeRecord
	_, err := c.submit(ctx, 0, func(t *transaction) error {
		if stored, _ = getRecord[wire.NodeRecord](t, key); stored == nil {
			return wire.InvalidArgumentf("no node has ID %d", id)
		}
		if !stored.Retired {
			change(stored)
			stored.Version++
			t.put(key, stored)
		}
		return nil
	}, key)
	if err != nil {
		return nil, err
	}
	return stored, nil
}

// ReadSilences returns the last record that any controller passed to PutSilences, or an empty one.
func (c *Catalog) ReadSilences(ctx context.Context) (*wire.NodeSilences, error) {
	item, _, err := c.readItem(ctx, silencesKey, 0, 0)
	if err != nil {
		return nil, err
	}
	return decodeItem[wire.NodeSilences](cmp.Or(item, &wire.Item{}))
}

// PutSilences replaces the stored record.
func (c *Catalog) PutSilences(ctx context.Context, silences *wire.NodeSilences) error {
	_, err := c.submit(ctx, 0, func(t *transaction) error {
		t.put(silencesKey, silences)
		return nil
	})
	return err
}
