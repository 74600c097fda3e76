package mvcc

import (
	"context"
	"encoding/hex"
	"fmt"
	"math"
	"math/rand/v2"
	"path"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/storage/raftlog"
	"github.com/driftproof/driftproof/internal/storage/valuefile"
)

// A segment takes eight values of testValueBytes, each in a frame of its own.
const testSegmentBytes, testValueBytes = 32 << 10, 3800

var eagerOptions = Options{ManualFlush: true, SeparatesEagerly: true}

// makeNoise returns the incompressible value of the version at timestamp.
func makeNoise(timestamp hlc.Timestamp, length int) []byte {
	value := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte(fmt.Appendf(nil, "%32d", uint64(timestamp)))).Read(value)
	return value
}

func (f *fixture) openGroup() *raftlog.Group {
	if f.log == nil {
		var err error
		f.log, err = raftlog.Open("log", raftlog.Options{FS: f.options.FS, SegmentBytes: testSegmentBytes, Logger: f.options.Logger, ValueFiles: f.valueFiles})
		require.NoError(f.t, err)
	}
	return f.log.OpenGroup(raftlog.GroupID{})
}

func (f *fixture) appendEntry(value []byte) *raftpb.Entry {
	lastIndex, _ := f.openGroup().LastIndex()
	entry := &raftpb.Entry{Index: new(lastIndex + 1), Term: new(uint64(1)), Data: value}
	f.openGroup().Append(nil, []*raftpb.Entry{entry})
	return entry
}

func (f *fixture) logValue(value []byte) valuefile.Location {
	entry := f.appendEntry(value)
	_, err := f.log.Sync()
	require.NoError(f.t, err)
	return f.openGroup().LocateData(entry)
}

func putAtLocation(batch *Batch, key string, timestamp hlc.Timestamp, value []byte, location valuefile.Location) {
	// Every other key has no request ID, and so the shorter suffix.
	var request keyspace.RequestID
	if timestamp%2 == 0 {
		request = makeRequestID(uint64(timestamp))
	}
	batch.PutLoggedVersion(testShard, testTenant, []byte(key), Version{Timestamp: timestamp, Value: value}, request, location)
}

func (f *fixture) putLogged(key string, timestamp hlc.Timestamp) {
	value := makeNoise(timestamp, testValueBytes)
	f.write(func(batch *Batch) { putAtLocation(batch, key, timestamp, value, f.logValue(value)) })
}

func (f *fixture) truncateLog() {
	_, err := f.log.Truncate(func(raftlog.GroupID) uint64 { return math.MaxUint64 }, 0)
	require.NoError(f.t, err)
}

// sealSegments makes the log drop every segment that has a value.
func (f *fixture) sealSegments() {
	f.logValue(make([]byte, testSegmentBytes*7/8))
	f.truncateLog()
}

// makeCleanerHost returns a host that never sleeps.
func makeCleanerHost(headroomBytes uint64) CleanerHost {
	return CleanerHost{
		IsDiskFull:      func() bool { return headroomBytes == 0 },
		GetDiskHeadroom: func() uint64 { return headroomBytes },
		Sleep:           func(context.Context, time.Duration) error { return nil },
	}
}

func (f *fixture) runCleaner() (retiredCount int, err error) {
	return f.CleanValues(context.Background(), makeCleanerHost(math.MaxUint64))
}

func (f *fixture) cleanValues() int {
	f.sealSegments()
	retiredCount, err := f.runCleaner()
	require.NoError(f.t, err)
	return retiredCount
}

func (f *fixture) newCleaning() *cleaning {
	return &cleaning{CleanerHost: makeCleanerHost(math.MaxUint64), engine: f.Engine, ctx: context.Background()}
}

func (f *fixture) countSeparated() (count int) {
	_, err := f.newCleaning().visitPointers(func([]byte, valuefile.Pointer, bool) { count++ })
	require.NoError(f.t, err)
	return count
}

func (f *fixture) listValueFiles() (paths []string) {
	names, err := f.fs.List(testDirectory)
	require.NoError(f.t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if suffix := path.Ext(name); suffix == ".vlog" || suffix == ".vpack" {
			paths = append(paths, path.Join(testDirectory, name))
		}
	}
	return paths
}

// interceptFiles reopens a fixture that has no log yet, so that intercept precedes each file operation.
func (f *fixture) interceptFiles(intercept errorfs.InjectorFunc) {
	require.NoError(f.t, f.Close())
	options := f.config
	options.FS = errorfs.Wrap(f.fs, intercept)
	var err error
	f.Engine, err = Open(testDirectory, options)
	require.NoError(f.t, err)
}

func formatTestKey(index int) string { return fmt.Sprintf("key-%03d", index) }

// collectAnswers returns the results of every kind of read.
func (f *fixture) collectAnswers(keyCount int, since hlc.Timestamp) (answers []any) {
	add := func(results ...any) {
		require.Nil(f.t, results[len(results)-1])
		answers = append(answers, results...)
	}
	span := keyspace.TenantSpan(testTenant)
	f.read(func(reader *Reader) {
		for index := range keyCount {
			key := []byte(formatTestKey(index))
			add(reader.Get(testTenant, key, since))
			add(reader.GetBounded(testTenant, key, hlc.Max, 500))
			add(reader.History(testTenant, key, hlc.Max, 0, 2))
			add(reader.FindRequest(testTenant, key, makeRequestID(uint64(index)), 0))
		}
		for _, options := range []ScanOptions{{}, {IsKeysOnly: true}, {IsReverse: true}, {Since: since}, {Since: since, IsReverse: true}, {Since: since, Checksums: new(ScanChecksums)}} {
			options.At = hlc.Max
			add(reader.ScanPage(span, options))
			add(options.Checksums, nil)
		}
		add(reader.MeasurePage(span, hlc.Max))
		add(reader.Checksum(span, hlc.Max))
	})
	return answers
}

func TestAnswersDoNotDependOnSeparation(t *testing.T) {
	t.Parallel()
	const keyCount, writeCount, since = 200, 600, 500
	options := eagerOptions
	options.MaxOpenFiles = 30
	separated, inline, imported := newFixture(t, options), newFixture(t, options), newFixture(t, options)
	for timestamp := hlc.Timestamp(1); timestamp <= writeCount; timestamp++ {
		// The lengths end at every offset of a sector, and the last values exceed a page and a chunk.
		key, value := formatTestKey(int(timestamp)%keyCount), makeNoise(timestamp, int(timestamp))
		if timestamp > writeCount-5 {
			value = makeNoise(timestamp, 300<<10)
		}
		separated.write(func(batch *Batch) { putAtLocation(batch, key, timestamp, value, separated.logValue(value)) })
		inline.write(func(batch *Batch) { putAtLocation(batch, key, timestamp, value, valuefile.Location{}) })
	}
	expected := inline.collectAnswers(keyCount, since)
	require.Equal(t, expected, separated.collectAnswers(keyCount, since))

	separated.write(func(batch *Batch) { batch.PutState(makeState(testShard, keyspace.FullSpan(), 1)) })
	require.NoError(t, imported.stageShard(separated.exportShard(testShard)).Install(keyspace.FullSpan()))
	require.Positive(t, separated.cleanValues())
	for _, f := range []*fixture{separated, imported} {
		f.crash()
		require.Equal(t, writeCount-minEagerlySeparatedBytes+1, f.countSeparated())
		require.Equal(t, expected, f.collectAnswers(keyCount, since))
	}
}

func TestValueThatTheLogHasNotSyncedIsCopied(t *testing.T) {
	f := newFixture(t, eagerOptions)
	f.putLogged("synced", 1)
	value := makeNoise(2, testValueBytes)
	location := f.openGroup().LocateData(f.appendEntry(value))
	f.write(func(batch *Batch) { putAtLocation(batch, "unsynced", 2, value, location) })
	require.NoError(t, f.Flush())
	f.crash()
	require.Equal(t, value, f.get("unsynced", 2))
	require.Equal(t, 1, f.countSeparated())
}

func TestOnlyLargeIncompressibleValuesThatFillTheLogAreSeparated(t *testing.T) {
	for name, test := range map[string]struct {
		value                     []byte
		refusesLinks, isSeparated bool
	}{
		"dense":         {value: makeNoise(1, testValueBytes), isSeparated: true},
		"sparse":        {value: makeNoise(1, testValueBytes/2)},
		"compressible":  {value: make([]byte, testValueBytes)},
		"no hard links": {value: makeNoise(1, testValueBytes), refusesLinks: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, Options{ManualFlush: true})
			f.interceptFiles(func(operation errorfs.Op) error {
				if test.refusesLinks && operation.Kind == errorfs.OpLink {
					return errorfs.ErrInjected
				}
				return nil
			})
			for timestamp := hlc.Timestamp(1); timestamp <= 100; timestamp++ {
				f.write(func(batch *Batch) { putAtLocation(batch, "key", timestamp, test.value, f.logValue(test.value)) })
			}
			require.Equal(t, test.isSeparated, f.countSeparated() > 0)
			require.Equal(t, test.value, f.get("key", hlc.Max))
		})
	}
}

func TestSizeEstimateAndSplitKeyCountSeparatedValues(t *testing.T) {
	t.Parallel()
	const largeCount, largeBytes = 100, 100 << 10
	f := newFixture(t, eagerOptions)
	f.write(func(batch *Batch) {
		for index := range 5000 {
			putVersion(batch, fmt.Sprint("small-", index), 1, []byte("value"))
		}
	})
	large, small := keyspace.UserSpan(testTenant, nil, []byte("small")), keyspace.UserSpan(testTenant, []byte("small"), nil)
	for _, timestamp := range []hlc.Timestamp{2, 3} {
		value := makeNoise(timestamp, largeBytes)
		for index := range largeCount {
			f.write(func(batch *Batch) { putAtLocation(batch, formatTestKey(index), timestamp, value, f.logValue(value)) })
		}
		f.sweepAll(testShard, keyspace.FullSpan(), timestamp)
		require.NoError(t, f.Flush())
		size, err := f.EstimateSize(large)
		require.NoError(t, err)
		require.InEpsilon(t, largeCount*largeBytes, size, 0.1)
		size, err = f.EstimateSize(small)
		require.NoError(t, err)
		require.Less(t, size, uint64(largeCount*largeBytes/10))
	}
	splitKey, err := f.FindSplitKey(keyspace.FullSpan())
	require.NoError(t, err)
	require.Equal(t, "key-05", string(splitKey.UserKey()[:6]))
}

func TestDamagedValueFileStopsTheEngine(t *testing.T) {
	for damageName, damage := range map[string]func(fs vfs.FS, path string) error{
		"missing": vfs.FS.Remove,
		"empty": func(fs vfs.FS, path string) error {
			_, err := fs.Create(path, vfs.WriteCategoryUnspecified)
			return err
		},
		"overwritten": func(fs vfs.FS, path string) error {
			file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			if err == nil {
				_, err = file.WriteAt([]byte("damage"), 1000)
			}
			return err
		},
	} {
		for useName, use := range map[string]func(*fixture, *Reader) error{
			"get": func(_ *fixture, r *Reader) error { _, _, err := r.Get(testTenant, []byte("key"), 1); return err },
			"scan": func(_ *fixture, r *Reader) error {
				_, _, err := r.Scan(keyspace.TenantSpan(testTenant), 1, 0)
				return err
			},
			"cleaner": func(f *fixture, _ *Reader) error { _, err := f.runCleaner(); return err },
		} {
			t.Run(damageName+"/"+useName, func(t *testing.T) {
				var fatal error
				options := eagerOptions
				options.OnFatal = func(err error) { fatal = err }
				f := newFixture(t, options)
				f.putLogged("key", 1)
				f.sealSegments()
				f.putLogged("other", 2)
				require.NoError(t, damage(f.fs, f.listValueFiles()[0]))
				f.restart()
				f.read(func(reader *Reader) { require.ErrorIs(t, use(f, reader), valuefile.ErrCorrupt) })
				require.ErrorContains(t, fatal, "000000000001")
				require.ErrorIs(t, f.Close(), valuefile.ErrCorrupt)
				f.open()
			})
		}
	}
}

func TestPreviousFormatIsRaised(t *testing.T) {
	f := newFixture(t, eagerOptions)
	require.NoError(t, f.db.Set(makeMetadataKey(tagFormat), []byte{oldestFormatVersion}, pebble.NoSync))
	f.restart()
	stored, closer, err := f.db.Get(makeMetadataKey(tagFormat))
	require.NoError(t, err)
	require.Equal(t, []byte{formatVersion}, stored)
	require.NoError(t, closer.Close())
}

func TestShortScanOfSeparatedValuesIsNotPaced(t *testing.T) {
	var paceCount atomic.Int64 // A flush calls Pace from several goroutines.
	options := eagerOptions
	options.Pace = func(float64) { paceCount.Add(1) }
	f := newFixture(t, options)
	for index := range maxShortScanItems {
		f.putLogged(formatTestKey(index), hlc.Timestamp(index+1))
	}
	for limit, isPaced := range map[int]bool{maxShortScanItems: false, maxShortScanItems + 1: true} {
		paceCount.Store(0)
		f.read(func(reader *Reader) { scanAll(t, reader, keyspace.TenantSpan(testTenant), hlc.Max, limit) })
		require.Equal(t, isPaced, paceCount.Load() > 0, "limit %d", limit)
	}
}

func TestOnlyRandomValuesSkipTheTrialCompression(t *testing.T) {
	for length := minEagerlySeparatedBytes; length <= compressionSampleBytes; length *= 4 {
		noise := makeNoise(hlc.Timestamp(length), length)
		require.True(t, looksRandom(noise))
		require.False(t, looksRandom(hex.AppendEncode(nil, noise)))
		require.False(t, looksRandom(append(noise, make([]byte, length)...)))
	}
}
