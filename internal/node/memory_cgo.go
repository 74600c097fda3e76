//go:build cgo

package node

// isEngineOnGoHeap is false because Pebble allocates its cache and memtables with C's allocator.
const isEngineOnGoHeap = false
