package main

import (
	"fmt"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// corePlan holds a taskset list for each process.
type corePlan struct {
	nodes, load                    []string
	serverCoreCount, loadCoreCount int
	isScaledDown                   bool
}

func listAvailableCores() (cores []int, err error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, fmt.Errorf("read the CPU affinity: %w", err)
	}
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

// planCores gives the first cores to the nodes and the rest, at least a quarter, to the load. If they
// do not fit, it lowers the cores per node, then the node count. Below 4 cores, processes share cores.
func planCores(available []int, nodeCount, coresPerNode, loadProcessCount int) (plan corePlan) {
	budget := max(len(available)*3/4, 1)
	if plan.isScaledDown = nodeCount*coresPerNode > budget; plan.isScaledDown {
		coresPerNode = max(budget/nodeCount, 1)
		nodeCount = min(nodeCount, max(budget-budget%replicaCount, replicaCount))
	}
	plan.serverCoreCount = min(nodeCount*coresPerNode, budget)
	loadCores := available[min(plan.serverCoreCount, len(available)-1):]
	plan.loadCoreCount = len(loadCores)
	plan.nodes, plan.load = divideCores(available[:plan.serverCoreCount], nodeCount), divideCores(loadCores, loadProcessCount)
	return plan
}

func divideCores(cores []int, processCount int) []string {
	lists := make([]string, processCount)
	for index := range lists {
		start := index * len(cores) / processCount
		end := max((index+1)*len(cores)/processCount, start+1)
		var names []string
		for _, core := range cores[start:end] {
			names = append(names, strconv.Itoa(core))
		}
		lists[index] = strings.Join(names, ",")
	}
	return lists
}
