package workload

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/wire"
)

// class is a group of operations with its own latency limit.
type class int

const (
	classWrite class = iota
	classCurrentRead
	classPastRead
	classCount
)

var classNames = [classCount]string{"write", "current_read", "read_at_timestamp"}

// errDropped is the outcome of an arrival that found the generator's queue full.
var errDropped = errors.New("arrival queue is full")

// wrongAnswerError is a response that an online check refuted.
type wrongAnswerError string

func (e wrongAnswerError) Error() string { return string(e) }

func newWrongAnswer(format string, arguments ...any) error {
	return wrongAnswerError(fmt.Sprintf(format, arguments...))
}

func isWrongAnswer(err error) bool {
	_, isWrong := errors.AsType[wrongAnswerError](err)
	return isWrong
}

// outcome is the result of one foreground operation.
type outcome struct {
	class class
	// err is nil for a correct answer, which includes an absent key and a failed condition.
	err error
}

const maxWrongAnswerExamples = 10

// stats accumulates outcomes. It is safe for concurrent use.
type stats struct {
	// completedCount includes the warm-up and the failures.
	completedCount atomic.Uint64
	latencies      [classCount]histogram
	nodeLatencies  sync.Map // address -> *[classCount]histogram
	seconds        sync.Map // Unix time -> *secondStats

	mutex            sync.Mutex
	failureCount     uint64
	droppedCount     uint64
	errors           map[string]uint64
	backgroundErrors map[string]uint64
	wrongAnswerCount uint64
	wrongAnswers     []string
}

func newStats() *stats {
	return &stats{errors: map[string]uint64{}, backgroundErrors: map[string]uint64{}}
}

// record counts a measured operation. A failure's latency counts too. node is the address that answered, or empty.
func (s *stats) record(result outcome, node string, latency time.Duration) {
	s.latencies[result.class].record(latency)
	if node != "" {
		latencies, isFound := s.nodeLatencies.Load(node)
		if !isFound {
			latencies, _ = s.nodeLatencies.LoadOrStore(node, new([classCount]histogram))
		}
		latencies.(*[classCount]histogram)[result.class].record(latency)
	}
	if result.err != nil {
		s.recordFailure(result.err)
	}
}

type secondStats struct {
	latencies    histogram
	failureCount atomic.Uint64
}

// recordSecond adds an operation, measured or not, to the timeline.
func (s *stats) recordSecond(scheduled time.Time, latency time.Duration, err error) {
	found, isFound := s.seconds.Load(scheduled.Unix())
	if !isFound {
		found, _ = s.seconds.LoadOrStore(scheduled.Unix(), &secondStats{})
	}
	second := found.(*secondStats)
	if second.latencies.record(latency); err != nil {
		second.failureCount.Add(1)
	}
}

func (s *stats) recordFailure(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.failureCount++
	if errors.Is(err, errDropped) {
		s.droppedCount++
	}
	s.countError(s.errors, err)
}

// recordBackground counts the error, if any, of a call outside the measured operations.
func (s *stats) recordBackground(err error) {
	if err == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.countError(s.backgroundErrors, err)
}

func (s *stats) countError(counts map[string]uint64, err error) {
	name := "other"
	switch coded, isCoded := errors.AsType[*wire.Error](err); {
	case isWrongAnswer(err):
		name = "wrong_answer"
		s.wrongAnswerCount++
		if len(s.wrongAnswers) < maxWrongAnswerExamples {
			s.wrongAnswers = append(s.wrongAnswers, err.Error())
		}
	case isCoded:
		name = coded.Code.Name()
	case errors.Is(err, errDropped):
		name = "dropped"
	case errors.Is(err, context.DeadlineExceeded):
		name = "timeout"
	}
	counts[name]++
}

func (s *stats) countFailures() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.failureCount
}
