package bulk

import (
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

const (
	terminalInterval = 200 * time.Millisecond
	logInterval      = 5 * time.Second
	eraseLine        = "\r\x1b[K"
)

// Totals counts records, and the bytes of their keys and values.
type Totals struct {
	RecordCount int64 `json:"record_count"`
	ByteCount   int64 `json:"byte_count"`
}

func (t Totals) String() string {
	return fmt.Sprintf("%d records (%.1f MiB)", t.RecordCount, float64(t.ByteCount)/(1<<20))
}

// Progress counts what a job has transferred, and reports it periodically. It is safe for concurrent use.
type Progress struct {
	recordCount, byteCount atomic.Int64
	startedAt              time.Time
	cancel                 context.CancelFunc
	reporter               sync.WaitGroup
	window                 transferWindow

	// mutex serializes the output.
	mutex  sync.Mutex
	output io.Writer
	// linePrefix erases the previous report on a terminal, where a report has no newline.
	linePrefix string
	hasPrinted atomic.Bool
}

// StartProgress reports to output until Stop: on one line that it redraws on a terminal, else on a new line each time.
// No report precedes the job's first line or record, because any output of a rollback means that it has started.
func StartProgress(output io.Writer, isTerminal bool) *Progress {
	ctx, cancel := context.WithCancel(context.Background())
	p := &Progress{startedAt: time.Now(), cancel: cancel, output: output}
	interval, ending := logInterval, "\n"
	if isTerminal {
		interval, ending, p.linePrefix = terminalInterval, "", eraseLine
	}
	p.reporter.Go(func() {
		for ticks := time.Tick(interval); ; {
			select {
			case <-ctx.Done():
				p.print("")
				return
			case <-ticks:
				if p.hasPrinted.Load() || p.recordCount.Load() > 0 {
					p.print(p.Summarize() + ending)
				}
			}
		}
	})
	return p
}

// Stop ends the periodic reports. It may be repeated.
func (p *Progress) Stop() {
	p.cancel()
	p.reporter.Wait()
}

// Printf prints one line between reports.
func (p *Progress) Printf(format string, arguments ...any) {
	p.print(fmt.Sprintf(format, arguments...) + "\n")
	p.hasPrinted.Store(true)
}

func (p *Progress) print(text string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	fmt.Fprint(p.output, p.linePrefix+text)
}

// AddRecords counts transferred records.
func (p *Progress) AddRecords(recordCount, byteCount int) {
	p.recordCount.Add(int64(recordCount))
	p.byteCount.Add(int64(byteCount))
}

// GetTotals returns what has been transferred so far.
func (p *Progress) GetTotals() Totals {
	return Totals{RecordCount: p.recordCount.Load(), ByteCount: p.byteCount.Load()}
}

// Summarize describes the totals and the elapsed time.
func (p *Progress) Summarize() string {
	return fmt.Sprintf("%s in %.1f s", p.GetTotals(), time.Since(p.startedAt).Seconds())
}
