package sim

import (
	"context"
	"io"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/backup/archive"
	"github.com/driftproof/driftproof/internal/backup/objectstore"
	"github.com/driftproof/driftproof/internal/backup/objectstore/storetest"
	"github.com/driftproof/driftproof/internal/backup/restore"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/kvclient/loading"
	"github.com/driftproof/driftproof/internal/wire"
)

// throttledStore delivers the bytes of each read at bytesPerSecond.
type throttledStore struct {
	objectstore.Store
	sleep          func(context.Context, time.Duration) error
	bytesPerSecond int
	sentBytes      *int
}

type readFunc func([]byte) (int, error)

func (f readFunc) Read(buffer []byte) (int, error) { return f(buffer) }

func (s throttledStore) Open(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	reader, err := s.Store.Open(ctx, name, offset, length)
	return io.NopCloser(readFunc(func(buffer []byte) (int, error) {
		if err := s.sleep(ctx, time.Second); err != nil {
			return 0, err
		}
		count, err := reader.Read(buffer[:min(len(buffer), s.bytesPerSecond)])
		if strings.HasPrefix(name, "data/") {
			*s.sentBytes += count
		}
		return count, err
	})), err
}

// throttleReads returns the count of the bytes of data objects that the nodes receive.
func throttleReads(c *Cluster, bytesPerSecond int) (sentBytes *int) {
	sentBytes = new(int)
	c.ObjectStore.Open = func(node *Node, opened *archive.Archive) {
		opened.Store = throttledStore{Store: opened.Store, sleep: node.instance.Sleep, bytesPerSecond: bytesPerSecond, sentBytes: sentBytes}
	}
	return sentBytes
}

func TestRestoreRepeatsAFailedReadWithoutRestartingItsTask(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, expected, readCounts := c.NewClient(), storeBackup(c, 4096+100), map[string]int{}
		// Every second read of the last object fails, after the preceding object has been read.
		c.ObjectStore.Intercept = func(call StoreCall) error {
			if call.Operation != storetest.Open || !strings.HasPrefix(call.Name, "data/") {
				return call.Execute()
			}
			suffix := call.Name[len(call.Name)-2:]
			if readCounts[suffix]++; suffix == "02" && readCounts[suffix]%2 == 1 {
				require.NoError(c, call.Sleep(time.Second))
				return errStoreFault
			}
			return call.Execute()
		}
		require.NoError(c, client.WaitForRestore(client.StartRestore(kvclient.RestoreOptions{}), nil).Err)
		require.Equal(c, 2, readCounts["01"], "expected one read for the verification and one for the writes")
		client.requireRestoredContent(expected)
	})
}

func TestRestoreResumesADownloadThatExceedsItsTimeout(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client := c.NewClient()
		storeBackup(c, 4096)
		var storedBytes int
		manifest, err := c.ObjectStore.GetArchive().ReadLatest(context.Background())
		require.NoError(c, err)
		for _, section := range manifest.Full {
			storedBytes += int(section.StoredBytes)
		}
		sentBytes := throttleReads(c, storedBytes/40)
		require.NoError(c, client.WaitForRestore(client.StartRestore(kvclient.RestoreOptions{IsVerifyOnly: true}), nil).Err)
		require.Less(c, *sentBytes, storedBytes*11/10, "received bytes were discarded")
	})
}

func TestCancellationEndsARestoreThatRepeatsARead(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, failureCount := c.NewClient(), 0
		storeBackup(c, 4096+100)
		c.ObjectStore.Intercept = func(call StoreCall) error {
			if strings.HasPrefix(call.Name, "data/") && strings.HasSuffix(call.Name, "02") {
				failureCount++
				_ = call.Sleep(100 * time.Millisecond) // The read fails in either case.
				return errStoreFault
			}
			return call.Execute()
		}
		id := client.StartRestore(kvclient.RestoreOptions{})
		c.WaitUntil("the read has been repeated", func() bool { return failureCount > 3 })
		_, err := client.session.CancelRestore(context.Background(), id)
		require.NoError(c, err)
		c.Sleep(time.Second)
		finalCount := failureCount
		c.Sleep(5 * time.Second)
		require.Equal(c, finalCount, failureCount, "a node reads after the cancellation")
		require.Equal(c, "canceled", client.WaitForRestore(id, nil).State)
	})
}

func TestRepeatedRestoreKeepsTheTenantsOfItsFirstAttempt(t *testing.T) {
	t.Run("implicit timestamp first", func(t *testing.T) { checkRepeatedRestore(t, false) })
	t.Run("explicit timestamp first", func(t *testing.T) { checkRepeatedRestore(t, true) })
}

func checkRepeatedRestore(t *testing.T, isFirstExplicit bool) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, at := c.NewClient(), c.Now().Timestamp()
		caller := &failingCaller{Node: restore.Node{Runtime: &c.driver, Logger: slog.New(slog.DiscardHandler)}, session: client.session, fails: true}
		target := loading.Target{Caller: caller, Session: client.session, Runtime: &c.driver}
		tenants := []*wire.Tenant{{Id: 1, Name: "acme"}, {Id: 2, Name: "deleting", Deleting: true}}
		runRestore := func(isExplicit bool) error {
			config := restore.Config{Target: target, Options: &wire.RestoreOptions{}, Executor: &restore.Loader{Reader: restore.Reader{Runtime: &c.driver}, Target: target}}
			if isExplicit {
				config.Options.At = uint64(at)
			}
			return restore.NewRun(config, nil).Restore(context.Background(), &restore.Source{
				Plan: archive.Plan{ClusterID: "source", Timestamp: at, LastTenantID: 2}, Catalog: archive.Catalog{Tenants: tenants},
			})
		}
		require.ErrorContains(c, runRestore(isFirstExplicit), "Repeat it")
		require.NoError(c, runRestore(!isFirstExplicit))
		expectedCount := 1
		if isFirstExplicit {
			expectedCount = 2
		}
		restored, err := client.session.ListTenants(context.Background())
		require.NoError(c, err)
		require.Len(c, restored, expectedCount)
		for _, tenant := range restored {
			client.deleteUnrecordedTenant(tenant)
		}
	})
}
