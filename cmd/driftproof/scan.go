package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/server/apijson"
)

const outputBufferBytes = 64 << 10

// itemFormat is how a command prints the items of its pages.
type itemFormat struct {
	header      []string
	formatRow   func(kvclient.Item) []string
	newDocument func(kvclient.Item) any
	// hasCompleteSince ends the output with client.Page.CompleteSince.
	hasCompleteSince bool
}

var scanFormat = itemFormat{
	header: []string{"KEY", "TIMESTAMP", "VALUE"},
	formatRow: func(item kvclient.Item) []string {
		return []string{formatText(string(item.Key)), item.Timestamp.String(), formatValue(item.Value)}
	},
	newDocument: func(item kvclient.Item) any { return apijson.NewScanItem(item) },
}

var keysOnlyFormat = itemFormat{
	header:      scanFormat.header[:2],
	formatRow:   func(item kvclient.Item) []string { return scanFormat.formatRow(item)[:2] },
	newDocument: func(item kvclient.Item) any { return apijson.SelectScanFormat(true)(item) },
}

var historyFormat = itemFormat{
	header: []string{"TIMESTAMP", "TIME", "OPERATION", "VALUE"},
	formatRow: func(item kvclient.Item) []string {
		if item.IsDeleted {
			return []string{item.Timestamp.String(), formatTime(item.Timestamp), "delete", ""}
		}
		return []string{item.Timestamp.String(), formatTime(item.Timestamp), "put", formatValue(item.Value)}
	},
	newDocument:      func(item kvclient.Item) any { return apijson.NewVersion(item) },
	hasCompleteSince: true,
}

func newScanCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "scan",
		Short:   "List keys and values in order, at one timestamp",
		Example: "  driftproof scan --tenant acme --prefix parcel/ --limit 20",
	}
	flags := addPageFlags(command)
	prefix := command.Flags().String("prefix", "", "only keys that start with this")
	start := command.Flags().String("start", "", "lower bound of the keys, inclusive")
	end := command.Flags().String("end", "", "upper bound of the keys, exclusive")
	isReverse := command.Flags().Bool("reverse", false, "list the keys in descending order")
	isKeysOnly := command.Flags().Bool("keys-only", false, "do not read the values")
	cursorPath := command.Flags().String("cursor-file", "", "list only the changes since the cursor in this file, if it exists, and then save the next cursor there")
	nextCursorPath := command.Flags().String("next-cursor-file", "", "save the next cursor here instead, for a pipe's reader to rename once it has stored the changes")
	for _, name := range []string{"limit", "page-token", "reverse"} {
		command.MarkFlagsMutuallyExclusive("cursor-file", name)
	}
	command.RunE = func(command *cobra.Command, _ []string) error {
		prefixKey, prefixErr := flags.decodeKey(*prefix)
		startKey, startErr := flags.decodeKey(*start)
		endKey, endErr := flags.decodeKey(*end)
		if err := errors.Join(prefixErr, startErr, endErr); err != nil {
			return err
		}
		format := scanFormat
		if *isKeysOnly {
			format = keysOnlyFormat
		}
		query := client.ScanQuery{Prefix: prefixKey, Start: startKey, End: endKey, IsReverse: *isReverse, IsKeysOnly: *isKeysOnly}
		switch {
		case command.Flags().Changed("cursor-file"):
			return flags.printChanges(command, format, query, *cursorPath, *nextCursorPath)
		case *nextCursorPath != "":
			return errors.New("--next-cursor-file needs --cursor-file")
		}
		_, err := flags.printScan(command, format, query)
		return err
	}
	return command
}

// printScan returns the cursor of the last page.
func (f *pageFlags) printScan(command *cobra.Command, format itemFormat, query client.ScanQuery) (cursor string, err error) {
	err = f.printPages(command, format, func(ctx context.Context, tenant *client.Tenant, limit int, token string) (client.Page, error) {
		query.Limit, query.PageToken = limit, token
		page, err := tenant.ScanPage(ctx, query, f.listOptions()...)
		cursor = page.Cursor
		return page, err
	})
	return cursor, err
}

// printChanges saves the next cursor at nextPath, or at path if that is empty, only after it has printed all pages.
func (f *pageFlags) printChanges(command *cobra.Command, format itemFormat, query client.ScanQuery, path, nextPath string) error {
	if err := removeNextCursorFile(path, nextPath); err != nil {
		return err
	}
	file, err := openCursorFile(path)
	if err != nil {
		return err
	}
	query.WithCursor, query.Cursor = true, file.cursor
	output, err := inspectCursorOutput(os.Stdout)
	switch {
	case err != nil:
	case nextPath != "":
		file, err = openCursorFile(nextPath)
	case output.isPipe:
		err = errors.New("the output is a pipe, whose reader could miss the changes that --cursor-file has passed; " +
			"redirect it to a file, or pass --next-cursor-file and rename that file once the reader has succeeded")
	}
	if err != nil {
		return err
	}
	cursor, err := f.printScan(command, addOperationColumn(format), query)
	if err != nil {
		return err
	}
	return file.saveCursorAfter(output, cursor)
}

// addOperationColumn distinguishes a delete from an empty value.
func addOperationColumn(format itemFormat) itemFormat {
	return itemFormat{header: append([]string{"OPERATION"}, format.header...), newDocument: format.newDocument, formatRow: func(item kvclient.Item) []string {
		if item.IsDeleted {
			return append([]string{"delete"}, format.formatRow(item)...)
		}
		return append([]string{"put"}, format.formatRow(item)...)
	}}
}

func newHistoryCommand() *cobra.Command {
	command := &cobra.Command{Use: "history KEY", Short: "List the retained versions of a key, newest first"}
	flags := addPageFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		key, err := flags.decodeKey(arguments[0])
		if err != nil {
			return err
		}
		return flags.printPages(command, historyFormat, func(ctx context.Context, tenant *client.Tenant, limit int, token string) (client.Page, error) {
			return tenant.History(ctx, client.HistoryQuery{Key: key, Limit: limit, PageToken: token}, flags.listOptions()...)
		})
	}
	return command
}

// pageFlags are the flags of scan and history.
type pageFlags struct {
	*readFlags
	limit     int
	pageToken string
}

func addPageFlags(command *cobra.Command) *pageFlags {
	flags := &pageFlags{readFlags: addReadFlags(command)}
	command.Flags().IntVar(&flags.limit, "limit", 0, "stop after this many items (default: no limit)")
	command.Flags().StringVar(&flags.pageToken, "page-token", "", "continue where --limit stopped, from next_page_token in the JSON output")
	return flags
}

type readPageFunction func(ctx context.Context, tenant *client.Tenant, limit int, token string) (client.Page, error)

// printPages prints each page while it reads the next, so at most two are in memory.
func (f *pageFlags) printPages(command *cobra.Command, format itemFormat, readPage readPageFunction) error {
	if f.limit <= 0 && command.Flags().Changed("limit") {
		return fmt.Errorf("--limit is %d, expected a positive number; omit it for no limit", f.limit)
	}
	return f.runOnTenant(command, func(_ context.Context, cluster *connection, tenant *client.Tenant) error {
		remaining := math.MaxInt
		if f.limit > 0 {
			remaining = f.limit
		}
		output := pagePrinter{printer: cluster.printer, itemFormat: format, buffer: bufio.NewWriterSize(cluster.writer, outputBufferBytes)}
		var printing errgroup.Group
		for token := f.pageToken; ; {
			ctx, cancel := context.WithTimeout(command.Context(), cluster.timeout)
			page, err := readPage(ctx, tenant, remaining, token)
			cancel()
			if err := errors.Join(printing.Wait(), err); err != nil {
				return err
			}
			token, remaining = page.NextPageToken, remaining-len(page.Items)
			if token == "" || remaining <= 0 {
				return output.printPage(page, true)
			}
			printing.Go(func() error { return output.printPage(page, false) })
		}
	})
}

// pagePrinter joins pages into one table, or into one JSON document in the form of apijson.Page.
// After an error that document stays unterminated, so it cannot be taken for a complete result.
type pagePrinter struct {
	printer
	itemFormat
	hasStarted, hasItems bool
	// completeSince is the highest of the pages.
	completeSince client.Timestamp
	// buffer passes a large item on without a copy.
	buffer *bufio.Writer
}

func (p *pagePrinter) printPage(page client.Page, isLast bool) error {
	isFirst := !p.hasStarted
	p.hasStarted, p.completeSince = true, max(p.completeSince, page.CompleteSince)
	if p.format == outputJSON {
		return p.printJSONPage(page, isFirst, isLast)
	}
	var rows table
	if isFirst {
		rows = append(rows, p.header)
	}
	for _, item := range page.Items {
		rows = append(rows, p.formatRow(kvclient.Item(item)))
	}
	if err := p.printTable(rows); err != nil || !isLast || !p.hasCompleteSince {
		return err
	}
	_, err := fmt.Fprintf(p.writer, "Complete since %s (%s). Older versions may be missing.\n", p.completeSince, formatTime(p.completeSince))
	return err
}

func (p *pagePrinter) printJSONPage(page client.Page, isFirst, isLast bool) error {
	if isFirst {
		fmt.Fprintf(p.buffer, `{"timestamp":"%s","items":[`+"\n", page.Timestamp)
	}
	encoder := json.NewEncoder(p.buffer)
	for _, item := range page.Items {
		if p.hasItems {
			_ = p.buffer.WriteByte(',') // Flush reports the error.
		}
		p.hasItems = true
		if err := encoder.Encode(p.newDocument(kvclient.Item(item))); err != nil {
			return err
		}
	}
	if isLast {
		fmt.Fprintf(p.buffer, `],"next_page_token":%q`, page.NextPageToken)
		if p.hasCompleteSince {
			fmt.Fprintf(p.buffer, `,"complete_since":"%s"`, p.completeSince)
		}
		fmt.Fprintln(p.buffer, "}")
	}
	return p.buffer.Flush()
}
