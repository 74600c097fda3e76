package store

import (
	"fmt"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// leavingState is the node's mode in the catalog. It is part of claims, so that an empty node is known to stay empty.
type leavingState struct {
	// recordVersion is the highest wire.NodeRecord.Version that the node has learned.
	recordVersion uint64
	// node is this node's ID if it is being decommissioned as of recordVersion, or 0.
	node keyspace.NodeID
}

func (l leavingState) checkSnapshot(descriptor *wire.Descriptor) error {
	// safeguard: S3-leaving-node
	if member := descriptor.FindByNode(l.node); member != nil && !member.IsVoter() {
		return fmt.Errorf("node %d is being decommissioned, and accepts no new replica of shard %d", l.node, descriptor.ShardId)
	}
	return nil
}

// SetLeaving takes the mode of one version of the node's record. A leaving node refuses the snapshots of learners.
func (s *Store) SetLeaving(recordVersion uint64, isLeaving bool) {
	s.claims.mutex.Lock()
	defer s.claims.mutex.Unlock()
	if recordVersion >= s.claims.leaving.recordVersion {
		s.claims.leaving = leavingState{recordVersion: recordVersion}
		if isLeaving {
			s.claims.leaving.node = s.config.Node
		}
	}
}

// GetVacatedVersion returns wire.NodeReport.VacatedVersion.
func (s *Store) GetVacatedVersion() uint64 {
	s.claims.mutex.Lock()
	defer s.claims.mutex.Unlock()
	if s.claims.leaving.node == 0 || len(s.claims.ordered) > 0 {
		return 0
	}
	return s.claims.leaving.recordVersion
}
