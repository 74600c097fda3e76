package server

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
)

// BenchmarkDecodeWriteBatch uses a node without a cluster, which refuses a request once it has decoded it.
func BenchmarkDecodeWriteBatch(b *testing.B) {
	handler := NewHTTPHandler(newUninitializedConfig())
	for _, size := range []struct{ writeCount, valueBytes int }{{1000, 100}, {1000, 6656}, {1, 4 << 20}} {
		write := fmt.Sprintf(`,{"key":"a2V5","value":%q}`, base64.StdEncoding.EncodeToString(make([]byte, size.valueBytes)))
		body := `{"writes":[` + strings.Repeat(write, size.writeCount)[1:] + `]}`
		b.Run(fmt.Sprintf("%dx%d", size.writeCount, size.valueBytes), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				require.Equal(b, http.StatusServiceUnavailable, serveRequest(handler, "POST", "/v1/tenants/t/write-batch", body).Code)
			}
		})
	}
}

func BenchmarkSmallGet(b *testing.B) {
	config := newLargeValueConfig()
	handler, api := NewHTTPHandler(config), pb.NewDriftproofClient(serveGRPC(b, config))
	b.Run("http", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			require.Equal(b, http.StatusOK, serveRequest(handler, "GET", "/v1/tenants/t/keys/small", "").Code)
		}
	})
	b.Run("grpc", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			_, err := api.Get(b.Context(), &pb.GetRequest{Tenant: "t", Key: []byte("small")})
			require.NoError(b, err)
		}
	})
}
