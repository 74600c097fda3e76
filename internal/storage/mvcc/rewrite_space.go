package mvcc

import (
	"slices"
	"sync"
)

// rewriteTracker holds the blob file rewrites of a full disk whose inputs may still exist. Any reader of an older version pins those,
// such as Pebble's collector of table statistics, which reads the range deletions of a differential import. Until then a rewrite only takes space.
type rewriteTracker struct {
	mutex    sync.Mutex
	rewrites []finishedRewrite
}

type finishedRewrite struct {
	inputPath   string
	outputBytes uint64
}

func (t *rewriteTracker) addRewrite(rewrite finishedRewrite) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.rewrites = append(t.rewrites, rewrite)
}

// sumDuplicatedBytes returns the output size of the rewrites whose inputs still exist, and removes the other rewrites.
func (e *Engine) sumDuplicatedBytes() (totalBytes uint64) {
	t := &e.rewriteTracker
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.rewrites = slices.DeleteFunc(t.rewrites, func(rewrite finishedRewrite) bool {
		_, err := e.options.FS.Stat(rewrite.inputPath)
		return err != nil
	})
	for _, rewrite := range t.rewrites {
		totalBytes += rewrite.outputBytes
	}
	return totalBytes
}

// hasSpaceToRewrite reports whether the duplicated values are within the share of the free space that compactions may take (S6).
func (e *Engine) hasSpaceToRewrite() bool {
	duplicatedBytes := e.sumDuplicatedBytes()
	return duplicatedBytes == 0 || duplicatedBytes <= e.readAvailableBytes()/compactionDivisor
}
