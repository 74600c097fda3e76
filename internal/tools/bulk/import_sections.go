package bulk

// An export is in key order, so reading it from the start would keep one shard busy at a time. An import of a file
// therefore first reads only the key and the markers of each line. If the keys ascend, no key occurs twice, and the sections can be written in any order.

import (
	"bufio"
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"io"
	"os"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/kvclient/loading"
	"github.com/driftproof/driftproof/internal/tools/jsonlines"
)

// indexBufferBytes is the longest line that indexFile accepts: the largest value in base64 fits.
const indexBufferBytes = 8 << 20

var errUnorderedRecord = errors.New("the record's key is not between those of the lines around it, so its line has several records " +
	"or the file has changed; import such input through a pipe")

// fileSection is a run of whole lines.
type fileSection struct {
	file           io.ReaderAt
	offset, length int64
	firstLine      int64
	// endKey is the first key of the next section, and nil for the last.
	startKey, endKey []byte
	// markers is the state before firstLine.
	markers         markerChecker
	requiresMarkers bool
	cost            int64
}

// fileIndex describes a file with one record on each line.
type fileIndex struct {
	sections []*fileSection
	// isSorted is set if the keys ascend and the markers are in order.
	isSorted bool
}

// parseLeadingKey returns the key of a line that starts as those of an export do.
func parseLeadingKey(line []byte) (key []byte, isFound bool) {
	if text, isBinary := bytes.CutPrefix(line, []byte(`{"key_base64":"`)); isBinary {
		text, _, _ = bytes.Cut(text, []byte(`"`))
		key, err := base64.StdEncoding.AppendDecode(nil, text)
		return key, err == nil
	}
	text, isText := bytes.CutPrefix(line, []byte(`{"key":`))
	if text = bytes.TrimLeft(text, " "); !isText || !bytes.HasPrefix(text, []byte(`"`)) {
		return nil, false
	}
	for end := 1; end < len(text); end++ {
		switch text[end] {
		case '\\':
			end++
		case '"':
			key, err := jsontext.AppendUnquote(nil, text[:end+1])
			return key, err == nil
		}
	}
	return nil, false
}

// parseTrailingTimestamp returns the timestamp that ends record, or 0.
func parseTrailingTimestamp(record []byte) uint64 {
	record = bytes.TrimSuffix(record, []byte(`"}`))
	timestamp, _ := strconv.ParseUint(string(record[len(bytes.TrimRight(record, "0123456789")):]), 10, 64)
	return timestamp
}

// indexFile returns no sections unless input is a regular file whose every line starts with a key. It does not move the file's offset.
func indexFile(ctx context.Context, input io.Reader, requiresMarkers bool) (index fileIndex) {
	file, isFile := input.(*os.File)
	if !isFile {
		return fileIndex{}
	}
	info, statErr := file.Stat()
	offset, seekErr := file.Seek(0, io.SeekCurrent)
	if statErr != nil || seekErr != nil || !info.Mode().IsRegular() {
		return fileIndex{}
	}
	index.isSorted = true
	lines := bufio.NewReaderSize(io.NewSectionReader(file, offset, info.Size()-offset), int(min(info.Size()+1, indexBufferBytes)))
	var markers markerChecker
	var previousKey []byte
	section, sectionBytes := (*fileSection)(nil), ChooseSectionBytes(info.Size())
	for lineNumber := int64(1); ; lineNumber++ {
		line, err := lines.ReadSlice('\n')
		if len(line) == 0 && errors.Is(err, io.EOF) {
			index.isSorted = index.isSorted && markers.checkEnded() == nil
			return index
		}
		record := bytes.TrimRight(line, "\r\n")
		key, isFound := parseLeadingKey(record)
		if (err != nil && !errors.Is(err, io.EOF)) || !isFound || !bytes.HasSuffix(record, []byte("}")) {
			return fileIndex{} // The sequential import reports any error.
		}
		if section == nil || section.length >= sectionBytes {
			if ctx.Err() != nil {
				return fileIndex{}
			}
			if section != nil {
				section.endKey = key
			}
			section = &fileSection{file: file, offset: offset, firstLine: lineNumber, startKey: key, markers: markers, requiresMarkers: requiresMarkers}
			index.sections = append(index.sections, section)
		}
		found, fields := decodeMarkers(record)
		index.isSorted = index.isSorted && bytes.Compare(previousKey, key) < 0 &&
			markers.checkRecord(found, Write{Key: key, Line: lineNumber}, fields, parseTrailingTimestamp(record)) == nil
		section.length, section.cost = section.length+int64(len(line)), section.cost+loading.ComputeCost(1, len(line))
		previousKey, offset = key, offset+int64(len(line))
	}
}

func (i fileIndex) listSections(tenant *client.Tenant) (sections []Section) {
	for _, section := range i.sections {
		sections = append(sections, Section{
			Tenant: tenant, StartKey: section.startKey, FirstLine: section.firstLine, Cost: section.cost, Read: section.readWrites,
		})
	}
	return sections
}

// readWrites checks each record as the sequential import does, and that the index was right about the order.
func (s *fileSection) readWrites(visit func([]Write) error) error {
	decoder := &recordDecoder{
		input: jsonlines.NewDecoder(io.NewSectionReader(s.file, s.offset, s.length)), precedingLines: s.firstLine - 1,
		markers: s.markers, requiresMarkers: s.requiresMarkers, endsEarly: s.endKey != nil,
	}
	var writes []Write
	for lowestKey, byteCount := s.startKey, 0; ; {
		write, err := decoder.decodeWrite()
		if errors.Is(err, io.EOF) {
			return visit(writes)
		}
		if err == nil && (bytes.Compare(write.Key, lowestKey) < 0 || (s.endKey != nil && bytes.Compare(write.Key, s.endKey) >= 0)) {
			err = errUnorderedRecord
		}
		if err != nil {
			return &InputError{Line: write.Line, Cause: err}
		}
		writes, lowestKey = append(writes, write), append(slices.Clip(write.Key), 0)
		if byteCount += write.measure(); byteCount >= minSectionBytes {
			if err := visit(writes); err != nil {
				return err
			}
			writes, byteCount = nil, 0
		}
	}
}
