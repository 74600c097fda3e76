package server

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"

	"github.com/driftproof/driftproof/internal/admission/membudget"
	"github.com/driftproof/driftproof/internal/testing/knownissue"
	"github.com/driftproof/driftproof/internal/wire"
)

// stalledReader delivers only the prefix of a request.
type stalledReader struct {
	messageReader
	ctx context.Context
}

func (r stalledReader) Read(byteCount int) (mem.BufferSlice, error) {
	if byteCount == requestPrefixBytes {
		prefix := make(mem.SliceBuffer, byteCount)
		copy(prefix, "\x0a\x05named") // Field 1, the tenant, is "named".
		return mem.BufferSlice{prefix}, nil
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
		budget := startStalledUpload(t, "owner")
		_, err := budget.AdmitRequest(t.Context(), "named", 100_000, 100*time.Millisecond)
		require.NoError(t, err)
		_, err = budget.AdmitRequest(t.Context(), "owner", 100_000, 100*time.Millisecond)
		require.Equal(t, wire.Code_CODE_OVERLOADED, wire.CodeOf(err))
	})
}

// A reservation has only the name of its token's tenant, which a deleted tenant has in common with its successor.
func TestUploadOfADeletedTenantLeavesTheShareOfItsSuccessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, err := startStalledUpload(t, "reused").AdmitRequest(t.Context(), "reused", 100_000, 100*time.Millisecond)
		require.NoError(knownissue.ExpectFailure(t), err)
	})
}

// startStalledUpload returns a budget in which the upload of a token of tenant takes a whole share.
func startStalledUpload(t *testing.T, tenant string) *membudget.Budget {
	memory := &reservation{budget: membudget.New(membudget.MinCapacity), tenant: tenant, isTenantFixed: true}
	go func() {
		_, _ = receiveMessage(t.Context(), memory, stalledReader{ctx: t.Context()}, membudget.MinCapacity/5)
	}()
	synctest.Wait()
	return memory.budget
}
