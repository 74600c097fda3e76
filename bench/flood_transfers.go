package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/client"
)

const (
	transferKeyCount = 4
	// A slow upload sends slowPartBytes in each slowPartInterval, which is 640 KiB a second.
	slowPartBytes, slowPartInterval = 16 << 10, 25 * time.Millisecond
	// A refused caller repeats its call after refusalDelay.
	refusalDelay = 10 * time.Millisecond
)

// transferTenant has transferKeyCount keys with the largest value.
type transferTenant struct {
	tenant *client.Tenant
	value  []byte
	// keysURL is on the first node.
	keysURL    string
	httpClient http.Client
}

// newTransferFlood returns a flood of callerCount closed loops of call, which reports whether it has succeeded.
func newTransferFlood(tenantName string, callerCount int, call func(t *transferTenant, ctx context.Context, key string) bool) flood {
	return func(ctx context.Context, target *servers, measure observer) (float64, error) {
		connection, err := client.Connect(ctx, target.endpoints)
		if err != nil {
			return 0, err
		}
		defer connection.Close()
		t := &transferTenant{value: make([]byte, client.MaxValueBytes), keysURL: "http://" + target.cluster.Nodes[0].HTTPAddress + "/v1/tenants/" + tenantName + "/keys/"}
		t.httpClient.Transport = &http.Transport{MaxIdleConnsPerHost: callerCount}
		defer t.httpClient.CloseIdleConnections()
		_, _ = rand.Read(t.value) // It never fails.
		if t.tenant, err = connection.CreateTenant(ctx, tenantName); err != nil {
			return 0, err
		}
		for index := range transferKeyCount {
			if _, err := t.tenant.Put(ctx, fmt.Append(nil, index), t.value); err != nil {
				return 0, err
			}
		}
		var callers sync.WaitGroup
		defer callers.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var successCount atomic.Int64
		for index := range callerCount {
			callers.Go(func() {
				for key := strconv.Itoa(index % transferKeyCount); ctx.Err() == nil; {
					if call(t, ctx, key) {
						successCount.Add(1)
					} else {
						time.Sleep(refusalDelay)
					}
				}
			})
		}
		startedAt := time.Now()
		err = measure(ctx)
		return float64(successCount.Load()) / time.Since(startedAt).Seconds(), err
	}
}

func (t *transferTenant) putWithClient(ctx context.Context, key string) bool {
	_, err := t.tenant.Put(ctx, []byte(key), t.value)
	return err == nil
}

func (t *transferTenant) getWithHTTP(ctx context.Context, key string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, t.keysURL+key, nil)
	return err == nil && t.sendHTTP(request, len(t.value))
}

func (t *transferTenant) putSlowlyWithHTTP(ctx context.Context, key string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, t.keysURL+key, slowReader{bytes.NewReader(t.value)})
	if err != nil {
		return false
	}
	request.ContentLength = int64(len(t.value))
	return t.sendHTTP(request, 0)
}

// sendHTTP reports whether request has succeeded with a body of at least minBytes.
func (t *transferTenant) sendHTTP(request *http.Request, minBytes int) bool {
	response, err := t.httpClient.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	byteCount, err := io.Copy(io.Discard, response.Body)
	return err == nil && response.StatusCode == http.StatusOK && byteCount >= int64(minBytes)
}

type slowReader struct{ reader io.Reader }

func (r slowReader) Read(buffer []byte) (int, error) {
	time.Sleep(slowPartInterval)
	return r.reader.Read(buffer[:min(len(buffer), slowPartBytes)])
}
