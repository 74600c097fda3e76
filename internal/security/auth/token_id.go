package auth

// A token's ID is the sequence number of its entry in the log. A rollback of all disks, or a restore into a new cluster, uses that number again,
// so from cluster version 5 the ID has the sequence number in its upper half, and bits of the secret's hash in the lower.

import "encoding/binary"

const checkBitCount = 32

func makeCheckedID(sequence uint64, hash []byte) uint64 {
	return sequence<<checkBitCount | uint64(binary.BigEndian.Uint32(hash))
}

// getSequence takes an ID of either form.
func getSequence(id uint64) uint64 {
	if sequence := id >> checkBitCount; sequence != 0 {
		return sequence
	}
	return id
}
