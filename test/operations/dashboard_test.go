package operations

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/dashboard"
	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/localcluster"
	"github.com/driftproof/driftproof/internal/localcluster/clustertest"
	"github.com/driftproof/driftproof/internal/wire"
)

// markup is also in browser/dashboard.js.
const markup = `<img src=x onerror="document.title='injected'">`

// runBrowser runs a scenario of browser/dashboard.js. $CHROMIUM names the browser, and $SCREENSHOT_DIRECTORY gets a screenshot.
func runBrowser(t *testing.T, scenario, url string, environment ...string) {
	browser := findProgram(t, cmp.Or(os.Getenv("CHROMIUM"), "chromium"))
	t.Log(runNodeScript(t, "browser/dashboard.js", append(environment, "CHROMIUM="+browser), scenario, url))
}

func TestDashboardOfSecuredCluster(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{IsSecure: true})
	runBrowser(t, "real", "https://"+cluster.Nodes[0].HTTPAddress, "DRIFTPROOF_TOKEN_FILE="+cluster.Security.AdminTokenFile)
}

// makeLargeStatus returns 600 nodes and 4,000 shards. Nodes 100 to 102 are down, and node 7 has a bad clock.
func makeLargeStatus() *wire.ClusterStatus {
	now := time.Now()
	health := &wire.ClusterHealth{
		RetentionMs: 900_000, Watermark: uint64(hlc.FromTime(now.Add(-3 * time.Hour))), WatermarkCause: "shard 77, which is unavailable",
		GarbageWriteCount: 540_000_000, Warnings: []string{markup},
		UnavailableShards: []*wire.ShardSummary{{ShardId: 77, ReplicaNodeIds: []uint64{100, 101, 102}}},
	}
	for age := 300; age >= 0; age-- {
		factor := float32(1 + math.Sin(float64(age)/20)/10)
		health.Traffic = &wire.Traffic{
			UnixMs: now.UnixMilli() - int64(age)*1000, ReadRate: 600_000 * factor, WriteRate: 200_000 * factor,
			ReadP50Ms: 0.2, ReadP99Ms: 2 * factor, WriteP50Ms: 3, WriteP99Ms: 9 * factor,
		}
		health.History = append(health.History, health.Traffic)
	}
	for index := range uint64(10) {
		health.HotShards = append(health.HotShards, &wire.ShardSummary{
			ShardId: 4000 - index, LeaderNodeId: 1, ReplicaNodeIds: []uint64{1, 2, 3}, RequestRate: 900 - float64(index), SizeBytes: 400 << 20,
		})
	}
	status := &wire.ClusterStatus{
		ClusterId: markup, ShardCount: 4000, UnavailableShardCount: 1, UnderReplicatedShardCount: 58,
		SafePoint: uint64(hlc.FromTime(now.Add(-15 * time.Minute))), Health: health, ClusterVersion: &wire.ClusterVersion{Active: 2, Required: 3},
	}
	for id := uint64(1); id <= 600; id++ {
		node := &wire.NodeStatus{Node: &wire.Node{Id: id, Address: fmt.Sprintf("store-%d.example:7400", id), Zone: fmt.Sprint("zone-", id%3)}, ReplicaCount: 20}
		if node.Live = id < 100 || id > 102; node.Live {
			node.ClockHealthy, node.ClockOffsetMs, node.LeaderCount = true, int64(300*math.Sin(float64(id*id))), 7
			node.Health = &wire.NodeHealth{MaxClockSkewMs: 750, CeilingHeadroomMs: 800, RequestRate: float32(1000 + id), GarbageWriteCount: 900_000}
		}
		status.Nodes = append(status.Nodes, node)
	}
	status.Nodes[6].ClockHealthy, status.Nodes[6].ClockOffsetMs = false, -3_600_000
	status.Nodes[0].Node.Address, status.Nodes[1].Node.Zone = markup, markup
	status.Nodes[0].Node.Build = &wire.Build{Name: markup, MinimumVersion: 2, MaximumVersion: 3}
	return status
}

func TestDashboardOfLargeCluster(t *testing.T) {
	t.Parallel()
	var isFailing atomic.Bool
	mux := http.NewServeMux()
	mux.HandleFunc("POST /toggle-failure", func(http.ResponseWriter, *http.Request) { isFailing.Store(!isFailing.Load()) })
	mux.Handle("/", dashboard.NewHandler(func(context.Context) (*wire.ClusterStatus, error) {
		if isFailing.Load() {
			return nil, errors.New(markup)
		}
		return makeLargeStatus(), nil
	}))
	server := httptest.NewServer(mux)
	defer server.Close()
	runBrowser(t, "large", server.URL)
}

func TestDashboardWhileTheCatalogWaits(t *testing.T) {
	t.Parallel()
	status := makeLargeStatus()
	status.CatalogUnavailable, status.Health = true, &wire.ClusterHealth{}
	for id := uint64(1); id <= 200; id++ {
		status.RecoveryWaits = append(status.RecoveryWaits, &wire.RecoveryWait{
			NodeId: id, Address: markup, ShardIds: []uint64{1, 77}, Remedy: "Start it", Command: wire.FormatDeclareLostCommand(id),
		})
	}
	server := httptest.NewServer(dashboard.NewHandler(func(context.Context) (*wire.ClusterStatus, error) { return status, nil }))
	defer server.Close()
	runBrowser(t, "waiting", server.URL)
}
