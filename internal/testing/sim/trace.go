package sim

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/bits"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// trace hashes every step, frame and response of a run, and prints the notable events if output is set.
type trace struct {
	hash   uint64
	output io.Writer
}

func (t *trace) addNumber(number uint64) {
	t.hash = bits.RotateLeft64(t.hash^number, 27) * 0x9e3779b97f4a7c15
}

func (t *trace) addBytes(data []byte) { t.addNumber(xxhash.Sum64(data)) }

// Logf adds a line to the printed trace.
func (c *Cluster) Logf(format string, arguments ...any) {
	if c.trace.output != nil {
		fmt.Fprintf(c.trace.output, "%10.6f %s\n", c.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// logHandler prints one instance's log to the trace, and fails the run on an error that no fault explains.
type logHandler struct {
	instance   *instance
	attributes []slog.Attr
}

func (h logHandler) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelError || h.instance.node.cluster.trace.output != nil
}

func (h logHandler) Handle(_ context.Context, record slog.Record) error {
	// These come from Pebble's goroutines. An error among them also stops the node.
	if record.Message == "pebble" || record.Message == "storage engine failed" || !h.instance.isAttached() {
		return nil
	}
	node := h.instance.node
	var line strings.Builder
	fmt.Fprintf(&line, "%s %s %s", node, record.Level, record.Message)
	record.AddAttrs(h.attributes...)
	for attribute := range record.Attrs {
		fmt.Fprintf(&line, " %s", attribute)
	}
	node.cluster.Logf("%s", line.String())
	if record.Level >= slog.LevelError && !h.instance.hasFailedSync && node.lostID == 0 {
		node.cluster.Errorf("an error was logged without an injected cause: %s", line.String())
	}
	return nil
}

func (h logHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return logHandler{instance: h.instance, attributes: slices.Concat(h.attributes, attributes)}
}

func (h logHandler) WithGroup(string) slog.Handler { return h }
