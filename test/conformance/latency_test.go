package conformance

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
)

// BenchmarkInterfaces times one caller through each interface, with the Go client as the lower bound.
// gRPC and HTTP go to a node that does not lead the shard. A scan reads 16 MiB, or 4,096 small values.
func BenchmarkInterfaces(b *testing.B) {
	cluster := clustertest.Start(b, localcluster.Config{Memory: "2GiB"})
	cli := newCommandLine(b, cluster)
	native, err := client.Connect(b.Context(), cluster.Endpoints())
	require.NoError(b, err)
	defer native.Close()
	for _, size := range []struct{ valueBytes, itemCount int }{{1 << 10, 4096}, {maxValueBytes, 4}} {
		name, key, value := fmt.Sprint(size.valueBytes), []byte("k"), make([]byte, size.valueBytes)
		rand.Read(value)
		tenant, err := native.CreateTenant(b.Context(), name)
		require.NoError(b, err)
		for index := range size.itemCount {
			_, err := tenant.Put(b.Context(), fmt.Appendf(nil, "s%04d", index), value)
			require.NoError(b, err)
		}
		location, err := tenant.Locate(b.Context(), key)
		require.NoError(b, err)
		follower := cluster.Nodes[0]
		if follower.Address == location.Leader {
			follower = cluster.Nodes[1]
		}
		unary := pb.NewDriftproofClient(dialGRPC(b, follower.Address))
		api := &httpClient{cluster: &localcluster.Cluster{Nodes: []*localcluster.Node{follower}}}
		path, text := "/v1/tenants/"+name+"/keys", string(value)

		for _, operation := range []struct {
			name string
			run  func(b *testing.B)
		}{
			{"put/client", func(b *testing.B) {
				_, err := tenant.Put(b.Context(), key, value)
				require.NoError(b, err)
			}},
			{"put/grpc", func(b *testing.B) { invoke(b, unary.Put, &pb.PutRequest{Tenant: name, Key: key, Value: value}) }},
			{"put/http", func(b *testing.B) { api.send(b, "PUT", path+"/k", text).requireWrite(b) }},
			{"put/cli", func(b *testing.B) { cli.run(b, text, "put k -t", name).requireSuccess(b) }},
			{"get/client", func(b *testing.B) {
				result, err := tenant.Get(b.Context(), []byte("s0000"))
				require.NoError(b, err)
				require.True(b, text == string(result.Value))
			}},
			{"get/grpc", func(b *testing.B) {
				require.True(b, text == string(invoke(b, unary.Get, &pb.GetRequest{Tenant: name, Key: []byte("s0000")}).Value))
			}},
			{"get/http", func(b *testing.B) { require.True(b, text == string(api.send(b, "GET", path+"/s0000", "").body)) }},
			{"get/cli", func(b *testing.B) { require.True(b, text == cli.readText(b, "get s0000 -t", name)) }},
			{"scan/client", func(b *testing.B) {
				count := 0
				for _, err := range tenant.Scan(b.Context(), client.ScanQuery{Prefix: []byte("s")}) {
					require.NoError(b, err)
					count++
				}
				require.Equal(b, size.itemCount, count)
			}},
			{"scan/grpc", func(b *testing.B) {
				count := 0
				for request := (&pb.ScanRequest{Tenant: name, Prefix: []byte("s")}); count == 0 || request.PageToken != ""; {
					page := invoke(b, unary.Scan, request)
					count, request.PageToken = count+len(page.Items), page.NextPageToken
				}
				require.Equal(b, size.itemCount, count)
			}},
			{"scan/http", func(b *testing.B) { require.Equal(b, size.itemCount, countHTTPItems(b, api, path+"?prefix=s")) }},
			{"scan/cli", func(b *testing.B) {
				require.Equal(b, size.itemCount, strings.Count(cli.readText(b, "scan --prefix s -o json -t", name), `"key"`))
			}},
		} {
			b.Run(name+"/"+operation.name, func(b *testing.B) {
				for b.Loop() {
					operation.run(b)
				}
			})
		}
	}
}

// countHTTPItems follows the pages without a JSON parser, whose cost would hide the server's.
func countHTTPItems(b *testing.B, api *httpClient, path string) (count int) {
	for token := ""; count == 0 || token != ""; {
		body := api.send(b, "GET", path+"&page_token="+token, "").body
		_, tail, found := bytes.Cut(body[max(len(body)-256, 0):], []byte(`"next_page_token":"`))
		require.True(b, found, "%.200s", body)
		count, token = count+bytes.Count(body, []byte("{"))-1, string(bytes.TrimSuffix(tail, []byte("\"}\n")))
	}
	return count
}
