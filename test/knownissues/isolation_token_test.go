//go:build linux && !race

package knownissues_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/security/clientauth"
	"github.com/driftproof/driftproof/test/harness"
)

// floodTarget is a tenant with key groups, and the first node, as that tenant's token reaches them.
type floodTarget struct {
	credentials clientauth.Credentials
	httpAddress string
	httpClient  *http.Client
	grpcClient  pb.DriftproofClient
}

const floodTenantName = "grouped"

// connectFloodTarget replaces f.tenant by one that has a value of 4 MiB at the key large, and returns its token's handle.
func (f *fixture) connectFloodTarget(target *floodTarget) *client.Tenant {
	t, ctx := f.t, makeContext(f.t, harness.WaitTimeout)
	var err error
	f.tenant, err = f.admin.CreateGroupedTenant(ctx, floodTenantName, "/", 1)
	require.NoError(t, err)
	_, err = f.tenant.Put(ctx, []byte("large"), makeRandomBytes(4<<20))
	require.NoError(t, err)
	token, _, err := f.admin.CreateToken(ctx, client.TokenSpec{Role: client.RoleReadWrite, Tenant: floodTenantName})
	require.NoError(t, err)
	credentials := clientauth.Credentials{TLS: f.loadAnonymousCredentials().TLS, Token: token}
	grpcConnection, err := grpc.NewClient(f.Nodes[0].Address, credentials.DialOptions()...)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, grpcConnection.Close()) })
	*target = floodTarget{
		credentials: credentials, httpAddress: f.Nodes[0].HTTPAddress, grpcClient: pb.NewDriftproofClient(grpcConnection),
		httpClient: &http.Client{Transport: &http.Transport{TLSClientConfig: credentials.TLS, MaxIdleConnsPerHost: 1000}},
	}
	connection, err := client.Connect(ctx, f.Endpoints(), client.WithTLS(credentials.TLS), client.WithToken(token))
	require.NoError(t, err)
	t.Cleanup(connection.Close)
	return connection.OpenTenant(f.tenant.Info())
}

func (target *floodTarget) makeHTTPCall(method, path, body string) tenantCall {
	return func(ctx context.Context, _ *client.Tenant, _ int) error {
		url := target.credentials.FormatURL(target.httpAddress, "/v1/tenants/"+floodTenantName+path)
		request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
		if err != nil {
			return err
		}
		request.Header.Set("Authorization", "Bearer "+target.credentials.Token)
		response, err := target.httpClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if _, err = io.Copy(io.Discard, response.Body); err == nil && response.StatusCode != http.StatusOK {
			return fmt.Errorf("%s %s has status %s", method, path, response.Status)
		}
		return err
	}
}

func dropResult[Result any](_ Result, err error) error { return err }

func (target *floodTarget) listFloods() []floodSpec {
	value := makeRandomBytes(1 << 10)
	var keys [][]byte
	var writes []client.Write
	var bulkWrites []client.BulkWrite
	for index := range 1000 {
		key := fmt.Append(nil, "k", index)
		keys, writes, bulkWrites = append(keys, key), append(writes, client.Write{Key: key, Value: value}), append(bulkWrites, client.BulkWrite{Key: key, Value: value})
	}
	return []floodSpec{
		{"deletes", 2000, func(ctx context.Context, tenant *client.Tenant, index int) error {
			return dropResult(tenant.Delete(ctx, fmt.Append(nil, "p", index)))
		}},
		{"large gets", 200, func(ctx context.Context, tenant *client.Tenant, _ int) error {
			return dropResult(tenant.Get(ctx, []byte("large")))
		}},
		{"future gets", 2000, func(ctx context.Context, tenant *client.Tenant, _ int) error {
			return dropResult(tenant.Get(ctx, keys[0], client.At(client.TimestampFromTime(time.Now().Add(400*time.Millisecond)))))
		}},
		{"multi-gets", 500, func(ctx context.Context, tenant *client.Tenant, _ int) error {
			return dropResult(tenant.MultiGet(ctx, keys))
		}},
		{"histories", 200, func(ctx context.Context, tenant *client.Tenant, _ int) error {
			return dropResult(tenant.History(ctx, client.HistoryQuery{Key: []byte("large")}))
		}},
		{"write batches", 200, func(ctx context.Context, tenant *client.Tenant, _ int) error {
			return dropResult(tenant.WriteBatch(ctx, writes))
		}},
		{"bulk writes", 200, func(ctx context.Context, tenant *client.Tenant, _ int) error {
			return tenant.WriteBulk(ctx, bulkWrites).Err
		}},
		{"atomic batches", 500, func(ctx context.Context, tenant *client.Tenant, index int) error {
			var items []client.AtomicItem
			for _, key := range keys[:100] {
				items = append(items, client.PutItem(fmt.Appendf(nil, "g%d/%s", index, key), value))
			}
			return dropResult(tenant.WriteAtomic(ctx, items))
		}},
		{"small transactions", 2000, makeTransaction(100)},
		{"range deletions", 500, func(ctx context.Context, tenant *client.Tenant, index int) error {
			return dropResult(tenant.DeleteRange(ctx, client.DeleteRangeQuery{Prefix: keys[index]}))
		}},
		{"usage", 500, func(ctx context.Context, tenant *client.Tenant, _ int) error { return dropResult(tenant.GetUsage(ctx)) }},
		{"snapshots", 500, func(ctx context.Context, tenant *client.Tenant, _ int) error {
			snapshot, err := tenant.CreateSnapshot(ctx, time.Second)
			if err != nil {
				return err
			}
			return tenant.DeleteSnapshot(ctx, snapshot.ID)
		}},
		{"watermarks", 2000, func(ctx context.Context, tenant *client.Tenant, _ int) error {
			return dropResult(tenant.Watermark(ctx))
		}},
		{"HTTP gets", 500, target.makeHTTPCall(http.MethodGet, "/keys/k0", "")},
		{"large HTTP gets", 200, target.makeHTTPCall(http.MethodGet, "/keys/large", "")},
		{"large HTTP puts", 64, target.makeHTTPCall(http.MethodPut, "/keys/p", string(makeRandomBytes(4<<20)))},
		{"HTTP scans", 500, target.makeHTTPCall(http.MethodGet, "/keys", "")},
		{"gRPC gets", 2000, func(ctx context.Context, _ *client.Tenant, _ int) error {
			return dropResult(target.grpcClient.Get(ctx, &pb.GetRequest{Tenant: floodTenantName, Key: keys[0]}))
		}},
		{"gRPC multi-gets", 500, func(ctx context.Context, _ *client.Tenant, _ int) error {
			return dropResult(target.grpcClient.MultiGet(ctx, &pb.MultiGetRequest{Tenant: floodTenantName, Keys: keys}))
		}},
	}
}

func TestFloodWithATenantTokenFailsNoOtherRequest(t *testing.T) {
	skipUnlessHeavy(t)
	target := &floodTarget{}
	for _, flood := range target.listFloods() {
		t.Run(flood.name, func(t *testing.T) {
			f := startFloodFixture(t)
			f.requireIsolation(flood, f.connectFloodTarget(target))
		})
	}
}

// The callers delete the same keys, so each of them may be refused or run out of time.
func TestFloodOfOverlappingRangeDeletionsFailsNoOtherRequest(t *testing.T) {
	skipUnlessHeavy(t)
	f := startFloodFixture(t)
	f.requireIsolation(floodSpec{"overlapping range deletions", 500, func(ctx context.Context, tenant *client.Tenant, _ int) error {
		_, err := tenant.DeleteRange(ctx, client.DeleteRangeQuery{Prefix: []byte("k")})
		if errors.Is(err, client.ErrOverloaded) {
			time.Sleep(100 * time.Millisecond)
			return nil
		}
		return err
	}}, f.connectFloodTarget(&floodTarget{}))
}
