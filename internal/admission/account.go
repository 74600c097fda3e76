// Package admission decides when a node takes on a request, so that it stays within its memory and no tenant displaces another.
//
// One rule bounds every owner: after an admission it holds no more than remains free. An owner that holds nothing needs only its
// own bytes. So a tenant alone gets half, however long it keeps them, and the next one always finds room. Nobody needs to be aborted
// for being slow, and a slow upload lends the bytes that have not arrived. Two owners can fill a queue with the largest requests, so it also has a reserve for smaller ones,
// and one for fast uploads. Watches never end, so those of all owners together leave a quarter.
// Owners that wait are served by deficit round robin. journal/decisions/admission-queue.md has the alternatives.
package admission

import (
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// SmallBytes is the most data of a small request or response. Small ones never wait.
	SmallBytes = 64 << 10
	// GoroutineBytes is the cost of a goroutine with one small request in progress.
	GoroutineBytes = 8 << 10
	// MinCapacity lets two owners hold the largest value in each part of an Account.
	MinCapacity = 32 << 20
	// requestWeight counts a request against a response, because a node also holds the writes of the two leaders that it follows.
	requestWeight = 3
	// A queue for large data has a reserve of its capacity divided by reserveDivisor.
	reserveDivisor = 8
	// Its upload reserve fits the largest put beside the first buffers of slow uploads, which have the capacity divided by slowBufferDivisor.
	maxPutBytes, slowBufferDivisor = keyspace.MaxValueBytes + SmallBytes, 16
	// An owner's watches hold at most watchShareFactor times what remains for all watches. Alone it thus gets half of a queue, like requests.
	watchShareFactor = 3
)

// Account divides the memory for requests and responses in progress. A holder of Small may wait for one of the
// others, and a holder of Calls for the Streams of another node. With one pool, two full nodes would wait for each other.
type Account struct {
	// Calls has a quarter of the capacity for the large data of HTTP and gRPC, and Streams one for that of the batched protocol.
	// Small has what those and their reserves leave.
	Small, Calls, Streams *Queue
}

// NewAccount returns an account of capacity bytes, and of the two upload reserves.
func NewAccount(capacity int64) *Account {
	calls, streams := newLargeDataQueue(capacity/4), newLargeDataQueue(capacity/4)
	return &Account{Small: NewQueue(task.System{}, capacity/2-calls.reserveCapacity-streams.reserveCapacity), Calls: calls, Streams: streams}
}

// newLargeDataQueue lets one connection hold two fifths of capacity instead of a third, because few large results fit at all.
func newLargeDataQueue(capacity int64) *Queue {
	queue := NewQueue(task.System{}, capacity)
	queue.reserveCapacity, queue.connectionDivisor = capacity/reserveDivisor, 2
	queue.uploadCapacity = min(requestWeight*maxPutBytes, queue.getMaxCharge()) + capacity/slowBufferDivisor
	return queue
}

// GetWaitCount returns how many reservations have had to wait.
func (a *Account) GetWaitCount() uint64 { return a.Calls.waitCount.Load() + a.Streams.waitCount.Load() }

// GetHeldBytes returns the sum of all reservations.
func (a *Account) GetHeldBytes() int64 {
	return a.Small.getHeldBytes() + a.Calls.getHeldBytes() + a.Streams.getHeldBytes()
}

// GetMaxCallBytes returns the size of the largest HTTP or gRPC request that the node has memory for.
func (a *Account) GetMaxCallBytes() int64 { return min(2*a.Calls.capacity, wire.MaxMessageBytes) }

// GetMaxCallCount returns a number of concurrent calls that no connection has the memory for.
func (a *Account) GetMaxCallCount() uint32 { return uint32(a.Small.capacity / GoroutineBytes) }

// GetParallelBytes returns the bytes in execution that the largest charge covers. A longer batch executes that much at a time.
func (a *Account) GetParallelBytes() int64 { return a.Calls.getMaxCharge() / requestWeight }

// Owner is the unit of fairness. The zero value is the cluster itself, or a caller whose tenant is not known yet.
type Owner struct {
	TenantID uint64
	// TenantName is set instead for an HTTP or gRPC caller that may address any tenant.
	TenantName string
	// TokenID is set instead for a token without a tenant, other than an administrator's.
	TokenID uint64
	Class   Class
}

// Class separates the uses of memory that must not displace an owner's requests.
type Class uint8

const (
	// Requests and their responses are the default.
	Requests Class = iota
	// Overhead is the goroutines of batches, and the goroutines and buffers of waiting requests.
	Overhead
	// OpenStreams never have to end, as a health watch does not.
	OpenStreams
	// Events are the results of a watch, which a slow consumer keeps.
	Events
	// Public calls need no token.
	Public
	// TokenLookups wait while the node looks for their token in the catalog.
	TokenLookups
)

// getWatchLimit returns how far class may fill a queue of capacity with the bytes of all watches, or 0 if it is not a watch's.
// Events have the higher limit, so that the admitted watches can deliver.
func (c Class) getWatchLimit(capacity int64) int64 {
	switch c {
	case OpenStreams:
		return capacity * 2 / 3
	case Events:
		return capacity * 3 / 4
	}
	return 0
}

// WithClass returns the owner of o's memory in class.
func (o Owner) WithClass(class Class) Owner {
	o.Class = class
	return o
}
