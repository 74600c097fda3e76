package mvcc

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
)

// TestReadsStayExactDuringSweepsAndCompactions covers what the model test turns off: background
// flushes, compactions and blob file rewrites.
func TestReadsStayExactDuringSweepsAndCompactions(t *testing.T) {
	t.Parallel()
	const keyCount, roundCount = 100, 300
	f := newFixture(t, Options{MemoryBytes: 2 << 20})
	// Key n is written in every round divisible by n+1, so blob files keep a few live values for long.
	findLastRound := func(number int, at hlc.Timestamp) hlc.Timestamp { return at - at%hlc.Timestamp(number+1) }
	makeValue := func(number int, round hlc.Timestamp) []byte {
		if round%5 == 0 {
			return nil
		}
		return bytes.Repeat(binary.BigEndian.AppendUint64(nil, uint64(round)*keyCount+uint64(number)), 1000)
	}
	var committedRound atomic.Uint64
	checkValues := func() error {
		// Every sweep in the view had a watermark at or below the view's last round.
		reader := f.NewReader()
		defer reader.Close()
		at, err := reader.GetTimestamp(testTenant, []byte("round"))
		for number := 0; err == nil && number < keyCount; number++ {
			var version Version
			version, _, err = reader.Get(testTenant, []byte(formatKey(number)), at)
			if !bytes.Equal(version.Value, makeValue(number, findLastRound(number, at))) {
				err = errors.Join(err, fmt.Errorf("key %d has a wrong value at %d, from version %d", number, at, version.Timestamp))
			}
		}
		return err
	}
	sweepStep := func() error {
		sweep, err := f.PlanSweep(testShard, keyspace.FullSpan(), hlc.Timestamp(committedRound.Load()), nil)
		if sweep != nil {
			_, err = sweep.Commit(runAlways)
		}
		return err
	}
	for round := hlc.Timestamp(1); round <= roundCount; round += 10 {
		var group errgroup.Group
		group.Go(func() error { return f.ReclaimSpace(context.Background()) })
		for _, step := range []func() error{checkValues, sweepStep} {
			group.Go(func() error { return errors.Join(step(), step(), step()) })
		}
		for timestamp := round; timestamp < round+10; timestamp++ {
			f.write(func(batch *Batch) {
				putVersion(batch, "round", timestamp, testValue)
				for number := range keyCount {
					if findLastRound(number, timestamp) == timestamp {
						putVersion(batch, formatKey(number), timestamp, makeValue(number, timestamp))
					}
				}
			})
			committedRound.Store(uint64(timestamp))
		}
		require.NoError(t, group.Wait())
		require.NoError(t, f.Flush())
	}
	require.Positive(t, f.Metrics().Compact.Count)
	f.crash()
	require.NoError(t, checkValues())
}
