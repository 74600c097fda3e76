package client_test

import (
	"context"
	"log"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
)

// stopSharedCluster is set once the cluster runs.
var stopSharedCluster = func() {}

func TestMain(m *testing.M) {
	defer func() { stopSharedCluster() }()
	clustertest.MainIncludingShort(m)
}

// getEndpoints starts the cluster that the examples share, on first use.
var getEndpoints = sync.OnceValue(func() []string {
	binary, err := clustertest.GetBinary()
	checkError(err)
	directory, err := os.MkdirTemp("", "driftproof-client-")
	checkError(err)
	basePort, reservation, err := localcluster.ReservePorts(context.Background())
	checkError(err)
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	cluster, err := localcluster.Start(ctx, localcluster.Config{
		Binary: binary, Directory: directory, NodeCount: 3, ShardCount: 4, BasePort: basePort, Memory: "256MiB",
	})
	checkError(err)
	stopSharedCluster = func() {
		cluster.Kill()
		checkError(reservation.Close())
		checkError(os.RemoveAll(directory))
	}
	return cluster.Endpoints()
})

// createTenant returns a new client and a new tenant in the shared cluster.
func createTenant(name string) (*client.Client, *client.Tenant) {
	store, err := client.Connect(context.Background(), getEndpoints())
	checkError(err)
	tenant, err := store.CreateTenant(context.Background(), name)
	checkError(err)
	return store, tenant
}

func checkError(err error) {
	if err != nil {
		log.Panic(err)
	}
}
