package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/cluster/reporting"
	"github.com/driftproof/driftproof/internal/replica/store"
)

func TestTenantRatesUseOnlyNewSamples(t *testing.T) {
	first, second := keyspace.MakeKey(1, nil), keyspace.MakeKey(2, nil)
	samples, loads := []keyspace.Key{first, second, second, second}, reporting.TenantLoads{}
	addSamples(loads, samples, 1, store.KeySampleInterval-1, time.Second)
	require.Empty(t, loads)
	addSamples(loads, samples, 0, 2*store.KeySampleInterval, 2*time.Second)
	require.Len(t, loads, 1)
	require.EqualValues(t, store.KeySampleInterval, loads[2].RequestRate)
	addSamples(loads, samples, 0, 400*store.KeySampleInterval, time.Second)
	require.EqualValues(t, 100*store.KeySampleInterval, loads[1].RequestRate)
}
