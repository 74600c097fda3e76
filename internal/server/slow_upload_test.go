package server

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/internal/admission"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestStalledGRPCUploadLosesItsMemoryToAWaiterOfItsTenant(t *testing.T) {
	t.Parallel()
	config := newLargeValueConfig()
	config.Account = admission.NewAccount(admission.MinCapacity)
	connection, put := serveGRPC(t, config), &pb.PutRequest{Tenant: "t", Key: []byte("k"), Value: make([]byte, 4<<20)}
	encoded := wire.Marshal(put)
	remainder, unfinished := io.Pipe()
	defer unfinished.Close()
	start := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(encoded))), encoded[:100_000]...)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost,
		"http://"+connection.Target()+pb.Driftproof_Put_FullMethodName, io.MultiReader(bytes.NewReader(start), remainder))
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/grpc")
	transport := &http.Transport{Protocols: &http.Protocols{}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	go func() {
		if response, err := transport.RoundTrip(request); err == nil {
			_ = response.Body.Close()
		}
	}()
	require.Eventually(t, func() bool { return config.Account.GetHeldBytes() > 4<<20 }, time.Minute, time.Millisecond)

	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	_, err = pb.NewDriftproofClient(connection).Put(ctx, &pb.PutRequest{Tenant: "other", Key: put.Key, Value: put.Value})
	require.NoError(t, err)
	require.Zero(t, config.Account.GetWaitCount())
	_, err = pb.NewDriftproofClient(connection).Put(ctx, put)
	require.NoError(t, err)
	require.EqualValues(t, 1, config.Account.GetWaitCount())
}
