//go:build unix && !linux

package framing

import (
	"syscall"
	"time"
)

var readDescriptor, writeDescriptor = syscall.Read, syscall.Write

// setUserTimeout does nothing: only Linux has TCP_USER_TIMEOUT.
func setUserTimeout(syscall.RawConn, time.Duration) error { return nil }

// setLowWater does nothing: on BSD, SO_RCVLOWAT also withholds data from a non-blocking read.
func setLowWater(syscall.RawConn, int) error { return nil }

func readSegmentTotals(syscall.RawConn) (segmentTotals, bool) { return segmentTotals{}, false }
