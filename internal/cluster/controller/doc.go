// Package controller manages the cluster from the leader of the catalog's shard. It serves control
// requests, advances the safe point, completes tenant deletions, and executes the actions that
// package placement plans. An agent.Agent on every node reports to it.
//
// A deposed leader's controller may run beside its successor for a while. Package catalog refuses its
// commits, and each placement action is conditional on the generation of the descriptor that it read.
//
// The package obeys the determinism rules of package task.
package controller
