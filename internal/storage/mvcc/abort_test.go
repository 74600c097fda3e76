package mvcc

import (
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// Abort ends the process, so the fault occurs in a child.
func TestAbortPrecedesPebblesPanic(t *testing.T) {
	const childVariable, abortStatus = "DRIFTPROOF_TEST_ABORT_CHILD", 7
	for name, pathPart := range map[string]string{"manifest": "MANIFEST", "directory": "engine"} {
		t.Run(name, func(t *testing.T) {
			if os.Getenv(childVariable) == "" {
				child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
				child.Env = append(os.Environ(), childVariable+"=1")
				output, _ := child.CombinedOutput()
				require.Equal(t, abortStatus, child.ProcessState.ExitCode(), "%s", output)
				require.Contains(t, string(output), errorfs.ErrInjected.Error())
				return
			}
			var isBroken atomic.Bool
			memory := vfs.NewMem()
			fileSystem := errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isBroken.Load() && operation.Kind == errorfs.OpFileSync && strings.HasPrefix(memory.PathBase(operation.Path), pathPart) {
					return errorfs.ErrInjected
				}
				return nil
			}))
			engine, err := Open("engine", Options{FS: fileSystem, MemoryBytes: 4 << 20, Logger: slog.New(slog.DiscardHandler), Abort: func(err error) {
				fmt.Println(err)
				os.Exit(abortStatus)
			}})
			require.NoError(t, err)
			isBroken.Store(true)
			require.NoError(t, engine.db.Set(makeMetadataKey(tagFormat), []byte{formatVersion}, pebble.NoSync))
			t.Fatal("the flush returned:", engine.db.Flush())
		})
	}
}
