package jsonlines

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
)

var byteOrderMark = []byte("\ufeff")

// lineReader returns at most one line for each Read, so that line is the one that its consumer has reached.
type lineReader struct {
	input *bufio.Reader
	// rest is the unread part of the current chunk of line.
	rest         []byte
	line         int64
	isWithinLine bool
	// recent ends with the result of the last Read. The next one drops its first consumedBytes, which the consumer sets.
	recent        []byte
	consumedBytes int
	// recordBytes counts the bytes since the consumer last reset it.
	recordBytes int
	// err follows rest. The input is not read again after it.
	err error
}

func (r *lineReader) Read(buffer []byte) (int, error) {
	for len(r.rest) == 0 {
		if r.err != nil {
			return 0, r.err
		}
		r.readChunk()
	}
	count := copy(buffer, r.rest)
	r.rest = r.rest[count:]
	if r.consumedBytes > 0 {
		r.recent, r.consumedBytes = append(r.recent[:0], r.recent[r.consumedBytes:]...), 0
	}
	r.recent = append(r.recent, buffer[:count]...)
	return count, nil
}

func (r *lineReader) readChunk() {
	r.rest, r.err = r.input.ReadSlice('\n')
	if !r.isWithinLine && len(r.rest) > 0 {
		// Concatenated files have a byte order mark at the start of each.
		r.line, r.rest = r.line+1, bytes.TrimPrefix(r.rest, byteOrderMark)
		if r.line == 1 {
			if err := checkUncompressed(r.rest); err != nil {
				r.rest, r.err = nil, err
			}
		}
	}
	if r.isWithinLine = errors.Is(r.err, bufio.ErrBufferFull); r.isWithinLine {
		r.err = nil
	}
	r.recordBytes += len(r.rest)
	if r.recordBytes > MaxRecordBytes {
		r.rest, r.err = nil, fmt.Errorf("the record is longer than the limit of %d bytes", MaxRecordBytes)
	}
}
