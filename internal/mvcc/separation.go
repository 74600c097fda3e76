package mvcc

import (
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/driftproof/driftproof/internal/pacing"
)

var separatesImports = pacing.GetSetting("SEP", 0)

func (e *Engine) beginCompaction(info pebble.CompactionInfo) {
	hasImport := false
	for _, level := range info.Input {
		for _, table := range level.Tables {
			if table.SmallestSeqNum == table.LargestSeqNum && table.LargestSeqNum != 0 && table.Size > 1<<20 && len(table.GetBlobReferenceFiles()) == 0 {
				hasImport = true
			}
		}
	}
	if hasImport {
		pacing.RecordTime("sep", time.Now())
	}
	e.isSeparating.Store(hasImport && separatesImports > 0)
}
