package harness

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

const writeConcurrency = 32

// Tenant builds requests by name. The keys that tests use need no percent-encoding.
type Tenant struct{ Name, ID string }

// CreateTenant retries through faults.
func CreateTenant(t *testing.T, node *localcluster.Node, name string) Tenant {
	t.Helper()
	create := Request{Method: http.MethodPost, Path: "/v1/tenants", Body: fmt.Sprintf(`{"name": %q}`, name)}
	result := create.Send(t.Context(), node)
	if result.IsRetryable() {
		isUnknown := result.IsOutcomeUnknown()
		if result = create.SendWithRetry(t.Context(), node); isUnknown && result.Code == "tenant_exists" {
			result = Tenant{Name: name}.MakeRequest(http.MethodGet, "").RequireSuccess(t, node)
		}
	}
	require.True(t, result.IsSuccess(), "create tenant %s: %s", name, result)
	return DecodeBody[Tenant](t, result)
}

// DeleteTenant deletes this ID, and retries through faults.
func (n Tenant) DeleteTenant(t *testing.T, node *localcluster.Node) {
	t.Helper()
	remove := n.MakeRequest(http.MethodDelete, "").AddParameter("id", n.ID)
	result := remove.Send(t.Context(), node)
	if result.IsRetryable() {
		if result = remove.SendWithRetry(t.Context(), node); result.Code == "tenant_not_found" {
			return
		}
	}
	require.True(t, result.IsSuccess(), "delete tenant %s: %s", n.Name, result)
}

// MakeRequest returns a request for a path below the tenant's.
func (n Tenant) MakeRequest(method, suffix string) Request {
	return Request{Method: method, Path: "/v1/tenants/" + n.Name + suffix}
}

// MakeGet returns a current read.
func (n Tenant) MakeGet(key string) Request { return n.MakeRequest(http.MethodGet, "/keys/"+key) }

// MakePut returns a put with a new idempotency key.
func (n Tenant) MakePut(key, value string) Request {
	put := n.MakeRequest(http.MethodPut, "/keys/"+key)
	put.Body, put.IdempotencyKey = value, rand.Text()
	return put
}

// MakeDelete returns a delete with a new idempotency key.
func (n Tenant) MakeDelete(key string) Request {
	remove := n.MakeRequest(http.MethodDelete, "/keys/"+key)
	remove.IdempotencyKey = rand.Text()
	return remove
}

// Version is what a read returns for one key.
type Version struct {
	Value     string
	Timestamp hlc.Timestamp
}

// PutKeys writes keyCount keys with distinct random values of about valueBytes, and returns them.
func (n Tenant) PutKeys(t *testing.T, node *localcluster.Node, prefix string, keyCount, valueBytes int) map[string]Version {
	t.Helper()
	keys, puts := make([]string, keyCount), make([]Request, keyCount)
	for index := range keyCount {
		value := make([]byte, valueBytes)
		_, _ = rand.Read(value)
		keys[index] = fmt.Sprintf("%s%06d", prefix, index)
		puts[index] = n.MakePut(keys[index], string(value))
		if n.ID != "" { // A re-created tenant refuses an idempotency key without its ID.
			puts[index] = puts[index].AddParameter("tenant_id", n.ID)
		}
	}
	written := make(map[string]Version, keyCount)
	for index, result := range SendAll(t, node, puts) {
		written[keys[index]] = Version{puts[index].Body, result.Timestamp}
	}
	return written
}

// DeleteKeys deletes each key of written.
func (n Tenant) DeleteKeys(t *testing.T, node *localcluster.Node, written map[string]Version) {
	t.Helper()
	var deletes []Request
	for key := range written {
		deletes = append(deletes, n.MakeDelete(key))
	}
	SendAll(t, node, deletes)
}

// SendAll sends requests concurrently and requires that all succeed.
func SendAll(t *testing.T, node *localcluster.Node, requests []Request) []Response {
	t.Helper()
	results := make([]Response, len(requests))
	group, ctx := errgroup.WithContext(t.Context())
	group.SetLimit(writeConcurrency)
	for index, next := range requests {
		group.Go(func() error {
			if results[index] = next.SendWithRetry(ctx, node); !results[index].IsSuccess() {
				return fmt.Errorf("%s %s on %s: %s", next.Method, next.Path, node.Name, results[index])
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	return results
}

// ScanKeys returns all of the tenant's keys at a timestamp, or at a fresh one for 0.
func (n Tenant) ScanKeys(t *testing.T, node *localcluster.Node, at hlc.Timestamp) map[string]Version {
	t.Helper()
	firstPage := n.MakeRequest(http.MethodGet, "/keys")
	if at != 0 {
		firstPage = firstPage.AddParameter("at", at)
	}
	found := map[string]Version{}
	for next := firstPage; ; {
		page := DecodeBody[struct {
			Items []struct {
				Key, Value []byte
				Timestamp  hlc.Timestamp
			}
			NextPageToken string `json:"next_page_token"`
		}](t, next.RequireSuccess(t, node))
		for _, item := range page.Items {
			_, isRepeated := found[string(item.Key)]
			require.False(t, isRepeated, "the scan returned key %q twice", item.Key)
			found[string(item.Key)] = Version{string(item.Value), item.Timestamp}
		}
		if page.NextPageToken == "" {
			return found
		}
		next = firstPage.AddParameter("page_token", page.NextPageToken)
	}
}

// RequireContents requires that ScanKeys returns exactly expected.
func (n Tenant) RequireContents(t *testing.T, node *localcluster.Node, at hlc.Timestamp, expected map[string]Version) {
	t.Helper()
	actual := n.ScanKeys(t, node, at)
	for key, expectedVersion := range expected {
		require.Equal(t, expectedVersion.Timestamp, actual[key].Timestamp, "timestamp of key %s of %s on %s", key, n.Name, node.Name)
		require.True(t, expectedVersion.Value == actual[key].Value, "value of key %s of %s on %s", key, n.Name, node.Name)
	}
	require.Equal(t, len(expected), len(actual), "key count of %s on %s", n.Name, node.Name)
}

// CreateSnapshot returns the timestamp of a new snapshot that outlives the test.
func (n Tenant) CreateSnapshot(t *testing.T, node *localcluster.Node) hlc.Timestamp {
	t.Helper()
	create := n.MakeRequest(http.MethodPost, "/snapshots")
	create.Body = `{"ttl": "1h"}`
	return DecodeBody[struct{ Timestamp hlc.Timestamp }](t, create.RequireSuccess(t, node)).Timestamp
}

// WaitForWatermark waits until the tenant's watermark is above minimum.
func (n Tenant) WaitForWatermark(t *testing.T, node *localcluster.Node, minimum hlc.Timestamp) {
	t.Helper()
	WaitUntil(t, fmt.Sprintf("the watermark of %s is above %s", n.Name, minimum), func() bool {
		result := n.MakeRequest(http.MethodGet, "/watermark").RequireSuccess(t, node)
		return DecodeBody[struct{ Watermark hlc.Timestamp }](t, result).Watermark > minimum
	})
}

// FindLeader returns the leader of the shard that holds the tenant's first keys, as node knows it.
// It is nil if node knows none.
func (n Tenant) FindLeader(t *testing.T, cluster *localcluster.Cluster, node *localcluster.Node) *localcluster.Node {
	t.Helper()
	result := n.MakeRequest(http.MethodGet, "/locate/key").RequireSuccess(t, node)
	return cluster.FindNode(DecodeBody[struct{ Leader string }](t, result).Leader)
}

// NoLogRetentionFlags lets WriteUntilLogsAreTruncated finish while a node is down.
var NoLogRetentionFlags = []string{"--log-retention", "0s"}

// WriteUntilLogsAreTruncated overwrites large keys until the log of each of nodes is smaller than
// what was written, so that a replica which missed the writes needs a snapshot. It returns the keys.
func (n Tenant) WriteUntilLogsAreTruncated(t *testing.T, nodes []*localcluster.Node) (written map[string]Version) {
	t.Helper()
	const keyCount, valueBytes = 256, 256 << 10
	var writtenBytes int64
	WaitUntil(t, "the logs are truncated", func() bool {
		written = n.PutKeys(t, nodes[0], "large-", keyCount, valueBytes)
		writtenBytes += keyCount * valueBytes
		time.Sleep(2 * time.Second)
		return !slices.ContainsFunc(nodes, func(node *localcluster.Node) bool {
			return MeasureDirectory(filepath.Join(node.DataDirectory, "log")) >= writtenBytes
		})
	})
	return written
}
