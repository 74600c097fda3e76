package bulk

// An export marks its first and its last record with whitespace before the timestamp field. A JSON parser ignores
// it, so every line remains a record with the same fields, and a tool that rewrites records removes both markers.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
)

const (
	// FormatVersion is the version of the exports that this build writes.
	// Version 1 has no markers, version 2 no record count, and version 3 no checksum. That of version 4 omits the values and expiries.
	FormatVersion             = 5
	firstChecksumVersion      = 4
	firstValueChecksumVersion = 5
	checksumBits              = 32
	endMarker                 = "\t\t"
	timestampPrefix           = `,"timestamp":"`
	editedExportHint          = "If the file was edited on purpose, import the output of 'jq -c . FILE' with --allow-unmarked, which is not checked"
)

var (
	// startMarker has as many spaces as the format version.
	startMarker = "\t" + strings.Repeat(" ", FormatVersion)
	// markerPattern captures the start marker's spaces, the digits and the end marker. In a sole record, a tab separates the first two.
	markerPattern = regexp.MustCompile(`^(?:\t( {2,}))?(?:(?:\t?( [ \t]{1,94}))?(\t\t))?$`)
	// The digits are the record count and then the checksum, in binary. The leading 1 is a space, so they differ from a start marker.
	countEncoder = strings.NewReplacer("1", " ", "0", "\t")
	countDecoder = strings.NewReplacer(" ", "1", "\t", "0")
)

// recordChecksum covers a sequence of records.
type recordChecksum uint32

// addRecord takes the result of appendFields as content, or the key before firstValueChecksumVersion.
func (c *recordChecksum) addRecord(content []byte, timestamp uint64) {
	var fields [20]byte
	binary.BigEndian.PutUint32(fields[:], uint32(*c))
	binary.BigEndian.PutUint64(fields[4:], xxhash.Sum64(content))
	binary.BigEndian.PutUint64(fields[12:], timestamp)
	*c = recordChecksum(xxhash.Sum64(fields[:]))
}

// encodeMarkers returns the markers of the record with recordNumber, which counts from 1.
func encodeMarkers(recordNumber int64, checksum recordChecksum, isLast bool) string {
	switch {
	case recordNumber == 1 && isLast:
		return startMarker + "\t" + encodeDigits(recordNumber, checksum) + endMarker
	case recordNumber == 1:
		return startMarker
	case isLast:
		return encodeDigits(recordNumber, checksum) + endMarker
	}
	return ""
}

func encodeDigits(recordCount int64, checksum recordChecksum) string {
	return countEncoder.Replace(fmt.Sprintf("%b%0*b", recordCount, checksumBits, checksum))
}

// markers are those of one record.
type markers struct {
	// formatVersion is 0 unless the record is the first.
	formatVersion int
	isLast        bool
	// digits is empty unless the record states a record count.
	digits string
}

// decodeMarkers takes input that ends at a record's closing brace, and also returns the part before the markers.
// Other whitespace than a marker gives the zero value.
func decodeMarkers(text []byte) (found markers, fields []byte) {
	text, isCompact := bytes.CutSuffix(bytes.TrimRight(bytes.TrimSuffix(text, []byte(`"}`)), "0123456789"), []byte(timestampPrefix))
	fields = bytes.TrimRight(text, " \t")
	followsValue := bytes.HasSuffix(fields, []byte(`"`)) || bytes.HasSuffix(fields, []byte("true"))
	if !isCompact || !followsValue || len(fields) == len(text) {
		return markers{}, fields
	}
	match := markerPattern.FindStringSubmatch(string(text[len(fields):]))
	if match == nil {
		return markers{}, fields
	}
	return markers{formatVersion: len(match[1]), isLast: match[3] != "", digits: countDecoder.Replace(match[2])}, fields
}

// markerChecker requires that the start and end markers of an input alternate, and that each pair spans its record count.
type markerChecker struct {
	// startLine is that of the start marker whose end marker is outstanding, or 0.
	startLine int64
	// formatVersion is that of the export at startLine. recordCount and checksum cover the records from there on.
	formatVersion int
	recordCount   int64
	checksum      recordChecksum
	// exportCount counts the start markers.
	exportCount int
}

// errUnmarkedRecord refuses a record that an export has written, as its timestamp shows, outside that export's markers.
var errUnmarkedRecord = errors.New("the record has a timestamp, but follows no start marker, so the input may be only a part of an export: " +
	"its first line is missing, or a tool has rewritten it. If it has all the records that you expect, pass --allow-unmarked")

// checkRecord is called for each record in turn. fields is the text before its markers, as decodeMarkers returns it.
func (c *markerChecker) checkRecord(found markers, write Write, fields []byte, timestamp uint64) error {
	if found.formatVersion > FormatVersion {
		return fmt.Errorf("the export has format version %d; this binary supports versions up to %d", found.formatVersion, FormatVersion)
	}
	if found.formatVersion != 0 {
		if err := c.checkEnded(); err != nil {
			return err
		}
		*c = markerChecker{startLine: write.Line, formatVersion: found.formatVersion, exportCount: c.exportCount + 1}
	}
	c.recordCount++
	if c.formatVersion < firstValueChecksumVersion {
		fields = write.Key
	}
	c.checksum.addRecord(fields, timestamp)
	switch {
	case !found.isLast:
		return nil
	case c.startLine == 0:
		return errors.New("this is the last record of an export whose first record is missing, so it is truncated or reordered. " + editedExportHint)
	case found.digits != "":
		if err := c.checkDigits(found.digits); err != nil {
			return fmt.Errorf("the export that starts at line %d %w. %s", c.startLine, err, editedExportHint)
		}
	}
	c.startLine = 0
	return nil
}

func (c *markerChecker) checkDigits(digits string) error {
	expectedChecksum := ""
	if c.formatVersion >= firstChecksumVersion {
		expectedChecksum = fmt.Sprintf("%0*b", checksumBits, c.checksum)
	}
	// An invalid number gives 0 or the maximum, and neither matches.
	recordCount, _ := strconv.ParseInt(digits[:max(len(digits)-len(expectedChecksum), 0)], 2, 64)
	switch {
	// safeguard: export-record-count
	case recordCount != c.recordCount:
		return fmt.Errorf("has %d records, but was written with %d", c.recordCount, recordCount)
		// safeguard: export-record-count
	case !strings.HasSuffix(digits, expectedChecksum):
		return errors.New("has a changed, replaced or reordered record")
	}
	return nil
}

func (c *markerChecker) checkEnded() error {
	if c.startLine == 0 {
		return nil
	}
	return fmt.Errorf("the export that starts at line %d is truncated: its last record is missing. %s", c.startLine, editedExportHint)
}
