package diagnosis

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/driftproof/driftproof/internal/security/clientauth"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// Any token can cause a denial, so only these lines have a limit.
	denialRate, denialBurst = 5, 50
	// Each value has its own limit, so that a long one displaces no other.
	maxValueLength, maxParameterLength = 256, 4096
)

// AdminAction is an administrator's request that changes the cluster, or an attempt at one.
type AdminAction struct {
	Interface Interface
	// Caller names the credential, and Address the other end of the connection.
	Caller, Address string
	Name            string
	Code            wire.Code
	// FormatParameters is called only for a line that is written. Each text in its result has passed RedactValue.
	FormatParameters func() string
}

// AdminLog writes a line for each AdminAction, whatever the log level is. A nil one writes nothing. It is safe for concurrent use.
type AdminLog struct {
	handler       slog.Handler
	denialLimiter *rate.Limiter
	// omittedCount counts the denials since the last line that have none.
	omittedCount atomic.Uint64
}

// NewAdminLog writes to logger.
func NewAdminLog(logger *slog.Logger) *AdminLog {
	return &AdminLog{handler: logger.Handler(), denialLimiter: rate.NewLimiter(denialRate, denialBurst)}
}

// Record returns once the line is written. It precedes the response, so that an acknowledged action has its line.
func (l *AdminLog) Record(action AdminAction) {
	if l == nil || action.Code == wire.Code_CODE_REDIRECT { // The client repeats that request on another node.
		return
	}
	if isDenied := action.Code == wire.Code_CODE_PERMISSION_DENIED || action.Code == wire.Code_CODE_UNAUTHENTICATED; isDenied && !l.denialLimiter.Allow() {
		l.omittedCount.Add(1)
		return
	}
	record := slog.NewRecord(time.Now(), slog.LevelInfo, "admin action", 0)
	record.Add("action", action.Name, "parameters", fmt.Sprintf("%.*s", maxParameterLength, action.FormatParameters()), "code", action.Code.Name(),
		"caller", action.Caller, "caller_address", action.Address, "interface", action.Interface, "omitted_count", l.omittedCount.Swap(0))
	_ = l.handler.Handle(context.Background(), record) // As with every line, a failed write does not stop the node.
}

// RedactValue shortens one parameter, and removes tokens and the parts of a URL that can hold credentials:
// its user information, query and fragment. It parses nothing, because a password may have any character.
func RedactValue(value string) string {
	if scheme, rest, isURL := strings.Cut(value, "://"); isURL {
		userEnd, pathEnd := strings.LastIndexByte(rest, '@'), strings.IndexAny(rest, "?#")
		if pathEnd >= 0 {
			rest = rest[:pathEnd+1] + "REDACTED"
		}
		if pathEnd >= 0 && userEnd > pathEnd {
			rest = "REDACTED"
		} else if userEnd >= 0 {
			rest = "REDACTED" + rest[userEnd:]
		}
		value = scheme + "://" + rest
	}
	return fmt.Sprintf("%.*s", maxValueLength, clientauth.RedactSecrets(value))
}

// FormatDocument returns a valid JSON document without its white space, and with RedactValue of each string.
func FormatDocument(document []byte) string {
	var text strings.Builder
	decoder, encoder := jsontext.NewDecoder(bytes.NewReader(document)), jsontext.NewEncoder(&text)
	for token, err := decoder.ReadToken(); err == nil; token, err = decoder.ReadToken() {
		if token.Kind() == '"' {
			token = jsontext.String(RedactValue(token.String()))
		}
		_ = encoder.WriteToken(token) // The decoder has checked the syntax.
	}
	return strings.TrimSpace(text.String())
}

// FormatMessage returns message as text, with RedactValue of each string, and without the fields of type bytes, which hold keys and the hashes of tokens.
func FormatMessage(message proto.Message) string {
	message = proto.Clone(message)
	_ = protorange.Range(message.ProtoReflect(), func(values protopath.Values) error { // The function returns no error.
		if nested, isMessage := values.Index(-1).Value.Interface().(protoreflect.Message); isMessage {
			nested.SetUnknown(nil)
			for field, value := range nested.Range {
				switch {
				case field.Kind() == protoreflect.BytesKind:
					nested.Clear(field)
				case field.Kind() == protoreflect.StringKind && field.IsList():
					for index := range value.List().Len() {
						value.List().Set(index, protoreflect.ValueOfString(RedactValue(value.List().Get(index).String())))
					}
				case field.Kind() == protoreflect.StringKind:
					nested.Set(field, protoreflect.ValueOfString(RedactValue(value.String())))
				}
			}
		}
		return nil
	})
	text, _ := prototext.Marshal(message) // Only invalid UTF-8 fails, and leaves the text before it.
	return string(text)
}
