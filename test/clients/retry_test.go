package clients

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
)

func (f *fixture) startProxiedTenant(t *testing.T) (p *proxy, store, tenant remote) {
	p = f.startProxy(t)
	store = f.connect(t, p.urls, nil)
	tenant, _ = f.createTenant(t, store)
	p.setFaults()
	return p, store, tenant
}

func (f *fixture) checkSession(t *testing.T) {
	p, store, tenant := f.startProxiedTenant(t)
	getSessionTimestamp := func() client.Timestamp { return store.requireWrite("get_session_timestamp") }
	requireSent := func(expected client.Timestamp) {
		p.setFaults()
		tenant.requireWrite("put", "a", []byte("1"))
		require.Equal(t, expected.String(), p.listExchanges()[0].request.Header.Get("Driftproof-After"))
	}
	writtenAt := tenant.requireWrite("put", "a", []byte("1"))
	tenant.getItem("a", fields{"at": writtenAt - 1})
	requireSent(writtenAt)

	other := f.connect(t, f.listURLs(), nil).openObject("open_tenant", tenant.Name)
	deletedAt := other.requireWrite("delete", "b")
	require.Nil(t, tenant.getItem("b"))
	require.GreaterOrEqual(t, getSessionTimestamp(), deletedAt)
	writtenAt = other.requireWrite("put", "b", []byte("1"))
	tenant.tryCall("put", "b", []byte("2"), fields{"if_absent": true}).requireError("condition_failed")
	require.GreaterOrEqual(t, getSessionTimestamp(), writtenAt)

	// No double is equal to an odd timestamp.
	observed := (getSessionTimestamp() + 1) | 1
	store.requireCall("observe_timestamp", observed)
	store.requireCall("observe_timestamp", observed-1)
	requireSent(observed)
	store.tryCall("observe_timestamp", int64(-1)).requireError("TypeError")
}

// checkKeysForProxies uses the keys whose paths nginx refuses.
func (f *fixture) checkKeysForProxies(t *testing.T) {
	p, _, tenant := f.startProxiedTenant(t)
	for _, key := range []string{"a/\x00", "../../../../../a"} {
		tenant.requireWrite("put", key, []byte("1"))
		require.Equal(t, []byte("1"), tenant.getItem(key).Value)
		versions, _ := tenant.readPages("scan_history", key)
		require.Len(t, versions, 1)
	}
	for _, sent := range p.listExchanges() {
		require.NotRegexp(t, `\x00|\.\./`, sent.request.URL.Path)
	}
}

func (f *fixture) checkConnections(t *testing.T) {
	p, _, tenant := f.startProxiedTenant(t)
	tenant.requireWrite("put", "a", []byte("1"))
	tenant.getItem("absent")
	tenant.tryCall("put", "a", []byte("1"), fields{"if_absent": true}).requireError("condition_failed")
	tenant.scanItems(nil)
	require.Equal(t, 1, p.getConnectionCount())

	if f.language == python {
		forked := tenant.driver.runCommand(fields{"calls": []call{tenant.makeCall("get", "a")}, "isForked": true}, nil)
		require.Equal(t, []byte("1"), decodeValue[item](forked[0]).Value)
		require.Equal(t, 2, p.getConnectionCount(), "a forked process has its own connection")
		tenant.getItem("a")
		require.Equal(t, 2, p.getConnectionCount())
		return
	}
	tenant.requireCall("run_transaction", callback(func(transaction remote) any {
		p.setFaults()
		tenant.driver.runCalls(transaction.makeCall("get", "a"), transaction.makeCall("get", "x"), transaction.makeCall("scan"))
		for _, later := range p.listExchanges()[1:] {
			require.True(t, later.request.URL.Query().Has("at"), "concurrent reads share one timestamp")
		}
		return nil
	}))
	for _, result := range tenant.driver.runCalls(slices.Repeat([]call{tenant.makeCall("get", "a")}, 200)...) {
		require.Equal(t, []byte("1"), decodeValue[item](result).Value)
	}
	require.LessOrEqual(t, p.getConnectionCount(), 128, "concurrent calls share about 64 connections")
}

func (f *fixture) checkLostResponses(t *testing.T) {
	p, _, tenant := f.startProxiedTenant(t)
	faults := []fault{dropResponse, makeResponse(http.StatusBadGateway, "Bad Gateway"), truncateResponse, makeRefusal("outcome_unknown"), makeRefusal("overloaded")}
	value, items := []byte("value"), []fields{{"key": "a/1", "value": []byte("value")}}
	for index, write := range []call{
		tenant.makeCall("put", "a/1", value, fields{"if_absent": true}), tenant.makeCall("delete", "a/1"),
		tenant.makeCall("write_batch", items), tenant.makeCall("write_atomic", items), tenant.makeCall("transact", items),
		tenant.makeCall("run_transaction", callback(func(transaction remote) any {
			p.setFaults()
			transaction.getItem("a/1")
			transaction.requireCall("put", "a/1", value)
			transaction.requireCall("put", "x", value)
			p.setFaults(faults...)
			return nil
		})),
	} {
		p.setFaults(faults...)
		require.Nil(t, tenant.driver.runCalls(write)[0].Error, write.Method)
		require.Greater(t, len(p.listExchanges()), len(faults), write.Method)
		versions, _ := tenant.readPages("scan_history", "a/1")
		require.Len(t, versions, index+1, write.Method)
	}
	p.setFaults(faults...)
	require.Equal(t, value, tenant.getItem("a/1").Value)
	p.setFaults(slices.Repeat([]fault{refuseUpload}, 8)...)
	tenant.requireWrite("put", "large", make([]byte, maxValueBytes))
}

func (f *fixture) checkUnknownOutcomes(t *testing.T) {
	p, store, tenant := f.startProxiedTenant(t)
	p.setFaults(makeRefusal("unavailable"), makeRefusal("disk_full"))
	tenant.tryCall("put", "a", []byte("1")).requireError("disk_full")
	p.setFaults(dropResponse, makeRefusal("disk_full"))
	tenant.tryCall("put", "a", []byte("1")).requireError("outcome_unknown")
	p.setFaults(dropResponse)
	tenant.tryCall("put", "a", []byte("2"), fields{"if_absent": true}).requireError("condition_failed")
	p.setFaults(dropResponse)
	created := store.openObject("create_tenant", tenant.Name+"2")
	require.Equal(t, created.ID, store.openObject("open_tenant", created.Name).ID, "the repeat returns the first result")

	p.setFaults(dropResponse)
	tenant.tryCall("create_snapshot", time.Hour).requireError("outcome_unknown")
	require.Len(t, p.listExchanges(), 1, "a repeat would create a second snapshot")

	p.setFaults(slices.Repeat([]fault{withholdResponse}, 100)...)
	shortTimeoutTenant := f.connect(t, p.urls, fields{"timeout": 100 * time.Millisecond}).openObject("open_tenant", tenant.Name, fields{"tenant_id": tenant.ID})
	shortTimeoutTenant.tryCall("get", "a").requireError("unavailable")
}

func (f *fixture) checkPartialBatch(t *testing.T) {
	p, _, tenant := f.startProxiedTenant(t)
	makeResults := func(codes ...string) fault {
		var results []fields
		for _, code := range codes {
			results = append(results, fields{"code": code, "message": "injected"})
		}
		body, err := json.Marshal(fields{"timestamp": "0", "results": results})
		require.NoError(t, err)
		return makeResponse(http.StatusOK, string(body))
	}
	writes := []fields{{"key": "a", "value": []byte("1")}, {"key": "b", "value": []byte("2")}, {"key": "c", "value": []byte("3")}, {"key": "d", "value": []byte("4")}}
	p.setFaults(makeResults("disk_full", "outcome_unknown", "overloaded", "unavailable"), makeResults("disk_full", "disk_full", "unavailable"))
	results := decodeValue[[]writeResult](tenant.tryCall("write_batch", writes))
	require.Equal(t, []writeResult{{Code: "disk_full"}, {Code: "outcome_unknown"}, {Code: "disk_full"}, {Timestamp: tenant.getItem("d").Version}}, results)
	require.Equal(t, []string{"d=4"}, tenant.scanItems(nil))

	p.setFaults(makeRefusal("outcome_unknown"), makeResults("disk_full"))
	require.Equal(t, []writeResult{{Code: "outcome_unknown"}}, decodeValue[[]writeResult](tenant.tryCall("write_batch", writes[:1])))
	p.setFaults(makeResults("outcome_unknown", "unavailable"), makeRefusal("disk_full"))
	require.Equal(t, []writeResult{{Code: "outcome_unknown"}, {Code: "disk_full"}}, decodeValue[[]writeResult](tenant.tryCall("write_batch", writes[:2])))
}

// checkCountPages uses injected pages, because a real one has 160,000 keys.
func (f *fixture) checkCountPages(t *testing.T) {
	p, _, tenant := f.startProxiedTenant(t)
	const body = `{"timestamp": "7", "key_count": 1, "key_bytes": 2, "value_bytes": 3, "next_page_token": %q}`
	p.setFaults(makeResponse(http.StatusOK, fmt.Sprintf(body, "second")), makeResponse(http.StatusOK, fmt.Sprintf(body, "")))
	require.Equal(t, usage{"2", "4", "6"}, decodeValue[usage](tenant.tryCall("count_keys")))
	require.Equal(t, "second", p.listExchanges()[1].request.URL.Query().Get("page_token"))
}

// checkFailover requires a change of node after a refusal, because a stopping node keeps answering on an open connection.
func (f *fixture) checkFailover(t *testing.T) {
	p, _, tenant := f.startProxiedTenant(t)
	for _, failure := range []fault{makeRefusal("unavailable"), makeRefusal("clock_skew"), dropResponse} {
		p.setFaults(failure)
		tenant.requireWrite("put", "a", []byte("1"))
		tenant.getItem("a")
		exchanges := p.listExchanges()
		require.NotEqual(t, exchanges[0].serverIndex, exchanges[1].serverIndex)
		require.Equal(t, exchanges[1].serverIndex, exchanges[2].serverIndex)
	}
}

// breakStream relays the first resolved event and putCount puts, and then ending.
func breakStream(putCount int, ending string) fault {
	return func(e *exchange) {
		e.forwardRequest(func(response *http.Response) {
			e.copyHeaders(response)
			lines := bufio.NewScanner(response.Body)
			for sentCount := 0; sentCount <= putCount && lines.Scan(); {
				if sentCount == 0 || bytes.Contains(lines.Bytes(), []byte(`"type":"put"`)) {
					fmt.Fprintln(e, lines.Text())
					sentCount++
				}
			}
			fmt.Fprint(e, ending)
		})
	}
}

func (f *fixture) checkBrokenWatch(t *testing.T) {
	p, _, tenant := f.startProxiedTenant(t)
	const errorLine = `{"type": "error", "code": %q, "message": "injected"}` + "\n"
	p.setFaults(makeRefusal("unavailable"), breakStream(2, `{"type": "pu`), breakStream(1, ""), makeRefusal("overloaded"), breakStream(3, fmt.Sprintf(errorLine, "unavailable")))
	direct := f.connect(t, f.listURLs(), nil).openObject("open_tenant", tenant.Name)
	changes := tenant.openObject("watch", fields{"key": "a", "since": direct.requireWrite("delete", "a"), "progress_interval": 50 * time.Millisecond})
	changes.readEvent()
	var expectedTimestamps, timestamps []client.Timestamp
	for range 4 {
		expectedTimestamps = append(expectedTimestamps, direct.requireWrite("put", "a", []byte("1")))
	}
	events, _ := changes.readChangesUntil(expectedTimestamps[3])
	for _, change := range events {
		timestamps = append(timestamps, change.Timestamp)
	}
	require.Equal(t, expectedTimestamps, timestamps)
	changes.requireCall("close")

	p.setFaults(breakStream(0, fmt.Sprintf(errorLine, "below_watermark")))
	tenant.tryCall("watch").requireError("below_watermark")
}
