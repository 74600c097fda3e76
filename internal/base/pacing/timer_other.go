//go:build !linux

package pacing

import "time"

// preciseTimer is an ordinary sleep: only epoll rounds timeouts to milliseconds.
type preciseTimer struct{}

func newPreciseTimer() (*preciseTimer, error) { return &preciseTimer{}, nil }

func (*preciseTimer) sleep(duration time.Duration) { time.Sleep(duration) }

func (*preciseTimer) close() error { return nil }
