package connlimit

import (
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type fixture struct {
	*Limiter
	t        *testing.T
	listener net.Listener
}

// startFixture returns a limiter with the same limit for each class, and no grace period.
func startFixture(t *testing.T, limit int) *fixture {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	limiter := New([ClassCount]int{limit, limit, limit})
	limiter.gracePeriod, limiter.handshakePeriod = 0, 0
	return &fixture{Limiter: limiter, t: t, listener: limiter.WrapListener(listener)}
}

// acceptConnection returns a connection with one unread byte.
func (f *fixture) acceptConnection() *Connection {
	dialed, err := net.Dial("tcp", f.listener.Addr().String())
	require.NoError(f.t, err)
	_, err = dialed.Write([]byte{1})
	require.NoError(f.t, err)
	accepted, err := f.listener.Accept()
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	return FindConnection(accepted.LocalAddr())
}

func (f *fixture) acceptBusyConnection(class Class, owner any) *Connection {
	accepted := f.acceptConnection()
	require.NoError(f.t, accepted.BeginRequest(class, owner))
	return accepted
}

func listOpen(connections ...*Connection) (areOpen []bool) {
	for _, connection := range connections {
		areOpen = append(areOpen, connection.SetDeadline(time.Time{}) == nil)
	}
	return areOpen
}

func TestSilentConnectionsDisplaceOnlyEachOther(t *testing.T) {
	f := startFixture(t, 3)
	peer, client, handshake := f.acceptBusyConnection(Peer, nil), f.acceptBusyConnection(Client, nil), f.acceptConnection()
	_, err := handshake.Read(make([]byte, 1))
	require.NoError(t, err)
	silent := []*Connection{f.acceptConnection(), f.acceptConnection(), f.acceptConnection(), f.acceptConnection()}
	require.Equal(t, []bool{true, true, true}, listOpen(peer, client, handshake))
	require.Equal(t, []bool{false, false, true, true}, listOpen(silent...), "the oldest silent connections stayed open")
	require.Equal(t, Stats{OpenCount: 3, Limit: 3, EvictedCount: 2}, f.GetStats(Unauthenticated))

	require.NoError(t, silent[0].BeginRequest(Client, nil))
	for _, connection := range append(silent, peer, client, handshake) {
		_ = connection.Close()
	}
	for class := range ClassCount {
		require.Zero(t, f.GetStats(class).OpenCount)
		require.Empty(t, f.classes[class].owners)
	}
}

func TestLargestOwnerLosesItsLeastRecentlyUsedIdleConnection(t *testing.T) {
	f := startFixture(t, 4)
	small := f.acceptBusyConnection(Client, "small")
	busy, recent, stale := f.acceptBusyConnection(Client, "large"), f.acceptBusyConnection(Client, "large"), f.acceptBusyConnection(Client, "large")
	for index, connection := range []*Connection{small, stale, recent} {
		connection.EndRequest()
		connection.usedAt.Store(int64(index + 1))
	}
	f.acceptBusyConnection(Client, "new")
	require.Equal(t, []bool{true, true, true, false}, listOpen(small, busy, recent, stale))
}

func TestBusyConnectionsYieldOnlyToASmallerOwner(t *testing.T) {
	f := startFixture(t, 2)
	first, second := f.acceptBusyConnection(Client, "large"), f.acceptBusyConnection(Client, "large")
	require.ErrorContains(t, f.acceptConnection().BeginRequest(Client, "large"), "limit of 2 client connections, and the caller has 2")
	require.Equal(t, []bool{true, true}, listOpen(first, second))
	f.acceptBusyConnection(Client, "small")
	require.ElementsMatch(t, []bool{true, false}, listOpen(first, second))
	require.Error(t, f.acceptConnection().BeginRequest(Client, "third"))
	require.Equal(t, Stats{OpenCount: 2, Limit: 2, EvictedCount: 1, RefusedCount: 2}, f.GetStats(Client))
}

func TestGracePeriodDelaysEviction(t *testing.T) {
	f := startFixture(t, 1)
	f.gracePeriod = time.Hour
	used := f.acceptBusyConnection(Client, nil)
	used.EndRequest()
	accepted := f.acceptConnection()
	require.Error(t, accepted.BeginRequest(Client, nil))
	require.Positive(t, f.admitNew(&Connection{}))
	require.Equal(t, []bool{true, true}, listOpen(used, accepted))
}

// The connections of one host stand for the fleet, since the limiter sees only that they have one owner.
func TestWaitersOfAnOwnersQueueDisplaceOnlyEachOther(t *testing.T) {
	f := startFixture(t, 5)
	acceptHandshake := func() *Connection {
		accepted := f.acceptConnection()
		accepted.RecordUse()
		return accepted
	}
	others := []*Connection{acceptHandshake(), acceptHandshake()}
	host := others[0].getHost()
	f.ownerQueues.recordOwner(host, "fleet")
	f.ownerQueues.queues["fleet"] = newHandshakeQueue(time.Hour, 0)
	require.NoError(t, f.ownerQueues.findQueue(host, 0).awaitTurn(host, nil))
	var waiters sync.WaitGroup
	defer waiters.Wait()
	for range 3 {
		waiter := acceptHandshake()
		defer waiter.Abort()
		waiters.Go(func() { _ = waiter.AwaitHandshake() })
	}
	queue := f.ownerQueues.findQueue(host, 0)
	require.Eventually(t, func() bool {
		queue.mutex.Lock()
		defer queue.mutex.Unlock()
		return queue.queues[host] != nil && len(queue.queues[host].waiters) == 3
	}, maxHandshakeWait, time.Millisecond)
	f.acceptConnection()
	require.Equal(t, []bool{true, true}, listOpen(others...))
	require.EqualValues(t, 1, f.GetStats(Unauthenticated).EvictedCount)
}
