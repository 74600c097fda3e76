package store

import (
	"cmp"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
)

// minQueuedEntryLimit holds several of the largest entries, whatever Config.AdmissionBytes is.
const minQueuedEntryLimit = 32 << 20

func measureEntries(received envelope) (byteCount int64) {
	for _, entry := range received.message.Raft.GetEntries() {
		byteCount += int64(len(entry.Data))
	}
	return byteCount
}

// isAppendQueueFull reports whether the node must drop the appends of shard. Raft bounds the entries in flight only for each shard,
// so those of all leaders would queue behind a slow worker or disk. A leader sends them again as a backlog, within its backlogScheduler.
func (s *Store) isAppendQueueFull(shard keyspace.ShardID, now hlc.Reading) bool {
	queuedBytes := s.inboxEntryBytes.Load()
	if s.syncer.getSyncAge(now) > tickInterval { // A shorter sync leaves little in the buffer, and is not worth the log's mutex.
		queuedBytes += s.config.Log.GetBufferedBytes()
	}
	return shard != keyspace.CatalogShard && queuedBytes >= max(cmp.Or(s.config.AdmissionBytes, defaultAdmissionBytes)/2, minQueuedEntryLimit)
}
