package security_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

// expiryFixture reaches tenant acme, which has key groups, with its writer's token.
type expiryFixture struct {
	*fixture
	token  string
	tenant *client.Tenant
	grpc   pb.DriftproofClient
}

func startExpiryFixture(t *testing.T) *expiryFixture {
	f := startFixture(t, localcluster.Config{})
	_, err := f.admin.CreateGroupedTenant(f.ctx, "acme", "/", 1)
	require.NoError(t, err)
	writer, _ := f.createToken(client.RoleReadWrite, "acme")
	tenant, err := f.connect(writer).Tenant(f.ctx, "acme")
	require.NoError(t, err)
	return &expiryFixture{f, writer.Token, tenant, pb.NewDriftproofClient(f.dial(writer))}
}

func (f *expiryFixture) requireHTTP(expectedCode, method, path string) (body string) {
	code, body := f.sendHTTP(f.Nodes[0], f.withToken(f.token), method+" /v1/tenants/acme/"+path)
	require.Equal(f.t, expectedCode, code, "%s: %s", path, body)
	return body
}

// putThroughEveryInterface writes nine keys with ttl or with expiresAt, of which one is nil.
func (f *expiryFixture) putThroughEveryInterface(ttl *string, expiresAt *uint64) {
	var name, text string
	var option client.WriteOption
	if ttl != nil {
		duration, err := time.ParseDuration(*ttl)
		require.NoError(f.t, err)
		name, text, option = "ttl", *ttl, client.TTL(duration)
	} else {
		name, text, option = "expires_at", fmt.Sprint(*expiresAt), client.ExpiresAt(client.Timestamp(*expiresAt))
	}
	field, value := fmt.Sprintf("%q: %q", name, text), []byte("v")
	f.requireHTTP("ok", "PUT", "keys/g/0?"+name+"="+text+" v")
	f.requireHTTP("ok", "POST", `write-batch {"writes": [{"key": "Zy8x", "value": "dg==", `+field+`}]}`)
	f.requireHTTP("ok", "POST", `write-atomic {"items": [{"key": "Zy8y", "value": "dg==", `+field+`}]}`)
	_, err := f.grpc.Put(f.ctx, &pb.PutRequest{Tenant: "acme", Key: []byte("g/3"), Value: value, Ttl: ttl, ExpiresAt: expiresAt})
	require.NoError(f.t, err)
	_, err = f.grpc.WriteBatch(f.ctx, &pb.WriteBatchRequest{Tenant: "acme", Writes: []*pb.Write{{Key: []byte("g/4"), Value: value, Ttl: ttl, ExpiresAt: expiresAt}}})
	require.NoError(f.t, err)
	_, err = f.grpc.WriteAtomic(f.ctx, &pb.WriteAtomicRequest{Tenant: "acme", Items: []*pb.AtomicItem{{Key: []byte("g/5"), Value: value, Ttl: ttl, ExpiresAt: expiresAt}}})
	require.NoError(f.t, err)
	_, err = f.tenant.Put(f.ctx, []byte("g/6"), value, option)
	require.NoError(f.t, err)
	f.runCommand(f.token, "put", "--tenant", "acme", "g/7", "v", "--"+strings.ReplaceAll(name, "_", "-"), text)
	path := filepath.Join(f.t.TempDir(), "items.jsonl")
	require.NoError(f.t, os.WriteFile(path, []byte(`{"key": "g/8", "value": "v", `+field+`}`), 0o600))
	f.runCommand(f.token, "write-atomic", "--tenant", "acme", path)
}

func TestEveryInterfaceShowsAnExpiry(t *testing.T) {
	t.Parallel()
	f, expiresAt, key := startExpiryFixture(t), uint64(hlc.FromTime(time.Now().Add(time.Hour))), []byte("g/0")
	f.putThroughEveryInterface(nil, &expiresAt)
	field := fmt.Sprintf(`"expires_at":"%d"`, expiresAt)
	require.Equal(t, 9, strings.Count(f.requireHTTP("ok", "GET", "keys?reverse=true&keys_only=true"), field))
	require.Contains(t, f.requireHTTP("ok", "GET", "history/g/0"), field)
	require.Contains(t, f.requireHTTP("ok", "POST", `multi-get {"keys": ["Zy8w"]}`), field)
	response, err := f.withToken(f.token).SendHTTP(f.ctx, "GET", f.Nodes[0].HTTPAddress, "/v1/tenants/acme/keys/g/0", nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, fmt.Sprint(expiresAt), response.Header.Get("Driftproof-Expires-At"))
	require.Contains(t, f.runCommand(f.token, "get", "--tenant", "acme", "g/0", "-o", "json"), fmt.Sprint(expiresAt))

	get, err := f.grpc.Get(f.ctx, &pb.GetRequest{Tenant: "acme", Key: key})
	require.NoError(t, err)
	multiGet, err := f.grpc.MultiGet(f.ctx, &pb.MultiGetRequest{Tenant: "acme", Keys: [][]byte{key}})
	require.NoError(t, err)
	scan, err := f.grpc.Scan(f.ctx, &pb.ScanRequest{Tenant: "acme"})
	require.NoError(t, err)
	versions, err := f.grpc.History(f.ctx, &pb.HistoryRequest{Tenant: "acme", Key: key})
	require.NoError(t, err)
	require.Equal(t, "v", string(get.Value))
	for _, shown := range []uint64{get.ExpiresAt, multiGet.Results[0].ExpiresAt, scan.Items[0].ExpiresAt, versions.Items[0].ExpiresAt} {
		require.Equal(t, expiresAt, shown)
	}

	f.requireHTTP("ok", "PUT", "keys/g/0 cleared")
	require.Equal(t, 8, strings.Count(f.requireHTTP("ok", "GET", "keys"), "expires_at"))
}

func TestWatchShowsTheExpiriesOfEveryInterface(t *testing.T) {
	t.Parallel()
	const ttl = time.Second
	f := startExpiryFixture(t)
	watch, err := f.grpc.Watch(f.ctx, &pb.WatchRequest{Tenant: "acme"})
	require.NoError(t, err)
	_, err = watch.Recv()
	require.NoError(t, err)
	f.putThroughEveryInterface(new(ttl.String()), nil)
	puts := map[string]*pb.Event{}
	for expiredCount := 0; expiredCount < 9; {
		response, err := watch.Recv()
		require.NoError(t, err)
		for _, event := range response.Events {
			switch event.Type {
			case pb.EventType_EVENT_TYPE_PUT:
				require.GreaterOrEqual(t, event.ExpiresAt, uint64(hlc.Timestamp(event.Timestamp).Add(ttl)))
				puts[string(event.Key)] = event
			case pb.EventType_EVENT_TYPE_DELETE:
				require.True(t, event.Expired)
				require.GreaterOrEqual(t, event.Timestamp, puts[string(event.Key)].ExpiresAt)
				expiredCount++
			default:
			}
		}
	}
	f.requireHTTP("key_not_found", "GET", "keys/g/0")
	require.Contains(t, f.requireHTTP("ok", "GET", "history/g/0"), `"deleted":true,"expired":true`)
	require.Equal(t, "v", f.requireHTTP("ok", "GET", fmt.Sprint("keys/g/0?at=", puts["g/0"].ExpiresAt-1)))
}

func TestInvalidExpiryWritesNothing(t *testing.T) {
	t.Parallel()
	f := startExpiryFixture(t)
	for query, expected := range map[string]string{
		"ttl=0": "expected 1ms to 87600h", "ttl=-1s": "expected 1ms", "ttl=100000h": "expected 1ms", "ttl=30": "not a duration", "ttl=7d": "not a duration", "ttl=": "is empty",
		"expires_at=0": "not a Unix time", "expires_at=1900000000": "not a Unix time", "expires_at=1900000000000000000": "not a Unix time",
		"expires_at=tomorrow": "expires_at", "ttl=1h&expires_at=2100-01-01T00:00:00Z": "not both",
	} {
		require.Contains(t, f.requireHTTP("invalid_argument", "PUT", "keys/g/0?"+query+" v"), expected)
	}
	require.Contains(t, f.requireHTTP("invalid_argument", "DELETE", "keys/g/0?ttl=1s"), "unknown query parameter")
	require.Contains(t, f.requireHTTP("invalid_argument", "POST", `write-batch {"writes": [{"key": "Zy8w", "value": "", "ttl": ""}]}`), "writes[0]: ttl")
	require.Contains(t, f.requireHTTP("invalid_argument", "POST", `write-atomic {"items": [{"key": "Zy8w", "delete": true, "ttl": "1s"}]}`), "a delete takes neither")
	require.Contains(t, f.requireHTTP("invalid_argument", "POST", `write-atomic {"items": [{"key": "Zy8w", "check": true, "if_absent": true, "ttl": "1s"}]}`), "a check takes neither")
	_, err := f.grpc.Put(f.ctx, &pb.PutRequest{Tenant: "acme", Key: []byte("g/0"), Value: []byte("v"), ExpiresAt: new(uint64(0))})
	require.ErrorContains(t, err, "invalid_argument")
	_, err = f.tenant.Put(f.ctx, []byte("g/0"), nil, client.TTL(0))
	require.ErrorIs(t, err, client.ErrInvalidArgument)
	_, err = f.tenant.WriteAtomic(f.ctx, []client.AtomicItem{client.PutItem([]byte("g/0"), nil)}, client.TTL(time.Hour))
	require.ErrorIs(t, err, client.ErrInvalidArgument)
	require.Contains(t, f.requireExitStatus(1, f.token, "put", "--tenant", "acme", "g/0", "v", "--ttl", "0s"), "expected 1ms")
	require.Contains(t, f.requireHTTP("ok", "GET", "keys"), `"items":[]`)
}
