package task

import "sync/atomic"

// maxIdleGoroutines covers a node's workers, syncer and readers.
const maxIdleGoroutines = 16

// RecyclingSystem is System for a process that starts thousands of short tasks a second. It runs
// them on goroutines whose stacks have grown already, and keeps a few of those indefinitely.
type RecyclingSystem struct {
	System
	jobs      chan func()
	idleCount atomic.Int64
}

// NewRecyclingSystem returns a runtime with no goroutine yet.
func NewRecyclingSystem() *RecyclingSystem {
	return &RecyclingSystem{jobs: make(chan func())}
}

// Go implements Runtime.
func (s *RecyclingSystem) Go(function func()) {
	select {
	case s.jobs <- function:
	default:
		go s.run(function)
	}
}

func (s *RecyclingSystem) run(function func()) {
	for {
		function()
		if s.idleCount.Add(1) > maxIdleGoroutines {
			s.idleCount.Add(-1)
			return
		}
		function = <-s.jobs
		s.idleCount.Add(-1)
	}
}
