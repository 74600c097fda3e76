package clients

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

// delayAttempt breaks the connection of p's next request. The result delivers that request.
func delayAttempt(t *testing.T, p *proxy) (deliver func()) {
	delayedRequests := make(chan *http.Request, 1)
	p.setFaults(func(e *exchange) {
		body, _ := io.ReadAll(e.request.Body)
		delayed := e.request.Clone(t.Context())
		delayed.Body = io.NopCloser(bytes.NewReader(body))
		delayedRequests <- delayed
		panic(http.ErrAbortHandler)
	})
	return func() { (&exchange{request: <-delayedRequests, proxy: p}).forwardRequest(func(*http.Response) {}) }
}

func (f *fixture) checkLateCreation(t *testing.T) {
	p, store, tenant := f.startProxiedTenant(t)
	deliver := delayAttempt(t, p)
	created := store.openObject("create_tenant", tenant.Name+"2")
	p.setFaults(dropResponse)
	store.requireWrite("delete_tenant", created.Name, created.ID)
	deliver()
	_, err := f.admin.Tenant(newContext(t), created.Name)
	require.ErrorIs(t, err, client.ErrTenantNotFound, "the delayed attempt created the tenant again")
}

func (f *fixture) checkCreationAfterAFailedAttempt(t *testing.T) {
	p, store, tenant := f.startProxiedTenant(t)
	// A second client's request for the name follows the first attempt, whose outcome is unknown.
	other := f.connect(t, f.listURLs(), nil)
	deleted := other.openObject("create_tenant", tenant.Name+"2")
	other.requireWrite("delete_tenant", deleted.Name, deleted.ID)
	p.setFaults(makeRefusal("outcome_unknown"))
	require.NotEqual(t, deleted.ID, store.openObject("create_tenant", deleted.Name).ID)
}

// The proxy answers the second attempt as a node does after cleanup has passed the first, and the cluster's time has jumped by an hour.
func TestRepeatStaysBelowAnAppliedAttemptAfterTheTimeHasJumped(t *testing.T) {
	t.Parallel()
	for _, tested := range []*language{python, nodeJS} {
		f := startFixture(t, tested)
		p, store, tenant := f.startProxiedTenant(t)
		appliedAt := tenant.requireWrite("put", "a", []byte("1")) + 1
		p.setFaults(makeRefusal("outcome_unknown"), func(e *exchange) {
			e.Header().Set("Driftproof-Timestamp", appliedAt.Add(time.Hour).String())
			makeResponse(http.StatusPreconditionFailed, `{"code": "stale_attempt", "message": "injected"}`)(e)
		}, makeRefusal("disk_full"))
		require.Equal(t, "outcome_unknown", store.driver.runCalls(tenant.makeCall("put", "a", []byte("2")))[0].Error.Code)
		exchanges := p.listExchanges()
		firstAttempt, err := strconv.ParseUint(exchanges[len(exchanges)-1].request.Header.Get("Driftproof-First-Attempt"), 10, 64)
		require.NoError(t, err)
		require.LessOrEqual(t, client.Timestamp(firstAttempt), appliedAt, "the repeat would apply the write again")
	}
}

// An earlier response has reported one write as unknown, so no later refusal of the batch may replace its first attempt.
func (f *fixture) checkBatchKeepsItsFirstAttempt(t *testing.T) {
	p, _, tenant := f.startProxiedTenant(t)
	refusal := `{"code": "stale_attempt", "message": "injected"}`
	for _, refuse := range []fault{makeResponse(http.StatusOK, `{"results": [`+refusal+`]}`), makeResponse(http.StatusPreconditionFailed, refusal)} {
		p.setFaults(makeResponse(http.StatusOK, `{"results": [{"code": "outcome_unknown", "message": "injected"}]}`), refuse)
		results := decodeValue[[]writeResult](tenant.tryCall("write_batch", []fields{{"key": "a", "value": []byte("1")}}))
		require.Equal(t, "outcome_unknown", results[0].Code)
		require.Len(t, p.listExchanges(), 2)
	}
}

// The watermark is still 0, so only the rule for a first attempt of 0 refuses the attempt whose response is lost.
func (f *fixture) checkFirstWriteAfterALostResponse(t *testing.T) {
	p, _, tenant := f.startProxiedTenant(t)
	for _, method := range []string{"write_batch", "transact"} {
		idle := f.connect(t, p.urls, nil).openObject("open_tenant", tenant.Name, fields{"tenant_id": tenant.ID})
		p.setFaults(dropResponse)
		require.Nil(t, idle.driver.runCalls(idle.makeCall(method, []fields{{"key": method, "value": []byte("1")}}))[0].Error)
		require.Len(t, p.listExchanges(), 3, "expected the lost refusal, its repeat, and an attempt with the refusal's timestamp")
	}
	require.Equal(t, []string{"transact=1", "write_batch=1"}, tenant.scanItems(nil))
}

func checkAttemptsBeyondTheRetention(t *testing.T, tested *language) {
	t.Parallel()
	f := startFixture(t, tested, "--retention", "5s", "--gc-interval", "200ms")
	p := f.startProxy(t)
	tenant, reference := f.createTenant(t, f.connect(t, p.urls, nil))
	waitForCleanup := func(passed client.Timestamp) {
		require.NoError(t, localcluster.PollUntilNil(newContext(t), func(ctx context.Context) error {
			if watermark, err := reference.Watermark(ctx); err != nil || watermark.Watermark <= passed {
				return fmt.Errorf("the watermark is %v; error: %w", watermark, err)
			}
			return nil
		}))
	}
	items := []fields{{"key": "a/1", "value": []byte("packed")}}
	var deliveries []func()
	for _, write := range []call{tenant.makeCall("put", "a/1", []byte("packed")), tenant.makeCall("write_batch", items), tenant.makeCall("transact", items)} {
		deliveries = append(deliveries, delayAttempt(t, p))
		require.Nil(t, tenant.driver.runCalls(write)[0].Error, write.Method)
	}
	waitForCleanup(tenant.requireWrite("put", "a/1", []byte("delivered")))
	for _, deliver := range deliveries {
		deliver()
	}
	// The session has been idle for longer than the retention, and so has one that has seen no timestamp.
	tenant.requireWrite("put", "a/2", []byte("1"))
	idle := f.connect(t, p.urls, nil).openObject("open_tenant", tenant.Name, fields{"tenant_id": tenant.ID})
	require.Empty(t, decodeValue[[]writeResult](idle.tryCall("write_batch", []fields{{"key": "a/3", "value": []byte("1")}}))[0].Code)
	require.Equal(t, []string{"a/1=delivered", "a/2=1", "a/3=1"}, tenant.scanItems(nil))
}

func TestPythonAttemptBeyondTheRetentionIsNotApplied(t *testing.T) {
	checkAttemptsBeyondTheRetention(t, python)
}

func TestNodeJSAttemptBeyondTheRetentionIsNotApplied(t *testing.T) {
	checkAttemptsBeyondTheRetention(t, nodeJS)
}
