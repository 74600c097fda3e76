package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/wire"
)

// changeUpload uploads the versions that follow some positions, up to the timestamp of one round.
type changeUpload struct {
	progress
	number uint64
	until  hlc.Timestamp
	// allowsPartial is set if the round may write partial manifests. It then ends without the shards that it cannot read by dueAt.
	allowsPartial bool
	dueAt         time.Time

	// The mutex guards the remaining fields. reached, skipped and the assignments divide the keys.
	reached, skipped []*wire.SpanPosition
	// skipCause is that of a skipped position, and err has ended the upload.
	skipCause, err error
}

// startChangeUpload takes positions in key order. The caller calls upload.stop.
func (s *session) startChangeUpload(ctx context.Context, upload *changeUpload, positions []*wire.SpanPosition) {
	upload.finished, upload.skipped = s.Runtime.NewSignal(), slices.Clone(positions)
	upload.stop = s.startTask(ctx, func(ctx context.Context) {
		defer upload.finished.Set()
		for backoff := task.NewBackoff(minBackoff, maxBackoff); ; backoff.Double() {
			if s.uploadSkipped(ctx, upload); len(upload.skipped) == 0 || upload.err != nil {
				return
			}
			s.recordResult(stepChanges, upload.skipCause)
			if remaining := upload.dueAt.Sub(s.Runtime.Now()); remaining <= 0 || s.Runtime.Sleep(ctx, min(backoff.Get(), remaining)) != nil {
				return
			}
		}
	})
}

// uploadSkipped returns once each skipped position has been reached or skipped again, or a shard no longer has its versions.
func (s *session) uploadSkipped(ctx context.Context, upload *changeUpload) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	routes := s.Cluster.ListRoutes()
	upload.mutex.Lock()
	sortPositions(upload.skipped)
	upload.assignments, upload.skipped = assignPositions(upload.skipped, routes), nil
	for _, own := range upload.assignments { // Otherwise rounds that are interrupted would never reach the last keys.
		slices.SortStableFunc(own.positions, func(a, b *wire.SpanPosition) int {
			return cmp.Compare(a.Evidence.GetTimestamp(), b.Evidence.GetTimestamp())
		})
	}
	upload.mutex.Unlock()
	task.RunParallel(s.Runtime, len(upload.assignments), len(upload.assignments), func(index int) {
		var err error
		for own := upload.assignments[index]; len(own.positions) > 0 && err == nil; {
			if upload.allowsPartial {
				err = upload.waitForCapacity(ctx, s.Runtime)
			}
			if err == nil {
				err = s.retry(ctx, stepChanges, own.timeout, func(ctx context.Context) error { return s.uploadChangeObject(ctx, upload, own, routes) })
			}
		}
		if err != nil {
			upload.mutex.Lock()
			upload.err = cmp.Or(upload.err, err)
			upload.mutex.Unlock()
			cancel()
		}
	})
}

// uploadChangeObject makes one attempt. It runs beside the session's task, and so uses only the session's constant fields.
func (s *session) uploadChangeObject(ctx context.Context, upload *changeUpload, own *assignment, routes []*wire.Route) error {
	// A poll of such a shard would delay the other positions until its timeout.
	for index := min(len(own.positions), maxRequestPositionCount) - 1; index >= 0 && upload.allowsPartial; index-- {
		if shard := routes[findRoute(routes, own.positions[index])].Shard; !s.hasLiveMajority(shard) {
			upload.skipPosition(own, index, fmt.Errorf("the nodes cannot read a shard: most voters of shard %d are down", shard.ID()))
		}
	}
	count := min(len(own.positions), maxRequestPositionCount)
	if count == 0 {
		return nil
	}
	result, err := s.uploadObject(ctx, own.leader, &wire.UploadRequest{Number: upload.number, Positions: own.positions[:count], Until: uint64(upload.until)})
	switch _, isPollError := errors.AsType[*wire.Error](err); {
	case isHistoryLost(err):
		return finalError{err}
	case isPollError && upload.allowsPartial: // A node reports only the failure of its first poll.
		upload.skipPosition(own, 0, err)
		return nil
	case err != nil:
		return err
	}
	upload.mutex.Lock()
	defer upload.mutex.Unlock()
	upload.addSections(result.Sections)
	upload.reached, own.positions = append(upload.reached, result.Completed...), slices.Concat(result.Remaining, own.positions[count:])
	return nil
}

func (s *session) hasLiveMajority(shard *wire.Descriptor) bool {
	var voterCount, liveCount int
	for _, replica := range shard.Replicas {
		if replica.IsLastingVoter() {
			if voterCount++; s.Cluster.IsLive(replica.Node()) {
				liveCount++
			}
		}
	}
	return 2*liveCount > voterCount
}

func (u *changeUpload) skipPosition(own *assignment, index int, cause error) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.skipped, u.skipCause = append(u.skipped, own.positions[index]), cause
	own.positions = slices.Delete(own.positions, index, index+1)
}

// takeProgress returns the sections since its last call, and the positions of all keys after them, in key order.
func (u *changeUpload) takeProgress() (sections []*wire.Section, positions []*wire.SpanPosition, isPartial bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	sections, positions = u.takeSections()
	positions = slices.Concat(positions, u.skipped, u.reached)
	sortPositions(positions)
	return sections, kvclient.JoinPositions(positions), len(positions) > len(u.reached)
}
