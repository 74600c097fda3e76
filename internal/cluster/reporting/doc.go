// Package reporting holds what the sender and the readers of a wire.NodeReport must agree on:
// its intervals and limits, and the meaning of its latency buckets and tenant loads.
package reporting
