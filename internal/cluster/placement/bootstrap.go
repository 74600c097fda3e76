package placement

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/cluster/catalog"
	"github.com/driftproof/driftproof/internal/wire"
)

// MaxShardCount is the most data shards in a bootstrap plan.
const MaxShardCount = 1 << 16

// GetReplicationFactor returns how many voters shard has in a cluster of nodeCount nodes. An even
// number would tolerate no more failures than the odd number below it.
func GetReplicationFactor(shard keyspace.ShardID, nodeCount int) int {
	switch {
	case shard == keyspace.CatalogShard && nodeCount >= 5:
		return 5
	case nodeCount >= 3:
		return 3
	default:
		return 1
	}
}

// PlanBootstrap returns the initial state of a cluster. Nodes get the IDs 1, 2, ... in the given order;
// the arguments are not modified. The data shards are shardCount equal parts of the tenant prefixes,
// split further at splitKeys.
func PlanBootstrap(clusterID string, nodes []*wire.Node, shardCount int, splitKeys []keyspace.Key) (*wire.BootstrapPlan, error) {
	if clusterID == "" {
		return nil, errors.New("the cluster ID is empty")
	}
	numbered, err := assignNodeIDs(nodes)
	if err != nil {
		return nil, err
	}
	starts, err := computeStartKeys(shardCount, splitKeys)
	if err != nil {
		return nil, err
	}
	version, err := selectInitialVersion(numbered)
	if err != nil {
		return nil, err
	}
	zones := groupByZone(numbered)
	catalogNodes := placeCatalog(zones, numbered)
	placements := placeDataShards(removeReservedNodes(zones, len(numbered), catalogNodes), len(numbered), len(starts))
	assignFirstLeaders(placements, len(numbered))

	plan := &wire.BootstrapPlan{ClusterId: clusterID, Nodes: numbered, ClusterVersion: version}
	catalogSpan := keyspace.TenantSpan(keyspace.CatalogTenant)
	plan.Shards = append(plan.Shards, makeDescriptor(keyspace.CatalogShard, catalogSpan, catalogNodes))
	for index, start := range starts {
		span := keyspace.Span{Start: start}
		if index+1 < len(starts) {
			span.End = starts[index+1]
		}
		plan.Shards = append(plan.Shards, makeDescriptor(keyspace.CatalogShard+1+keyspace.ShardID(index), span, placements[index]))
	}
	return plan, nil
}

func assignNodeIDs(nodes []*wire.Node) ([]*wire.Node, error) {
	if len(nodes) == 0 {
		return nil, errors.New("the node count is 0; a cluster needs at least 1 node")
	}
	numbered := make([]*wire.Node, len(nodes))
	addresses, tokens := map[string]bool{}, map[string]bool{}
	for index, node := range nodes {
		if err := catalog.ValidateNode(node); err != nil {
			return nil, err
		}
		if addresses[node.Address] || tokens[node.DiskToken] {
			return nil, fmt.Errorf("the node at %s has the address or the disk token of another node", node.Address)
		}
		addresses[node.Address], tokens[node.DiskToken] = true, true
		numbered[index] = node.CloneVT()
		numbered[index].Id = uint64(index + 1)
	}
	return numbered, nil
}

// computeStartKeys returns the data shards' start keys, in order.
func computeStartKeys(shardCount int, splitKeys []keyspace.Key) ([]keyspace.Key, error) {
	if limit := MaxShardCount - len(splitKeys); shardCount < 1 || shardCount > limit {
		return nil, fmt.Errorf("the shard count is %d; it must be from 1 to %d", shardCount, limit)
	}
	first := keyspace.TenantSpan(keyspace.CatalogTenant).End
	starts := []keyspace.Key{first}
	for index := 1; index < shardCount; index++ {
		prefix, _ := bits.Div64(uint64(index), 0, uint64(shardCount))
		starts = append(starts, binary.BigEndian.AppendUint64(nil, prefix))
	}
	for _, key := range splitKeys {
		if limit := keyspace.PrefixBytes + keyspace.MaxKeyBytes; len(key) < keyspace.PrefixBytes || len(key) > limit {
			return nil, fmt.Errorf("a split key has %d bytes; it must have %d to %d", len(key), keyspace.PrefixBytes, limit)
		}
		if key.Tenant() == keyspace.CatalogTenant {
			return nil, fmt.Errorf("split key %.32x is inside the catalog, which cannot be split", []byte(key))
		}
		if err := key.CheckBoundary(); err != nil {
			return nil, err
		}
		starts = append(starts, key)
	}
	slices.SortFunc(starts, func(a, b keyspace.Key) int { return bytes.Compare(a, b) })
	return slices.CompactFunc(starts, func(a, b keyspace.Key) bool { return bytes.Equal(a, b) }), nil
}

// groupByZone returns the node IDs of each zone, zones in name order.
func groupByZone(nodes []*wire.Node) [][]keyspace.NodeID {
	sorted := slices.SortedStableFunc(slices.Values(nodes), func(a, b *wire.Node) int { return cmp.Compare(a.Zone, b.Zone) })
	var zones [][]keyspace.NodeID
	for index, node := range sorted {
		if index == 0 || node.Zone != sorted[index-1].Zone {
			zones = append(zones, nil)
		}
		zones[len(zones)-1] = append(zones[len(zones)-1], keyspace.NodeID(node.Id))
	}
	return zones
}

// placeCatalog takes nodes from the zones in turn. It starts at their last nodes, which have the fewest data replicas.
func placeCatalog(zones [][]keyspace.NodeID, nodes []*wire.Node) []keyspace.NodeID {
	zoneSizes := ZoneCounts{}
	for _, node := range nodes {
		zoneSizes[node.Zone]++
	}
	factor := GetReplicationFactor(keyspace.CatalogShard, zoneSizes.CountUsableNodes())
	var placement []keyspace.NodeID
	for round := 1; len(placement) < factor; round++ {
		for _, zone := range zones {
			if round <= len(zone) && len(placement) < factor {
				placement = append(placement, zone[len(zone)-round])
			}
		}
	}
	return placement
}

// placeDataShards lays all replicas in one sequence, zone by zone and node by node, and gives shard i
// the positions i, i+shardCount and i+2*shardCount. No node has more than shardCount positions, so it
// gets no shard twice, and the same holds for a zone where there are enough. A node's shards are adjacent,
// so it has few peers, and tenants with consecutive IDs land on different nodes.
func placeDataShards(zones [][]keyspace.NodeID, nodeCount, shardCount int) [][]keyspace.NodeID {
	factor := GetReplicationFactor(keyspace.CatalogShard+1, nodeCount)
	quotas := computeQuotas(zones, nodeCount, shardCount, factor)
	placements := make([][]keyspace.NodeID, shardCount)
	position := 0
	for _, node := range slices.Concat(zones...) {
		for range quotas[node] {
			placements[position%shardCount] = append(placements[position%shardCount], node)
			position++
		}
	}
	return placements
}

// computeQuotas returns each node's replica count, indexed by ID, as even as the limits on nodes and zones allow.
func computeQuotas(zones [][]keyspace.NodeID, nodeCount, shardCount, factor int) []int {
	zoneLimit := shardCount * ((factor + len(zones) - 1) / len(zones))
	quotas, zoneTotals := make([]int, nodeCount+1), make([]int, len(zones))
	for remaining := shardCount * factor; remaining > 0; {
		for index, zone := range zones {
			for _, node := range zone {
				if remaining == 0 || zoneTotals[index] == zoneLimit || quotas[node] == shardCount {
					break
				}
				quotas[node]++
				zoneTotals[index]++
				remaining--
			}
		}
	}
	return quotas
}

// assignFirstLeaders moves each shard's first leader to the front of its placement.
func assignFirstLeaders(placements [][]keyspace.NodeID, nodeCount int) {
	leaders, leaderCounts := make([]keyspace.NodeID, len(placements)), make([]int, nodeCount+1)
	// Bit-reversed order interleaves the copysets, so none takes more than its share of a node that it shares.
	width := bits.Len(uint(len(placements)))
	for counter := range uint(1) << width {
		if index := int(bits.Reverse(counter) >> (bits.UintSize - width)); index < len(placements) {
			leaders[index] = slices.MinFunc(placements[index], func(a, b keyspace.NodeID) int {
				return cmp.Compare(leaderCounts[a], leaderCounts[b])
			})
			leaderCounts[leaders[index]]++
		}
	}
	// Within a copyset each node leads adjacent shards. Alternating would give one node all of the
	// first tenants whenever the shard count is a multiple of three.
	for start, end := 0, 0; start < len(placements); start = end {
		for end < len(placements) && slices.Equal(placements[end], placements[start]) {
			end++
		}
		slices.Sort(leaders[start:end])
	}
	for index, placement := range placements {
		position := slices.Index(placement, leaders[index])
		placement[0], placement[position] = placement[position], placement[0]
	}
}

func makeDescriptor(id keyspace.ShardID, span keyspace.Span, placement []keyspace.NodeID) *wire.Descriptor {
	descriptor := &wire.Descriptor{
		ShardId: uint64(id), Generation: 1, StartKey: span.Start, EndKey: span.End, NextReplicaId: uint64(len(placement) + 1),
	}
	for index, node := range placement {
		descriptor.Replicas = append(descriptor.Replicas, &wire.Replica{NodeId: uint64(node), ReplicaId: uint64(index + 1)})
	}
	return descriptor
}

// selectInitialVersion returns the highest version that every founder supports.
func selectInitialVersion(founders []*wire.Node) (*wire.ClusterVersion, error) {
	version := founders[0].Build.GetRange().Maximum
	for _, node := range founders {
		version = min(version, node.Build.GetRange().Maximum)
	}
	for _, node := range founders {
		if supported := node.Build.GetRange(); supported.Minimum > version {
			return nil, fmt.Errorf("the node at %s supports cluster versions %s, but another node supports none above %d",
				node.Address, supported, version)
		}
	}
	return wire.EncodeClusterVersion(clusterversion.State{Active: version, Required: version}), nil
}
