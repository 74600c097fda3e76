//go:build linux

package main

import (
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// scheduler runs two queues at once. A real-time job has cores of its own, because nodes that wait for a core lose their leases.
// Such jobs mostly wait for timers, so the deterministic jobs run at idle priority in the cycles that they leave.
type scheduler struct {
	cores []int
	run   func(j job, cores []int)
}

// listCores returns the cores that this process may use.
func listCores() (cores []int, err error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return nil, err
	}
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	// GOMAXPROCS respects a cgroup's CPU limit.
	return cores[:min(len(cores), runtime.GOMAXPROCS(0))], nil
}

func (s scheduler) runJobs(jobs []job) {
	var queues sync.WaitGroup
	for _, isDeterministic := range []bool{false, true} {
		queue := slices.DeleteFunc(slices.Clone(jobs), func(j job) bool { return j.isDeterministic != isDeterministic })
		queues.Go(func() { s.runQueue(queue) })
	}
	queues.Wait()
}

// runQueue starts jobs in order, each as soon as enough cores are free.
func (s scheduler) runQueue(jobs []job) {
	freeCores := make(chan int, len(s.cores))
	release := func(cores []int) {
		for _, core := range cores {
			freeCores <- core
		}
	}
	release(s.cores)
	var running sync.WaitGroup
	for _, j := range jobs {
		cores := make([]int, min(j.coreCount, len(s.cores)))
		for i := range cores {
			cores[i] = <-freeCores
		}
		running.Go(func() {
			defer release(cores)
			s.run(j, cores)
		})
	}
	running.Wait()
}
