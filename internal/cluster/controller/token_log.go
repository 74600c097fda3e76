package controller

import (
	"context"
	"time"

	"github.com/driftproof/driftproof/internal/cluster/reporting"
)

const (
	tokenLogInterval = 250 * time.Millisecond
	// tokenLogLifetime is the age at which a sample is withheld, which makes the nodes poll again.
	tokenLogLifetime = time.Second
)

// tokenLogSample is immutable. The log had at most entryCount entries at sampledAt.
type tokenLogSample struct {
	entryCount uint64
	sampledAt  time.Time
}

// getRecentCount returns nil if s is nil or too old.
func (s *tokenLogSample) getRecentCount(now time.Time) *uint64 {
	if s == nil || now.Sub(s.sampledAt) > tokenLogLifetime {
		return nil
	}
	return &s.entryCount
}

func (s *termState) sampleTokenLog(ctx context.Context) (err error) {
	if s.config.Router.CountNodes() < reporting.LargeClusterSize {
		return nil
	}
	sample := &tokenLogSample{sampledAt: s.config.Runtime.Now()}
	if previous := s.tokenLog.Load(); previous != nil {
		sample.entryCount = previous.entryCount
	}
	if sample.entryCount, err = s.catalog.CountTokenEntries(ctx, sample.entryCount); err == nil {
		s.tokenLog.Store(sample)
	}
	return err
}
