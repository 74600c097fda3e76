//go:build !cgo

package node

// isEngineOnGoHeap is true because, without cgo, Pebble allocates its cache and memtables from Go.
const isEngineOnGoHeap = true
