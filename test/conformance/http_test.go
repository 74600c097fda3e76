package conformance

import (
	"encoding/base64"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
	"github.com/driftproof/driftproof/test/harness"
)

func encodeBase64(text string) string { return base64.StdEncoding.EncodeToString([]byte(text)) }

func TestHTTP(t *testing.T) {
	api := &httpClient{cluster: clustertest.Start(t, localcluster.Config{})}
	for _, test := range []struct {
		name string
		run  func(*testing.T, *httpClient)
	}{
		{"tenants", testHTTPTenants},
		{"tenant re-creation", testHTTPTenantRecreation},
		{"repeat after a re-creation", testHTTPRepeatAfterRecreation},
		{"deleted tenant at a timestamp", testHTTPDeletedTenantAtTimestamp},
		{"versions", testHTTPVersions},
		{"conditions and idempotency", testHTTPConditions},
		{"explicit zero and reused idempotency key", testHTTPExplicitZeroAndReusedIdempotencyKey},
		{"keys", testHTTPKeys},
		{"values", testHTTPValues},
		{"scan", testHTTPScan},
		{"batches", testHTTPBatches},
		{"snapshots", testHTTPSnapshots},
		{"cluster", testHTTPCluster},
		{"bad input", testHTTPBadInput},
		{"oversized body", testHTTPOversizedBody},
	} {
		t.Run(test.name, func(t *testing.T) { test.run(t, api) })
	}
}

func testHTTPTenants(t *testing.T, api *httpClient) {
	require.Empty(t, api.send(t, "GET", "/v1/tenants", "").requireJSON(t, 200).getList(t, "tenants"))
	var created []object
	for _, name := range []string{".", "..", "A-z_0.9", strings.Repeat("n", 128)} {
		body := fmt.Sprintf(`{"name":%q}`, name)
		tenant := api.send(t, "POST", "/v1/tenants", body).requireJSON(t, 201)
		require.Equal(t, name, tenant["name"])
		require.Equal(t, tenant, api.send(t, "GET", "/v1/tenants/"+name, "").requireJSON(t, 200))
		require.Equal(t, tenant, api.send(t, "GET", "/v1/tenants/"+escapeAll(name), "").requireJSON(t, 200))
		api.send(t, "POST", "/v1/tenants", body).requireError(t, 409, "tenant_exists", name)
		require.Greater(t, api.send(t, "PUT", "/v1/tenants/"+name+"/keys/k", name).requireWrite(t), parseDecimal(t, tenant["created_at"]))
		api.send(t, "GET", "/v1/tenants/"+name+"/keys/k", "").requireValue(t, name)
		created = append(created, tenant)
	}
	require.Equal(t, created, api.send(t, "GET", "/v1/tenants", "").requireJSON(t, 200).getList(t, "tenants"))
}

func testHTTPTenantRecreation(t *testing.T, api *httpClient) {
	path, oldID := api.createTenant(t, "recreated")
	var written uint64
	for range api.cluster.Nodes { // Fills every node's name cache.
		written = api.send(t, "PUT", path+"/keys/k?tenant_id="+oldID, "old").requireWrite(t)
	}
	require.Greater(t, parseDecimal(t, api.send(t, "DELETE", path+"?id="+oldID, "").requireJSON(t, 200)["deleted_at"]), written)
	api.send(t, "GET", path, "").requireError(t, 404, "tenant_not_found", "recreated")
	api.send(t, "PUT", path+"/keys/k", "lost").requireError(t, 404, "tenant_not_found", "")

	_, newID := api.createTenant(t, "recreated")
	require.NotEqual(t, oldID, newID)
	for range api.cluster.Nodes {
		api.send(t, "GET", path+"/keys/k", "").requireError(t, 404, "key_not_found", "")
	}
	api.send(t, "PUT", path+"/keys/k", "new").requireWrite(t)
	api.send(t, "DELETE", path+"?id="+oldID, "").requireError(t, 404, "tenant_not_found", oldID)
	for _, request := range [][3]string{
		{"GET", ""}, {"PUT", "/keys/k", "stale"}, {"DELETE", "/keys/k"}, {"GET", "/keys/k"}, {"GET", "/keys"}, {"GET", "/history/k"},
		{"POST", "/snapshots", `{"ttl":"1m"}`}, {"GET", "/snapshots"}, {"GET", "/watermark"}, {"GET", "/locate/k"},
		{"POST", "/multi-get", `{"keys":["aw=="]}`},
	} {
		api.send(t, request[0], path+request[1]+"?tenant_id="+oldID, request[2]).requireError(t, 404, "tenant_not_found", "")
	}
	api.send(t, "GET", path+"/keys/k?tenant_id="+newID, "").requireValue(t, "new")
	api.send(t, "GET", path+"/keys/k?at="+formatDecimal(written), "").requireValue(t, "old")
	require.Len(t, api.readPages(t, path+"/history/k?limit=10"), 1)
}

func testHTTPVersions(t *testing.T, api *httpClient) {
	path, _ := api.createTenant(t, "versions")
	key := path + "/keys/k"
	require.Empty(t, api.readPages(t, path+"/history/k?limit=1"))
	absent := api.send(t, "GET", key, "")
	absent.requireError(t, 404, "key_not_found", "")
	first := api.send(t, "PUT", key, "one").requireWrite(t)
	require.Greater(t, first, absent.getTimestamp(t))
	deleted := api.send(t, "DELETE", key, "").requireWrite(t)
	after := uint64(hlc.Timestamp(deleted).Add(100 * time.Millisecond))
	second := api.send(t, "PUT", key+"?timeout=10s", "", "Driftproof-After", formatDecimal(after)).requireWrite(t)
	require.Greater(t, second, after)
	api.send(t, "DELETE", path+"/keys/absent", "").requireWrite(t)

	for _, query := range []string{"", "?allow_follower=", "?consistency=lease", "?consistency=quorum"} {
		response := api.send(t, "GET", key+query, "", "Driftproof-After", formatDecimal(second))
		response.requireValue(t, "")
		require.Equal(t, fmt.Sprintf(`"%d"`, second), response.header.Get("ETag"))
		require.Greater(t, response.getTimestamp(t), second)
	}
	for _, at := range []uint64{first, deleted - 1} {
		response := api.send(t, "GET", key+"?at="+formatDecimal(at), "")
		response.requireValue(t, "one")
		require.Equal(t, at, response.getTimestamp(t))
		require.Equal(t, fmt.Sprintf(`"%d"`, first), response.header.Get("ETag"))
	}
	for _, at := range []uint64{first - 1, deleted} {
		response := api.send(t, "GET", key+"?at="+formatDecimal(at), "", "Driftproof-After", formatDecimal(second))
		response.requireError(t, 404, "key_not_found", "")
		require.Equal(t, at, response.getTimestamp(t))
	}
	later := hlc.Timestamp(second).Time().Add(time.Millisecond)
	response := api.send(t, "GET", key+"?at="+escapeAll(later.In(time.FixedZone("", 7200)).Format(time.RFC3339Nano)), "")
	response.requireValue(t, "")
	require.Equal(t, uint64(hlc.FromTime(later)), response.getTimestamp(t))

	require.Equal(t, []object{
		{"timestamp": formatDecimal(second), "value": "", "deleted": false},
		{"timestamp": formatDecimal(deleted), "value": "", "deleted": true},
		{"timestamp": formatDecimal(first), "value": encodeBase64("one"), "deleted": false},
	}, api.readPages(t, path+"/history/k?limit=1"))
}

func testHTTPConditions(t *testing.T, api *httpClient) {
	path, _ := api.createTenant(t, "conditions")
	key := path + "/keys/k"
	api.send(t, "PUT", key, "x", "If-Match", `"5"`).requireError(t, 412, "condition_failed", "")
	first := api.send(t, "PUT", key, "one", "If-None-Match", "*", "Idempotency-Key", "a").requireWrite(t)
	etag := api.send(t, "GET", key, "").header.Get("ETag")
	for _, method := range []string{"PUT", "DELETE"} {
		api.send(t, method, key, "", "If-None-Match", "*").requireError(t, 412, "condition_failed", "")
		api.send(t, method, key, "", "If-Match", `"0"`).requireError(t, 412, "condition_failed", "")
	}
	second := api.send(t, "PUT", key, "two", "If-Match", etag).requireWrite(t)
	api.send(t, "PUT", key, "x", "If-Match", etag).requireError(t, 412, "condition_failed", "")
	require.Equal(t, first, api.send(t, "PUT", key, "one", "If-None-Match", "*", "Idempotency-Key", "a").requireWrite(t))
	require.Greater(t, api.send(t, "PUT", key+"2", "other key", "Idempotency-Key", "a").requireWrite(t), first)
	api.send(t, "GET", key, "").requireValue(t, "two")

	api.send(t, "PUT", key, "x", "If-None-Match", "*", "Idempotency-Key", "b").requireError(t, 412, "condition_failed", "")
	api.send(t, "DELETE", key, "", "If-Match", fmt.Sprintf(`"%d"`, second)).requireWrite(t)
	api.send(t, "PUT", key, "x", "If-None-Match", "*", "Idempotency-Key", "b").requireError(t, 412, "condition_failed", "")
	require.Len(t, api.readPages(t, path+"/history/k?limit=10"), 3)
}

func testHTTPExplicitZeroAndReusedIdempotencyKey(t *testing.T, api *httpClient) {
	path, _ := api.createTenant(t, "zero")
	key := path + "/keys/k"
	written := api.send(t, "PUT", key, "value", "Idempotency-Key", "reused").requireWrite(t)
	for _, reuse := range [][2]string{{"DELETE", ""}, {"PUT", ""}, {"PUT", "other"}} {
		api.send(t, reuse[0], key, reuse[1], "Idempotency-Key", "reused").requireError(t, 400, "invalid_argument", "idempotency key")
	}
	results := api.send(t, "POST", path+"/write-batch", `{"writes": [
		{"key": "Yg==", "delete": true, "idempotency_key": "i"}, {"key": "Yg==", "value": "", "idempotency_key": "i"}]}`).requireJSON(t, 200).getList(t, "results")
	require.Contains(t, results[0], "timestamp")
	require.Contains(t, results[1]["message"], "idempotency key")
	require.Equal(t, written, api.send(t, "PUT", key, "value", "Idempotency-Key", "reused").requireWrite(t))
	api.send(t, "GET", key, "").requireValue(t, "value")

	api.send(t, "PUT", key, "other", "If-Match", `"0"`).requireError(t, 412, "condition_failed", "expected version 0,")
	require.Regexp(t, `timestamp 0\b`, string(api.send(t, "GET", key+"?at=0", "").body))
	require.Regexp(t, `timestamp 0\b`, string(api.send(t, "POST", "/v1/tenants/absent/snapshots", `{"ttl":"1m","at":"0"}`).body))
}

func testHTTPKeys(t *testing.T, api *httpClient) {
	path, _ := api.createTenant(t, "keys")
	// Each key with one way to write it in a path.
	encodings := map[string]string{
		"a/b": "a/b", "a//b": "a//b", "/": "/", "a/": "a/", ".": ".", "..": "..", "../../x": "../../x", "a/./b": "a/./b",
		"%2F": "%252F", "a+b c": "a+b%20c", "?#;&=": "%3F%23;&=", `c/"|`: `c%2F"|`, "é": "é", "\x00": "%00", "\xff\xfe": "%ff%FE",
		"\r\n": "%0D%0A", "keys/history": "keys/history", strings.Repeat("\xff", maxKeyBytes): strings.Repeat("%FF", maxKeyBytes),
	}
	var expected []object
	for _, key := range slices.Sorted(maps.Keys(encodings)) {
		timestamp := api.send(t, "PUT", path+"/keys/"+encodings[key], key).requireWrite(t)
		api.send(t, "GET", path+"/keys/"+escapeAll(key), "").requireValue(t, key)
		require.Len(t, api.readPages(t, path+"/history/"+encodings[key]+"?limit=5"), 1)
		api.send(t, "GET", path+"/locate/"+encodings[key], "").requireJSON(t, 200)
		item := object{"key": encodeBase64(key), "value": encodeBase64(key), "timestamp": formatDecimal(timestamp), "encoding": "base64"}
		require.Equal(t, []object{item}, api.readPages(t, path+"/keys?start="+escapeAll(key)+"&end="+escapeAll(key+"\x00")))
		expected = append(expected, item)
	}
	require.Equal(t, expected, api.readPages(t, path+"/keys?limit=1"))
	require.Equal(t, expected[len(expected)-2:], api.readPages(t, path+"/keys?prefix=%FF"))
}

func testHTTPValues(t *testing.T, api *httpClient) {
	path, _ := api.createTenant(t, "values")
	for _, value := range []string{"", "<script>alert(1)</script>", "a=b&c=%20", "\x00\xff", strings.Repeat("0123456789abcdef", maxValueBytes/16)} {
		api.send(t, "PUT", path+"/keys/sized", value).requireWrite(t)
		api.sendStream(t, "PUT", path+"/keys/chunked", io.MultiReader(strings.NewReader(value))).requireWrite(t)
		for _, key := range []string{"sized", "chunked"} {
			response := api.send(t, "GET", path+"/keys/"+key, "")
			response.requireValue(t, value)
			require.Equal(t, "application/octet-stream", response.header.Get("Content-Type"))
			require.Equal(t, "nosniff", response.header.Get("X-Content-Type-Options"))
		}
		head := api.send(t, "HEAD", path+"/keys/sized", "")
		head.requireValue(t, "")
		require.Equal(t, fmt.Sprint(len(value)), head.header.Get("Content-Length"))
	}
	items := api.readPages(t, path+"/keys?limit=10")
	require.Len(t, items, 2)
	require.Equal(t, base64.StdEncoding.EncodedLen(maxValueBytes), len(items[1]["value"].(string)))
}

func testHTTPScan(t *testing.T, api *httpClient) {
	path, _ := api.createTenant(t, "scan")
	require.Empty(t, api.readPages(t, path+"/keys?prefix=&start=&end=&limit=&timeout=&allow_follower="))
	for _, key := range []string{"a", "b1", "b2", "b3", "c"} {
		api.send(t, "PUT", path+"/keys/"+key, "").requireWrite(t)
	}
	listKeys := func(query string) string {
		var keys []string
		for _, item := range api.readPages(t, path+"/keys?"+query) {
			key, err := base64.StdEncoding.DecodeString(item["key"].(string))
			require.NoError(t, err)
			require.Equal(t, "", item["value"])
			keys = append(keys, string(key))
		}
		return strings.Join(keys, " ")
	}
	for query, expected := range map[string]string{
		"limit=2": "a b1 b2 b3 c", "limit=99999999999": "a b1 b2 b3 c", "prefix=b&limit=2": "b1 b2 b3", "start=b2": "b2 b3 c",
		"end=b2": "a b1", "prefix=b&start=b2&end=b3": "b2", "start=b2&end=b2": "", "start=c&end=a": "", "prefix=x": "",
		"reverse=true&limit=2": "c b3 b2 b1 a", "reverse=true&prefix=b&limit=1": "b3 b2 b1", "reverse=true&start=b1&end=b3": "b2 b1", "reverse=true&start=c&end=a": "",
	} {
		require.Equal(t, expected, listKeys(query), query)
	}

	first := api.send(t, "GET", path+"/keys?limit=4", "").requireJSON(t, 200)
	require.Len(t, first.getList(t, "items"), 4)
	api.send(t, "DELETE", path+"/keys/c", "").requireWrite(t)
	token := first["next_page_token"].(string)
	second := api.send(t, "GET", path+"/keys?limit=4&page_token="+token, "").requireJSON(t, 200)
	require.Equal(t, encodeBase64("c"), second.getList(t, "items")[0]["key"])
	require.Equal(t, "a b1 b2 b3 c", listKeys("at="+first["timestamp"].(string)))
	require.Equal(t, "a b1 b2 b3", listKeys("consistency=quorum"))
	api.send(t, "GET", path+"/keys?reverse=true&page_token="+token, "").requireError(t, 400, "invalid_argument", "page_token")
	api.send(t, "GET", path+"/keys?reverse=1", "").requireError(t, 400, "invalid_argument", "reverse")
	api.send(t, "GET", path+"/keys?keys_only", "").requireError(t, 400, "invalid_argument", "keys_only")
	api.send(t, "GET", path+"/keys?prefix=a&page_token="+token, "").requireError(t, 400, "invalid_argument", "page_token")
	api.send(t, "GET", path+"/history/a?page_token="+token, "").requireError(t, 400, "invalid_argument", "page_token")
}

func testHTTPBatches(t *testing.T, api *httpClient) {
	path, _ := api.createTenant(t, "batches")
	response := api.send(t, "POST", path+"/write-batch", `{"writes": [
		{"key": "YQ==", "value": "MQ==", "if_absent": true}, {"key": "YQ==", "value": "Mg==", "if_match": "7"},
		{"key": "Yg==", "value": "", "idempotency_key": "i"}, {"key": "Yw==", "delete": true}, {"key": ""}]}`)
	results := response.requireJSON(t, 200).getList(t, "results")
	require.Len(t, results, 5)
	for index, code := range []any{nil, "condition_failed", nil, nil, "invalid_argument"} {
		require.Equal(t, code, results[index]["code"])
		if code == nil {
			require.LessOrEqual(t, parseDecimal(t, results[index]["timestamp"]), response.getTimestamp(t))
		} else {
			require.NotContains(t, results[index], "timestamp")
		}
	}
	read := api.send(t, "POST", path+"/multi-get", `{"keys": ["Yw==", "YQ==", "Yg=="]}`)
	require.GreaterOrEqual(t, read.getTimestamp(t), response.getTimestamp(t))
	require.Equal(t, []object{
		{"key": "Yw==", "found": false, "value": "", "timestamp": "0"},
		{"key": "YQ==", "found": true, "value": "MQ==", "timestamp": results[0]["timestamp"]},
		{"key": "Yg==", "found": true, "value": "", "timestamp": results[2]["timestamp"]},
	}, read.requireJSON(t, 200).getList(t, "results"))
}

func testHTTPSnapshots(t *testing.T, api *httpClient) {
	path, _ := api.createTenant(t, "snapshots")
	for _, scope := range []string{path, "/v1"} {
		written := api.send(t, "PUT", path+"/keys/k", "v").requireWrite(t)
		fresh := api.send(t, "POST", scope+"/snapshots", `{"ttl": "1h"}`).requireJSON(t, 201)
		timestamp := parseDecimal(t, fresh["timestamp"])
		require.GreaterOrEqual(t, timestamp, written)
		require.InDelta(t, time.Hour, hlc.Timestamp(parseDecimal(t, fresh["expires_at"])).Sub(hlc.Timestamp(timestamp)), float64(time.Minute))
		exact := api.send(t, "POST", scope+"/snapshots", fmt.Sprintf(`{"ttl": "1m", "at": "%d"}`, written)).requireJSON(t, 201)
		require.Equal(t, written, parseDecimal(t, exact["timestamp"]))
		require.ElementsMatch(t, []object{fresh, exact}, api.send(t, "GET", scope+"/snapshots", "").requireJSON(t, 200).getList(t, "snapshots"))
		for _, snapshot := range []object{fresh, exact} {
			snapshotPath := scope + "/snapshots/" + formatDecimal(parseDecimal(t, snapshot["id"]))
			require.Equal(t, object{}, api.send(t, "DELETE", snapshotPath, "").requireJSON(t, 200))
			api.send(t, "DELETE", snapshotPath, "").requireError(t, 404, "snapshot_not_found", "")
		}
		require.Empty(t, api.send(t, "GET", scope+"/snapshots", "").requireJSON(t, 200).getList(t, "snapshots"))
	}
}

func testHTTPCluster(t *testing.T, api *httpClient) {
	path, _ := api.createTenant(t, "cluster")
	location := api.send(t, "GET", path+"/locate/k", "").requireJSON(t, 200)
	require.Positive(t, parseDecimal(t, location["shard_id"]))
	require.ElementsMatch(t, api.cluster.Endpoints(), location["replicas"])
	require.Contains(t, location["replicas"], location["leader"])

	// The counts include the shards that balancing is handing over, and the health does not.
	status := api.send(t, "GET", "/v1/status", "").requireJSON(t, 200)
	require.NotEqual(t, "unavailable", status["health"], status["health_summary"])
	harness.WaitUntil(t, "no shard is changing its leader", func() bool {
		status = api.send(t, "GET", "/v1/status", "").requireJSON(t, 200)
		return status["unavailable_shard_count"] == 0.0
	})
	require.Subset(t, status, object{"shard_count": 4.0, "unavailable_shard_count": 0.0, "under_replicated_shard_count": 0.0})
	require.Len(t, status.getList(t, "nodes"), 3)
	for _, node := range status.getList(t, "nodes") {
		require.Positive(t, parseDecimal(t, node["id"]))
		require.Equal(t, api.cluster.FindNode(node["address"].(string)).Zone, node["zone"])
		require.Equal(t, true, node["live"])
		require.Equal(t, "active", node["mode"])
		require.IsType(t, 0.0, node["clock_offset_ms"])
	}

	for _, endpoint := range []string{"/healthz", "/readyz", "/", "/debug/pprof/", "/debug/pprof/goroutine?debug=1"} {
		require.Equal(t, 200, api.send(t, "GET", endpoint, "").status, endpoint)
	}
	metrics := string(api.send(t, "GET", "/metrics", "").body)
	for _, name := range []string{
		"driftproof_raft_entries_proposed_total", "driftproof_raft_elections_total", "driftproof_gc_versions_removed_total",
		"process_cpu_seconds_total", "process_resident_memory_bytes",
	} {
		require.Contains(t, metrics, "\n"+name+" ")
	}
	api.send(t, "PUT", "/debug/faults", `{"clock_offset_ms": 0, "disk_stall_ms": 0, "peer_delay_ms": 0, "blocked_peers": []}`).requireJSON(t, 200)
}

func TestHTTPWatermark(t *testing.T) {
	api := &httpClient{cluster: clustertest.Start(t, localcluster.Config{Retention: 2 * time.Second, GCInterval: 200 * time.Millisecond})}
	held, _ := api.createTenant(t, "held")
	path, _ := api.createTenant(t, "swept")
	old := api.send(t, "PUT", path+"/keys/k", "old").requireWrite(t)
	api.send(t, "PUT", held+"/keys/k", "old").requireWrite(t)
	snapshot := api.send(t, "POST", held+"/snapshots", `{"ttl": "1h"}`).requireJSON(t, 201)
	api.send(t, "PUT", held+"/keys/k", "new").requireWrite(t)
	latest := api.send(t, "PUT", path+"/keys/k", "new").requireWrite(t)
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		bounds := api.send(t, "GET", path+"/watermark", "").requireJSON(t, 200)
		watermark := parseDecimal(t, bounds["watermark"])
		require.GreaterOrEqual(t, parseDecimal(t, bounds["safe_point"]), watermark)
		if watermark > latest {
			break
		}
		require.True(t, time.Now().Before(deadline), "watermark %d has not passed %d", watermark, latest)
	}
	for _, at := range []string{formatDecimal(old), "0", "2001-01-01T00:00:00Z"} {
		api.send(t, "GET", path+"/keys/k?at="+at, "").requireError(t, 410, "below_watermark", "")
		api.send(t, "GET", path+"/keys?at="+at, "").requireError(t, 410, "below_watermark", "")
		api.send(t, "POST", path+"/snapshots", fmt.Sprintf(`{"ttl": "1m", "at": %q}`, at)).requireError(t, 410, "below_watermark", "")
	}
	api.send(t, "GET", path+"/keys/k", "").requireValue(t, "new")
	api.send(t, "GET", held+"/keys/k?at="+snapshot["timestamp"].(string), "").requireValue(t, "old")
}
