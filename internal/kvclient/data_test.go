package kvclient

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

func newTenant(t *testing.T) (*fakeCluster, *Tenant) {
	cluster := newFakeCluster()
	session := cluster.newSession()
	return cluster, session.PinTenant(createTenant(t, session, "acme"))
}

// scanKeys calls betweenPages, if not nil, after each page.
func scanKeys(t require.TestingT, scanPage func(ScanQuery) (Page, error), query ScanQuery, betweenPages func()) (keys []string) {
	for timestamp := hlc.Timestamp(0); ; {
		page, err := scanPage(query)
		require.NoError(t, err)
		if query.PageToken != "" {
			require.Equal(t, timestamp, page.Timestamp)
		}
		for _, item := range page.Items {
			keys = append(keys, string(item.Key))
		}
		if timestamp, query.PageToken = page.Timestamp, page.NextPageToken; query.PageToken == "" {
			return keys
		}
		if betweenPages != nil {
			betweenPages()
		}
	}
}

func scanCurrent(t *testing.T, tenant *Tenant) func(ScanQuery) (Page, error) {
	return func(query ScanQuery) (Page, error) { return tenant.ScanPage(t.Context(), query, ReadOptions{}) }
}

func TestScanCombinesPrefixStartAndEnd(t *testing.T) {
	cluster, tenant := newTenant(t)
	cluster.splitShard(tenant.pinnedID, "a")
	cluster.splitShard(tenant.pinnedID, "a\xff")
	alphabet := []byte{0, 'a', 0xff}
	var stored []string
	for _, first := range alphabet {
		stored = append(stored, string([]byte{first}))
		for _, second := range alphabet {
			stored = append(stored, string([]byte{first, second}))
		}
	}
	for _, key := range stored {
		putValue(t, tenant, key, "v")
	}
	scanPage := scanCurrent(t, tenant)
	rapid.Check(t, func(t *rapid.T) {
		bound := rapid.SliceOfN(rapid.SampledFrom(alphabet), 0, 2)
		query := ScanQuery{Prefix: bound.Draw(t, "prefix"), Start: bound.Draw(t, "start"), End: bound.Draw(t, "end"), Limit: rapid.IntRange(0, 3).Draw(t, "limit")}
		var expected []string
		for _, key := range stored {
			if strings.HasPrefix(key, string(query.Prefix)) && key >= string(query.Start) && (len(query.End) == 0 || key < string(query.End)) {
				expected = append(expected, key)
			}
		}
		require.Equal(t, expected, scanKeys(t, scanPage, query, nil))
	})
}

func TestCurrentReadsIncludeWritesOnAFasterShard(t *testing.T) {
	for name, read := range map[string]func(*testing.T, *Tenant){
		"scan": func(t *testing.T, tenant *Tenant) {
			require.Equal(t, []string{"a", "z"}, scanKeys(t, scanCurrent(t, tenant), ScanQuery{}, nil))
		},
		"multi-get": func(t *testing.T, tenant *Tenant) {
			results, err := tenant.MultiGet(t.Context(), [][]byte{[]byte("z"), []byte("b"), []byte("a")}, ReadOptions{})
			require.NoError(t, err)
			for index, expected := range []string{"right", "", "left"} {
				require.Equal(t, expected, string(results[index].Value))
				require.Equal(t, expected != "", results[index].Found)
				require.Equal(t, results[0].Timestamp, results[index].Timestamp)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, staleTenant := newTenant(t)
			putValue(t, staleTenant, "a", "left")
			cluster.splitShard(staleTenant.pinnedID, "m").clock = 5000
			putValue(t, cluster.newSession().Tenant("acme", 0), "z", "right")
			read(t, staleTenant)
			cluster.findShard(staleTenant.pinnedID, "z").clock = 9000
			putValue(t, cluster.newSession().Tenant("acme", 0), "z", "right")
			read(t, cluster.newSession().Tenant("acme", 0))
		})
	}
}

func TestScanOfOneShardTakesOneRequest(t *testing.T) {
	cluster, tenant := newTenant(t)
	putValue(t, tenant, "a", "v")
	putValue(t, tenant, "b", "v")
	cluster.takeOperations()
	page, err := tenant.ScanPage(t.Context(), ScanQuery{Limit: 1}, ReadOptions{})
	require.NoError(t, err)
	require.NotEmpty(t, page.NextPageToken)
	require.Equal(t, []wire.Operation{wire.Operation_OPERATION_SCAN}, cluster.takeOperations())
}

func TestScanContinuesInItsTenantAfterRecreation(t *testing.T) {
	cluster, tenant := newTenant(t)
	for _, key := range []string{"a", "b", "c"} {
		putValue(t, tenant, key, "v")
	}
	session, id := tenant.session, tenant.pinnedID
	byName := session.Tenant("acme", 0)
	keys := scanKeys(t, scanCurrent(t, byName), ScanQuery{Limit: 1}, func() {
		_, err := session.DeleteTenant(t.Context(), "acme", id)
		require.NoError(t, err)
		id = createTenant(t, session, "acme").ID
		putValue(t, byName, "bb", "v")
	})
	require.Equal(t, []string{"a", "b", "c"}, keys)
	require.Len(t, cluster.tenants, 3)
}

func TestHistoryPagesNewestFirst(t *testing.T) {
	_, tenant := newTenant(t)
	var expected, actual []hlc.Timestamp
	for index := range 5 {
		timestamp, err := tenant.Write(t.Context(), Write{Key: []byte("k"), IsDelete: index == 2})
		require.NoError(t, err)
		expected = slices.Insert(expected, 0, timestamp)
	}
	for query := (HistoryQuery{Key: []byte("k"), Limit: 2}); ; {
		page, err := tenant.History(t.Context(), query, ReadOptions{})
		require.NoError(t, err)
		require.Equal(t, expected[0]+1, page.Timestamp)
		for _, item := range page.Items {
			require.Equal(t, item.Timestamp == expected[2], item.IsDeleted)
			actual = append(actual, item.Timestamp)
		}
		putValue(t, tenant, "k", "later")
		if query.PageToken = page.NextPageToken; query.PageToken == "" {
			break
		}
	}
	require.Equal(t, expected, actual)
}

func TestPageTokenIsBoundToItsQuery(t *testing.T) {
	_, tenant := newTenant(t)
	putValue(t, tenant, "a", "v")
	putValue(t, tenant, "b", "v")
	page, err := tenant.ScanPage(t.Context(), ScanQuery{Limit: 1}, ReadOptions{})
	require.NoError(t, err)
	token, session := page.NextPageToken, tenant.session
	other := createTenant(t, session, "other")
	keepError := func(_ Page, err error) error { return err }
	require.NoError(t, keepError(tenant.ScanPage(t.Context(), ScanQuery{PageToken: token}, readAt(page.Timestamp))))
	refusals := []error{
		keepError(tenant.ScanPage(t.Context(), ScanQuery{PageToken: token, Prefix: []byte("b")}, ReadOptions{})),
		keepError(tenant.ScanPage(t.Context(), ScanQuery{PageToken: token}, readAt(page.Timestamp-1))),
		keepError(tenant.History(t.Context(), HistoryQuery{PageToken: token, Key: []byte("a")}, ReadOptions{})),
		keepError(session.PinTenant(other).ScanPage(t.Context(), ScanQuery{PageToken: token}, ReadOptions{})),
		keepError(session.Tenant("acme", other.ID).ScanPage(t.Context(), ScanQuery{PageToken: token}, ReadOptions{})),
	}
	for index := range token {
		damaged := []byte(token)
		damaged[index] ^= 1
		refusals = append(refusals, keepError(tenant.ScanPage(t.Context(), ScanQuery{PageToken: string(damaged)}, ReadOptions{})))
	}
	for _, err := range refusals {
		requireCode(t, wire.Code_CODE_INVALID_ARGUMENT, err)
	}

	forged := pageToken{timestamp: session.Timestamp(), tenant: other.ID}.encode(digestQuery("scan", "acme", nil, nil, nil))
	requireCode(t, wire.Code_CODE_TENANT_NOT_FOUND, keepError(session.Tenant("acme", 0).ScanPage(t.Context(), ScanQuery{PageToken: forged}, ReadOptions{})))
}

func FuzzPageToken(f *testing.F) {
	f.Add(pageToken{timestamp: 5, tenant: 1, position: []byte("k")}.encode(7), uint64(7), uint64(5), uint64(1))
	f.Add("", uint64(0), uint64(0), uint64(0))
	f.Add("AgAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA", uint64(1), ^uint64(0), ^uint64(0))
	f.Fuzz(func(t *testing.T, text string, query, timestamp, tenant uint64) {
		if decoded, err := decodePageToken(text, queryDigest(query)); err != nil {
			requireCode(t, wire.Code_CODE_INVALID_ARGUMENT, err)
		} else {
			// Base64 decoders skip line breaks.
			require.Equal(t, strings.NewReplacer("\r", "", "\n", "").Replace(text), decoded.encode(queryDigest(query)))
		}
		position := append([]byte{}, text[:min(len(text), maxBoundBytes)]...)
		token := pageToken{timestamp: hlc.Timestamp(timestamp), tenant: keyspace.TenantID(max(tenant, 1)), position: position}
		encoded := token.encode(queryDigest(query))
		require.Regexp(t, `^[A-Za-z0-9_-]+$`, encoded)
		decoded, err := decodePageToken(encoded, queryDigest(query))
		require.NoError(t, err)
		require.Equal(t, token, decoded)
		_, err = decodePageToken(encoded, queryDigest(query+1))
		require.Error(t, err)
	})
}

func TestWriteBatchKeepsTheOrderOfEachKey(t *testing.T) {
	_, tenant := newTenant(t)
	var writes []Write
	for index := range 100 {
		key := fmt.Append(nil, index)
		writes = append(writes, Write{Key: key, IsDelete: index%2 == 0}, Write{Key: key, IsDelete: index%2 == 1})
	}
	writes = append(writes, Write{}, Write{Key: []byte("0"), IfAbsent: true}, Write{Key: []byte("1"), IfMatch: Explicit(0)})
	results, err := tenant.WriteBatch(t.Context(), writes)
	require.NoError(t, err)
	for index := range 100 {
		require.NoError(t, results[2*index].Err)
		require.Greater(t, results[2*index+1].Timestamp, results[2*index].Timestamp)
		require.Equal(t, []string{"", "key_not_found"}[index%2], getOutcome(t, tenant, fmt.Sprint(index), ReadOptions{}))
	}
	requireCode(t, wire.Code_CODE_INVALID_ARGUMENT, results[200].Err)
	requireCode(t, wire.Code_CODE_CONDITION_FAILED, results[201].Err)
	requireCode(t, wire.Code_CODE_CONDITION_FAILED, results[202].Err)
}

func TestWriteBatchStopsAKeyAfterAnUnknownOutcome(t *testing.T) {
	cluster, tenant := newTenant(t)
	codes := []wire.Code{wire.Code_CODE_OUTCOME_UNKNOWN, wire.Code_CODE_DISK_FULL}
	cluster.intercept = func(request *wire.Request) (response *wire.Response) {
		if string(request.Value) == "unresolved" {
			response, codes = &wire.Response{Code: codes[0]}, codes[1:]
		}
		return response
	}
	results, err := tenant.WriteBatch(t.Context(), []Write{
		{Key: []byte("a"), Value: []byte("unresolved")}, {Key: []byte("b")}, {Key: []byte("a"), Value: []byte("later")},
	})
	require.NoError(t, err)
	requireCode(t, wire.Code_CODE_OUTCOME_UNKNOWN, results[0].Err)
	require.NoError(t, results[1].Err)
	requireCode(t, wire.Code_CODE_UNAVAILABLE, results[2].Err)
	require.Equal(t, "key_not_found", getOutcome(t, tenant, "a", ReadOptions{}))
}

func TestIdempotencyKeySelectsTheRequestID(t *testing.T) {
	cluster, tenant := newTenant(t)
	cluster.takeOperations()
	for _, key := range []string{"order-1", "order-1", "order-2"} {
		_, err := tenant.Write(t.Context(), Write{Key: []byte("k"), IdempotencyKey: key})
		require.NoError(t, err)
	}
	requests := cluster.requests
	require.Len(t, requests[0].RequestId, 16)
	require.False(t, requests[0].IsFirstAttempt)
	require.True(t, bytes.Equal(requests[0].RequestId, requests[1].RequestId))
	require.False(t, bytes.Equal(requests[0].RequestId, requests[2].RequestId))
}
