package bulk

// An export marks its first and its last record with whitespace before the timestamp field. A JSON parser ignores
// it, so every line remains a record with the same fields, and a tool that rewrites records removes both markers.

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
)

const (
	// FormatVersion is the version of the exports that this build writes. Version 1 has no markers.
	FormatVersion   = 2
	endMarker       = "\t\t"
	timestampPrefix = `,"timestamp":"`
	// maxMarkedSuffixBytes exceeds the length of a record from the end of its value on.
	maxMarkedSuffixBytes = 128
	partialImportHint    = "To import only part of an export, remove its markers with 'jq -c .'"
)

// startMarker precedes endMarker if a record has both. Its spaces count the format version.
var startMarker = "\t" + strings.Repeat(" ", FormatVersion)

// markerChecker requires that the start and end markers of an input alternate.
type markerChecker struct {
	// startLine is that of the start marker whose end marker is outstanding, or 0.
	startLine int64
}

// checkRecord is called for each record in turn, with input that ends at its closing brace.
func (c *markerChecker) checkRecord(text []byte, line int64) error {
	text, isCompact := bytes.CutSuffix(bytes.TrimRight(bytes.TrimSuffix(text, []byte(`"}`)), "0123456789"), []byte(timestampPrefix))
	if !isCompact {
		return nil
	}
	text, isLast := bytes.CutSuffix(text, []byte(endMarker))
	fields, isFirst := bytes.CutSuffix(bytes.TrimRight(text, " "), []byte("\t"))
	version := len(text) - len(fields) - 1
	if !bytes.HasSuffix(fields, []byte(`"`)) && !bytes.HasSuffix(fields, []byte("true")) {
		return nil // The whitespace is indentation.
	}
	if isFirst && version > 1 {
		if version > FormatVersion {
			return fmt.Errorf("the export has format version %d; this binary supports versions up to %d", version, FormatVersion)
		}
		if err := c.checkEnded(); err != nil {
			return err
		}
		c.startLine = line
	}
	if isLast {
		if c.startLine == 0 {
			return errors.New("this is the last record of an export whose first record is missing, so it is truncated or reordered. " + partialImportHint)
		}
		c.startLine = 0
	}
	return nil
}

func (c *markerChecker) checkEnded() error {
	if c.startLine == 0 {
		return nil
	}
	return fmt.Errorf("the export that starts at line %d is truncated: its last record is missing. %s", c.startLine, partialImportHint)
}
