package main

import (
	"bytes"
	"io"
	"sync"
	"time"
)

const (
	// logWriteTimeout is how long a log record may delay its caller.
	logWriteTimeout   = 100 * time.Millisecond
	maxQueuedLogBytes = 4 << 20
)

// logWriter keeps a blocked output, such as a pipe without a reader, from blocking the node. A write normally returns once it
// is complete, so a crash loses no record. After one has timed out, the others only join a bounded queue until that is empty.
type logWriter struct {
	output io.Writer
	// reportDrops runs once the queue is empty again, with the number of records that did not fit.
	reportDrops func(recordCount int)

	mutex sync.Mutex
	// queue starts with the record that is being written.
	queue                     []logRecord
	queuedBytes, droppedCount int
	isBlocked                 bool
}

type logRecord struct {
	data    []byte
	written chan struct{}
}

// Write never fails.
func (w *logWriter) Write(data []byte) (int, error) {
	if written := w.enqueue(data); written != nil {
		select {
		case <-written:
		case <-time.After(logWriteTimeout):
			w.mutex.Lock()
			defer w.mutex.Unlock()
			w.isBlocked = len(w.queue) > 0
		}
	}
	return len(data), nil
}

// enqueue returns nil if the caller must not wait.
func (w *logWriter) enqueue(data []byte) (written chan struct{}) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.queuedBytes >= maxQueuedLogBytes {
		w.droppedCount++
		return nil
	}
	record := logRecord{data: bytes.Clone(data), written: make(chan struct{})}
	w.queue, w.queuedBytes = append(w.queue, record), w.queuedBytes+len(data)
	if len(w.queue) == 1 {
		go w.writeQueue()
	}
	if w.isBlocked {
		return nil
	}
	return record.written
}

func (w *logWriter) writeQueue() {
	w.mutex.Lock()
	for len(w.queue) > 0 {
		record := w.queue[0]
		w.mutex.Unlock()
		_, _ = w.output.Write(record.data) // A failure of the log has no other destination.
		close(record.written)
		w.mutex.Lock()
		w.queue, w.queuedBytes = w.queue[1:], w.queuedBytes-len(record.data)
	}
	droppedCount := w.droppedCount
	w.queue, w.droppedCount, w.isBlocked = nil, 0, false
	w.mutex.Unlock()
	if droppedCount > 0 {
		w.reportDrops(droppedCount)
	}
}
