package framing

import (
	"net"
	"syscall"
	"time"
)

// newTCPSocket ignores the descriptor, because Go's sockets on Windows have no non-blocking write.
func newTCPSocket(connection net.Conn, _ syscall.RawConn) Socket { return blockingSocket{connection} }

func setUserTimeout(syscall.RawConn, time.Duration) error { return nil }

func readSegmentTotals(syscall.RawConn) (segmentTotals, bool) { return segmentTotals{}, false }
