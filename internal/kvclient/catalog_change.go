package kvclient

import (
	"context"
	"crypto/sha256"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/wire"
)

// Attempt is what a caller of the HTTP or gRPC API sends with every attempt of one change.
type Attempt struct {
	// FirstAttempt is a timestamp that the caller had before the first. A change that is too late for it fails with CODE_STALE_ATTEMPT.
	FirstAttempt OptionalTimestamp
	// IdempotencyKey, if not empty, makes the repeat of a change of the catalog return the first result.
	IdempotencyKey string
}

type attemptKey struct{}

// WithAttempt applies attempt to the changes of the catalog, and its FirstAttempt to the writes with an idempotency key.
func WithAttempt(ctx context.Context, attempt Attempt) context.Context {
	if attempt.FirstAttempt.IsSet {
		ctx = router.WithCallerFirstAttempt(ctx, attempt.FirstAttempt.Encode())
	}
	if attempt != (Attempt{}) {
		ctx = context.WithValue(ctx, attemptKey{}, attempt)
	}
	return ctx
}

func getAttempt(ctx context.Context) Attempt {
	attempt, _ := ctx.Value(attemptKey{}).(Attempt)
	return attempt
}

// makeChangeID derives the request ID from the idempotency key and the operation, so a key that is reused for another change has no effect.
func (s *Session) makeChangeID(ctx context.Context, request *wire.ControlRequest) []byte {
	key := getAttempt(ctx).IdempotencyKey
	if key == "" {
		return s.db.router.NewRequestID()
	}
	keyDigest := sha256.Sum256([]byte(key))
	digest := sha256.Sum256(append(keyDigest[:], wire.Marshal(&wire.ControlRequest{Operation: request.Operation})...))
	return digest[:len(keyspace.RequestID{})]
}

// readCatalogTimestamp returns a timestamp below every later change of the catalog.
func (s *Session) readCatalogTimestamp(ctx context.Context) (hlc.Timestamp, error) {
	return s.db.router.ReadTimestamp(ctx, keyspace.TenantSpan(keyspace.CatalogTenant), s.Timestamp(), true)
}

// changeCatalog is callController for a change whose delayed attempt could undo a later one (N5).
// Unless the caller has named its first attempt, the change is repeated after a concurrent one, which it may follow while the caller waits.
func (s *Session) changeCatalog(ctx context.Context, request *wire.ControlRequest) (*wire.ControlResponse, error) {
	ctx, cancel := s.db.router.WithDefaultTimeout(ctx)
	defer cancel()
	request.RequestId = s.makeChangeID(ctx, request)
	if firstAttempt := getAttempt(ctx).FirstAttempt; firstAttempt.IsSet {
		request.FirstAttempt = uint64(firstAttempt.Encode())
		response, err := s.callController(ctx, request)
		if wire.CodeOf(err) == wire.Code_CODE_STALE_ATTEMPT {
			err = s.refuseAttempt(ctx, wire.ErrorResponse(err).Message)
		}
		return response, err
	}
	for {
		firstAttempt, err := s.readCatalogTimestamp(ctx)
		// A caller that may not even read sends the change too, so that the node names it in the refusal and in its log.
		if err != nil && wire.CodeOf(err) != wire.Code_CODE_PERMISSION_DENIED {
			return nil, err
		}
		request.FirstAttempt = uint64(Explicit(firstAttempt).Encode())
		if response, err := s.callController(ctx, request); wire.CodeOf(err) != wire.Code_CODE_STALE_ATTEMPT {
			return response, err
		}
	}
}

// RequireFirstAttempt refuses an API's request to perform action, which destroys data, unless its caller has named the first attempt.
// Nothing else distinguishes a delayed request from a new one.
func (s *Session) RequireFirstAttempt(ctx context.Context, action string) error {
	if getAttempt(ctx).FirstAttempt.IsSet {
		return nil
	}
	return s.refuseAttempt(ctx, action+" needs the header Driftproof-First-Attempt or the gRPC field first_attempt, so that a delayed request cannot undo later work")
}

// refuseAttempt returns CODE_STALE_ATTEMPT with the first attempt that a new request can name, which the session observes.
func (s *Session) refuseAttempt(ctx context.Context, cause string) error {
	now, err := s.readCatalogTimestamp(ctx)
	if err != nil {
		return err
	}
	s.Observe(now)
	return wire.Errorf(wire.Code_CODE_STALE_ATTEMPT, "%s; to make the change now, send it with first attempt %d", cause, now)
}
