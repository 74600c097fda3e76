package controller

import (
	"context"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/cluster/reporting"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// relayDelay is how long a batch collects reports. After 100 ms without a response, each sender's connection would send a ping.
	relayDelay = 65 * time.Millisecond
)

// relay is a follower's side. The task of a batch's first report sends the batch.
type relay struct {
	mutex sync.Mutex
	// open takes the next report, or is nil.
	open *relayBatch
}

type relayBatch struct {
	reports []*wire.NodeReport
	// response and err are written before finished is set.
	response *wire.ReportBatchResponse
	err      error
	finished task.Signal
}

func (r *relay) addReport(runtime task.Runtime, report *wire.NodeReport) (batch *relayBatch, index int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.open == nil || len(r.open.reports) == reporting.MaxBatchSize {
		r.open = &relayBatch{finished: runtime.NewSignal()}
	}
	r.open.reports = append(r.open.reports, report)
	return r.open, len(r.open.reports) - 1
}

func (r *relay) sendBatch(ctx context.Context, config *Config, batch *relayBatch) {
	_ = config.Runtime.Sleep(ctx, relayDelay) // Control reports a cancellation.
	r.mutex.Lock()
	if r.open == batch {
		r.open = nil
	}
	r.mutex.Unlock()
	response, err := config.Router.Control(ctx, &wire.ControlRequest{
		Operation: &wire.ControlRequest_ReportBatch{ReportBatch: &wire.ReportBatch{Reports: batch.reports}},
	})
	batch.response, batch.err = response.GetReportBatch(), err
	batch.finished.Set()
}

func (r *relay) forwardReport(ctx context.Context, config *Config, report *wire.NodeReport) (*wire.ControlResponse, error) {
	batch, index := r.addReport(config.Runtime, report)
	if index == 0 {
		r.sendBatch(ctx, config, batch)
	}
	err := batch.finished.Wait(ctx)
	if err == nil {
		err = batch.err
	}
	// The batch's own code must not reach the node, which takes CODE_PERMISSION_DENIED for its retirement.
	if err != nil || index >= len(batch.response.GetResults()) {
		return nil, wire.Errorf(wire.Code_CODE_UNAVAILABLE, "node %d cannot relay the report: %v", config.Node, err)
	}
	result := batch.response.Results[index]
	if result.Code != wire.Code_CODE_OK {
		return nil, &wire.Error{Code: result.Code, Message: result.Message}
	}
	if directory := result.Response.GetDirectory(); directory != nil {
		directory.Routes = batch.response.Routes
	}
	return &wire.ControlResponse{Report: result.Response}, nil
}

// applyReportBatch is the leader's side.
func (s *termState) applyReportBatch(ctx context.Context, batch *wire.ReportBatch) *wire.ReportBatchResponse {
	combined, isListed := &wire.ReportBatchResponse{}, map[*wire.Route]bool{}
	for _, report := range batch.GetReports() {
		response, err := s.applyReport(ctx, report)
		result := &wire.ReportBatchResponse_Result{Response: response}
		if err != nil {
			refusal := wire.ErrorResponse(err)
			result.Code, result.Message = refusal.Code, refusal.Message
		} else if directory := response.Directory; directory != nil {
			for _, route := range directory.Routes {
				if !isListed[route] {
					combined.Routes, isListed[route] = append(combined.Routes, route), true
				}
			}
			directory.Routes = nil
		}
		combined.Results = append(combined.Results, result)
	}
	return combined
}
