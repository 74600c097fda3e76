package auth

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/rpc/batchwire"
	"github.com/driftproof/driftproof/internal/security/clientauth"
	"github.com/driftproof/driftproof/internal/wire"
)

// The endpoints are tested on real processes in test/security.

// memoryCatalog holds the log and its checkpoint in key order. A page covers two keys, which may be deleted ones.
type memoryCatalog struct {
	mutex       sync.Mutex
	items       []*wire.Item
	deletedKeys []string
	scanCount   int
	isDown      bool
}

func (c *memoryCatalog) findItem(key []byte) (index int, exists bool) {
	return slices.BinarySearchFunc(c.items, key, func(item *wire.Item, key []byte) int { return bytes.Compare(item.Key, key) })
}

func (c *memoryCatalog) send(_ context.Context, request *wire.Request) *wire.Response {
	time.Sleep(time.Millisecond)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.isDown:
		return wire.Refusef(wire.Code_CODE_UNAVAILABLE, "the catalog has no leader")
	case request.Operation == wire.Operation_OPERATION_SCAN:
		c.scanCount++
		return c.scanPage(request.Key, request.EndKey)
	case request.Operation == wire.Operation_OPERATION_TRANSACTION:
		return c.applySteps(request.Steps)
	}
	return wire.Refusef(wire.Code_CODE_INVALID_ARGUMENT, "the catalog of the tests lacks %s", request.Operation)
}

func (c *memoryCatalog) scanPage(start, end []byte) *wire.Response {
	page := &wire.Response{}
	if index, _ := slices.BinarySearch(c.deletedKeys, string(start)); index+2 < len(c.deletedKeys) && c.deletedKeys[index+2] < string(end) {
		end = []byte(c.deletedKeys[index+2])
		page.ResumeKey = end
	}
	first, _ := c.findItem(start)
	last, _ := c.findItem(end)
	if last > first+2 {
		last, page.ResumeKey = first+2, c.items[first+2].Key
	}
	page.Items = slices.Clone(c.items[first:last])
	return page
}

func (c *memoryCatalog) applySteps(steps []*wire.TransactionStep) *wire.Response {
	for _, step := range steps {
		index, exists := c.findItem(step.Key)
		if (step.Condition == wire.Condition_CONDITION_ABSENT && exists) ||
			(step.Condition == wire.Condition_CONDITION_MATCH && (!exists || c.items[index].Timestamp != step.ExpectedTimestamp)) {
			return &wire.Response{Code: wire.Code_CODE_CONDITION_FAILED}
		}
	}
	timestamp := uint64(hlc.FromTime(time.Now()))
	for _, step := range steps {
		index, exists := c.findItem(step.Key)
		if exists && step.Operation != wire.Operation_OPERATION_GET {
			c.items = slices.Delete(c.items, index, index+1)
		}
		switch step.Operation {
		case wire.Operation_OPERATION_PUT:
			c.items = slices.Insert(c.items, index, &wire.Item{Key: step.Key, Value: step.Value, Timestamp: timestamp})
		case wire.Operation_OPERATION_DELETE:
			index, _ = slices.BinarySearch(c.deletedKeys, string(step.Key))
			c.deletedKeys = slices.Insert(c.deletedKeys, index, string(step.Key))
		}
	}
	return &wire.Response{Timestamp: timestamp}
}

func (c *memoryCatalog) setDown(isDown bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isDown = isDown
}

func startAuthenticator(t *testing.T, catalog *memoryCatalog) *Authenticator {
	return newMemoryNetwork(catalog, 1).nodes[0].restart(t)
}

func newCreation() (string, *wire.TokenCreation) {
	secret, hash := clientauth.GenerateSecret()
	return secret, &wire.TokenCreation{Hash: hash, Token: &wire.Token{Role: wire.TokenRole_TOKEN_ROLE_ADMIN}}
}

func authenticate(t *testing.T, a *Authenticator, secret string) wire.Code {
	_, err := a.Authenticate(t.Context(), nil, []string{"Bearer " + secret})
	return wire.CodeOf(err)
}

func TestUnknownTokensShareCatalogReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		catalog := &memoryCatalog{}
		a := startAuthenticator(t, catalog)
		var callers sync.WaitGroup
		for range 2000 {
			callers.Go(func() {
				secret, _ := clientauth.GenerateSecret()
				assert.Equal(t, wire.Code_CODE_UNAUTHENTICATED, authenticate(t, a, secret))
			})
			time.Sleep(time.Second / 2000)
		}
		callers.Wait()
		require.LessOrEqual(t, catalog.scanCount, int(time.Second/minRefreshInterval)+2)
	})
}

func TestRevocationArrivesOnceCatalogReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		catalog := &memoryCatalog{}
		writer, reader := startAuthenticator(t, catalog), startAuthenticator(t, catalog)
		secret, creation := newCreation()
		_, err := writer.createToken(t.Context(), creation)
		require.NoError(t, err)
		require.Equal(t, wire.Code_CODE_OK, authenticate(t, reader, secret))
		_, err = writer.revokeToken(t.Context(), 1)
		require.NoError(t, err)
		catalog.setDown(true)
		time.Sleep(DefaultMaxTableAge - time.Minute)
		require.Equal(t, wire.Code_CODE_OK, authenticate(t, reader, secret))
		time.Sleep(time.Hour)
		require.Equal(t, wire.Code_CODE_UNAVAILABLE, authenticate(t, reader, secret))
		catalog.setDown(false)
		time.Sleep(refreshInterval)
		require.Equal(t, wire.Code_CODE_UNAUTHENTICATED, authenticate(t, reader, secret))

		_, err = reader.createToken(t.Context(), creation)
		require.NoError(t, err)
		require.Equal(t, wire.Code_CODE_UNAUTHENTICATED, authenticate(t, reader, secret), "a delayed creation does not restore the token")
	})
}

func TestConcurrentRepeatedCreationsAppendOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		catalog := &memoryCatalog{}
		writers := []*Authenticator{startAuthenticator(t, catalog), startAuthenticator(t, catalog), startAuthenticator(t, catalog)}
		var callers sync.WaitGroup
		var secrets []string
		for range 20 {
			secret, creation := newCreation()
			secrets = append(secrets, secret)
			for _, writer := range writers {
				callers.Go(func() {
					_, err := writer.createToken(t.Context(), creation)
					assert.NoError(t, err)
				})
			}
		}
		callers.Wait()
		require.Len(t, catalog.items, len(secrets))
		restarted := startAuthenticator(t, catalog)
		for _, secret := range secrets {
			require.Equal(t, wire.Code_CODE_OK, authenticate(t, restarted, secret))
		}
	})
}

func TestUnknownLogFormatIsRefused(t *testing.T) {
	value := wire.Marshal(&wire.TokenLogEntry{FormatVersion: expiringFormatVersion + 1})
	require.ErrorContains(t, newTable().applyItem(&wire.Item{Key: makeLogKey(1), Value: value}), "format version 3")
	require.ErrorContains(t, newTable().applyItem(&wire.Item{Key: makeLogKey(2), Value: value}), "lacks entry 1")
}

func BenchmarkGuardStream(b *testing.B) {
	const batchLength = 100
	principal := newTable().newPrincipal(&wire.Token{Role: wire.TokenRole_TOKEN_ROLE_READ_WRITE, Tenant: &wire.Tenant{Id: 7}}, 0)
	response, requests := &wire.Response{}, make([]*wire.Request, batchLength)
	for index := range requests {
		requests[index] = &wire.Request{Operation: wire.Operation_OPERATION_PUT, TenantId: 7}
	}
	unguarded := func(requests []*wire.Request, respond func(*wire.Response)) {
		for range requests {
			respond(response)
		}
	}
	for name, submit := range map[string]batchwire.SubmitFunction{
		"unguarded": unguarded, "guarded": NewAuthenticator(Config{}).GuardStream(b.Context(), principal, unguarded),
	} {
		b.Run(name, func(b *testing.B) {
			respond := func(response *wire.Response) {
				if response.Code != wire.Code_CODE_OK {
					b.Fatal(response)
				}
			}
			for b.Loop() {
				submit(requests, respond)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*batchLength), "ns/request")
		})
	}
}

func BenchmarkAuthenticate(b *testing.B) {
	a := NewAuthenticator(Config{})
	secret, creation := newCreation()
	entry := wire.Marshal(&wire.TokenLogEntry{FormatVersion: logFormatVersion, Creation: creation})
	require.NoError(b, a.table.applyItem(&wire.Item{Key: makeLogKey(1), Value: entry}))
	a.table.isLoaded.Store(true)
	headers := []string{"Bearer " + secret}
	for b.Loop() {
		if _, err := a.Authenticate(b.Context(), nil, headers); err != nil {
			b.Fatal(err)
		}
	}
}

func TestObservedLogLengthReplacesPolling(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		catalog := &memoryCatalog{}
		reader := startAuthenticator(t, catalog)
		writer := NewAuthenticator(reader.config)
		var secrets []string
		for range 2 {
			secret, creation := newCreation()
			_, err := writer.createToken(t.Context(), creation)
			require.NoError(t, err)
			require.Equal(t, wire.Code_CODE_OK, authenticate(t, reader, secret))
			secrets = append(secrets, secret)
		}
		scanCount := catalog.scanCount
		for range 10 {
			reader.ObserveLogLength(2)
			time.Sleep(2500 * time.Millisecond)
		}
		require.Equal(t, scanCount, catalog.scanCount)
		require.Less(t, time.Since(reader.GetRefreshTime()), confirmationLifetime)

		reader.ObserveLogLength(2)
		_, err := writer.revokeToken(t.Context(), 1)
		require.NoError(t, err)
		reader.ObserveLogLength(3)
		time.Sleep(minRefreshInterval)
		require.Equal(t, wire.Code_CODE_UNAUTHENTICATED, authenticate(t, reader, secrets[0]))

		_, err = writer.revokeToken(t.Context(), 2)
		require.NoError(t, err)
		time.Sleep(confirmationLifetime)
		require.Equal(t, wire.Code_CODE_UNAUTHENTICATED, authenticate(t, reader, secrets[1]), "polling resumes without reports")
	})
}
