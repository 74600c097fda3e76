package restore

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/driftproof/driftproof/internal/backup/archive"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/kvclient/loading"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	requestTimeout = 20 * time.Second
	// overloadTimeout is long, because the scans of a rollback share a tenant's rate limit with its clients.
	overloadTimeout                    = 5 * time.Minute
	minOverloadDelay, maxOverloadDelay = 5 * time.Millisecond, 500 * time.Millisecond
	maxErrorBytes                      = 2 << 10
)

// Node is what a restore uses of the node that it runs on. It is a loading.Caller.
type Node struct {
	Router      *router.Router
	DB          *kvclient.DB
	Runtime     task.Runtime
	OpenArchive archive.Opener
	Logger      *slog.Logger
	// planBytes is the archive.Archive.PlanBytes of a job.
	planBytes int
}

func (n Node) makeTarget() loading.Target {
	return loading.Target{Caller: n, Session: n.DB.NewSession(0), Runtime: n.Runtime}
}

// Call implements loading.Caller.
func (n Node) Call(ctx context.Context, request func(context.Context) error) error {
	startedAt := n.Runtime.Now()
	for backoff := task.NewBackoff(minOverloadDelay, maxOverloadDelay); ; backoff.Double() {
		attemptContext, cancel := n.Runtime.WithTimeout(ctx, requestTimeout)
		err := request(attemptContext)
		cancel()
		if wire.CodeOf(err) != wire.Code_CODE_OVERLOADED || n.Runtime.Now().Sub(startedAt) >= overloadTimeout ||
			n.Runtime.Sleep(ctx, backoff.Get()/2+task.RandomDuration(n.Runtime, backoff.Get())) != nil {
			return err
		}
	}
}

// Transfer implements loading.Caller.
func (n Node) Transfer(ctx context.Context, _ int, request func(context.Context) error) error {
	return n.Call(ctx, request)
}

// Printf implements loading.Caller.
func (n Node) Printf(format string, arguments ...any) {
	n.Logger.Info("a restore made progress", "step", fmt.Sprintf(format, arguments...))
}

// formatError returns the text of err as a field of a stored message can hold it.
func formatError(err error) string {
	text := strings.Replace(err.Error(), wire.CodeOf(err).Name()+": ", "", 1) // The code has its own field.
	return strings.ToValidUTF8(text[:min(len(text), maxErrorBytes)], "?")
}
