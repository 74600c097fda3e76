package history

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

const (
	// slabRecords is the number of records in one allocation.
	slabRecords = 256
	// blocksPerCore blocks are decoded at a time for each core.
	blocksPerCore = 8
)

// Load reads and merges history files. It keeps every record that it can read, and lists each
// unreadable, truncated, repeated or missing file in Defects.
func Load(paths ...string) *History {
	parts := make([]History, len(paths))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, path := range paths {
		group.Go(func() error {
			if err := parts[i].readFile(path); err != nil {
				parts[i].Defects = []error{fmt.Errorf("history %q: %w", path, err)}
			}
			return nil
		})
	}
	_ = group.Wait() // Errors are in Defects.

	type process struct {
		runID string
		index int
	}
	merged := &History{}
	isLoaded := map[process]bool{}
	for i, part := range parts {
		merged.Defects = append(merged.Defects, part.Defects...)
		for _, header := range part.Headers {
			id := process{header.RunID, header.ProcessIndex}
			if isLoaded[id] {
				merged.Defects = append(merged.Defects, fmt.Errorf("history %q repeats process %d of run %q", paths[i], id.index, id.runID))
				continue
			}
			if header.IsStandalone && len(paths) > 1 {
				merged.Defects = append(merged.Defects, fmt.Errorf("history %q is standalone, so it must be checked without other files", paths[i]))
				continue
			}
			isLoaded[id] = true
			merged.Headers = append(merged.Headers, header)
			merged.Records = append(merged.Records, part.Records...)
		}
	}
	isReported := map[string]bool{}
	for _, header := range merged.Headers {
		for index := 0; index < header.ProcessCount && !header.IsStandalone && !isReported[header.RunID]; index++ {
			if !isLoaded[process{header.RunID, index}] {
				isReported[header.RunID] = true
				merged.Defects = append(merged.Defects,
					fmt.Errorf("run %q had %d processes, but no file is from process %d", header.RunID, header.ProcessCount, index))
			}
		}
	}
	return merged
}

func (h *History) readFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	reader, err := NewReader(file)
	if err != nil {
		return err
	}
	h.Headers = []Header{reader.Header}

	pendingIndexes := map[CallID]int{}
	err = reader.visitRecords(blocksPerCore*runtime.GOMAXPROCS(0), func(id CallID, record *Record) {
		if index, isPending := pendingIndexes[id]; isPending {
			h.Records[index] = record
			delete(pendingIndexes, id)
			return
		}
		if id != 0 {
			pendingIndexes[id] = len(h.Records)
		}
		h.Records = append(h.Records, record)
	})
	if err != nil {
		return fmt.Errorf("after %d records: %w", len(h.Records), err)
	}
	return nil
}

// Reader decodes one history file.
type Reader struct {
	Header Header
	blocks blockReader
}

// NewReader reads the header from input.
func NewReader(input io.Reader) (_ *Reader, err error) {
	r := &Reader{blocks: blockReader{input: bufio.NewReader(input)}}
	if r.Header, err = r.blocks.readHeader(); err != nil {
		return nil, err
	}
	return r, nil
}

// VisitEntries calls visit for each Writer.Begin and Writer.Finish in order, up to the end marker.
// It reads no block ahead, so it can follow a file that is being written.
func (r *Reader) VisitEntries(visit func(CallID, Record)) error {
	return r.visitRecords(1, func(id CallID, record *Record) { visit(id, *record) })
}

type entry struct {
	id     CallID
	record *Record
}

// decodedBlock holds the entries that precede err.
type decodedBlock struct {
	payload []byte
	entries []entry
	err     error
}

// visitRecords is VisitEntries with records that visit may keep. It decodes blockCount blocks in parallel.
func (r *Reader) visitRecords(blockCount int, visit func(CallID, *Record)) error {
	blocks := make([]decodedBlock, blockCount)
	for {
		var decoders sync.WaitGroup
		for index := range blocks {
			block := &blocks[index]
			block.entries = block.entries[:0]
			if block.payload, block.err = r.blocks.readBlock(block.payload); len(block.payload) == 0 {
				break
			}
			decoders.Go(func() { r.decodeBlock(block) })
		}
		decoders.Wait()
		for _, block := range blocks {
			for _, decoded := range block.entries {
				visit(decoded.id, decoded.record)
			}
			if block.err != nil {
				return block.err
			}
			if len(block.payload) == 0 {
				return r.blocks.expectEnd()
			}
		}
	}
}

func (r *Reader) decodeBlock(block *decodedBlock) {
	decoder := codec{data: block.payload, origin: r.Header.Origin, base: r.Header.Origin.Timestamp(), isDecoding: true, version: r.blocks.version}
	// The entries of Writer.Begin have their own slabs, which are garbage once their calls have finished.
	var begunSlab, finishedSlab []Record
	for len(decoder.data) > 0 {
		var id CallID
		record := Record{Process: uint16(r.Header.ProcessIndex)}
		codeInteger(&decoder, &id)
		if block.err = decoder.decodeRecord(&record); block.err != nil {
			return
		}
		slab := &finishedSlab
		if record.Returned == 0 {
			slab = &begunSlab
		}
		if len(*slab) == 0 {
			*slab = make([]Record, slabRecords)
		}
		(*slab)[0] = record
		block.entries, *slab = append(block.entries, entry{id, &(*slab)[0]}), (*slab)[1:]
	}
}

type blockReader struct {
	input *bufio.Reader
	// version is set by readHeader.
	version byte
}

func (b *blockReader) readHeader() (Header, error) {
	var header Header
	prefix := make([]byte, len(magic)+1)
	if err := b.readFull(prefix); err != nil {
		return header, err
	}
	if string(prefix[:len(magic)]) != magic {
		return header, fmt.Errorf("file does not start with %q", magic)
	}
	if b.version = prefix[len(magic)]; b.version < 1 || b.version > formatVersion {
		return header, fmt.Errorf("format version %d is not in the supported range 1 to %d", b.version, formatVersion)
	}
	payload, err := b.readBlock(nil)
	if err != nil {
		return header, err
	}
	if err := json.Unmarshal(payload, &header); err != nil {
		return header, fmt.Errorf("decode header: %w", err)
	}
	return header, nil
}

// readBlock reuses buffer for the payload.
func (b *blockReader) readBlock(buffer []byte) ([]byte, error) {
	var prefix [blockHeaderBytes]byte
	if err := b.readFull(prefix[:]); err != nil {
		return nil, err
	}
	length := binary.LittleEndian.Uint32(prefix[:])
	if length > maxBlockBytes {
		return nil, fmt.Errorf("block length %d exceeds the limit of %d bytes", length, maxBlockBytes)
	}
	buffer = slices.Grow(buffer[:0], int(length))[:length]
	if err := b.readFull(buffer); err != nil {
		return nil, err
	}
	if crc32.Checksum(buffer, checksumTable) != binary.LittleEndian.Uint32(prefix[4:]) {
		return nil, errors.New("block checksum mismatch")
	}
	return buffer, nil
}

func (b *blockReader) readFull(buffer []byte) error {
	_, err := io.ReadFull(b.input, buffer)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return errors.New("file is truncated: it has no end marker")
	}
	return err
}

func (b *blockReader) expectEnd() error {
	if _, err := b.input.ReadByte(); !errors.Is(err, io.EOF) {
		return errors.Join(errors.New("file continues after its end marker"), err)
	}
	return nil
}
