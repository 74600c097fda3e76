package wire

// FindWitness returns the record's witness of the node with nodeID, or nil.
func (r *PeerRecord) FindWitness(nodeID uint64) *Witness {
	for _, witness := range r.GetWitnesses() {
		if witness.GetNodeId() == nodeID {
			return witness
		}
	}
	return nil
}
