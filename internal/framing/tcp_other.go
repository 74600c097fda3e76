//go:build !linux

package framing

import (
	"syscall"
	"time"
)

var readDescriptor, writeDescriptor = syscall.Read, syscall.Write

// SetUserTimeout does nothing: only Linux has TCP_USER_TIMEOUT.
func SetUserTimeout(syscall.RawConn, time.Duration) error { return nil }
