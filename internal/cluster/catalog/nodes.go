package catalog

import (
	"cmp"
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/base/keyspace"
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

// RegisterNode returns the record of node.DiskToken, and that of its replaced_node_id or nil. Unless the node is retired
// permanently, a higher node.StartCount updates the record and ends a drain. An unknown token gets a new ID (S3),
// and a displaced node is a member again. Both displace the node that has their address.
func (c *Catalog) RegisterNode(ctx context.Context, node *wire.Node) (stored, replaced *wire.NodeRecord, err error) {
	if err := ValidateNode(node); err != nil {
		return nil, nil, err
	}
	tokenKey, addressKey := tokenPrefix+node.DiskToken, addressPrefix+node.Address
	var own, other *wire.NodeRecord
	_, err = c.submit(ctx, 0, func(t *transaction) error {
		// safeguard: version-registration
		if err := node.Build.GetRange().CheckState(t.root.ClusterVersion.GetState()); err != nil {
			return wire.InvalidArgumentf("%v", err)
		}
		if own = t.getIndexedNode(tokenKey); own == nil && node.Id != 0 {
			return wire.InvalidArgumentf("the disk token of node %d is unknown in cluster %q", node.Id, c.clusterID)
		}
		own, other = t.registerNode(own, node), nil
		if own.ReplacedNodeId != 0 {
			other, _ = getRecord[wire.NodeRecord](t, makeIDKey(nodePrefix, own.ReplacedNodeId))
		}
		return nil
	}, tokenKey, addressKey)
	if err != nil {
		return nil, nil, err
	}
	return own, other, nil
}

// registerNode takes the record of node's disk token, or nil, and returns the updated one.
func (t *transaction) registerNode(stored *wire.NodeRecord, node *wire.Node) *wire.NodeRecord {
	isNewStart := stored == nil || node.StartCount > stored.Node.StartCount
	switch {
	case stored == nil:
		t.root.LastNodeId++
		stored = &wire.NodeRecord{Node: &wire.Node{Id: t.root.LastNodeId}, ReplacedNodeId: t.displaceNodeAt(node.Address)}
	case stored.Displaced:
		stored.Retired, stored.Displaced, stored.ReplacedNodeId = false, false, t.displaceNodeAt(node.Address)
	case stored.Retired || !isNewStart:
		return stored
	}
	if isNewStart {
		if stored.Mode == wire.NodeMode_NODE_MODE_DRAINED {
			stored.Mode = wire.NodeMode_NODE_MODE_ACTIVE
		}
		id := stored.Node.Id
		stored.Node = node.CloneVT()
		stored.Node.Id = id
	}
	t.putNode(stored)
	return stored
}

// displaceNodeAt displaces the member that advertises address, and returns its ID, or 0 if there is none.
// Its disk may only be unmounted, so it can return as long as a shard lists it.
func (t *transaction) displaceNodeAt(address string) uint64 {
	previous := t.getIndexedNode(addressPrefix + address)
	if previous == nil || previous.Node.Address != address || previous.Retired {
		return 0
	}
	// safeguard: S3-displaced-node-returns
	previous.Retired, previous.Displaced = true, true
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

// SetNodeMode applies the request once, so that a delayed attempt cannot undo a later one.
// It returns the node's record, which is unchanged if the node is retired.
func (c *Catalog) SetNodeMode(ctx context.Context, origin Origin, id keyspace.NodeID, mode wire.NodeMode) (*wire.NodeRecord, error) {
	if err := c.raiseHighWater(ctx, origin.After); err != nil {
		return nil, err
	}
	resultKey, changed := makeResultKey(resultSetNodeMode, origin.Request), makeNodeSubject(uint64(id))
	var refusal error
	stored, err := c.updateNode(ctx, id, func(t *transaction, stored *wire.NodeRecord) {
		if refusal = nil; stored.Retired || t.getItem(resultKey) != nil {
			return
		}
		// A drain ends with the node's next start, and would take the decommission with it.
		if stored.Mode == wire.NodeMode_NODE_MODE_DECOMMISSIONED && mode == wire.NodeMode_NODE_MODE_DRAINED {
			refusal = wire.Errorf(wire.Code_CODE_CONDITION_FAILED, "node %d is being decommissioned, which drains it too; 'cluster undrain' cancels that", id)
		} else if refusal = t.admitChange(origin, changed); refusal == nil {
			stored.Mode = mode
			t.putResult(resultKey, &wire.ResultRecord{})
		}
	}, resultKey, changed.makeKey())
	if err != nil {
		return nil, err
	}
	return stored, refusal
}

// RetireEmptyNode permanently retires a node that no shard lists, if it is still displaced or being decommissioned. It returns the node's record.
func (c *Catalog) RetireEmptyNode(ctx context.Context, id keyspace.NodeID) (*wire.NodeRecord, error) {
	return c.updateNode(ctx, id, func(_ *transaction, stored *wire.NodeRecord) {
		stored.Retired, stored.Displaced = stored.Retired || stored.Mode == wire.NodeMode_NODE_MODE_DECOMMISSIONED, false
	})
}

// MarkNodeLost retires the node permanently, and returns its record.
func (c *Catalog) MarkNodeLost(ctx context.Context, id keyspace.NodeID) (*wire.NodeRecord, error) {
	return c.updateNode(ctx, id, func(_ *transaction, stored *wire.NodeRecord) {
		stored.Retired, stored.Displaced, stored.Lost = true, false, true
	})
}

func (c *Catalog) updateNode(ctx context.Context, id keyspace.NodeID, change func(*transaction, *wire.NodeRecord), readKeys ...string) (*wire.NodeRecord, error) {
	key := makeIDKey(nodePrefix, uint64(id))
	var stored *wire.NodeRecord
	_, err := c.submit(ctx, 0, func(t *transaction) error {
		if stored, _ = getRecord[wire.NodeRecord](t, key); stored == nil {
			return wire.InvalidArgumentf("no node has ID %d", id)
		}
		// An unchanged record keeps its version, which a leaving node confirms.
		previous := stored.CloneVT()
		if change(t, stored); !proto.Equal(previous, stored) {
			stored.Version++
			t.put(key, stored)
		}
		return nil
	}, append(readKeys, key)...)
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
