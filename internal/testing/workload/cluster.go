package workload

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/security/clientauth"
	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/wire"
)

// Target is the Driftproof cluster that a workload runs on.
type Target struct {
	Endpoints   []string
	Credentials clientauth.Credentials
	// RunID is part of every tenant name, so runs never meet. The processes of one run share it.
	// A single process may leave it empty for a random one.
	RunID string
	// HistoryPath is the file to record to, or empty.
	HistoryPath string
	// IsHistoryStandalone limits the history to the keys that only this process writes, so that it can be checked without the others.
	IsHistoryStandalone bool
	// Retention is the cluster's setting. It goes into the history, for the checker.
	Retention time.Duration
	// ClockOffset, if not zero, makes process 0 spread the nodes' clocks over [-ClockOffset, ClockOffset].
	ClockOffset time.Duration
	// BarrierTimeout bounds each wait for the other processes.
	BarrierTimeout time.Duration
}

// DefaultTarget returns a Target without endpoints.
func DefaultTarget() Target {
	return Target{Retention: 20 * time.Second, BarrierTimeout: 10 * time.Minute}
}

const (
	maxRunIDLength      = 64
	barrierPollInterval = 100 * time.Millisecond
)

func (t *Target) validate(config *Config) error {
	var flagError error
	switch {
	case t.RunID == "" && config.ProcessCount > 1:
		flagError = fmt.Errorf("--process-count is %d, so every process needs the same, unused --run-id", config.ProcessCount)
	case t.IsHistoryStandalone && t.HistoryPath == "":
		flagError = errors.New("--standalone-history needs --history")
	case t.RunID != "" && (len(t.RunID) > maxRunIDLength || wire.ValidateTenantName(t.RunID) != nil):
		flagError = fmt.Errorf("--run-id is %.80q, expected at most %d characters of A-Za-z0-9._-", t.RunID, maxRunIDLength)
	}
	return errors.Join(
		flagError,
		checkRange("retention", t.Retention, time.Millisecond, maxDuration),
		checkRange("clock-offset", t.ClockOffset, 0, time.Hour),
		checkRange("barrier-timeout", t.BarrierTimeout, time.Millisecond, maxDuration),
	)
}

// clusterRun is one process's part in a run on a Driftproof cluster.
type clusterRun struct {
	*runner
	target     *Target
	session    *session
	namePrefix string
	// barriers is a tenant outside the history, with one key for each process and phase.
	barriers *client.Tenant
}

// runOnCluster connects, calls run, and completes the history even if run fails.
func runOnCluster(ctx context.Context, workload string, target Target, config *Config, run func(*clusterRun) (*Summary, error)) (summary *Summary, err error) {
	if err := target.validate(config); err != nil {
		return nil, err
	}
	if target.RunID == "" {
		target.RunID = strings.ToLower(rand.Text()[:10])
	}
	config.logf("%s: seed %d, run ID %s", workload, config.Seed, target.RunID)
	c := &clusterRun{
		runner: newRunner(config), target: &target, session: &session{origin: time.Now()},
		namePrefix: workload + "-" + target.RunID + "-",
	}
	err = c.callWithTimeout(ctx, func(ctx context.Context) (err error) {
		c.session.client, err = client.Connect(ctx, target.Endpoints, client.WithTLS(target.Credentials.TLS), client.WithToken(target.Credentials.Token))
		return err
	})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, c.session.close()) }()
	if err := c.register(ctx); err != nil {
		return nil, err
	}
	if err := c.createHistory(workload); err != nil {
		return nil, err
	}
	if target.ClockOffset > 0 && config.ProcessIndex == 0 {
		stop, err := c.spreadClocks(ctx)
		if err != nil {
			return nil, err
		}
		defer stop()
	}
	return run(c)
}

func (c *clusterRun) createHistory(workload string) error {
	if c.target.HistoryPath == "" {
		return nil
	}
	host, err := os.Hostname()
	if err != nil {
		return fmt.Errorf("read the host name: %w", err)
	}
	c.session.writer, err = history.Create(c.target.HistoryPath, history.Header{
		RunID: c.target.RunID, ProcessIndex: c.ProcessIndex, ProcessCount: c.ProcessCount, Host: host, Workload: workload, Seed: c.Seed,
		Retention: c.target.Retention, ClockOffset: c.target.ClockOffset, Origin: c.session.readTime(), IsStandalone: c.target.IsHistoryStandalone,
	})
	return err
}

// register refuses a run ID and process index that were used before: their old data would look like wrong answers.
func (c *clusterRun) register(ctx context.Context) error {
	name, attemptID, isTaken := c.namePrefix+"barriers", rand.Text(), false
	err := c.retry(ctx, func(ctx context.Context) (err error) {
		if c.barriers, err = c.openUnrecordedTenant(ctx, name); err != nil {
			return err
		}
		_, err = c.barriers.Put(ctx, c.formatBarrierKey("registered"), nil, client.IfAbsent(), client.IdempotencyKey(attemptID))
		if isTaken = errors.Is(err, client.ErrConditionFailed); isTaken {
			return nil
		}
		return err
	})
	switch {
	case err != nil:
		return fmt.Errorf("register the run: %w", err)
	case isTaken:
		return fmt.Errorf("--run-id %q was already used with --process-index %d on this cluster", c.target.RunID, c.ProcessIndex)
	}
	return nil
}

// openUnrecordedTenant creates a tenant outside the history, unless it exists.
func (c *clusterRun) openUnrecordedTenant(ctx context.Context, name string) (*client.Tenant, error) {
	handle, err := c.session.client.CreateTenant(ctx, name)
	if errors.Is(err, client.ErrTenantExists) {
		return c.session.client.Tenant(ctx, name)
	}
	return handle, err
}

func (c *clusterRun) formatBarrierKey(phase string) []byte {
	return []byte(phase + "/" + strconv.Itoa(c.ProcessIndex))
}

// WaitForProcesses implements Coordinator.
func (c *clusterRun) WaitForProcesses(ctx context.Context, phase string) error {
	if c.ProcessCount == 1 {
		return nil
	}
	err := c.retry(ctx, func(ctx context.Context) error {
		_, err := c.barriers.Put(ctx, c.formatBarrierKey(phase), nil)
		return err
	})
	for deadline := time.Now().Add(c.target.BarrierTimeout); err == nil; {
		var count int
		err = c.retry(ctx, func(ctx context.Context) (err error) {
			count, err = c.countProcesses(ctx, phase)
			return err
		})
		switch {
		case err != nil:
		case count >= c.ProcessCount:
			return nil
		case time.Now().After(deadline):
			err = fmt.Errorf("%d of %d arrived within --barrier-timeout %s", count, c.ProcessCount, c.target.BarrierTimeout)
		case !sleep(ctx, barrierPollInterval):
			err = ctx.Err()
		}
	}
	return fmt.Errorf("wait for all processes to reach phase %q: %w", phase, err)
}

func (c *clusterRun) countProcesses(ctx context.Context, phase string) (count int, err error) {
	for query := (client.ScanQuery{Prefix: []byte(phase + "/")}); ; {
		page, err := c.barriers.ScanPage(ctx, query)
		if count += len(page.Items); err != nil || page.NextPageToken == "" {
			return count, err
		}
		query.PageToken = page.NextPageToken
	}
}
