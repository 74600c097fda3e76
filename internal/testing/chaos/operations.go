package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/wire"
)

// Operations summarizes the gets, puts and deletes that reached the parcel history in an interval.
type Operations struct {
	Count          int     `json:"operation_count"`
	SuccessPercent float64 `json:"success_percent"`
	Write          Latency `json:"write"`
	Read           Latency `json:"read"`
}

// Latency covers successful operations only, because a failure's latency is mostly the timeout.
type Latency struct {
	P50 float64 `json:"p50_ms"`
	P99 float64 `json:"p99_ms"`
}

// operationMeter collects the outcomes of one interval at a time. It is safe for concurrent use.
type operationMeter struct {
	// start excludes the calls of the load phase.
	start history.Time

	mutex                 sync.Mutex
	count                 int
	writeTimes, readTimes []float64 // Milliseconds, of the successes among count.
}

// followHistory records the calls in the history at path as another goroutine appends them, until ctx is done.
func (m *operationMeter) followHistory(ctx context.Context, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	reader, err := history.NewReader(growingFile{ctx, file})
	if err == nil {
		err = reader.VisitEntries(func(_ history.CallID, record history.Record) { m.record(&record) })
	}
	if ctx.Err() != nil || err == nil {
		return nil
	}
	return fmt.Errorf("follow history %q: %w", path, err)
}

// growingFile waits for more data at the end of the file, until ctx is done.
type growingFile struct {
	ctx  context.Context
	file *os.File
}

func (g growingFile) Read(buffer []byte) (int, error) {
	for {
		if byteCount, err := g.file.Read(buffer); !errors.Is(err, io.EOF) || !sleep(g.ctx, pollInterval) {
			return byteCount, err
		}
	}
}

// correctRefusals are answers that the workload provokes on purpose.
var correctRefusals = []wire.Code{wire.Code_CODE_CONDITION_FAILED, wire.Code_CODE_TENANT_NOT_FOUND, wire.Code_CODE_BELOW_WATERMARK}

func (m *operationMeter) record(r *history.Record) {
	if r.Returned < m.start || (r.Kind != history.KindGet && !r.Kind.IsWrite()) {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.count++
	if !r.IsServed() && !slices.Contains(correctRefusals, r.Code) {
		return
	}
	times := &m.readTimes
	if r.Kind.IsWrite() {
		times = &m.writeTimes
	}
	*times = append(*times, float64(r.Returned-r.Invoked)/float64(time.Millisecond))
}

// takeSummary ends the interval.
func (m *operationMeter) takeSummary() Operations {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	summary := Operations{
		Count: m.count, SuccessPercent: 100 * float64(len(m.writeTimes)+len(m.readTimes)) / float64(max(m.count, 1)),
		Write: Latency{computeQuantile(m.writeTimes, 0.5), computeQuantile(m.writeTimes, 0.99)},
		Read:  Latency{computeQuantile(m.readTimes, 0.5), computeQuantile(m.readTimes, 0.99)},
	}
	m.count, m.writeTimes, m.readTimes = 0, nil, nil
	return summary
}

// computeQuantile sorts values, and returns the nearest rank of a quantile in (0, 1]. It is 0 without values.
func computeQuantile(values []float64, quantile float64) float64 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[int(math.Ceil(quantile*float64(len(values))))-1]
}
