package main

import (
	"bytes"
	"io"
	"log/slog"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLogRecordIsWrittenBeforeItsCallReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output bytes.Buffer
		logger, err := createLogger(&output, "text", "info", &slog.LevelVar{})
		require.NoError(t, err)
		logger.Info("first")
		require.Contains(t, output.String(), "msg=first")
	})
}

func TestBlockedLogOutputDelaysOneRecordAndCountsTheDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recordCount = 100
		reader, writer := io.Pipe()
		logger, err := createLogger(writer, "text", "info", &slog.LevelVar{})
		require.NoError(t, err)
		startedAt := time.Now()
		for range recordCount {
			logger.Info("large", "value", strings.Repeat("x", 64<<10))
		}
		require.Less(t, time.Since(startedAt), time.Second)

		time.AfterFunc(time.Second, func() { _ = writer.Close() })
		output, err := io.ReadAll(reader)
		require.NoError(t, err)
		writtenCount := bytes.Count(output, []byte("msg=large"))
		require.Less(t, writtenCount, recordCount)
		require.Contains(t, string(output), "record_count="+strconv.Itoa(recordCount-writtenCount))
	})
}
