package server

// gRPC queues a response without a limit once its handler has returned. Small ones therefore have a share of their own.
// In the share of calls in progress, one slow connection's responses would get the calls of all others refused.

import (
	"context"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/peer"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/internal/admission/membudget"
	"github.com/driftproof/driftproof/internal/rpc/connlimit"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// unsentOverheadBytes is the memory of a stream whose response is queued.
	unsentOverheadBytes = 4 << 10
	// A connection may hold backlogFactor times the free bytes of the share, so that slow ones always leave some.
	backlogFactor        = 4
	backlogCheckInterval = time.Second
	// Whatever is free, the owners of connections may hold equal parts of the capacity divided by guaranteeDivisor.
	guaranteeDivisor = 4
	// minProgressBytes exceeds what pings make a connection send within transferTimeout.
	minProgressBytes = 64 << 10
	// A list counts toward the share if it has at most the capacity divided by maxListDivisor, which leaves some bytes free.
	maxListDivisor = 16
)

// emptyPooledData has a capacity for which gRPC returns a buffer to its pool.
var emptyPooledData = make([]byte, 0, membudget.SmallBytes)

// responseBacklog counts the unsent gRPC responses that hold no part of a budget.
type responseBacklog struct {
	capacity int64

	mutex sync.Mutex
	// connections has those with an unsent response, by their remote address. totalBytes is the sum of their bytes.
	connections      map[net.Addr]*connectionBacklog
	totalBytes       int64
	isCheckScheduled bool
	// ownerBytes divides totalBytes among the owners of the connections: tenants, tokens or hosts. It has no zero value.
	ownerBytes map[any]int64
}

type connectionBacklog struct {
	connection *connlimit.Connection
	byteCount  int64
	owner      any
	// progressedAt is when the backlog began or last shrank, or the connection had sent another minProgressBytes.
	progressedAt time.Time
	// sentBytes is the connection's count at progressedAt.
	sentBytes int64
}

func (c *connectionBacklog) recordProgress() {
	c.progressedAt, c.sentBytes = time.Now(), c.connection.GetSentBytes()
}

func newResponseBacklog(capacity int64) *responseBacklog {
	return &responseBacklog{capacity: capacity, connections: map[net.Addr]*connectionBacklog{}, ownerBytes: map[any]int64{}}
}

// exceedsGuarantee requires b.mutex, and an owner in b.ownerBytes. Many slow connections of one owner leave no free bytes.
func (b *responseBacklog) exceedsGuarantee(owner any) bool {
	return b.ownerBytes[owner] > b.capacity/guaranteeDivisor/int64(len(b.ownerBytes))
}

// checkCapacity refuses the call of ctx if both its connection and the owner of that have too many unsent bytes.
func (b *responseBacklog) checkCapacity(ctx context.Context) error {
	caller, _ := peer.FromContext(ctx)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	limitBytes := max(backlogFactor*(b.capacity-b.totalBytes), membudget.SmallBytes) // The limit on connections allows for SmallBytes.
	if backlog := b.connections[caller.Addr]; backlog != nil && backlog.byteCount > limitBytes && b.exceedsGuarantee(backlog.owner) {
		return convertToGRPCError(wire.Errorf(wire.Code_CODE_OVERLOADED,
			"the connection has %d bytes of unsent responses; this node's --memory now limits them to %d", backlog.byteCount, limitBytes))
	}
	return nil
}

func isDataRead(response any) bool {
	switch response.(type) {
	case *pb.GetResponse, *pb.MultiGetResponse, *pb.ScanResponse, *pb.HistoryResponse:
		return true
	}
	return false
}

func isList(response any) bool {
	switch response.(type) {
	case *pb.ListTenantsResponse, *pb.ListSnapshotsResponse, *pb.ListUsageResponse:
		return true
	}
	return false
}

// acceptsResponse reports whether response, of size bytes, belongs in the backlog. Lists need ten times their size
// until they are encoded, so their waits would abort each other's downloads long before those fill a budget.
func (b *responseBacklog) acceptsResponse(response any, size int) bool {
	return size <= membudget.SmallBytes || (isList(response) && int64(size) <= b.capacity/maxListDivisor)
}

// encodeResponse returns buffers that count until gRPC has sent them. Only a read can still be refused.
func (b *responseBacklog) encodeResponse(ctx context.Context, response any) (mem.BufferSlice, error) {
	if isDataRead(response) || isList(response) {
		if err := b.checkCapacity(ctx); err != nil {
			return nil, err
		}
	}
	buffers, err := wire.Codec{}.Marshal(response)
	if err != nil {
		return nil, err
	}
	byteCount := int64(unsentOverheadBytes)
	for _, buffer := range buffers {
		byteCount += int64(cap(buffer.ReadOnlyData()))
	}
	caller, _ := peer.FromContext(ctx)
	return append(buffers, mem.NewBuffer(&emptyPooledData, notifyingPool{onPut: b.addResponse(caller, byteCount)})), nil
}

func (b *responseBacklog) addResponse(caller *peer.Peer, byteCount int64) (remove func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	backlog := b.connections[caller.Addr]
	if backlog == nil {
		connection := connlimit.FindConnection(caller.LocalAddr)
		backlog = &connectionBacklog{connection: connection, owner: connection.GetOwner()}
		backlog.recordProgress()
		b.connections[caller.Addr] = backlog
		b.scheduleCheck()
	}
	backlog.byteCount += byteCount
	b.ownerBytes[backlog.owner] += byteCount
	b.totalBytes += byteCount
	return func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if b.connections[caller.Addr] == backlog {
			b.removeBytes(caller.Addr, byteCount)
		}
	}
}

// removeBytes requires b.mutex.
func (b *responseBacklog) removeBytes(address net.Addr, byteCount int64) {
	backlog := b.connections[address]
	b.totalBytes -= byteCount
	if b.ownerBytes[backlog.owner] -= byteCount; b.ownerBytes[backlog.owner] == 0 {
		delete(b.ownerBytes, backlog.owner)
	}
	backlog.recordProgress()
	if backlog.byteCount -= byteCount; backlog.byteCount == 0 {
		delete(b.connections, address)
	}
}

// scheduleCheck requires b.mutex.
func (b *responseBacklog) scheduleCheck() {
	if !b.isCheckScheduled && len(b.connections) > 0 {
		b.isCheckScheduled = true
		time.AfterFunc(backlogCheckInterval, b.removeFailedConnections)
	}
}

// removeFailedConnections also closes those that have stalled. gRPC does not free the buffers of a connection that has failed.
func (b *responseBacklog) removeFailedConnections() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for address, backlog := range b.connections {
		// gRPC interleaves the frames of all responses, so a steady reader can complete none within transferTimeout.
		if backlog.connection.GetSentBytes()-backlog.sentBytes >= minProgressBytes {
			backlog.recordProgress()
		}
		if backlog.connection.IsClosed() || time.Since(backlog.progressedAt) > transferTimeout {
			backlog.connection.Abort()
			b.removeBytes(address, backlog.byteCount)
		}
	}
	b.isCheckScheduled = false
	b.scheduleCheck()
}
