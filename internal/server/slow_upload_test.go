package server

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"

	"github.com/driftproof/driftproof/internal/membudget"
	"github.com/driftproof/driftproof/internal/wire"
)

// stalledReader delivers only the prefix of a request.
type stalledReader struct {
	messageReader
	ctx context.Context
}

func (r stalledReader) Read(byteCount int) (mem.BufferSlice, error) {
	if byteCount == requestPrefixBytes {
		return mem.BufferSlice{make(mem.SliceBuffer, byteCount)}, nil
	}
	<-r.ctx.Done()
	return nil, r.ctx.Err()
}

func TestAbortedGRPCUploadEndsWithoutItsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, results := &reservation{budget: membudget.New(membudget.MinCapacity)}, make(chan error, 1)
		go func() {
			defer memory.release()
			_, err := receiveMessage(t.Context(), memory, stalledReader{ctx: t.Context()}, 1<<20)
			results <- err
		}()
		time.Sleep(2 * time.Minute)
		require.NoError(t, memory.budget.Acquire(t.Context(), membudget.MinCapacity, wire.DefaultTimeout))
		require.Equal(t, wire.Code_CODE_UNAVAILABLE, wire.CodeOf(<-results))
	})
}

func TestUploadCountsTowardItsOwnerInsteadOfTheNamedTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := membudget.New(membudget.MinCapacity)
		admitUpload := func(ownerID uint64) error {
			memory := &reservation{budget: budget, tenant: "named", ownerID: &ownerID}
			t.Cleanup(memory.release)
			_, err := memory.receiveLargeRequest(t.Context(), 1<<20, time.Second, func() {}, func() ([]byte, error) { return nil, nil })
			return err
		}
		var err error
		for err == nil {
			err = admitUpload(1)
		}
		require.Equal(t, wire.Code_CODE_OVERLOADED, wire.CodeOf(err))
		require.NoError(t, admitUpload(2))
	})
}
