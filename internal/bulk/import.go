package bulk

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/driftproof/driftproof/client"
)

const repeatHint = "Importing the whole input again is safe"

// Import applies the records of input to tenant, those of one key in order.
// An error names a line and says which records were written.
func (j Job) Import(ctx context.Context, tenant *client.Tenant, input io.Reader) error {
	writer := j.StartWriter(ctx)
	// The end of ctx cannot interrupt a read of a pipe or a terminal, so the reading goroutine is abandoned then.
	finished := make(chan error, 1)
	go func() { finished <- submitRecords(writer, tenant, newRecordDecoder(input)) }()
	var err error
	select {
	case err = <-finished:
	case <-ctx.Done():
		err = fmt.Errorf("the import was interrupted: %w", context.Cause(ctx))
	}
	if failure, isFailed := errors.AsType[*WriteError](writer.Close()); isFailed {
		return fmt.Errorf("line %d: %w\nWritten: every record before line %d. Perhaps written: those from there to line %d. Not written: all later ones. %s",
			failure.Line, failure, failure.FirstUnconfirmedLine, failure.LastSentLine, repeatHint)
	}
	switch writtenCount := j.Progress.GetTotals().RecordCount; {
	case err == nil && writtenCount == 0:
		j.Progress.Printf("warning: the input has no record. An export is empty if it found no key, and also if it failed at its start")
		return nil
	case err == nil:
		return nil
	case writtenCount == 0:
		return fmt.Errorf("%w\nNothing was written", err)
	default:
		return fmt.Errorf("%w\nWritten: the first %d records. Not written: all later ones. %s", err, writtenCount, repeatHint)
	}
}

func submitRecords(writer *Writer, tenant *client.Tenant, decoder *recordDecoder) error {
	for {
		write, err := decoder.decodeWrite()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", write.Line, err)
		}
		write.Tenant = tenant
		if err := writer.Submit(write); err != nil {
			return err
		}
	}
}
