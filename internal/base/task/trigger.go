package task

import "sync/atomic"

// Trigger runs one function on demand, never concurrently with itself. Every
// Fire is followed by a run that starts after it; requests that arrive during a
// run share the next one, which is what batches work under load.
type Trigger struct {
	group    *Group
	function func()
	// requestCount is the number of Fire calls that no finished run has covered.
	requestCount atomic.Int64
}

// NewTrigger returns a trigger that runs function on a task of group.
func NewTrigger(group *Group, function func()) *Trigger {
	return &Trigger{group: group, function: function}
}

// Fire requests a run. It does nothing once the group has finished.
func (t *Trigger) Fire() {
	if t.requestCount.Add(1) == 1 {
		t.group.Go(t.run)
	}
}

func (t *Trigger) run() {
	for {
		covered := t.requestCount.Load()
		t.function()
		if t.requestCount.Add(-covered) == 0 {
			return
		}
	}
}
