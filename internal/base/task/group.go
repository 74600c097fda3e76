package task

import (
	"context"
	"sync/atomic"
)

// Group is sync.WaitGroup for a Runtime. It can be waited for once.
type Group struct {
	runtime Runtime
	// references counts running tasks, plus one until Wait is called. Zero is final.
	references atomic.Int64
	finished   Signal
}

// NewGroup returns an empty group.
func NewGroup(runtime Runtime) *Group {
	group := &Group{runtime: runtime, finished: runtime.NewSignal()}
	group.references.Store(1)
	return group
}

// Go runs function concurrently, unless the group has already finished. It reports whether it did.
func (g *Group) Go(function func()) bool {
	if !g.acquire() {
		return false
	}
	g.runtime.Go(func() {
		defer g.release()
		function()
	})
	return true
}

// Run is Go on the caller's task.
func (g *Group) Run(function func()) bool {
	if !g.acquire() {
		return false
	}
	defer g.release()
	function()
	return true
}

// Wait blocks until all tasks have returned.
func (g *Group) Wait() {
	g.release()
	_ = g.finished.Wait(context.Background()) // The background context is never done.
}

func (g *Group) acquire() bool {
	for {
		count := g.references.Load()
		if count == 0 {
			return false
		}
		if g.references.CompareAndSwap(count, count+1) {
			return true
		}
	}
}

func (g *Group) release() {
	if g.references.Add(-1) == 0 {
		g.finished.Set()
	}
}
