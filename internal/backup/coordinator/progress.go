package coordinator

import (
	"context"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// maxPendingBytes is the encoded size of the sections at which an upload waits for a manifest. Each request in progress adds one object.
	maxPendingBytes = 2 << 20
	// progressPollInterval separates the checks whether a manifest is due, or has taken the sections.
	progressPollInterval = 50 * time.Millisecond
)

// progress is the state of an upload that runs beside the session's task.
type progress struct {
	finished task.Signal
	stop     func()

	mutex sync.Mutex
	// sections are in no manifest yet, and have pendingBytes. The assignments have the positions that remain after them.
	sections     []*wire.Section
	pendingBytes int
	assignments  []*assignment
}

// addSections requires p.mutex.
func (p *progress) addSections(sections []*wire.Section) {
	for _, section := range sections {
		p.sections, p.pendingBytes = append(p.sections, section), p.pendingBytes+section.SizeVT()
	}
}

// takeSections requires p.mutex. It returns the sections since its last call, and the positions that remain after them.
func (p *progress) takeSections() (sections []*wire.Section, remaining []*wire.SpanPosition) {
	sections, p.sections, p.pendingBytes = p.sections, nil, 0
	for _, current := range p.assignments {
		remaining = append(remaining, current.positions...)
	}
	return sections, remaining
}

func (p *progress) getPendingBytes() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.pendingBytes
}

func (p *progress) isFull() bool { return p.getPendingBytes() >= maxPendingBytes }

// waitForCapacity bounds the size of the next manifest.
func (p *progress) waitForCapacity(ctx context.Context, runtime task.Runtime) error {
	for p.isFull() && runtime.Sleep(ctx, progressPollInterval) == nil {
		continue
	}
	return ctx.Err()
}

// waitForManifest reports whether the upload has finished. It also returns once isDue is true, its sections are at their limit, or ctx is done.
func (p *progress) waitForManifest(ctx context.Context, runtime task.Runtime, isDue func() bool) (hasFinished bool) {
	for !hasFinished && ctx.Err() == nil && !p.isFull() && !isDue() {
		waiting, cancel := runtime.WithTimeout(ctx, progressPollInterval)
		hasFinished = p.finished.Wait(waiting) == nil
		cancel()
	}
	return hasFinished
}
