package faults

import (
	"encoding/json"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/wire"
)

func applyJSON(t *testing.T, injector *Injector, body string) error {
	var settings Settings
	require.NoError(t, json.Unmarshal([]byte(body), &settings))
	return injector.Apply(settings)
}

func TestApplySetsOnlyGivenFields(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clock := hlc.NewSystemClock()
		injector, realTime := NewInjector(clock), clock.Read().Wall
		require.NoError(t, applyJSON(t, injector, `{"clock_offset_ms": 900, "blocked_peers": ["host:1"]}`))
		require.NoError(t, applyJSON(t, injector, `{"clock_offset_ms": -300}`))
		require.NoError(t, applyJSON(t, injector, `{}`))
		require.Equal(t, realTime-300*time.Millisecond, clock.Read().Wall)
		require.True(t, injector.blockedPeers["host:1"])
		require.NoError(t, applyJSON(t, injector, `{"blocked_peers": []}`))
		require.Empty(t, injector.blockedPeers)
	})
}

func TestInvalidSettingsChangeNothing(t *testing.T) {
	for body, expectedMessage := range map[string]string{
		`{"peer_delay_ms": 5, "disk_stall_ms": -1}`:                    "disk_stall_ms is -1, outside the range 0 to 86400000",
		`{"peer_delay_ms": 5, "clock_offset_ms": 9223372036854775807}`: "clock_offset_ms is 9223372036854775807",
		`{"peer_delay_ms": 5, "blocked_peers": ["node-1"]}`:            `"node-1" is not of the form host:port`,
		`{"peer_delay_ms": 3600001}`:                                   "peer_delay_ms is 3600001",
	} {
		injector := NewInjector(hlc.NewSystemClock())
		err := applyJSON(t, injector, body)
		require.ErrorContains(t, err, expectedMessage)
		require.Equal(t, wire.Code_CODE_INVALID_ARGUMENT, wire.CodeOf(err))
		require.Zero(t, injector.peerDelay.Load())
	}
}

func TestDiskStallBlocksEverySync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		injector := NewInjector(hlc.NewSystemClock())
		fs := injector.WrapFS(vfs.NewMem())
		var files []vfs.File
		addFile := func(file vfs.File, err error) {
			require.NoError(t, err)
			files = append(files, file)
		}
		addFile(fs.Create("a", vfs.WriteCategoryUnspecified))
		addFile(fs.Open("a"))
		addFile(fs.OpenReadWrite("b", vfs.WriteCategoryUnspecified))
		addFile(fs.ReuseForWrite("b", "c", vfs.WriteCategoryUnspecified))
		addFile(fs.OpenDir(""))

		require.NoError(t, applyJSON(t, injector, `{"disk_stall_ms": 2000}`))
		_, err := files[0].Write([]byte("writes pass"))
		require.NoError(t, err)
		var finishedCount atomic.Int64
		for _, file := range files {
			syncTo := func() error { _, err := file.SyncTo(0); return err }
			for _, syncFile := range []func() error{file.Sync, file.SyncData, syncTo} {
				go func() {
					if syncFile() == nil {
						finishedCount.Add(1)
					}
				}()
			}
		}
		time.Sleep(1999 * time.Millisecond)
		require.NoError(t, applyJSON(t, injector, `{"disk_stall_ms": 1000}`))
		time.Sleep(999 * time.Millisecond)
		require.Zero(t, finishedCount.Load())
		time.Sleep(2 * time.Millisecond)
		require.EqualValues(t, 3*len(files), finishedCount.Load())

		require.NoError(t, applyJSON(t, injector, `{"disk_stall_ms": 60000}`))
		require.NoError(t, applyJSON(t, injector, `{"disk_stall_ms": 0}`))
		start := time.Now()
		require.NoError(t, files[0].Sync())
		require.Zero(t, time.Since(start))
	})
}
