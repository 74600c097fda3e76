package bulk

// An export marks its first and its last record with whitespace before the timestamp field. A JSON parser ignores
// it, so every line remains a record with the same fields, and a tool that rewrites records removes both markers.

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

const (
	// FormatVersion is the version of the exports that this build writes. Version 1 has no markers, and version 2 no record count.
	FormatVersion    = 3
	endMarker        = "\t\t"
	timestampPrefix  = `,"timestamp":"`
	editedExportHint = "If the file was edited on purpose, import the output of 'jq -c . FILE', which is not checked"
)

var (
	// startMarker has as many spaces as the format version.
	startMarker = "\t" + strings.Repeat(" ", FormatVersion)
	// markerPattern captures the start marker's spaces, the record count and the end marker.
	markerPattern = regexp.MustCompile(`^(?:\t( {2,}))?(?:( [ \t]{1,62})?(\t\t))?$`)
	// A record count is a binary number. Its leading 1 is a space, so it differs from a start marker.
	countEncoder = strings.NewReplacer("1", " ", "0", "\t")
	countDecoder = strings.NewReplacer(" ", "1", "\t", "0")
)

// encodeMarkers returns the markers of the record with recordNumber, which counts from 1.
func encodeMarkers(recordNumber int64, isLast bool) string {
	switch {
	case recordNumber == 1 && isLast:
		return startMarker + endMarker
	case recordNumber == 1:
		return startMarker
	case isLast:
		return countEncoder.Replace(strconv.FormatInt(recordNumber, 2)) + endMarker
	}
	return ""
}

// markers are those of one record.
type markers struct {
	// formatVersion is 0 unless the record is the first.
	formatVersion int
	isLast        bool
	// recordCount is 0 unless the record states one.
	recordCount int64
}

// decodeMarkers takes input that ends at a record's closing brace. Other whitespace than a marker gives the zero value.
func decodeMarkers(text []byte) markers {
	text, isCompact := bytes.CutSuffix(bytes.TrimRight(bytes.TrimSuffix(text, []byte(`"}`)), "0123456789"), []byte(timestampPrefix))
	fields := bytes.TrimRight(text, " \t")
	followsValue := bytes.HasSuffix(fields, []byte(`"`)) || bytes.HasSuffix(fields, []byte("true"))
	if !isCompact || !followsValue || len(fields) == len(text) {
		return markers{}
	}
	match := markerPattern.FindStringSubmatch(string(text[len(fields):]))
	if match == nil {
		return markers{}
	}
	recordCount, _ := strconv.ParseInt("0"+countDecoder.Replace(match[2]), 2, 64) // markerPattern admits only valid numbers.
	return markers{formatVersion: len(match[1]), isLast: match[3] != "", recordCount: recordCount}
}

// markerChecker requires that the start and end markers of an input alternate, and that each pair spans its record count.
type markerChecker struct {
	// startLine is that of the start marker whose end marker is outstanding, or 0.
	startLine int64
	// recordCount counts the records from startLine on.
	recordCount int64
	// exportCount counts the start markers.
	exportCount int
}

// checkRecord is called for each record in turn.
func (c *markerChecker) checkRecord(found markers, line int64) error {
	if found.formatVersion > FormatVersion {
		return fmt.Errorf("the export has format version %d; this binary supports versions up to %d", found.formatVersion, FormatVersion)
	}
	if found.formatVersion != 0 {
		if err := c.checkEnded(); err != nil {
			return err
		}
		*c = markerChecker{startLine: line, exportCount: c.exportCount + 1}
	}
	c.recordCount++
	switch {
	case !found.isLast:
		return nil
	case c.startLine == 0:
		return errors.New("this is the last record of an export whose first record is missing, so it is truncated or reordered. " + editedExportHint)
	case found.recordCount != 0 && found.recordCount != c.recordCount:
		return fmt.Errorf("the export that starts at line %d has %d records, but was written with %d. %s",
			c.startLine, c.recordCount, found.recordCount, editedExportHint)
	}
	c.startLine = 0
	return nil
}

func (c *markerChecker) checkEnded() error {
	if c.startLine == 0 {
		return nil
	}
	return fmt.Errorf("the export that starts at line %d is truncated: its last record is missing. %s", c.startLine, editedExportHint)
}
