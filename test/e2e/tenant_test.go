package e2e

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/localcluster"
)

const writeConcurrency = 32

// tenant builds requests by name. The keys that tests use need no percent-encoding.
type tenant struct{ Name, ID string }

func createTenant(t *testing.T, node *localcluster.Node, name string) tenant {
	t.Helper()
	create := request{method: http.MethodPost, path: "/v1/tenants", body: fmt.Sprintf(`{"name": %q}`, name)}
	result := create.send(t.Context(), node)
	if result.isRetryable() {
		isUnknown := result.isOutcomeUnknown()
		if result = create.sendWithRetry(t.Context(), node); isUnknown && result.code == "tenant_exists" {
			result = tenant{Name: name}.makeRequest(http.MethodGet, "").requireSuccess(t, node)
		}
	}
	require.True(t, result.isSuccess(), "create tenant %s: %s", name, result)
	return decodeBody[tenant](t, result)
}

func (n tenant) deleteTenant(t *testing.T, node *localcluster.Node) {
	t.Helper()
	remove := n.makeRequest(http.MethodDelete, "").addParameter("id", n.ID)
	result := remove.send(t.Context(), node)
	if result.isRetryable() {
		if result = remove.sendWithRetry(t.Context(), node); result.code == "tenant_not_found" {
			return
		}
	}
	require.True(t, result.isSuccess(), "delete tenant %s: %s", n.Name, result)
}

func (n tenant) makeRequest(method, suffix string) request {
	return request{method: method, path: "/v1/tenants/" + n.Name + suffix}
}

func (n tenant) makeGet(key string) request { return n.makeRequest(http.MethodGet, "/keys/"+key) }

func (n tenant) makePut(key, value string) request {
	put := n.makeRequest(http.MethodPut, "/keys/"+key)
	put.body, put.idempotencyKey = value, rand.Text()
	return put
}

func (n tenant) makeDelete(key string) request {
	remove := n.makeRequest(http.MethodDelete, "/keys/"+key)
	remove.idempotencyKey = rand.Text()
	return remove
}

// version is what a read returns for one key.
type version struct {
	value     string
	timestamp hlc.Timestamp
}

// putKeys writes keyCount keys with distinct random values of about valueBytes, and returns them.
func (n tenant) putKeys(t *testing.T, node *localcluster.Node, prefix string, keyCount, valueBytes int) map[string]version {
	t.Helper()
	keys, puts := make([]string, keyCount), make([]request, keyCount)
	for index := range keyCount {
		value := make([]byte, valueBytes)
		_, _ = rand.Read(value)
		keys[index] = fmt.Sprintf("%s%06d", prefix, index)
		puts[index] = n.makePut(keys[index], string(value))
	}
	written := make(map[string]version, keyCount)
	for index, result := range sendAll(t, node, puts) {
		written[keys[index]] = version{puts[index].body, result.timestamp}
	}
	return written
}

func (n tenant) deleteKeys(t *testing.T, node *localcluster.Node, written map[string]version) {
	t.Helper()
	var deletes []request
	for key := range written {
		deletes = append(deletes, n.makeDelete(key))
	}
	sendAll(t, node, deletes)
}

// sendAll sends requests concurrently and requires that all succeed.
func sendAll(t *testing.T, node *localcluster.Node, requests []request) []response {
	t.Helper()
	results := make([]response, len(requests))
	group, ctx := errgroup.WithContext(t.Context())
	group.SetLimit(writeConcurrency)
	for index, next := range requests {
		group.Go(func() error {
			if results[index] = next.sendWithRetry(ctx, node); !results[index].isSuccess() {
				return fmt.Errorf("%s %s on %s: %s", next.method, next.path, node.Name, results[index])
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	return results
}

// scanKeys returns all of the tenant's keys at a timestamp, or at a fresh one for 0.
func (n tenant) scanKeys(t *testing.T, node *localcluster.Node, at hlc.Timestamp) map[string]version {
	t.Helper()
	firstPage := n.makeRequest(http.MethodGet, "/keys")
	if at != 0 {
		firstPage = firstPage.addParameter("at", at)
	}
	found := map[string]version{}
	for next := firstPage; ; {
		page := decodeBody[struct {
			Items []struct {
				Key, Value []byte
				Timestamp  hlc.Timestamp
			}
			NextPageToken string `json:"next_page_token"`
		}](t, next.requireSuccess(t, node))
		for _, item := range page.Items {
			require.NotContains(t, found, string(item.Key), "the scan returned a key twice")
			found[string(item.Key)] = version{string(item.Value), item.Timestamp}
		}
		if page.NextPageToken == "" {
			return found
		}
		next = firstPage.addParameter("page_token", page.NextPageToken)
	}
}

// requireContents requires that scanKeys returns exactly expected.
func (n tenant) requireContents(t *testing.T, node *localcluster.Node, at hlc.Timestamp, expected map[string]version) {
	t.Helper()
	actual := n.scanKeys(t, node, at)
	for key, expectedVersion := range expected {
		require.Equal(t, expectedVersion.timestamp, actual[key].timestamp, "timestamp of key %s of %s on %s", key, n.Name, node.Name)
		require.True(t, expectedVersion.value == actual[key].value, "value of key %s of %s on %s", key, n.Name, node.Name)
	}
	require.Equal(t, len(expected), len(actual), "key count of %s on %s", n.Name, node.Name)
}

// createSnapshot returns the timestamp of a new snapshot that outlives the test.
func (n tenant) createSnapshot(t *testing.T, node *localcluster.Node) hlc.Timestamp {
	t.Helper()
	create := n.makeRequest(http.MethodPost, "/snapshots")
	create.body = `{"ttl": "1h"}`
	return decodeBody[struct{ Timestamp hlc.Timestamp }](t, create.requireSuccess(t, node)).Timestamp
}

func (n tenant) waitForWatermark(t *testing.T, node *localcluster.Node, minimum hlc.Timestamp) {
	t.Helper()
	waitUntil(t, fmt.Sprintf("the watermark of %s is above %s", n.Name, minimum), func() bool {
		result := n.makeRequest(http.MethodGet, "/watermark").requireSuccess(t, node)
		return decodeBody[struct{ Watermark hlc.Timestamp }](t, result).Watermark > minimum
	})
}

// findLeader returns the leader of the shard that holds the tenant's first keys, as node knows it.
// It is nil if node knows none.
func (n tenant) findLeader(t *testing.T, cluster *localcluster.Cluster, node *localcluster.Node) *localcluster.Node {
	t.Helper()
	result := n.makeRequest(http.MethodGet, "/locate/key").requireSuccess(t, node)
	return cluster.FindNode(decodeBody[struct{ Leader string }](t, result).Leader)
}
