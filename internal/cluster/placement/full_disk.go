package placement

// replaceFullVoter moves a replica off a node that stays full, and so cannot keep it current (S12).
// Without a target that keeps the shard's zones, the voter stays, since it can catch up once it has space.
func (p *planner) replaceFullVoter(shard *ShardView) {
	for _, node := range shard.members {
		// A full node still replicates the catalog.
		if node.HasLastingFullDisk && !shard.IsCatalog() && p.moveReplica(shard, node, p.makeRepairFilter(shard, node)) {
			return
		}
	}
}
