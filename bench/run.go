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
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/internal/auth"
	"github.com/driftproof/driftproof/internal/workload"
)

// observer runs beside the load, from the end of the warm-up.
type observer func(context.Context) error

// runLoad runs spec in the rig's load processes. A wrong answer is an error; a missed limit is not.
func (r *rig) runLoad(ctx context.Context, target *servers, spec loadSpec, observers ...observer) (*runResult, error) {
	if err := checkPositive("concurrency", spec.Concurrency); err != nil {
		return nil, err
	}
	spec.Store, spec.Endpoints, spec.Retention = target.store, target.endpoints, r.retention
	spec.Seed, spec.ProcessCount = rand.Uint64(), min(r.loadProcessCount, spec.Concurrency)
	if r.isSecure {
		spec.Credentials = auth.CredentialSource{CAFile: target.cluster.Security.CAFile, TokenFile: target.cluster.Security.AdminTokenFile}
	}
	spec.RunID = strconv.FormatUint(spec.Seed, 36)

	// A failure of any process or observer cancels ctx, which kills the other processes.
	group, ctx := errgroup.WithContext(ctx)
	summaries := make([]*workload.Summary, spec.ProcessCount)
	startedPIDs, isObserved := make(chan int, spec.ProcessCount), make(chan struct{})
	for index := range spec.ProcessCount {
		processSpec := spec
		processSpec.ProcessIndex = index
		group.Go(func() (err error) {
			if summaries[index], err = r.runLoadProcess(ctx, processSpec, startedPIDs, isObserved); err != nil {
				return fmt.Errorf("load process %d with seed %d: %w", index, spec.Seed, err)
			}
			return nil
		})
	}
	var busyCores []float64
	serverPIDs := target.listPIDs()
	group.Go(func() error {
		defer close(isObserved)
		pids := serverPIDs
		for range spec.ProcessCount {
			select {
			case pid := <-startedPIDs:
				pids = append(pids, pid)
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
		err := sleep(ctx, spec.Warmup)
		if err != nil {
			return err
		}
		for _, observe := range observers {
			group.Go(func() error { return observe(ctx) })
		}
		if r.profilePath != "" && target.cluster != nil {
			group.Go(func() error {
				return saveProfile(ctx, target.cluster.GetNodeCredentials(), target.cluster.Nodes[0].HTTPAddress, spec.Duration, r.profilePath)
			})
		}
		busyCores, err = measureBusyCores(ctx, pids, spec.Duration)
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	result := mergeSummaries(summaries)
	result.serverBusyCores = busyCores[:len(serverPIDs)]
	result.loadUtilization = sum(busyCores[len(serverPIDs):]) / float64(r.cores.loadCoreCount)
	return result, nil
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

// runLoadProcess sends the process ID when the warm-up starts, and lets the process exit once isObserved is closed.
func (r *rig) runLoadProcess(ctx context.Context, spec loadSpec, startedPIDs chan<- int, isObserved <-chan struct{}) (*workload.Summary, error) {
	argument, err := json.Marshal(spec)
	if err != nil {
		return nil, err
	}
	command := newPinnedCommand(ctx, r.cores.load[spec.ProcessIndex], r.executable, "load", string(argument))
	command.Stderr = os.Stderr
	input, output, err := startWithPipes(command)
	if err != nil {
		return nil, err
	}
	var event loadEvent
	events := json.NewDecoder(output)
	if err = events.Decode(&event); err == nil {
		startedPIDs <- command.Process.Pid
		if err = events.Decode(&event); err == nil && event.Summary.Err() == nil {
			<-isObserved
		}
	}
	_ = input.Close()
	if exitError := command.Wait(); exitError != nil {
		return nil, exitError
	}
	return event.Summary, err
}

func startWithPipes(command *exec.Cmd) (input io.Closer, output io.Reader, err error) {
	if input, err = command.StdinPipe(); err != nil {
		return nil, nil, err
	}
	if output, err = command.StdoutPipe(); err != nil {
		return nil, nil, err
	}
	return input, output, command.Start()
}

func saveProfile(ctx context.Context, credentials auth.Credentials, httpAddress string, duration time.Duration, path string) error {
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
