package store

import (
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/mvcc"
	"github.com/driftproof/driftproof/internal/raftlog"
	"github.com/driftproof/driftproof/internal/shard"
)

// slot is a worker's record of one shard.
//
// A replica exists only with state: from the bootstrap or from a snapshot. Until
// then the slot answers the leader on its behalf, so nothing can vote without a log.
type slot struct {
	id      keyspace.ShardID
	replica *shard.Replica
	log     *raftlog.Group
	promise shard.Promise
	// minReplica is the lowest ID that may be created. Late messages must not revive a destroyed replica without its log.
	minReplica keyspace.ReplicaID
	// isBusy is set, with replica nil, while another task installs a snapshot or destroys the replica.
	isBusy bool
	// isActive, isWaiting and isTicking mirror membership in the worker's lists.
	isActive, isWaiting, isTicking bool
}

func (w *worker) getSlot(id keyspace.ShardID) *slot {
	if w.slots[id] == nil {
		w.slots[id] = &slot{id: id}
		w.ordered = append(w.ordered, w.slots[id])
	}
	return w.slots[id]
}

// loadReplicas opens the stored replicas, and finishes the destructions that a crash interrupted.
func (s *Store) loadReplicas() error {
	engine := s.config.Engine
	shards, err := engine.LoadShards()
	if err != nil {
		return err
	}
	for _, stored := range shards {
		descriptor := stored.State.Shard
		if descriptor.FindByNode(s.config.Node) == nil {
			err = engine.DestroyShard(descriptor.ID(), descriptor.Span(), keyspace.ReplicaID(descriptor.NextReplicaId))
		} else {
			w := s.findWorker(descriptor.ID())
			w.conditions = s.readConditions()
			err = w.openReplica(w.getSlot(descriptor.ID()), stored)
		}
		if err != nil {
			return err
		}
	}
	tombstones, err := engine.LoadTombstones()
	if err != nil {
		return err
	}
	for _, id := range slices.Sorted(maps.Keys(tombstones)) {
		s.findWorker(id).getSlot(id).minReplica = tombstones[id]
	}
	for _, group := range s.config.Log.ListGroups() {
		if replica := s.registry.get(group.Shard); replica != nil && replica.ID() == group.Replica {
			continue
		}
		if group.Replica >= tombstones[group.Shard] {
			return fmt.Errorf("%w: the Raft log has replica %d of shard %d, and the engine does not", ErrRolledBack, group.Replica, group.Shard)
		}
		s.config.Log.RemoveGroup(group)
	}
	return nil
}

func (w *worker) openReplica(slot *slot, stored mvcc.StoredShard) error {
	s := w.store
	log := s.config.Log.OpenGroup(raftlog.GroupID{Shard: slot.id, Replica: stored.State.Shard.FindByNode(s.config.Node).ID()})
	// Truncation never passes the flushed state (S5), so this engine is older than its log.
	if firstIndex, _ := log.FirstIndex(); firstIndex > stored.State.AppliedIndex+1 {
		return fmt.Errorf("%w: shard %d is applied up to index %d, and its Raft log starts at %d",
			ErrRolledBack, slot.id, stored.State.AppliedIndex, firstIndex)
	}
	replica, err := shard.Open(&s.replicaConfig, w, stored, log, &slot.promise)
	if err != nil {
		return err
	}
	slot.replica, slot.log = replica, log
	s.registry.set(slot.id, replica)
	w.startTicking(slot)
	return nil
}

func (w *worker) closeReplica(slot *slot) {
	if slot.replica != nil {
		slot.replica.Close()
		slot.replica = nil
		w.store.registry.set(slot.id, nil)
	}
}

// destroyReplica removes the log only after the engine has durably forgotten the replica.
func (w *worker) destroyReplica(slot *slot) {
	s, id, span := w.store, slot.replica.ID(), slot.replica.Descriptor().Span()
	s.config.Logger.Info("destroying a removed replica", "shard", slot.id, "replica", id)
	w.closeReplica(slot)
	slot.minReplica, slot.isBusy = id+1, true
	s.tasks.Go(func() {
		if s.check(s.config.Engine.DestroyShard(slot.id, span, id+1)) {
			s.config.Log.RemoveGroup(raftlog.GroupID{Shard: slot.id, Replica: id})
			w.post(input{action: func() { slot.isBusy = false }})
		}
	})
}

// deliver passes a message to its replica, or answers for a replica that has no state yet.
func (w *worker) deliver(received envelope) {
	message := received.message
	from, to := keyspace.ReplicaID(message.GetFrom()), keyspace.ReplicaID(message.GetTo())
	slot := w.getSlot(received.shard)
	switch {
	case message.GetType() == shard.MsgInquire && (slot.replica == nil || slot.replica.ID() != to):
		w.SendMessage(received.node, slot.id, slot.promise.AnswerInquiry(message))
	case slot.isBusy || to < slot.minReplica:
	case slot.replica == nil:
		switch message.GetType() {
		case raftpb.MsgHeartbeat:
			w.SendMessage(received.node, slot.id, shard.NewMessage(raftpb.MsgHeartbeatResp, to, from, message.GetTerm()))
		case raftpb.MsgApp:
			rejection := shard.NewMessage(raftpb.MsgAppResp, to, from, message.GetTerm())
			rejection.Index, rejection.Reject = message.Index, new(true)
			w.SendMessage(received.node, slot.id, rejection)
		default:
		}
	case to > slot.replica.ID():
		// A node holds one replica of a shard, so a newer one means that this one was removed.
		w.destroyReplica(slot)
	case to == slot.replica.ID():
		// A leader's heartbeat commits only entries that this replica has acknowledged.
		if lastIndex, _ := slot.log.LastIndex(); message.GetType() == raftpb.MsgHeartbeat && message.GetCommit() > lastIndex {
			w.Fail(fmt.Errorf("%w: it acknowledged index %d of shard %d, and its log ends at %d",
				ErrRolledBack, message.GetCommit(), slot.id, lastIndex))
			return
		}
		slot.replica.Step(received.node, message)
		w.activate(slot)
	}
}
