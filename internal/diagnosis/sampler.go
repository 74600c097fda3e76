package diagnosis

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// maxSamplingCount bounds the rankings in progress on a node.
	maxSamplingCount = 8
	// A sampling doubles its interval after each samplesPerInterval samples. Its memory and its use
	// of the mutex therefore grow only with the logarithm of the load, and a light load is counted exactly.
	samplesPerInterval = 2048
	// maxRankedKeyBytes is the prefix that stands for a longer key.
	maxRankedKeyBytes = 256

	// These model the CPU time of a request on all its replicas. journal/decisions/diagnosis.md has the measurements.
	readCost, writeCost, stepCost = 40 * time.Microsecond, 65 * time.Microsecond, 10 * time.Microsecond
	readByteCost, writtenByteCost = 5 * time.Nanosecond, 35 * time.Nanosecond
)

// Sampler observes a node's requests while rankings are in progress. Its zero value is valid, and it is safe for concurrent use.
type Sampler struct {
	// activeCount makes RecordRequest one load while there is no sampling.
	activeCount atomic.Int64
	samplings   [maxSamplingCount]atomic.Pointer[sampling]
}

// sampling is one ranking's observation of one node.
type sampling struct {
	query *wire.TopRequest
	// A request is sampled with the probability of its cost divided by interval, or always if it costs more.
	interval atomic.Int64

	mutex       sync.Mutex
	sampleCount int
	// ranking is nil once the sampling has ended.
	ranking *ranking
}

// RecordRequest takes a request that a shard has answered after storageTime in the engine. It does nothing if s is nil.
func (s *Sampler) RecordRequest(request *wire.Request, response *wire.Response, storageTime time.Duration) {
	if s != nil && s.activeCount.Load() > 0 {
		s.recordActive(request, response, storageTime)
	}
}

func (s *Sampler) recordActive(request *wire.Request, response *wire.Response, storageTime time.Duration) {
	isOfTenant := request.IsRateLimited() || request.Operation.GetProperties().Cost == wire.CostMemory
	if !isOfTenant || response.Code == wire.Code_CODE_REDIRECT {
		return
	}
	byteCount, cost := measureRequest(request, response, storageTime)
	for index := range s.samplings {
		active := s.samplings[index].Load()
		if active == nil || (active.query.TenantId != 0 && active.query.TenantId != request.TenantId) {
			continue
		}
		if probability := min(float64(cost)/float64(active.interval.Load()), 1); rand.Float64() < probability {
			row := describeRequest(request, active.query.By)
			row.RequestRate, row.ByteRate, row.Cost = 1/probability, float64(byteCount)/probability, cost.Seconds()/probability
			if IsFailure(response.Code) {
				row.FailureRate = row.RequestRate
			}
			active.addSample(row)
		}
	}
}

// measureRequest returns the bytes of keys and values in both directions, and the estimated CPU time.
func measureRequest(request *wire.Request, response *wire.Response, storageTime time.Duration) (byteCount int, cost time.Duration) {
	byteCount = len(request.Key) + request.MeasurePayload() + len(response.Value)
	for _, item := range response.Items {
		byteCount += len(item.Key) + len(item.Value)
	}
	if response.Code == wire.Code_CODE_OK && request.MayStore() {
		return byteCount, writeCost + time.Duration(len(request.Steps))*stepCost + time.Duration(byteCount)*writtenByteCost
	}
	return byteCount, readCost + time.Duration(byteCount)*readByteCost + storageTime
}

// describeRequest returns a row with the fields that identify the request's group. Its key aliases the request's.
func describeRequest(request *wire.Request, by string) *wire.TopRow {
	switch by {
	case wire.TopByShard:
		return &wire.TopRow{ShardId: request.ShardId}
	case wire.TopByKey:
		return &wire.TopRow{TenantId: request.TenantId, Key: request.Key[:min(len(request.Key), maxRankedKeyBytes)], Operation: FormatOperation(request.Operation)}
	default:
		return &wire.TopRow{TenantId: request.TenantId}
	}
}

func (s *sampling) addSample(row *wire.TopRow) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ranking == nil {
		return
	}
	s.ranking.addRow(row)
	addRates(&s.ranking.total, row)
	if s.sampleCount++; s.sampleCount%samplesPerInterval == 0 {
		s.interval.Store(2 * s.interval.Load())
	}
}

// startSampling returns the function that ends the sampling, and returns its totals in place of rates.
func (s *Sampler) startSampling(query *wire.TopRequest) (stop func() *ranking, err error) {
	started := &sampling{query: query, ranking: newRanking()}
	started.interval.Store(int64(readCost))
	for index := range s.samplings {
		if s.samplings[index].CompareAndSwap(nil, started) {
			s.activeCount.Add(1)
			return func() (totals *ranking) {
				s.activeCount.Add(-1)
				s.samplings[index].Store(nil)
				started.mutex.Lock()
				defer started.mutex.Unlock()
				totals, started.ranking = started.ranking, nil
				return totals
			}, nil
		}
	}
	return nil, wire.Errorf(wire.Code_CODE_OVERLOADED, "the node is at its limit of %d concurrent rankings", maxSamplingCount)
}

// rankRequests observes the node for the query's duration.
func (s *Sampler) rankRequests(ctx context.Context, query *wire.TopRequest) (*wire.DiagnosisResponse, error) {
	startedAt := time.Now()
	stop, err := s.startSampling(query)
	if err != nil {
		return nil, err
	}
	err = sleep(ctx, time.Duration(query.DurationNs))
	totals, elapsed := stop(), time.Since(startedAt)
	response := &wire.DiagnosisResponse{TopRows: totals.listHighest(query.Sort, int(query.Limit)+extraNodeRowCount), TopTotal: &totals.total}
	divideRates(response.TopTotal, elapsed.Seconds())
	for _, row := range response.TopRows {
		divideRates(row, elapsed.Seconds())
	}
	return response, err
}
