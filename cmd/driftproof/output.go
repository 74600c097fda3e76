package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode/utf8"

	"github.com/driftproof/driftproof/client"
)

const (
	// maxCellValueBytes is the longest value that a table shows in full.
	maxCellValueBytes = 256
	// valuePreviewBytes is how much of a longer value it shows.
	valuePreviewBytes = 48
)

// printer writes a command's result in the format of --output.
type printer struct {
	writer io.Writer
	format outputFormat
}

// table is a header and rows, or rows alone. Cells that hold users' data go through formatText.
type table [][]string

func (t *table) addRow(cells ...any) {
	row := make([]string, len(cells))
	for index, cell := range cells {
		row[index] = fmt.Sprint(cell)
	}
	*t = append(*t, row)
}

// printResult prints document or rows.
func (p printer) printResult(document any, rows table) error {
	if p.format == outputJSON {
		return json.NewEncoder(p.writer).Encode(document)
	}
	return p.printTable(rows)
}

func (p printer) printTable(rows table) error {
	var text strings.Builder
	columns := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		fmt.Fprintln(columns, strings.Join(row, "\t"))
	}
	if err := columns.Flush(); err != nil {
		return err
	}
	_, err := io.WriteString(p.writer, text.String())
	return err
}

func isPrintable(text string) bool {
	return utf8.ValidString(text) && !strings.ContainsFunc(text, func(character rune) bool { return !strconv.IsPrint(character) })
}

// formatText returns printable text as it is, and anything else quoted with Go's escapes.
// Text that would be invisible, or look quoted, is quoted too.
func formatText(text string) string {
	if text == "" || text[0] == '"' || strings.TrimSpace(text) != text || !isPrintable(text) {
		return strconv.Quote(text)
	}
	return text
}

func formatValue(value []byte) string {
	if len(value) <= maxCellValueBytes {
		return formatText(string(value))
	}
	return fmt.Sprintf("%q... (%d bytes)", value[:valuePreviewBytes], len(value))
}

func formatTime(timestamp client.Timestamp) string {
	return timestamp.Time().Format("2006-01-02T15:04:05.000Z")
}

// isTerminal reports whether stream is a character device other than the null device.
func isTerminal(stream any) bool {
	file, ok := stream.(*os.File)
	if !ok {
		return false
	}
	info, err := file.Stat()
	null, nullErr := os.Stat(os.DevNull)
	return err == nil && nullErr == nil && info.Mode()&os.ModeCharDevice != 0 && !os.SameFile(info, null)
}

func pluralizeNoun(noun string, count int) string {
	if count == 1 {
		return noun
	}
	return noun + "s"
}
