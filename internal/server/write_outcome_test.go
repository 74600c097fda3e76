package server

import (
	"context"
	"fmt"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/admission"
	"github.com/driftproof/driftproof/internal/admission/admissiontest"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/wire"
)

// counterCaller commits each write, and returns the number of commits as the sum of each addition.
type counterCaller struct{ commitCount atomic.Int64 }

func (c *counterCaller) Call(ctx context.Context, address string, request *wire.Request) (*wire.Response, error) {
	response, err := largeValueCaller{}.Call(ctx, address, request)
	if response.AcceptsBulkWrites = true; request.IsWrite() {
		sum := strconv.AppendInt(nil, c.commitCount.Add(1), 10)
		for _, step := range request.Steps {
			response.Items = append(response.Items, &wire.Item{Key: step.Key, Value: sum})
		}
	}
	return response, err
}

// runWithFullQueue runs operation as a call of tenant "t", while the queue that selectQueue returns is full for a second.
func runWithFullQueue(t *testing.T, selectQueue func(*admission.Account) *admission.Queue, operation func(context.Context, *kvclient.Tenant) error) (commitCount int64, err error) {
	synctest.Test(t, func(t *testing.T) {
		caller := &counterCaller{}
		config := newCallerConfig(caller)
		memory := newCallMemory(config.Account, nil, nil, "t", admission.Requests)
		time.AfterFunc(time.Second, admissiontest.FillQueue(t, selectQueue(config.Account)))
		_, err = runSession(kvclient.WithReservation(t.Context(), memory), &config, wire.DefaultTimeout, 0, func(ctx context.Context, session *kvclient.Session) (any, error) {
			return nil, operation(ctx, session.Tenant("t", 0))
		})
		memory.release()
		time.Sleep(time.Minute) // The background tasks of the router must end inside the bubble.
		commitCount = caller.commitCount.Load()
	})
	return commitCount, err
}

func selectSmallQueue(account *admission.Account) *admission.Queue { return account.Small }
func selectCallQueue(account *admission.Account) *admission.Queue  { return account.Calls }

func TestTransactionWithoutMemoryForItsSumsCommitsOnce(t *testing.T) {
	// The shorter keys keep the sums within admission.SmallBytes.
	for keyLength, selectQueue := range map[int]func(*admission.Account) *admission.Queue{60: selectSmallQueue, 100: selectCallQueue} {
		transaction := &kvclient.Transaction{}
		for index := range wire.MaxTransactionKeys {
			item := kvclient.TransactionItem{Addition: &kvclient.Addition{Amount: 1}}
			item.Key = fmt.Appendf(nil, "%0*d", keyLength, index)
			transaction.Items = append(transaction.Items, item)
		}
		commitCount, err := runWithFullQueue(t, selectQueue, func(ctx context.Context, tenant *kvclient.Tenant) error {
			_, err := tenant.Transact(ctx, transaction)
			return err
		})
		require.NoError(t, err, "a committed transaction was refused")
		require.EqualValues(t, 1, commitCount, "one call committed more than once")
	}
}

func TestCallIsNotRepeatedAfterAWrite(t *testing.T) {
	commitCount, err := runWithFullQueue(t, selectCallQueue, func(ctx context.Context, tenant *kvclient.Tenant) error {
		_, err := tenant.Write(ctx, kvclient.Write{Key: []byte("key")})
		require.NoError(t, err)
		_, err = tenant.Get(ctx, []byte("large"), kvclient.ReadOptions{})
		return err
	})
	require.EqualValues(t, 1, commitCount, "one call committed more than once")
	require.Equal(t, wire.Code_CODE_OVERLOADED, wire.CodeOf(err))
}
