package coordinator

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestUploadIsDividedIntoManifestsOfBoundedSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sectionCount = 40_000 // One manifest could not list them.
		ctx, runtime := context.Background(), task.System{}
		section := &wire.Section{FirstKey: make([]byte, 4096), LastKey: make([]byte, 4096)}
		upload := &changeUpload{progress: progress{finished: runtime.NewSignal()}}
		go func() {
			defer upload.finished.Set()
			for index := 0; index < sectionCount && upload.waitForCapacity(ctx, runtime) == nil; index++ {
				upload.mutex.Lock()
				upload.addSections([]*wire.Section{section})
				upload.mutex.Unlock()
			}
		}()
		listedCount := 0
		for hasFinished := false; !hasFinished; time.Sleep(time.Second) {
			hasFinished = upload.waitForManifest(ctx, runtime, func() bool { return false })
			sections, _, _ := upload.takeProgress()
			require.LessOrEqual(t, (len(sections)-1)*section.SizeVT(), maxPendingBytes)
			listedCount += len(sections)
		}
		require.Equal(t, sectionCount, listedCount)
	})
}
