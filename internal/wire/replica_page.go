package wire

import "github.com/cespare/xxhash/v2"

// replicaPageBytes bounds the descriptors of a page, apart from the last. An inventory may add a logged one to each.
const replicaPageBytes = 16 << 20

// SelectReplicaPage returns the replicas from cursor on, and the cursor of the next page or nil. A nil cursor selects all.
// It fails if the descriptors have changed since the first page, because the pages could then omit a span.
func SelectReplicaPage[Replica any](cursor *ReplicaCursor, replicas []Replica, getShard func(Replica) *Descriptor) ([]Replica, *ReplicaCursor, error) {
	if cursor == nil {
		return replicas, nil, nil
	}
	digest := xxhash.New()
	for _, replica := range replicas {
		_, _ = digest.Write(Marshal(getShard(replica))) // It never fails.
	}
	if cursor.Index > uint64(len(replicas)) || (cursor.Index > 0 && cursor.Checksum != digest.Sum64()) {
		return nil, nil, Errorf(Code_CODE_UNAVAILABLE, "its replicas have changed since the first page")
	}
	remaining, byteCount := replicas[cursor.Index:], 0
	for index, replica := range remaining {
		if byteCount >= replicaPageBytes {
			return remaining[:index], &ReplicaCursor{Index: cursor.Index + uint64(index), Checksum: digest.Sum64()}, nil
		}
		byteCount += getShard(replica).SizeVT()
	}
	return remaining, nil, nil
}
