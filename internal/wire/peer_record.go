package wire

// FindObservedSync returns the record's observed sync of the node with nodeID, or nil.
func (r *PeerRecord) FindObservedSync(nodeID uint64) *ObservedSync {
	for _, observed := range r.GetObservedSyncs() {
		if observed.GetNodeId() == nodeID {
			return observed
		}
	}
	return nil
}
