package localcluster

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/driftproof/driftproof/internal/testing/faults"
)

const httpTimeout = 10 * time.Second

// Status is the part of GET /v1/status that tells whether a cluster serves.
type Status struct {
	ClusterID                 string       `json:"cluster_id"`
	Nodes                     []NodeStatus `json:"nodes"`
	ShardCount                int          `json:"shard_count"`
	UnavailableShardCount     int          `json:"unavailable_shard_count"`
	UnderReplicatedShardCount int          `json:"under_replicated_shard_count"`
}

// NodeStatus is one node in a Status.
type NodeStatus struct {
	ID          string `json:"id"`
	Address     string `json:"address"`
	IsLive      bool   `json:"live"`
	LeaderCount int    `json:"leader_count"`
}

// GetStatus returns the cluster's status as this node reports it.
func (n *Node) GetStatus(ctx context.Context) (status Status, err error) {
	body, err := n.sendRequest(ctx, http.MethodGet, "/v1/status?timeout=1s", nil)
	if err != nil {
		return status, err
	}
	err = json.Unmarshal(body, &status)
	return status, err
}

// SetFaults sets the given faults on a node of a cluster with Config.FaultInjection.
func (n *Node) SetFaults(ctx context.Context, settings faults.Settings) error {
	body, err := json.Marshal(settings)
	if err == nil {
		_, err = n.sendRequest(ctx, http.MethodPut, "/debug/faults", body)
	}
	return err
}

// ReadMetric returns the sum of the samples that match series: a metric name, optionally followed by
// its exact label set as /metrics prints it. It is an error if none matches.
func (n *Node) ReadMetric(ctx context.Context, series string) (float64, error) {
	body, err := n.sendRequest(ctx, http.MethodGet, "/metrics", nil)
	if err != nil {
		return 0, err
	}
	sum, isPresent := 0.0, false
	for line := range strings.Lines(string(body)) {
		if !strings.HasPrefix(line, series+" ") && !strings.HasPrefix(line, series+"{") {
			continue
		}
		value, err := strconv.ParseFloat(strings.TrimSpace(line[strings.LastIndexByte(line, ' '):]), 64)
		if err != nil {
			return 0, fmt.Errorf("metric %s of %s: %w", series, n.Name, err)
		}
		sum, isPresent = sum+value, true
	}
	if !isPresent {
		return 0, fmt.Errorf("%s has no metric %s", n.Name, series)
	}
	return sum, nil
}

func (n *Node) sendRequest(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, httpTimeout)
	defer cancel()
	response, err := n.credentials.SendHTTP(ctx, method, n.HTTPAddress, path, bytes.NewReader(body))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", n.Name, err)
	}
	defer response.Body.Close()
	responseBody, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode >= http.StatusMultipleChoices {
		err = fmt.Errorf("%s: %s %s returned %s: %s", n.Name, method, path, response.Status, bytes.TrimSpace(responseBody))
	}
	return responseBody, err
}
