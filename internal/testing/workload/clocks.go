package workload

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"
)

// clockRefreshInterval bounds how long a restarted node runs without its offset.
const clockRefreshInterval = time.Second

// spreadClocks gives the live nodes evenly spaced clock offsets, and repeats them until stop is called.
func (c *clusterRun) spreadClocks(ctx context.Context) (stop func(), err error) {
	var addresses []string
	err = c.retry(ctx, func(ctx context.Context) error {
		status, err := c.session.client.Status(ctx)
		if err != nil {
			return err
		}
		for _, node := range status.Nodes {
			if node.IsLive {
				addresses = append(addresses, node.HTTPAddress)
			}
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("list the nodes for --clock-offset: %w", err)
	}
	setOffsets := func(ctx context.Context) (err error) {
		for index, address := range addresses {
			offset := c.target.ClockOffset * time.Duration(2*index-len(addresses)+1) / time.Duration(max(len(addresses)-1, 1))
			err = errors.Join(err, c.callWithTimeout(ctx, func(ctx context.Context) error { return c.setClockOffset(ctx, address, offset) }))
		}
		return err
	}
	if err := setOffsets(ctx); err != nil {
		return nil, fmt.Errorf("--clock-offset needs nodes that run with --fault-injection: %w", err)
	}
	// A node that is down gets its offset in a later round.
	return startPeriodic(ctx, clockRefreshInterval, func(ctx context.Context) { _ = setOffsets(ctx) }), nil
}

func (c *clusterRun) setClockOffset(ctx context.Context, httpAddress string, offset time.Duration) error {
	body := fmt.Sprintf(`{"clock_offset_ms": %d}`, offset.Milliseconds())
	response, err := c.target.Credentials.SendHTTP(ctx, http.MethodPut, httpAddress, "/debug/faults", strings.NewReader(body))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("PUT %s returned %s", response.Request.URL, response.Status)
	}
	return nil
}
