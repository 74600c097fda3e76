package apijson

import (
	"strconv"

	"github.com/driftproof/driftproof/internal/wire"
)

// RecoveryWait is a node whose answer unavailable shards need after a restart.
type RecoveryWait struct {
	NodeID   uint64   `json:"node_id,string"`
	Address  string   `json:"address"`
	ShardIDs []string `json:"shard_ids"`
	Remedy   string   `json:"remedy"`
	Command  string   `json:"command"`
}

// FormatIDs returns ids as decimal strings, because a JSON number may not hold 64 bits.
func FormatIDs(ids []uint64) []string {
	return convertAll(ids, func(id uint64) string { return strconv.FormatUint(id, 10) })
}

func newRecoveryWait(wait *wire.RecoveryWait) RecoveryWait {
	return RecoveryWait{NodeID: wait.NodeId, Address: wait.Address, ShardIDs: FormatIDs(wait.ShardIds), Remedy: wait.Remedy, Command: wait.Command}
}
