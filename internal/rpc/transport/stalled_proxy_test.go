package transport

import (
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// stallingProxy keeps accepting and reading while it is stalled, so TCP reports no failure.
type stallingProxy struct {
	net.Listener
	isStalled atomic.Bool
}

func startStallingProxy(t *testing.T, targetAddress string) *stallingProxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	proxy := &stallingProxy{Listener: listener}
	forward := func(destination io.WriteCloser, source io.Reader) {
		defer destination.Close()
		for buffer := make([]byte, 4096); ; {
			count, err := source.Read(buffer)
			if proxy.isStalled.Load() {
				_, _ = io.Copy(io.Discard, source)
				<-t.Context().Done()
				return
			}
			if _, writeError := destination.Write(buffer[:count]); err != nil || writeError != nil {
				return
			}
		}
	}
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			if target, err := net.Dial("tcp", targetAddress); err == nil {
				go forward(target, accepted)
				go forward(accepted, target)
			}
		}
	}()
	return proxy
}

func TestFramesResumeOnTheOtherDirectionsStreamAfterAProxyStalls(t *testing.T) {
	outside, behind := startPair(t)
	proxy := startStallingProxy(t, behind.Addr().String())
	outside.peerAddress.Store(proxy.Addr().String())
	behind.peerAddress.Store(outside.Addr().String())
	outside.Send(2, []byte("first"))
	behind.receiveFrame(t)

	proxy.isStalled.Store(true)
	require.Eventually(t, func() bool {
		behind.Send(1, []byte("outbound"))
		return outside.lastSender.Load() == 2
	}, testTimeout, pollInterval)
	outside.sendUntilDelivered(t, behind)
}
