//go:build unix && !linux

package framing

import (
	"syscall"
	"time"
)

var readDescriptor, writeDescriptor = syscall.Read, syscall.Write

// setUserTimeout does nothing: only Linux has TCP_USER_TIMEOUT.
func setUserTimeout(syscall.RawConn, time.Duration) error { return nil }
