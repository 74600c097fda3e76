package sim

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// The leader has memory for a seventh of the writes.
func TestBurstAboveTheAdmissionLimitIsServed(t *testing.T) {
	const writeCount = 100
	runScenario(t, Config{AdmissionBytes: 16 << 10}, func(c *Cluster) {
		f, client := newSettledFixture(c), c.NewClient()
		var codes []wire.Code
		for index := range writeCount {
			c.Go(func() {
				code := client.Write(f.tenant, fmt.Sprint("right-", index), Write{}).Code
				codes = append(codes, code)
			})
		}
		c.WaitUntil("all writes end", func() bool { return len(codes) == writeCount })
		for _, code := range codes {
			require.Equal(c, wire.Code_CODE_OK, code)
		}
	})
}

// No node has the memory for the longest key.
func TestFollowerRedirectsARequestThatItWouldShed(t *testing.T) {
	runScenario(t, Config{AdmissionBytes: keyspace.MaxKeyBytes}, func(c *Cluster) {
		f, key := newSettledFixture(c), strings.Repeat("k", keyspace.MaxKeyBytes)
		require.Equal(c, wire.Code_CODE_OVERLOADED, f.client.GetFromNode(f.leader, f.tenant, key, Read{}).Code)
		require.Equal(c, wire.Code_CODE_REDIRECT, f.client.GetFromNode(f.lagging, f.tenant, key, Read{}).Code)
	})
}
