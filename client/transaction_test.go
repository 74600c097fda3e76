package client_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
)

var errRefused = errors.New("refused by the function")

// createTenantWithKeys gives each of keys the value "1".
func createTenantWithKeys(t *testing.T, keys ...string) *client.Tenant {
	store, tenant := createTenant(fmt.Sprint("transactions-", rand.Uint64()))
	t.Cleanup(store.Close)
	for _, key := range keys {
		putKey(t, tenant, key)
	}
	return tenant
}

func putKey(t *testing.T, tenant *client.Tenant, key string) {
	_, err := tenant.Put(t.Context(), []byte(key), []byte("1"))
	require.NoError(t, err)
}

func readAll(t *testing.T, tenant *client.Tenant) map[string]string {
	values := map[string]string{}
	for item, err := range tenant.Scan(t.Context(), client.ScanQuery{}) {
		require.NoError(t, err)
		values[string(item.Key)] = string(item.Value)
	}
	return values
}

func TestTransactionSeesItsOwnWrites(t *testing.T) {
	tenant, random, model := createTenantWithKeys(t), rand.New(rand.NewPCG(1, 2)), map[string]string{}
	drawKey := func() string { return string(rune('a' + random.IntN(8))) }
	for range 100 {
		counters := map[string]int64{}
		result, err := tenant.RunTransaction(t.Context(), func(transaction *client.Transaction) error {
			for range 8 {
				switch key, number := drawKey(), random.Int64N(100); random.IntN(5) {
				case 0:
					model[key] = fmt.Sprint(number)
					delete(counters, key)
					transaction.Put([]byte(key), []byte(model[key]))
				case 1:
					delete(model, key)
					delete(counters, key)
					transaction.Delete([]byte(key))
				case 2:
					previous, _ := strconv.ParseInt(model[key], 10, 64)
					model[key], counters[key] = fmt.Sprint(previous+number), previous+number
					transaction.Add([]byte(key), number)
				case 3:
					result, err := transaction.Get([]byte(key))
					require.Equal(t, []any{model[key], model[key] == ""}, []any{string(result.Value), errors.Is(err, client.ErrKeyNotFound)})
				default:
					requireScanMatches(t, transaction, model, client.ScanQuery{Start: []byte(key), End: []byte(drawKey()), Limit: 2, IsReverse: number < 50})
				}
			}
			return nil
		})
		require.NoError(t, err)
		require.True(t, maps.Equal(counters, result.Counters), "expected counters %v, got %v", counters, result.Counters)
		require.Equal(t, model, readAll(t, tenant))
	}
}

func requireScanMatches(t *testing.T, transaction *client.Transaction, model map[string]string, query client.ScanQuery) {
	var expected, actual []string
	for _, key := range slices.Sorted(maps.Keys(model)) {
		if key >= string(query.Start) && key < string(query.End) {
			expected = append(expected, key+"="+model[key])
		}
	}
	for item, err := range transaction.Scan(query) {
		require.NoError(t, err)
		actual = append(actual, string(item.Key)+"="+string(item.Value))
	}
	if query.IsReverse {
		slices.Reverse(actual)
	}
	require.Equal(t, expected, actual)
}

func TestTransactionRepeatsOnlyIfItsReadsHaveChanged(t *testing.T) {
	get := func(keys string) func(*client.Transaction) {
		return func(transaction *client.Transaction) {
			for key := range strings.FieldsSeq(keys) {
				_, _ = transaction.Get([]byte(key))
			}
		}
	}
	scan := func(query client.ScanQuery, itemCount int) func(*client.Transaction) {
		return func(transaction *client.Transaction) {
			takenCount := 0
			for range transaction.Scan(query) {
				if takenCount++; takenCount == itemCount {
					break
				}
			}
		}
	}
	prefix, reverse := client.ScanQuery{Prefix: []byte("p")}, client.ScanQuery{Prefix: []byte("p"), IsReverse: true}
	for name, test := range map[string]struct {
		read                       func(*client.Transaction)
		conflicting, unconflicting string
	}{
		"keys":          {get("p2 absent"), "p2 absent", "p4"},
		"whole range":   {scan(prefix, 0), "p p3 p9", "o q"},
		"first item":    {scan(prefix, 1), "p1 p2", "p2\x00"},
		"last item":     {scan(reverse, 1), "p4 p5", "p3"},
		"add":           {func(transaction *client.Transaction) { transaction.Add([]byte("p2"), 1) }, "", "p2"},
		"add and a get": {func(transaction *client.Transaction) { transaction.Add([]byte("p2"), 1); get("p2")(transaction) }, "p2", ""},
		"ranges that touch": {func(transaction *client.Transaction) {
			for index := range byte(2 * client.MaxTransactionRanges) {
				scan(client.ScanQuery{Start: []byte{'A' + index}, End: []byte{'B' + index}}, 0)(transaction)
			}
		}, "A Z", "a"},
	} {
		t.Run(name, func(t *testing.T) {
			for expectedCount, keys := range map[int]string{1: test.unconflicting, 2: test.conflicting} {
				for key := range strings.FieldsSeq(keys) {
					tenant, attemptCount := createTenantWithKeys(t, "p2", "p4"), 0
					_, err := tenant.RunTransaction(t.Context(), func(transaction *client.Transaction) error {
						test.read(transaction)
						if attemptCount++; attemptCount == 1 {
							putKey(t, tenant, key)
						}
						transaction.Put([]byte("result"), nil)
						return nil
					})
					require.NoError(t, err)
					require.Equal(t, expectedCount, attemptCount, "attempts after a put of key %q", key)
				}
			}
		})
	}
}

func TestFunctionErrorIsReturnedOnlyForCurrentReads(t *testing.T) {
	tenant, attemptCount := createTenantWithKeys(t), 0
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err := tenant.RunTransaction(ctx, func(transaction *client.Transaction) error {
		attemptCount++
		_, _ = transaction.Get([]byte("a"))
		putKey(t, tenant, "b")
		_, _ = transaction.Get([]byte("b"))
		return errRefused
	})
	require.NotErrorIs(t, err, errRefused, "each attempt has read an outdated value")
	require.Error(t, err)
	require.Greater(t, attemptCount, 1)

	_, err = tenant.RunTransaction(t.Context(), func(transaction *client.Transaction) error {
		_, _ = transaction.Get([]byte("a"))
		_, _ = transaction.Get([]byte("b"))
		transaction.Delete([]byte("b"))
		return errRefused
	})
	require.Equal(t, errRefused, err)
	require.Equal(t, map[string]string{"b": "1"}, readAll(t, tenant))
}

func TestFailedOperationFailsItsTransaction(t *testing.T) {
	tenant, key := createTenantWithKeys(t, "a"), []byte("a")
	for name, test := range map[string]struct {
		run      func(*client.Transaction)
		expected error
	}{
		"condition":     {func(transaction *client.Transaction) { transaction.Put(key, nil, client.IfAbsent()) }, client.ErrInvalidArgument},
		"ignored error": {func(transaction *client.Transaction) { _, _ = transaction.Get(nil) }, client.ErrInvalidArgument},
		"floor":         {func(transaction *client.Transaction) { transaction.Add(key, -2, client.Floor(0)) }, client.ErrConditionFailed},
		"overwritten floor": {func(transaction *client.Transaction) {
			transaction.Add(key, -2, client.Floor(0))
			transaction.Delete(key)
		}, client.ErrConditionFailed},
		"cursor": {func(transaction *client.Transaction) {
			for range transaction.Scan(client.ScanQuery{WithCursor: true}) {
				continue
			}
		}, client.ErrInvalidArgument},
		"too many reads": {func(transaction *client.Transaction) {
			for index := 0; ; index++ {
				if _, err := transaction.Get(fmt.Append(nil, index)); !errors.Is(err, client.ErrKeyNotFound) {
					return
				}
			}
		}, client.ErrTooLarge},
	} {
		_, err := tenant.RunTransaction(t.Context(), func(transaction *client.Transaction) error {
			transaction.Put([]byte("result"), nil)
			test.run(transaction)
			return nil
		})
		require.ErrorIs(t, err, test.expected, name)
		require.Equal(t, map[string]string{"a": "1"}, readAll(t, tenant), name)
	}
}

func TestAddInATransactionKeepsTheExpiry(t *testing.T) {
	tenant, key := createTenantWithKeys(t), []byte("a")
	expiresAt := client.TimestampFromTime(time.Now().Add(time.Hour))
	_, err := tenant.Put(t.Context(), key, []byte("1"), client.ExpiresAt(expiresAt))
	require.NoError(t, err)
	_, err = tenant.RunTransaction(t.Context(), func(transaction *client.Transaction) error {
		transaction.Add(key, 2)
		transaction.Add(key, 3)
		return nil
	})
	require.NoError(t, err)
	result, err := tenant.Get(t.Context(), key)
	require.NoError(t, err)
	require.Equal(t, []any{"6", expiresAt}, []any{string(result.Value), result.ExpiresAt})
}

// slowConnection delays each write, like a distant cluster.
type slowConnection struct{ net.Conn }

func (c slowConnection) Write(data []byte) (int, error) {
	time.Sleep(10 * time.Millisecond)
	return c.Conn.Write(data)
}

func TestTransactionReadsTheExpiryOfItsOwnWrite(t *testing.T) {
	tenant := createTenantWithKeys(t)
	written, err := tenant.Put(t.Context(), []byte("sum"), []byte("1"), client.TTL(time.Hour))
	require.NoError(t, err)
	stored, err := tenant.Get(t.Context(), []byte("sum"))
	require.NoError(t, err)
	expiry := stored.ExpiresAt
	_, err = tenant.RunTransaction(t.Context(), func(transaction *client.Transaction) error {
		transaction.Put([]byte("ttl"), nil, client.TTL(time.Minute))
		first, err := transaction.Get([]byte("ttl"))
		require.NoError(t, err)
		require.GreaterOrEqual(t, first.Timestamp, written)
		transaction.Put([]byte("at"), nil, client.ExpiresAt(expiry))
		transaction.Put([]byte("none"), nil)
		transaction.Add([]byte("sum"), 1)
		expected := map[string]client.Timestamp{"at": expiry, "none": 0, "sum": expiry, "ttl": first.Timestamp.Add(time.Minute)}
		for item, err := range transaction.Scan(client.ScanQuery{}) {
			require.NoError(t, err)
			result, err := transaction.Get(item.Key)
			require.NoError(t, err)
			require.Equal(t, []client.Timestamp{expected[string(item.Key)], item.ExpiresAt}, []client.Timestamp{item.ExpiresAt, result.ExpiresAt}, "%s", item.Key)
			delete(expected, string(item.Key))
		}
		require.Empty(t, expected)
		return nil
	})
	require.NoError(t, err)
}

func TestCanceledTransactionReportsItsContext(t *testing.T) {
	tenant := createTenantWithKeys(t, "key")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := tenant.RunTransaction(ctx, func(transaction *client.Transaction) error {
		_, err := transaction.Get([]byte("key"))
		require.NoError(t, err)
		cancel()
		return errRefused
	})
	require.ErrorIs(t, err, context.Canceled)
}

// One round trip for each counter would take twice the default timeout.
func TestRepeatReturnsManyCountersOverSlowConnection(t *testing.T) {
	store, err := client.Connect(t.Context(), getEndpoints(), client.WithDialer(func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
		return slowConnection{connection}, err
	}))
	require.NoError(t, err)
	defer store.Close()
	tenant := store.OpenTenant(createTenantWithKeys(t).Info())
	request := client.TransactionRequest{Items: []client.AtomicItem{client.PutItem([]byte("label"), []byte("paid"))}}
	expectedCounters := map[string]int64{}
	for amount := range int64(client.MaxTransactionKeys - 1) {
		key := fmt.Sprint("counter/", amount)
		request.Items, expectedCounters[key] = append(request.Items, client.AddItem([]byte(key), amount)), amount
	}
	first, err := tenant.Transact(t.Context(), request, client.IdempotencyKey("once"))
	require.NoError(t, err)
	require.Equal(t, expectedCounters, first.Counters)
	putKey(t, tenant, "counter/7")

	repeated, err := tenant.Transact(t.Context(), request, client.IdempotencyKey("once"))
	require.NoError(t, err)
	require.Equal(t, first, repeated)
}
