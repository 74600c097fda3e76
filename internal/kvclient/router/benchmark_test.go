package router

import (
	"context"
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

// directoryCaller answers every request with an encoded directory.
type directoryCaller []byte

func (c directoryCaller) Call(context.Context, string, *wire.Request) (*wire.Response, error) {
	return &wire.Response{Value: c}, nil
}

// BenchmarkFirstRefresh times what a new client does with the directory.
func BenchmarkFirstRefresh(b *testing.B) {
	for _, shardCount := range []uint64{4000, 40_000} {
		directory := &wire.Directory{}
		for index := range shardCount {
			directory.Routes = append(directory.Routes, &wire.Route{LeaderNodeId: 1, Term: 1, Shard: &wire.Descriptor{
				ShardId: index + 1, Generation: 1, StartKey: binary.BigEndian.AppendUint64(nil, index), EndKey: binary.BigEndian.AppendUint64(nil, index+1),
				Replicas: []*wire.Replica{{NodeId: 1, ReplicaId: 1}, {NodeId: 2, ReplicaId: 2}, {NodeId: 3, ReplicaId: 3}},
			}})
		}
		encoded, err := directory.MarshalVT()
		require.NoError(b, err)
		b.Run(fmt.Sprint(shardCount), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				require.NoError(b, New(Config{Caller: directoryCaller(encoded), Runtime: task.System{}, Seeds: []string{"node"}}).Refresh(b.Context()))
			}
		})
	}
}
