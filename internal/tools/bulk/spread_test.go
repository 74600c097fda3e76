package bulk

import (
	"bytes"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/base/keyspace"
)

func TestSectionsAreDividedByCostAndAtExistingShards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { checkDivision(t, startLinkFixture(t).tenant) })
}

func checkDivision(t *testing.T, tenant *client.Tenant) {
	var sections []Section
	for index := range 10 {
		sections = append(sections, Section{Tenant: tenant, StartKey: fmt.Append(nil, index), Cost: 10})
	}
	parts, newStarts := divideSections(sections, []keyspace.Key{keyspace.FullSpan().Start, keyspace.MakeKey(tenant.Info().ID, []byte("35"))}, 30)
	require.Equal(t, [][]Section{sections[:3], sections[3:4], sections[4:7], sections[7:]}, parts)
	require.Equal(t, []Section{sections[3], sections[7]}, newStarts)
}

func FuzzLeadingKeyAgreesWithTheDecoder(f *testing.F) {
	for _, key := range []string{"a", `a"\b`, "\xff", "é\n"} {
		f.Add(appendRecord(nil, client.Item{Key: []byte(key), Timestamp: 1}, ""))
	}
	f.Fuzz(func(t *testing.T, line []byte) {
		key, isFound := parseLeadingKey(line)
		if write, err := newRecordDecoder(bytes.NewReader(line)).decodeWrite(); isFound && err == nil {
			require.Equal(t, write.Key, key)
		}
	})
}
