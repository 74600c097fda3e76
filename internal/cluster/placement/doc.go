// Package placement decides where replicas and leaders belong, and when shards split and merge.
// PlanBootstrap lays out a new cluster, and PlanActions returns the next steps for a running one.
// The package does no I/O, and takes the time from its caller.
package placement
