package task

import "sync"

// Pool runs jobs in submission order on a bounded number of a Group's tasks.
// It holds no task while idle. The caller bounds the number of queued jobs.
type Pool struct {
	group       *Group
	concurrency int

	mutex sync.Mutex
	jobs  []func()
	// runningCount <= concurrency, and is positive whenever jobs is not empty.
	runningCount int
}

// NewPool returns a pool that runs at most concurrency jobs at once.
func NewPool(group *Group, concurrency int) *Pool {
	return &Pool{group: group, concurrency: concurrency}
}

// Submit queues job. It is called from a task of the pool's group.
func (p *Pool) Submit(job func()) {
	p.mutex.Lock()
	p.jobs = append(p.jobs, job)
	start := p.runningCount < p.concurrency
	if start {
		p.runningCount++
	}
	p.mutex.Unlock()
	if start {
		p.group.Go(p.drain)
	}
}

func (p *Pool) drain() {
	for {
		p.mutex.Lock()
		if len(p.jobs) == 0 {
			p.runningCount--
			p.mutex.Unlock()
			return
		}
		job := p.jobs[0]
		p.jobs[0] = nil
		p.jobs = p.jobs[1:]
		p.mutex.Unlock()
		job()
	}
}
