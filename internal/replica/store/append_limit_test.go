package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/replica/consensus"
)

func TestSlowWorkerQueuesABoundedSizeOfEntries(t *testing.T) {
	runWithStore(t, func(f *storeFixture) {
		const entryBytes, limitBytes = 1 << 20, defaultAdmissionBytes / 2
		message := consensus.NewRaftMessage(raftpb.MsgApp, 2, 1, 1)
		message.Entries = []*raftpb.Entry{{Data: make([]byte, entryBytes)}}
		frame, worker := appendMessage(nil, testShard+100, consensus.Message{Raft: message}), f.store.findWorker(testShard+100)
		resumed, queuedCount := make(chan struct{}), 0
		f.runUnlocked(func() {
			worker.post(input{action: func() { <-resumed }})
			time.Sleep(time.Millisecond)
			for range 4 * limitBytes / entryBytes {
				f.store.receiveMessages(2, 1, &frameReader{remaining: frame}, f.store.config.Clock.Read())
			}
			worker.mutex.Lock()
			for _, item := range worker.inbox {
				queuedCount += len(item.envelopes)
			}
			worker.mutex.Unlock()
			close(resumed)
			time.Sleep(time.Second)
		})
		require.Equal(f, limitBytes/entryBytes, queuedCount)
		require.Zero(f, f.store.inboxEntryBytes.Load())
	})
}
