package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/replica/consensus"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestMessagesWaitOnlyForAnImminentCycle(t *testing.T) {
	const sentAt, roundTrip = time.Second, 2 * time.Millisecond
	type messages = []consensus.Message
	probe := consensus.Message{Control: &wire.ReplicaMessage{Probe: &wire.Probe{Number: 1}}}
	answer := consensus.Message{Control: &wire.ReplicaMessage{ProbeAnswer: &wire.ProbeAnswer{Number: 1}}}
	entries := consensus.Message{Raft: &raftpb.Message{Type: raftpb.MsgApp.Enum(), Entries: []*raftpb.Entry{{}}}}
	acknowledgement := consensus.Message{Raft: &raftpb.Message{Type: raftpb.MsgAppResp.Enum()}}
	vote := consensus.Message{Control: &wire.ReplicaMessage{Vote: &wire.Vote{}}}
	usual := turnConditions{now: sentAt, roundTrip: roundTrip, syncLatency: -1}
	fastSync, slowSync, late, longLink := usual, usual, usual, usual
	fastSync.syncLatency, slowSync.syncLatency, late.now, longLink.roundTrip = roundTrip/4, roundTrip, sentAt+2*roundTrip, 2*maxTurnRoundTrip
	for name, test := range map[string]struct {
		sent, received, queued messages
		conditions             turnConditions
		mayWait                bool
	}{
		"requests behind a probe":      {messages{probe}, nil, messages{probe, entries}, usual, true},
		"requests behind an append":    {messages{entries}, nil, messages{probe, entries}, usual, false},
		"requests after the answer":    {messages{probe}, messages{answer}, messages{probe}, usual, false},
		"requests with a late answer":  {messages{probe}, nil, messages{probe}, late, false},
		"requests on a long link":      {messages{probe}, nil, messages{probe}, longLink, false},
		"vote behind a probe":          {messages{probe}, nil, messages{probe, vote}, usual, false},
		"answer behind a probe":        {messages{probe}, nil, messages{acknowledgement}, usual, false},
		"answer before a fast sync":    {nil, messages{entries, probe}, messages{answer}, fastSync, true},
		"answer before a slow sync":    {nil, messages{entries, probe}, messages{answer}, slowSync, false},
		"answer to a dropped append":   {nil, messages{entries, probe}, messages{answer}, usual, false},
		"answer with acknowledgements": {nil, messages{entries, probe}, messages{answer, acknowledgement}, fastSync, false},
	} {
		var link turn
		for _, message := range test.sent {
			link.recordQueued(message)
		}
		link.recordSent(sentAt)
		for _, message := range test.received {
			link.recordReceived(message)
		}
		for _, message := range test.queued {
			link.recordQueued(message)
		}
		require.Equal(t, test.mayWait, link.mayWait(test.conditions), name)
	}
}
