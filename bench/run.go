package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/internal/security/clientauth"
	"github.com/driftproof/driftproof/internal/testing/workload"
)

// observer runs beside the load, from the end of the warm-up.
type observer func(context.Context) error

// loadSession is a set of load processes that have loaded their keys, and can measure them repeatedly.
type loadSession struct {
	*rig
	target    *servers
	processes []*loadProcess
	kill      context.CancelFunc
}

type loadProcess struct {
	command *exec.Cmd
	input   io.Writer
	events  *json.Decoder
	// measurement is that of the last event.
	measurement *workload.Measurement
}

// startLoad returns once the rig's load processes have loaded the keys of spec. The caller closes the session.
func (r *rig) startLoad(ctx context.Context, target *servers, spec loadSpec) (_ *loadSession, err error) {
	if err := checkPositive("concurrency", spec.Concurrency); err != nil {
		return nil, err
	}
	spec.Store, spec.Endpoints, spec.Retention = target.store, target.endpoints, r.retention
	spec.Seed, spec.ProcessCount = rand.Uint64(), min(r.loadProcessCount, spec.Concurrency)
	if r.isSecure {
		spec.Credentials = target.getCredentialSource()
	}
	spec.RunID = strconv.FormatUint(spec.Seed, 36)
	session := &loadSession{rig: r, target: target}
	ctx, session.kill = context.WithCancel(ctx)
	for ; spec.ProcessIndex < spec.ProcessCount && err == nil; spec.ProcessIndex++ {
		err = session.startProcess(ctx, spec)
	}
	if err == nil {
		_, err = session.receiveSummaries()
	}
	if err != nil {
		session.close()
		return nil, fmt.Errorf("load with seed %d: %w", spec.Seed, err)
	}
	return session, nil
}

func (s *loadSession) startProcess(ctx context.Context, spec loadSpec) error {
	argument, err := json.Marshal(spec)
	if err != nil {
		return err
	}
	command := newPinnedCommand(ctx, s.cores.load[spec.ProcessIndex], s.executable, "load", string(argument))
	command.Stderr = os.Stderr
	input, output, err := startWithPipes(command)
	if err == nil {
		s.processes = append(s.processes, &loadProcess{command: command, input: input, events: json.NewDecoder(output)})
	}
	return err
}

func (s *loadSession) close() {
	s.kill()
	for _, process := range s.processes {
		_ = process.command.Wait() // The status is that of the kill.
	}
}

// receiveSummaries reads one event from each process. A failure or a wrong answer kills all of them.
func (s *loadSession) receiveSummaries() ([]*workload.Summary, error) {
	summaries := make([]*workload.Summary, len(s.processes))
	group, failed := errgroup.WithContext(context.Background())
	var remainingCount atomic.Int64
	remainingCount.Store(int64(len(s.processes)))
	context.AfterFunc(failed, func() {
		if remainingCount.Load() > 0 {
			s.kill()
		}
	})
	for index, process := range s.processes {
		group.Go(func() error {
			var event loadEvent
			err := process.events.Decode(&event)
			summaries[index], process.measurement = event.Summary, event.Measurement
			if event.Summary != nil {
				err = event.Summary.Err()
			}
			if err != nil {
				return fmt.Errorf("load process %d: %w", index, err)
			}
			remainingCount.Add(-1)
			return nil
		})
	}
	return summaries, group.Wait()
}

// measure runs with the Rate, Concurrency, Warmup and Duration of spec. A wrong answer is an error; a missed limit is not.
func (s *loadSession) measure(ctx context.Context, spec loadSpec, observers ...observer) (*runResult, error) {
	pids := s.target.listPIDs()
	serverCount := len(pids)
	for _, process := range s.processes {
		pids = append(pids, process.command.Process.Pid)
		if err := json.NewEncoder(process.input).Encode(spec); err != nil {
			return nil, err
		}
	}
	var summaries []*workload.Summary
	var busyCores []float64
	end := time.Now().Add(spec.Warmup + spec.Duration)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		defer context.AfterFunc(ctx, s.kill)()
		summaries, err = s.receiveSummaries()
		return err
	})
	group.Go(func() error {
		err := sleep(ctx, spec.Warmup)
		if err != nil {
			return err
		}
		for _, observe := range observers {
			group.Go(func() error { return observe(ctx) })
		}
		if cluster := s.target.cluster; s.profilePath != "" && cluster != nil {
			group.Go(func() error {
				return saveProfile(ctx, cluster.GetNodeCredentials(), cluster.Nodes[0].HTTPAddress, spec.Duration, s.profilePath)
			})
		}
		if s.stopsNodes {
			pids, serverCount = pids[serverCount:], 0
		}
		busyCores, err = measureBusyCores(ctx, pids, spec.Duration)
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	result := mergeSummaries(summaries)
	result.serverBusyCores, result.end = busyCores[:serverCount], end
	result.loadUtilization = sum(busyCores[serverCount:]) / float64(s.cores.loadCoreCount)
	return result, nil
}

// runLoad loads the keys of spec and measures them once.
func (r *rig) runLoad(ctx context.Context, target *servers, spec loadSpec, observers ...observer) (*runResult, error) {
	session, err := r.startLoad(ctx, target, spec)
	if err != nil {
		return nil, err
	}
	defer session.close()
	return session.measure(ctx, spec, observers...)
}

// runOnNewServers is runLoad on a cluster that exists for this run alone.
func (r *rig) runOnNewServers(ctx context.Context, store storeName, spec loadSpec) (*runResult, error) {
	target, err := r.startServers(ctx, store)
	if err != nil {
		return nil, err
	}
	defer target.discard()
	return r.runLoad(ctx, target, spec)
}

func startWithPipes(command *exec.Cmd) (input io.Writer, output io.Reader, err error) {
	if input, err = command.StdinPipe(); err != nil {
		return nil, nil, err
	}
	if output, err = command.StdoutPipe(); err != nil {
		return nil, nil, err
	}
	return input, output, command.Start()
}

func saveProfile(ctx context.Context, credentials clientauth.Credentials, httpAddress string, duration time.Duration, path string) error {
	url := fmt.Sprintf("/debug/pprof/profile?seconds=%d", max(int(duration.Seconds()), 1))
	response, err := credentials.SendHTTP(ctx, http.MethodGet, httpAddress, url, nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	profile, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s returned %s: %.200s", url, response.Status, profile)
	}
	return os.WriteFile(path, profile, 0o644)
}
