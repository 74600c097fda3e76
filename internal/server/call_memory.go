package server

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/admission"
	"github.com/driftproof/driftproof/internal/rpc/connlimit"
	"github.com/driftproof/driftproof/internal/security/auth"
	"github.com/driftproof/driftproof/internal/wire"
)

// elementBytes is the memory of a decoded element of a batch or a transaction, with its step or result, apart from its key and value.
const elementBytes = 384

// callMemory is one HTTP or gRPC call's part of the account, from before its request is read until its response is sent. It implements kvclient.Reservation.
type callMemory struct {
	account *admission.Account
	// connection is closed if a transfer stalls. It may be nil.
	connection *connlimit.Connection
	owner      admission.Owner
	// mayChooseTenant is set unless the caller's token has decided owner.
	mayChooseTenant bool
	// trace is here because the call's context has its memory already, so that a fast call needs no allocation for it.
	trace callTrace

	mutex        sync.Mutex
	small, large admission.Reservation
	// small holds baseBytes, which are the call's fixed cost, and smallBytes <= admission.SmallBytes of data.
	baseBytes, smallBytes int64
	// largeBytes is what large was sized for, and usedBytes <= largeBytes what the call needs.
	largeBytes, usedBytes int64
	// refusedBytes is the sum of the large amounts that Reserve has refused.
	refusedBytes atomic.Int64
	// hasLargeRequest is set if large covers the request, so that the call cannot release it to wait.
	hasLargeRequest bool
}

// newCallMemory takes a principal that may be nil, and the name of the addressed tenant if that is known.
func newCallMemory(account *admission.Account, connection *connlimit.Connection, principal *auth.Principal, tenant string, class admission.Class) *callMemory {
	m := &callMemory{account: account, connection: connection, owner: admission.Owner{TenantName: tenant}, mayChooseTenant: true}
	if owner := principal.GetMemoryOwner(); owner != nil {
		m.owner, m.mayChooseTenant = *owner, false
	}
	m.small, m.large = account.Small.NewReservation(m.owner.WithClass(class), connection), account.Calls.NewReservation(m.owner, connection)
	return m
}

// setTenant charges later large data to the tenant that a gRPC request names.
func (m *callMemory) setTenant(name string) {
	if m.mayChooseTenant && m.largeBytes == 0 {
		m.owner.TenantName = name
		m.large = m.account.Calls.NewReservation(m.owner, m.connection)
	}
}

// reserveBase precedes the call's execution.
func (m *callMemory) reserveBase(byteCount int64) error {
	if m.baseBytes = byteCount; !m.small.TryResize(byteCount + m.smallBytes) {
		return m.small.DescribeShortage(byteCount)
	}
	return nil
}

// reserveGRPCRequest precedes the decoding, which an excess call must not cost. It moves the call's small bytes from the owner that all calls without a tenant share.
func (m *callMemory) reserveGRPCRequest(tenant string, fieldCount int) error {
	if m.setTenant(tenant); m.mayChooseTenant {
		m.small.Release()
		m.small = m.account.Small.NewReservation(m.owner, m.connection)
	}
	return m.reserveBase(m.baseBytes + m.measureDecoded(0, fieldCount))
}

// measureDecoded returns the memory of a request with dataBytes in elementCount elements, or 0 if the charge for a large request covers it.
func (m *callMemory) measureDecoded(dataBytes, elementCount int) int64 {
	if m.hasLargeRequest {
		return 0
	}
	return int64(dataBytes + elementCount*elementBytes)
}

// Reserve never waits, because calls that each hold a part of their results would deadlock.
func (m *callMemory) Reserve(byteCount int64) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.smallBytes+byteCount <= admission.SmallBytes {
		if !m.small.TryResize(m.baseBytes + m.smallBytes + byteCount) {
			return m.small.DescribeShortage(byteCount)
		}
		m.smallBytes += byteCount
		return nil
	}
	neededBytes := max(m.largeBytes, m.usedBytes+byteCount)
	if !m.large.TryResize(neededBytes) {
		return m.Defer(byteCount)
	}
	m.largeBytes, m.usedBytes = neededBytes, m.usedBytes+byteCount
	return nil
}

func (m *callMemory) IsQueueing() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.largeBytes == 0 && m.hasWaitingOwner()
}

func (m *callMemory) hasWaitingOwner() bool { return m.account.Calls.HasWaiter(m.owner) }

func (m *callMemory) Defer(byteCount int64) error {
	m.refusedBytes.Add(byteCount)
	return m.large.DescribeShortage(byteCount)
}

func (m *callMemory) AcquireWorkers(maxCount int) (grantedCount int, release func()) {
	workers := m.account.Small.NewReservation(m.owner.WithClass(admission.Overhead), nil)
	for grantedCount = maxCount; !workers.TryResize(int64(grantedCount) * admission.GoroutineBytes); {
		grantedCount /= 2
	}
	return grantedCount, workers.Release
}

func (m *callMemory) GetParallelBytes() int { return int(m.account.GetParallelBytes()) }

// receiveRequest waits up to timeout for the memory of a large request, and returns up to requestBytes of reader.
func (m *callMemory) receiveRequest(ctx context.Context, reader io.Reader, requestBytes int64, timeout time.Duration) ([]byte, error) {
	if maxBytes := m.account.GetMaxCallBytes(); requestBytes > maxBytes {
		return nil, wire.Errorf(wire.Code_CODE_TOO_LARGE, "the request has %d bytes; this node's --memory limits one to %d", requestBytes, maxBytes)
	}
	m.large, m.largeBytes = m.account.Calls.NewRequestReservation(m.owner, requestBytes)
	m.usedBytes, m.hasLargeRequest = requestBytes, true
	if err := m.large.Acquire(ctx, m.connection, m.largeBytes, timeout); err != nil {
		return nil, err
	}
	return m.large.ReadUpload(ctx, m.connection, reader, int(requestBytes), timeout)
}

// awaitRefusedBytes reports whether a read that has failed for lack of memory can be repeated, with that memory reserved.
// The size of a result is unknown before the read, and the largest one for each read would allow only a few at once.
func (m *callMemory) awaitRefusedBytes(ctx context.Context) bool {
	if m.refusedBytes.Load() == 0 || m.hasLargeRequest {
		return false
	}
	m.large.Release()
	m.largeBytes, m.usedBytes = m.smallBytes+m.usedBytes+m.refusedBytes.Swap(0), 0
	deadline, _ := ctx.Deadline()
	return m.large.Acquire(ctx, m.connection, m.largeBytes, time.Until(deadline)) == nil
}

// releaseExcess reduces the large bytes to encodedBytes, once only the encoded response remains.
func (m *callMemory) releaseExcess(encodedBytes int64) {
	if encodedBytes < m.largeBytes {
		m.large.TryResize(encodedBytes)
	}
}

func (m *callMemory) isNeeded() bool { return m.large.IsNeeded() || m.small.IsNeeded() }

func (m *callMemory) watchDownload() (stop func()) {
	return admission.WatchTransfer(m.connection.GetSentBytes, m.isNeeded, m.connection.Abort)
}

// release may be called again.
func (m *callMemory) release() {
	m.small.Release()
	if m.largeBytes > 0 {
		m.large.Release()
	}
}
