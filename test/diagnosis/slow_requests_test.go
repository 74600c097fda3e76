package diagnosis_test

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/server/apijson"
	"github.com/driftproof/driftproof/test/harness"
)

const requestIDHeader = "Driftproof-Request-Id"

func (c *caller) setSlowThreshold(threshold time.Duration) {
	logging, err := c.SetLogging(c.ctx, client.NodeLogging{SlowThreshold: threshold})
	require.NoError(c.t, err)
	require.Empty(c.t, logging.FailedNodes)
}

// findPhase returns 0 if entry has no such phase.
func findPhase(entry client.SlowRequest, name string) time.Duration {
	if index := slices.IndexFunc(entry.Phases, func(phase client.Phase) bool { return phase.Name == name }); index >= 0 {
		return entry.Phases[index].Duration
	}
	return 0
}

// waitForEntries repeats send, which returns a request ID, until the rate limit has admitted both entries of one request, and the shard's has phase.
func (c *caller) waitForEntries(source, phase string, send func() string) (call, shard client.SlowRequest) {
	harness.WaitUntil(c.t, "both entries of a request are logged", func() bool {
		id := send()
		if id == "" {
			return false
		}
		list, err := c.ListSlowRequests(c.ctx, client.SlowRequestQuery{RequestID: id})
		require.NoError(c.t, err)
		entries := map[string]client.SlowRequest{}
		for _, entry := range list.SlowRequests {
			require.Equal(c.t, id, entry.RequestID)
			entries[entry.Interface] = entry
		}
		call, shard = entries[source], entries["shard"]
		return call.RequestID != "" && shard.Tenant == "acme" && shard.Code == "ok" && findPhase(shard, phase) > 0
	})
	for _, entry := range []client.SlowRequest{call, shard} {
		var sum time.Duration
		for _, phase := range entry.Phases {
			sum += phase.Duration
		}
		require.Equal(c.t, entry.Duration, sum, "the phases of %+v", entry)
	}
	return call, shard
}

func TestASlowRequestHasItsIDInTheResponseAndTheLogs(t *testing.T) {
	t.Parallel()
	admin, _ := startCluster(t, 3)
	const put = "PUT /v1/tenants/acme/keys/private-key?timeout=1m private-value"
	admin.setSlowThreshold(time.Hour)
	header, _ := admin.requireHTTP(http.StatusOK, put)
	require.Empty(t, header.Get(requestIDHeader))

	admin.setSlowThreshold(time.Microsecond)
	call, shard := admin.waitForEntries("http", "replication", func() string {
		header, _ := admin.requireHTTP(http.StatusOK, put)
		return header.Get(requestIDHeader)
	})
	require.Equal(t, "PUT /v1/tenants/{name}/keys/{key}", call.Operation)
	require.Equal(t, "put", shard.Operation)
	require.Equal(t, shard.NodeID, call.ShardNodeID)
	require.Equal(t, findPhase(shard, "replication"), findPhase(call, "replication"))
	require.Positive(t, findPhase(call, "forwarding"))
	harness.WaitUntil(t, "the logs have both lines", func() bool { return strings.Count(admin.readLogs(), `"request_id":"`+call.RequestID) == 2 })

	monitor := admin.createCaller(client.RoleMonitor, "")
	require.Regexp(t, call.RequestID+` .* shard +put +ok .*replication=`, monitor.requireCLI("cluster slow-requests "+call.RequestID))
	_, body := monitor.requireHTTP(http.StatusOK, "GET /v1/slow-requests?timeout=1m&request_id="+call.RequestID)
	require.Len(t, decodeJSON[apijson.SlowRequestList](t, body).SlowRequests, 2)
	listed, err := monitor.api.ListSlowRequests(monitor.ctx, &pb.ListSlowRequestsRequest{RequestId: call.RequestID, Limit: 1})
	require.NoError(t, err)
	require.Len(t, listed.SlowRequests, 1)
	require.NotEmpty(t, listed.SlowRequests[0].Phases)

	_, shard = admin.waitForEntries("grpc", "storage", func() string {
		var trailer metadata.MD
		_, err := admin.api.Scan(admin.ctx, &pb.ScanRequest{Tenant: "acme"}, grpc.Trailer(&trailer))
		require.NoError(t, err)
		return strings.Join(trailer.Get(requestIDHeader), "")
	})
	require.Equal(t, "scan", shard.Operation)

	admin.requireHTTP(http.StatusNotFound, "GET /v1/tenants/"+admin.credentials.Token+"/keys/k?timeout=1m")
	list := monitor.requireCLI("cluster slow-requests --limit 100")
	for _, secret := range []string{"private-key", "private-value", admin.credentials.Token} {
		require.NotContains(t, admin.readLogs()+list, secret)
	}
}

func TestTheGoClientLearnsTheIDOfASlowRequest(t *testing.T) {
	t.Parallel()
	admin, _ := startCluster(t, 1)
	admin.setSlowThreshold(time.Microsecond)
	type labelKey struct{}
	var mutex sync.Mutex
	var reported client.SlowRequest
	observed := connectCaller(t, admin.Cluster, admin.credentials, client.WithSlowRequestHandler(func(ctx context.Context, slow client.SlowRequest) {
		mutex.Lock()
		defer mutex.Unlock()
		if ctx.Value(labelKey{}) != nil && slow.Operation == "put" {
			reported = slow
		}
	}))
	tenant, err := observed.Tenant(observed.ctx, "acme")
	require.NoError(t, err)
	harness.WaitUntil(t, "a put is logged", func() bool {
		_, err := tenant.Put(context.WithValue(observed.ctx, labelKey{}, true), []byte("k"), nil)
		require.NoError(t, err)
		return reported.RequestID != ""
	})
	list, err := admin.ListSlowRequests(admin.ctx, client.SlowRequestQuery{RequestID: reported.RequestID})
	require.NoError(t, err)
	require.Len(t, list.SlowRequests, 1)
	require.Equal(t, reported.Phases, list.SlowRequests[0].Phases)
}

func TestASlowTransactionAcrossShardsIsReportedAsAWhole(t *testing.T) {
	t.Parallel()
	admin, tenant := startCluster(t, 1)
	require.NoError(t, admin.PauseBalancing(admin.ctx))
	_, err := tenant.SplitShard(admin.ctx, []byte("m"))
	require.NoError(t, err)
	admin.setSlowThreshold(time.Microsecond)
	var reported client.SlowRequest // The handler runs on the caller's goroutine here, and does not depend on the rate limit.
	observed := connectCaller(t, admin.Cluster, admin.credentials, client.WithSlowRequestHandler(func(_ context.Context, slow client.SlowRequest) {
		if slow.Operation == "transact" {
			reported = slow
		}
	}))
	tenant, err = observed.Tenant(observed.ctx, "acme")
	require.NoError(t, err)
	_, err = tenant.Transact(observed.ctx, client.TransactionRequest{Items: []client.AtomicItem{client.PutItem([]byte("a"), nil), client.PutItem([]byte("z"), nil)}})
	require.NoError(t, err)
	require.Equal(t, "ok", reported.Code)
	require.Equal(t, []client.Phase{{Name: "two_phase_commit", Duration: reported.Duration}}, reported.Phases)
}

func TestARequestThatFailsItsAuthenticationCanBeSlow(t *testing.T) {
	t.Parallel()
	admin, _ := startCluster(t, 1)
	admin.setSlowThreshold(time.Microsecond)
	stranger := *admin
	stranger.credentials.Token = "malformed"
	header, _ := stranger.requireHTTP(http.StatusUnauthorized, "GET /v1/tenants/acme/keys/k")
	list, err := admin.ListSlowRequests(admin.ctx, client.SlowRequestQuery{RequestID: header.Get(requestIDHeader)})
	require.NoError(t, err)
	require.Len(t, list.SlowRequests, 1)
	require.Equal(t, "unauthenticated", list.SlowRequests[0].Code)
	require.Equal(t, []client.Phase{{Name: "receive", Duration: list.SlowRequests[0].Duration}}, list.SlowRequests[0].Phases)
}

func TestATimedOutRequestIsLogged(t *testing.T) {
	t.Parallel()
	admin, _ := startCluster(t, 3)
	admin.setSlowThreshold(time.Microsecond) // A node that is cut off for long refuses a token at once.
	admin.Nodes[1].Kill()
	admin.Nodes[2].Kill()
	header, body := admin.requireHTTP(http.StatusServiceUnavailable, "GET /v1/tenants/acme/keys/k?timeout=1s")
	var failure struct{ Code string } // In a cluster this young, it can also be the lack of a ceiling or of a verified clock.
	require.NoError(t, json.Unmarshal([]byte(body), &failure))
	t.Log(body)
	id := header.Get(requestIDHeader)
	require.NotEmpty(t, id)
	harness.WaitUntil(t, "the log has the line", func() bool {
		return slices.ContainsFunc(admin.listLogLines("slow request"), func(line map[string]any) bool {
			return line["request_id"] == id && line["interface"] == "http" && line["code"] == failure.Code && line["tenant"] == "acme"
		})
	})
}

// The protobuf libraries of most languages refuse a whole message for one string that is not UTF-8.
func TestListsStayDecodableAfterTextThatIsNotUTF8(t *testing.T) {
	t.Parallel()
	admin, _ := startCluster(t, 1)
	_, _, err := admin.CreateToken(admin.ctx, client.TokenSpec{Role: client.RoleMonitor, Description: "caf\xe9"})
	require.NoError(t, err)
	monitor := admin.createCaller(client.RoleMonitor, "")
	admin.setSlowThreshold(time.Microsecond)
	var id string
	harness.WaitUntil(t, "the request is logged", func() bool {
		header, _ := monitor.requireHTTP(http.StatusForbidden, "GET /v1/tenants/caf%e9/keys/key")
		id = header.Get(requestIDHeader)
		return id != ""
	})

	list, err := admin.api.ListSlowRequests(admin.ctx, &pb.ListSlowRequestsRequest{RequestId: id})
	if assert.NoError(t, err) {
		assert.Equal(t, "caf\uFFFD", list.SlowRequests[0].Tenant)
	}
	tokens, err := admin.api.ListTokens(admin.ctx, &pb.ListTokensRequest{})
	require.NoError(t, err)
	require.Equal(t, "caf\uFFFD", tokens.Tokens[1].Description)
}
