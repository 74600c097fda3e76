package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestRepeatSucceedsOnlyIfItsConditionHeld(t *testing.T) {
	runScenario(t, slowMaintenanceConfig, func(c *Cluster) {
		client, tenant, _ := createGroup(c)
		match := func(version hlc.Timestamp) Write {
			return Write{Condition: wire.Condition_CONDITION_MATCH, Expected: version}
		}
		for index, send := range []func(id uint64, write Write) *history.Record{
			func(id uint64, write Write) *history.Record {
				write.IdempotencyID = id
				return client.Write(tenant, "g/k", write)
			},
			func(id uint64, write Write) *history.Record {
				return client.WriteAtomic(tenant, id, AtomicItem{Key: "g/k", Write: write})
			},
		} {
			previous, id := client.MustPut(tenant, "g/k").Timestamp, c.NewIdempotencyID()
			first := send(id, Write{})
			for _, write := range []Write{ifAbsent, match(previous - 1), match(first.Timestamp)} {
				require.Equal(c, wire.Code_CODE_INVALID_ARGUMENT, send(id, write).Code, index)
			}
			require.Equal(c, first.Timestamp, send(id, match(previous)).Timestamp, index)
		}
	})
}
