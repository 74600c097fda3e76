package coordinator

import (
	"bytes"
	"context"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// fullBytesPerSecond limits the share of each node in a full backup. A value counts itemOverheadBytes more, for its CPU time.
	fullBytesPerSecond = 32 << 20
	itemOverheadBytes  = 128
)

// fullUpload uploads the missing spans of one full backup. Each request reads at the newest manifest's positions, which the hold keeps readable.
type fullUpload struct {
	progress
	base atomic.Pointer[wire.Manifest]
}

func (s *session) startFullUpload(ctx context.Context) *fullUpload {
	full := &fullUpload{progress: progress{finished: s.Runtime.NewSignal(), assignments: assignPositions(s.latest.MissingSpans, s.Cluster.ListRoutes())}}
	full.base.Store(s.latest.Manifest)
	full.stop = s.startTask(ctx, func(ctx context.Context) {
		defer full.finished.Set()
		task.RunParallel(s.Runtime, len(full.assignments), len(full.assignments), func(index int) {
			for own := full.assignments[index]; len(own.positions) > 0 && s.uploadFullObject(ctx, full, own) == nil; {
				s.recordResult(stepFull, nil)
			}
		})
	})
	return full
}

// uploadFullObject runs beside the session's task, and so uses only the session's constant fields.
func (s *session) uploadFullObject(ctx context.Context, full *fullUpload, own *assignment) error {
	if err := full.waitForCapacity(ctx, s.Runtime); err != nil {
		return err
	}
	var result *wire.UploadResult
	var deferred []*wire.SpanPosition
	startedAt := s.Runtime.Now()
	// The rounds detect a lost history, and then stop this upload.
	err := s.retry(ctx, stepFull, own.timeout, func(ctx context.Context) (err error) {
		base := full.base.Load()
		positions := selectPositions(base.Positions, own.positions)
		count := min(len(positions), maxRequestPositionCount)
		deferred = positions[count:]
		result, err = s.uploadObject(ctx, own.leader, &wire.UploadRequest{Number: base.Number + 1, Positions: positions[:count]})
		return err
	})
	if err != nil {
		return err
	}
	full.mutex.Lock()
	full.addSections(result.Sections)
	own.positions = slices.Concat(result.Remaining, deferred)
	full.mutex.Unlock()
	if len(own.positions) == 0 {
		return nil
	}
	byteCount := sumRawBytes(result.Sections)
	for _, section := range result.Sections {
		byteCount += uint64(section.ItemCount) * itemOverheadBytes
	}
	return s.Runtime.Sleep(ctx, max(time.Duration(byteCount)*time.Second/fullBytesPerSecond-s.Runtime.Now().Sub(startedAt), 0))
}

// selectPositions returns the parts of positions in the keys of spans. All are in key order.
func selectPositions(positions, spans []*wire.SpanPosition) (selected []*wire.SpanPosition) {
	for _, span := range spans {
		first := sort.Search(len(positions), func(index int) bool {
			return len(positions[index].EndKey) == 0 || bytes.Compare(positions[index].EndKey, span.StartKey) > 0
		})
		for _, position := range positions[first:] {
			part := position.GetSpan().Intersect(span.GetSpan())
			if part.IsEmpty() {
				break
			}
			selected = append(selected, &wire.SpanPosition{StartKey: part.Start, EndKey: part.End, Evidence: position.Evidence})
		}
	}
	return selected
}

// takeProgress returns the sections since its last call, and the spans that remain after them.
func (f *fullUpload) takeProgress() (sections []*wire.Section, missing []*wire.SpanPosition) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	sections, remaining := f.takeSections()
	for _, position := range remaining {
		missing = append(missing, &wire.SpanPosition{StartKey: position.StartKey, EndKey: position.EndKey})
	}
	sortPositions(missing)
	return sections, missing
}
