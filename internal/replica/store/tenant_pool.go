package store

import (
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/replica/shard"
	"github.com/driftproof/driftproof/internal/wire"
)

// tenantPool executes reads of a bounded size in turns by tenant, so a tenant waits for at most one read of each other tenant.
// The reads that a replica starts have no deadline, and those without a tenant share one turn. It is safe for concurrent use.
type tenantPool struct {
	pool    *task.Pool
	execute func(shard.Read)
	// now reads the clock of shard.Call.Deadline.
	now func() time.Duration

	mutex sync.Mutex
	// queues has no empty slice, and turns has its keys. pool has one job for each of their reads.
	queues map[uint64][]queuedRead
	turns  []uint64
}

type queuedRead struct {
	shard.Read
	queuedAt time.Duration
}

// submit refuses read behind a standing queue of its tenant, in which each read would start just before its deadline, or after it.
func (p *tenantPool) submit(read shard.Read) {
	call, now := read.Call, p.now()
	tenant := call.Request.TenantId
	p.mutex.Lock()
	queue := p.queues[tenant]
	if len(queue) > 0 && call.Deadline != 0 && now-queue[0].queuedAt > (call.Deadline-now)/2 {
		p.mutex.Unlock()
		call.Finish(wire.Refusef(wire.Code_CODE_OVERLOADED, "tenant %d has more reads waiting on the shard's node than it can serve in time; retry with backoff", tenant))
		return
	}
	if len(queue) == 0 {
		p.turns = append(p.turns, tenant)
	}
	p.queues[tenant] = append(queue, queuedRead{read, now})
	p.mutex.Unlock()
	p.pool.Submit(p.executeNext)
}

func (p *tenantPool) executeNext() {
	if read := p.takeNext(); read.Call.Deadline == 0 || p.now() < read.Call.Deadline {
		p.execute(read)
	} else {
		read.Call.Finish(wire.Refusef(wire.Code_CODE_OVERLOADED, "the read waited behind others on the shard's node until its deadline"))
	}
}

func (p *tenantPool) takeNext() shard.Read {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	tenant := p.turns[0]
	queue := p.queues[tenant]
	read := queue[0].Read
	if queue[0], p.turns = (queuedRead{}), p.turns[1:]; len(queue) == 1 {
		delete(p.queues, tenant)
	} else {
		p.queues[tenant], p.turns = queue[1:], append(p.turns, tenant)
	}
	return read
}
