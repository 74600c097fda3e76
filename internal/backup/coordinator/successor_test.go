package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/backup/archive"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/cluster/catalog"
	"github.com/driftproof/driftproof/internal/wire"
)

// chain makes manifests, each of which completes any full backup.
type chain struct {
	latest *wire.Manifest
	round  catalog.BackupRound
}

func newChain() *chain {
	c := &chain{round: catalog.BackupRound{Until: hlc.FromTime(time.Unix(1_800_000_000, 0))}}
	c.latest = makeSuccessor(&archive.Manifest{Manifest: &wire.Manifest{}}, &roundResult{BackupRound: c.round, isAfterGap: true}, DefaultKeep)
	c.addRound(time.Second, time.Second, 0)
	return c
}

func (c *chain) addRound(clockStep, runningStep time.Duration, changeBytes uint32) {
	c.round.Until, c.round.RunningNs = c.round.Until.Add(clockStep), c.round.RunningNs+int64(runningStep)
	c.latest = makeSuccessor(&archive.Manifest{Manifest: c.latest}, &roundResult{BackupRound: c.round, changes: []*wire.Section{{RawBytes: changeBytes}}}, DefaultKeep)
}

func TestClocksThatJumpPruneNothing(t *testing.T) {
	c := newChain()
	for range 6 {
		c.addRound(10*DefaultKeep, time.Minute, 0)
	}
	require.Greater(t, len(c.latest.Generations), 2)
	require.EqualValues(t, 1, c.latest.Generations[0].FirstNumber)
}

func TestGenerationsCoverKeepAndStayFew(t *testing.T) {
	for changeBytes, expectedCount := range map[uint32]int{0: 3, 2 * minChangeBytes: maxGenerationsPerKeep} {
		c := newChain()
		for range 5 * 24 * 60 {
			c.addRound(time.Minute, time.Minute, changeBytes)
		}
		windows := archive.ListWindows(c.latest)
		require.Len(t, windows, 1)
		require.InDelta(t, (DefaultKeep + maxGenerationAge/2).Hours(), windows[0].Until.Sub(windows[0].From).Hours(), 12.1)
		require.GreaterOrEqual(t, windows[0].Until.Sub(windows[0].From), DefaultKeep)
		require.InEpsilon(t, expectedCount, len(c.latest.Generations), 0.34)
	}
}

// makePositions returns adjacent positions at timestamps.
func makePositions(timestamps ...hlc.Timestamp) (positions []*wire.SpanPosition) {
	for index, timestamp := range timestamps {
		positions = append(positions, &wire.SpanPosition{
			StartKey: keyspace.MakeKey(1, []byte{byte(index)}), EndKey: keyspace.MakeKey(1, []byte{byte(index + 1)}), Evidence: &wire.Evidence{Timestamp: uint64(timestamp)},
		})
	}
	return positions
}

func TestPartialManifestNeitherBeginsNorCompletesAGeneration(t *testing.T) {
	c := newChain()
	addPartial := func() {
		lowest := c.round.Until.Add(2 * maxGenerationAge)
		c.round.Until = lowest.Add(time.Second)
		round := &roundResult{BackupRound: c.round, isPartial: true, positions: makePositions(c.round.Until, lowest)}
		c.latest = makeSuccessor(&archive.Manifest{Manifest: c.latest}, round, DefaultKeep)
		require.Equal(t, lowest, archive.ListWindows(c.latest)[0].Until)
	}
	addPartial()
	require.Len(t, c.latest.Generations, 1)
	c.addRound(time.Second, time.Second, 0)
	addPartial()
	require.False(t, isComplete(c.latest.Generations[1]))
	c.addRound(time.Second, time.Second, 0)
	require.True(t, isComplete(c.latest.Generations[1]))
}

func TestOnlyKeysWithoutProgressLoseTheHold(t *testing.T) {
	for name, test := range map[string]struct {
		previous, next []*wire.SpanPosition
		isExpiring     bool
		expected       hlc.Timestamp
	}{
		"complete_round":   {makePositions(10, 10), makePositions(20, 20), false, 20},
		"catch_up":         {makePositions(10, 10), makePositions(20, 10), true, 10},
		"stalled":          {makePositions(20, 10), makePositions(30, 10), false, 0},
		"stalled_too_long": {makePositions(20, 10, 15), makePositions(30, 10, 15), true, 15},
		"released":         {makePositions(10, 5), makePositions(20, 5), false, 20},
		"all_stalled":      {makePositions(10, 10), makePositions(10, 10), true, 0},
	} {
		require.Equal(t, test.expected, selectHold(test.previous, test.next, 10, test.isExpiring), name)
	}
}
