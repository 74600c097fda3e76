package workload

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"
)

// Measurement holds the counts of one run. Unlike summaries, those of several processes add up exactly.
type Measurement struct {
	Workload string
	Seed     uint64 `json:",string"`
	Limits   Limits
	// Elapsed is the longest measured time of any process.
	Elapsed     time.Duration
	OfferedRate float64
	// CompletedCount includes the warm-up. DroppedCount <= FailureCount.
	CompletedCount, FailureCount, DroppedCount           uint64
	BilledBytes, TenantRecreationCount, WrongAnswerCount uint64
	Errors, BackgroundErrors                             map[string]uint64
	WrongAnswers                                         []string

	Latencies     classBuckets
	NodeLatencies map[string]classBuckets
	// Seconds has the Unix times of the scheduled arrivals as keys.
	Seconds map[int64]secondCounts
}

type classBuckets [classCount]bucketCounts

type secondCounts struct {
	Latencies    bucketCounts
	FailureCount uint64
}

func exportClasses(histograms *[classCount]histogram) (classes classBuckets) {
	for class := range classes {
		classes[class] = histograms[class].export()
	}
	return classes
}

// export is called after every worker has returned.
func (s *stats) export(workload string, config *Config, elapsed time.Duration) *Measurement {
	m := &Measurement{
		Workload: workload, Seed: config.Seed, Limits: config.Limits, Elapsed: elapsed, OfferedRate: config.Rate,
		CompletedCount: s.completedCount.Load(), FailureCount: s.failureCount, DroppedCount: s.droppedCount,
		Errors: s.errors, BackgroundErrors: s.backgroundErrors, WrongAnswerCount: s.wrongAnswerCount, WrongAnswers: s.wrongAnswers,
		Latencies: exportClasses(&s.latencies), NodeLatencies: map[string]classBuckets{}, Seconds: map[int64]secondCounts{},
	}
	for address, histograms := range s.nodeLatencies.Range {
		m.NodeLatencies[address.(string)] = exportClasses(histograms.(*[classCount]histogram))
	}
	for unixTime, value := range s.seconds.Range {
		second := value.(*secondStats)
		m.Seconds[unixTime.(int64)] = secondCounts{second.latencies.export(), second.failureCount.Load()}
	}
	return m
}

// mergeMaps returns target, which may have been nil, with each element of source combined into it.
func mergeMaps[M ~map[K]V, K comparable, V any](target, source M, combine func(V, V) V) M {
	if target == nil {
		target = M{}
	}
	for key, value := range source {
		target[key] = combine(target[key], value)
	}
	return target
}

func addCounts[M ~map[K]uint64, K comparable](target, source M) M {
	return mergeMaps(target, source, func(a, b uint64) uint64 { return a + b })
}

func addClasses(target, source classBuckets) classBuckets {
	for class := range target {
		target[class] = addCounts(target[class], source[class])
	}
	return target
}

// Add adds the same run of another process.
func (m *Measurement) Add(other *Measurement) {
	m.Elapsed = max(m.Elapsed, other.Elapsed)
	m.OfferedRate += other.OfferedRate
	m.CompletedCount += other.CompletedCount
	m.FailureCount += other.FailureCount
	m.DroppedCount += other.DroppedCount
	m.BilledBytes += other.BilledBytes
	m.TenantRecreationCount += other.TenantRecreationCount
	m.WrongAnswerCount += other.WrongAnswerCount
	m.Errors, m.BackgroundErrors = addCounts(m.Errors, other.Errors), addCounts(m.BackgroundErrors, other.BackgroundErrors)
	m.WrongAnswers = append(m.WrongAnswers, other.WrongAnswers...)
	m.WrongAnswers = m.WrongAnswers[:min(len(m.WrongAnswers), maxWrongAnswerExamples)]
	m.Latencies = addClasses(m.Latencies, other.Latencies)
	m.NodeLatencies = mergeMaps(m.NodeLatencies, other.NodeLatencies, addClasses)
	m.Seconds = mergeMaps(m.Seconds, other.Seconds, func(a, b secondCounts) secondCounts {
		return secondCounts{addCounts(a.Latencies, b.Latencies), a.FailureCount + b.FailureCount}
	})
}

// MergeMeasurements returns each run's sum over files, each of which holds one process's measurements as lines of JSON.
func MergeMeasurements(paths []string) (sums []*Measurement, err error) {
	for fileIndex, path := range paths {
		runs, err := readMeasurements(path)
		switch {
		case err != nil:
			return nil, fmt.Errorf("measurements %q: %w", path, err)
		case fileIndex == 0:
			sums = runs
			continue
		case len(runs) != len(sums):
			return nil, fmt.Errorf("measurements %q has %d runs, but %q has %d", path, len(runs), paths[0], len(sums))
		}
		for index, run := range runs {
			sums[index].Add(run)
		}
	}
	return sums, nil
}

func readMeasurements(path string) (runs []*Measurement, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	decoder := json.NewDecoder(file)
	decoder.DisallowUnknownFields()
	for {
		run := &Measurement{}
		switch err := decoder.Decode(run); {
		case errors.Is(err, io.EOF) && len(runs) > 0:
			return runs, nil
		case err != nil:
			return nil, fmt.Errorf("run %d: %w", len(runs)+1, err)
		case run.Elapsed < 0 || run.Workload == "" || (run.WrongAnswerCount > 0) != (len(run.WrongAnswers) > 0):
			return nil, fmt.Errorf("run %d was not written by --measurements", len(runs)+1)
		}
		runs = append(runs, run)
	}
}
