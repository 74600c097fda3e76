package chaos

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"
)

// recorder writes the timeline, and collects fault counts and failures. It is safe for concurrent use.
type recorder struct {
	origin time.Time
	// abort ends the faults and the load.
	abort context.CancelFunc

	mutex    sync.Mutex
	timeline io.Writer
	counts   map[string]FaultCount
	failures []error
}

// logf writes one line. It has the UTC time, as the nodes' logs and the checker's findings do.
func (r *recorder) logf(label, format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	_, _ = fmt.Fprintf(r.timeline, "%s %7.1fs  %-20s %s\n",
		now.UTC().Format("15:04:05.000"), now.Sub(r.origin).Seconds(), label, fmt.Sprintf(format, arguments...))
}

func (r *recorder) countFault(name string, hasTakenEffect bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	count := r.counts[name]
	count.AttemptCount++
	if hasTakenEffect {
		count.EffectCount++
	}
	r.counts[name] = count
}

func (r *recorder) getFaultCount(name string) FaultCount {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.counts[name]
}

// fail records err, unless it is nil, and aborts the run, so that the nodes' logs end near the cause.
func (r *recorder) fail(err error) {
	if err == nil {
		return
	}
	firstLine, _, _ := strings.Cut(err.Error(), "\n")
	r.logf("FAILURE", "%s", firstLine)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.failures = append(r.failures, err)
	r.abort()
}
