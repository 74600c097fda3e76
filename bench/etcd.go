package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

const (
	etcdQuotaBytes   = 8 << 30
	etcdStartTimeout = time.Minute
	// etcdConnectionsPerMember applies to each load process.
	etcdConnectionsPerMember = 2
	pollInterval             = 50 * time.Millisecond
)

// startEtcd starts one member on each node's cores, and returns once a write succeeds on each.
func (r *rig) startEtcd(ctx context.Context, directory string) (*servers, error) {
	formatURL := func(index, portOffset int) string {
		return fmt.Sprintf("http://127.0.0.1:%d", r.basePort+localcluster.PortsPerNode*index+portOffset)
	}
	var peers []string
	var pids []int
	var exits sync.WaitGroup
	running, kill := context.WithCancelCause(ctx)
	started := &servers{store: storeEtcd, listPIDs: func() []int { return pids }, discard: func() {
		kill(nil)
		exits.Wait()
		_ = os.RemoveAll(directory) // The removal of rig.directory reports what is left.
	}}
	for index := range r.nodeCount {
		started.endpoints = append(started.endpoints, formatURL(index, 0))
		peers = append(peers, fmt.Sprintf("%d=%s", index, formatURL(index, 1)))
	}
	for index, coreList := range r.cores.nodes {
		name := strconv.Itoa(index)
		command := newPinnedCommand(running, coreList, r.findSibling("etcd"), "--name", name, "--data-dir", filepath.Join(directory, name),
			"--listen-client-urls", formatURL(index, 0), "--advertise-client-urls", formatURL(index, 0),
			"--listen-peer-urls", formatURL(index, 1), "--initial-advertise-peer-urls", formatURL(index, 1),
			"--initial-cluster", strings.Join(peers, ","), "--quota-backend-bytes", strconv.Itoa(etcdQuotaBytes),
			"--auto-compaction-mode", "periodic", "--auto-compaction-retention", r.retention.String(), "--log-level", "fatal")
		command.Stderr = os.Stderr
		if err := command.Start(); err != nil {
			started.discard()
			return nil, fmt.Errorf("start etcd: %w", err)
		}
		pids = append(pids, command.Process.Pid)
		exits.Go(func() { kill(fmt.Errorf("etcd member %d exited: %w", index, command.Wait())) })
	}
	if err := waitForEtcd(running, started.endpoints); err != nil {
		started.discard()
		return nil, err
	}
	return started, nil
}

func waitForEtcd(ctx context.Context, endpoints []string) error {
	ctx, cancel := context.WithTimeout(ctx, etcdStartTimeout)
	defer cancel()
	store, err := connectEtcd(endpoints, 0, 1)
	if err != nil {
		return err
	}
	defer store.close()
	for _, connection := range store.connections {
		for _, err := connection.Put(ctx, "ready", ""); err != nil; _, err = connection.Put(ctx, "ready", "") {
			if cause := sleep(ctx, pollInterval); cause != nil {
				return fmt.Errorf("etcd is not serving (%w): %w", err, cause)
			}
		}
	}
	return nil
}

func findEtcdLeader(ctx context.Context, endpoints []string) (string, error) {
	store, err := connectEtcd(endpoints, 0, 1)
	if err != nil {
		return "", err
	}
	defer store.close()
	for index, endpoint := range endpoints {
		status, err := store.connections[index].Status(ctx, endpoint)
		if err != nil {
			return "", fmt.Errorf("read the status of etcd member %s: %w", endpoint, err)
		}
		if status.Leader == status.Header.MemberId {
			return endpoint, nil
		}
	}
	return "", fmt.Errorf("none of the etcd members %v leads", endpoints)
}

// etcdStore implements workload.Store and workload.Coordinator. It spreads calls over all members.
type etcdStore struct {
	connections                []*clientv3.Client
	processIndex, processCount int
}

func connectEtcd(endpoints []string, processIndex, processCount int) (*etcdStore, error) {
	store := &etcdStore{processIndex: processIndex, processCount: processCount}
	for index := range len(endpoints) * etcdConnectionsPerMember {
		connection, err := clientv3.New(clientv3.Config{Endpoints: []string{endpoints[index%len(endpoints)]}, Logger: zap.NewNop()})
		if err != nil {
			store.close()
			return nil, fmt.Errorf("connect to etcd: %w", err)
		}
		store.connections = append(store.connections, connection)
	}
	return store, nil
}

func (s *etcdStore) close() {
	for _, connection := range s.connections {
		_ = connection.Close()
	}
}

func (s *etcdStore) chooseConnection() *clientv3.Client {
	return s.connections[rand.IntN(len(s.connections))]
}

func (s *etcdStore) Put(ctx context.Context, key, value []byte) (uint64, error) {
	response, err := s.chooseConnection().Put(ctx, string(key), string(value))
	if err != nil {
		return 0, err
	}
	return uint64(response.Header.Revision), nil
}

func (s *etcdStore) Get(ctx context.Context, key []byte) ([]byte, uint64, error) {
	response, err := s.chooseConnection().Get(ctx, string(key))
	if err != nil || len(response.Kvs) == 0 {
		return nil, 0, err
	}
	return response.Kvs[0].Value, uint64(response.Kvs[0].ModRevision), nil
}

func (s *etcdStore) WaitForProcesses(ctx context.Context, phase string) error {
	connection, prefix := s.chooseConnection(), "barrier/"+phase+"/"
	_, err := connection.Put(ctx, prefix+strconv.Itoa(s.processIndex), "")
	for ; err == nil; err = sleep(ctx, pollInterval) {
		response, err := connection.Get(ctx, prefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
		if err != nil || response.Count >= int64(s.processCount) {
			return err
		}
	}
	return err
}
