//go:build !linux

package connlimit

import "net"

// ListenTCP is net.ListenTCP: only Linux has TCP_DEFER_ACCEPT.
func ListenTCP(address *net.TCPAddr) (*net.TCPListener, error) { return net.ListenTCP("tcp", address) }

// RefuseNewConnections does nothing: only Linux can refuse new connections without resetting those that wait to be accepted.
func RefuseNewConnections(*net.TCPListener) error { return nil }
