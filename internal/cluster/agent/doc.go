// Package agent runs on every node. It measures the node and the shards that it leads, reports
// them to the controller, and applies the responses.
//
// The package obeys the determinism rules of package task.
package agent
