package auth

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/security/certs"
	"github.com/driftproof/driftproof/internal/security/clientauth"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// refreshInterval is how long a revocation takes to reach a node that polls.
	refreshInterval = time.Second
	// confirmationLifetime is how long ObserveLogLength suspends polling. It exceeds the interval between a node's reports,
	// and adds to the longest delay of a revocation, which docs/security.md states.
	confirmationLifetime = 3 * time.Second
	// minRefreshInterval bounds the catalog reads that unknown tokens cause, however many arrive.
	minRefreshInterval = 100 * time.Millisecond
	// lookupTimeout bounds the wait of a request with an unknown token, and the read of one page.
	lookupTimeout = 2 * time.Second
	// appliedPageTimeout is how long a read without a majority waits for unreachable replicas.
	appliedPageTimeout = 500 * time.Millisecond
	// isolationTimeout is how long a node accepts tokens without a response from the catalog or any neighbor.
	isolationTimeout = 5 * time.Second
)

// Config holds an Authenticator's dependencies.
type Config struct {
	// Send delivers a request to its shard, as router.Router.Do does.
	Send func(context.Context, *wire.Request) *wire.Response
	// ScanApplied reads the catalog without a majority, as router.Router.ScanAppliedCatalog does. It may be nil.
	ScanApplied func(ctx context.Context, start, end []byte) []*wire.Response
	// ResolveTenant returns the tenant that has a name now.
	ResolveTenant func(ctx context.Context, name string) (kvclient.TenantInfo, error)
	// CheckReady returns why Send cannot be called yet, or nil.
	CheckReady func() error
	// IsStoreOpening, unless it is nil, delays reading copies of the log, of which this node's own may be the longest.
	IsStoreOpening func() bool
	// VersionGate may be nil. Revoked tokens then stay in memory.
	VersionGate clusterversion.Gate
	// ReadClock returns the cluster's time. If it is nil, no token with a TTL is accepted.
	ReadClock func() hlc.Reading
	// MaxTableAge is how long tokens are accepted after the table was last known to be complete. 0 means DefaultMaxTableAge.
	MaxTableAge time.Duration
	// Run and every revocation require Peers and Storage.
	Peers   Peers
	Storage Storage
	Logger  *slog.Logger
}

// Authenticator holds a node's copy of the tokens. It is safe for concurrent use.
type Authenticator struct {
	config     Config
	table      *table
	revocation *savedRevocation
	replicator *replicator
	// nextRefresh has not started, so it will see every token that exists now.
	nextRefresh atomic.Pointer[refresh]
	// refreshRequests has capacity 1.
	refreshRequests chan struct{}
	// refreshedAt is the start of the last successful refresh, or nil.
	refreshedAt atomic.Pointer[time.Time]
	// confirmedAt is the last time that ObserveLogLength found the table complete, or nil.
	confirmedAt atomic.Pointer[time.Time]
	// appendLock keeps this node's changes from competing for one sequence number.
	appendLock *semaphore.Weighted
	// checkpointVersion is the timestamp of the checkpoint that appendEntry has last read, or 0. appendLock guards it.
	checkpointVersion                              uint64
	controlLimiter, directoryLimiter, relayLimiter taskLimiter
	issuedTenants                                  issuedTenants
	// wasSuspended belongs to Run, which logs the start and the end of each suspension of loaded tokens.
	wasSuspended bool
}

// refresh is one read of the log, shared by all requests that wait for it.
type refresh struct {
	finished chan struct{}
	// err is written before finished is closed.
	err error
}

// NewAuthenticator returns an authenticator that accepts no token until Run is called.
func NewAuthenticator(config Config) *Authenticator {
	a := &Authenticator{config: config, table: newTable(), refreshRequests: make(chan struct{}, 1), appendLock: semaphore.NewWeighted(1)}
	a.nextRefresh.Store(&refresh{finished: make(chan struct{})})
	a.issuedTenants.config, a.table.versionGate, a.table.readClock = &a.config, config.VersionGate, config.ReadClock
	a.revocation = &savedRevocation{table: a.table, storage: config.Storage}
	a.replicator = &replicator{table: a.table, peers: config.Peers, revocation: a.revocation}
	if config.Storage != nil {
		a.revocation.load(config.Logger)
		a.table.age.restore(config.Storage.LoadCompleteAt())
	}
	return a
}

// Run keeps the tokens current until ctx is done or Storage fails. Without the catalog, it takes the changes from peers.
func (a *Authenticator) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var poller sync.WaitGroup
	defer poller.Wait()
	defer cancel()
	poller.Go(func() { a.issuedTenants.pollMissingRules(ctx) })
	poller.Go(func() { a.saveTableAge(ctx) })
	poller.Go(func() { a.runCheckpoints(ctx) })
	for wasCurrent := false; ctx.Err() == nil; {
		current, startedAt := a.nextRefresh.Swap(&refresh{finished: make(chan struct{})}), time.Now()
		if current.err = a.readLog(ctx); current.err == nil {
			a.refreshedAt.Store(&startedAt)
			a.table.age.recordCompleteAt(startedAt)
			a.revocation.hasLeaderLog.Store(true)
			a.replicator.failedPullCount = 0
			a.updateRefusalCause() // A node that starts has had no age until now.
			a.table.isLoaded.Store(true)
			a.table.suspendedIDs.Store(nil)
		} else if wasCurrent && ctx.Err() == nil {
			a.config.Logger.Warn("cannot read the tokens from the catalog; creations and revocations reach this node only through its peers",
				"error", current.err)
		}
		if current.err != nil && (a.config.IsStoreOpening == nil || !a.config.IsStoreOpening()) {
			a.readLogCopies(ctx)
		}
		a.updateRefusalCause()
		close(current.finished)
		if err := a.revocation.save(ctx, refreshSaveTimeout); err != nil {
			return err
		}
		sleep(ctx, minRefreshInterval, nil)
		wasCurrent = current.err == nil
		if wasCurrent {
			a.awaitNextRefresh(ctx)
		}
	}
	return nil
}

// readLogCopies reads the log without the catalog's leader. Only a node that starts adds load to the catalog's replicas.
func (a *Authenticator) readLogCopies(ctx context.Context) {
	hasReplicaLog := !a.HasTokens() && a.config.ScanApplied != nil && a.readLogAfter(ctx, a.scanReplicas, a.table.countEntries) == nil
	// safeguard: revocation-from-peers
	hasPeerLog := a.replicator.pullFromNeighbors(ctx)
	a.updateRefusalCause() // A node that starts accepts no token from a copy that is too old.
	// safeguard: revocation-after-restart
	if (hasReplicaLog || hasPeerLog) && a.revocation.canEnforceRevocations() {
		a.table.isLoaded.Store(true)
	}
}

// updateRefusalCause suspends all tokens if the table is too old, or if the node has lost the catalog and every neighbor and so is in no shard's majority.
func (a *Authenticator) updateRefusalCause() {
	var cause *string
	switch maxAge := a.getMaxTableAge(); {
	// safeguard: tokens-on-isolated-node
	case a.replicator.hasLostAllNeighbors() && time.Since(a.GetRefreshTime()) >= isolationTimeout:
		cause = new("reaches no other node")
	// safeguard: tokens-in-cut-off-group
	case a.table.age.getAge() >= maxAge:
		cause = new(fmt.Sprintf("has had no confirmation of its tokens from the catalog for --max-token-table-age (%v)", maxAge))
		if !a.table.age.isKnown() {
			cause = new("has not had its first confirmation of the tokens from the catalog yet")
		}
	}
	if cause == nil {
		a.saveFirstTableAge()
	}
	a.table.refusalCause.Store(cause)
	isSuspended := cause != nil && a.HasTokens()
	if isSuspended && !a.wasSuspended {
		a.config.Logger.Warn("refusing all tokens, because a revocation may not have reached this node", "cause", "the node "+*cause)
	} else if a.wasSuspended && !isSuspended {
		a.config.Logger.Info("accepting tokens")
	}
	a.wasSuspended = isSuspended
}

func (a *Authenticator) awaitNextRefresh(ctx context.Context) {
	for delay := refreshInterval - minRefreshInterval; delay > 0 && sleep(ctx, delay, a.refreshRequests); {
		delay = confirmationLifetime - time.Since(loadTime(&a.confirmedAt))
	}
}

// ObserveLogLength takes a recent length of the log from the controller, in place of a poll. It does not block.
func (a *Authenticator) ObserveLogLength(entryCount uint64) {
	if a.table.countEntries() >= entryCount {
		now := time.Now()
		a.confirmedAt.Store(&now)
		a.table.age.recordCompleteAt(now)
	} else {
		a.requestRefresh()
	}
}

func (a *Authenticator) requestRefresh() {
	select {
	case a.refreshRequests <- struct{}{}:
	default:
	}
}

// loadTime returns the zero time for nil.
func loadTime(pointer *atomic.Pointer[time.Time]) time.Time {
	return *cmp.Or(pointer.Load(), &time.Time{})
}

// sleep reports whether all of duration has passed.
func sleep(ctx context.Context, duration time.Duration, interrupt <-chan struct{}) bool {
	select {
	case <-time.After(duration):
		return true
	case <-interrupt:
	case <-ctx.Done():
	}
	return false
}

// HasTokens reports whether the node has read the tokens since its start, and can enforce every revocation that it knew before.
func (a *Authenticator) HasTokens() bool { return a.table.isLoaded.Load() }

// CheckAcceptsTokens returns why the node refuses all tokens, or nil.
func (a *Authenticator) CheckAcceptsTokens() error {
	switch cause := a.table.refusalCause.Load(); {
	case !a.HasTokens():
		return errors.New("the node has not read the tokens from the catalog yet")
	case cause != nil:
		return fmt.Errorf("the node %s, so it refuses all tokens", *cause)
	}
	return nil
}

// GetRefreshTime returns when the tokens were last known to be current, or the zero time.
func (a *Authenticator) GetRefreshTime() time.Time {
	return slices.MaxFunc([]time.Time{loadTime(&a.refreshedAt), loadTime(&a.confirmedAt)}, time.Time.Compare)
}

// Authenticate returns the caller with these Authorization headers on a connection with state, which may be nil.
// A token takes precedence over a node certificate. No error contains any part of a header.
func (a *Authenticator) Authenticate(ctx context.Context, state *tls.ConnectionState, headers []string) (*Principal, error) {
	if len(headers) == 0 && certs.IsNode(state) {
		return nodePrincipal, nil
	}
	secret, err := parseAuthorization(headers)
	if err != nil {
		return nil, err
	}
	hash := tokenHash(sha256.Sum256([]byte(secret)))
	principal := a.findLoaded(hash)
	if principal == nil {
		err := a.awaitRefresh(ctx)
		if principal = a.findLoaded(hash); principal == nil && err != nil {
			return nil, cmp.Or[error](a.config.CheckReady(),
				wire.Errorf(wire.Code_CODE_UNAVAILABLE, "this node does not know the token, and cannot read the catalog"))
		}
	}
	if principal == nil {
		return nil, wire.Errorf(wire.Code_CODE_UNAUTHENTICATED, "the token is not one of this cluster's, has been revoked or has expired")
	}
	return principal, principal.CheckValidity()
}

// findLoaded returns nil if the table may hold the token and lack a revocation that the node has confirmed.
func (a *Authenticator) findLoaded(hash tokenHash) *Principal {
	if !a.HasTokens() {
		return nil
	}
	principal := a.table.findByHash(hash)
	// safeguard: revoked-ids-after-restart
	if principal != nil && a.revocation.isRevokedInStorage(getSequence(principal.token.Id)) && !principal.isRevoked() {
		return nil
	}
	return principal
}

func (a *Authenticator) awaitRefresh(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	awaited := a.nextRefresh.Load()
	a.requestRefresh()
	select {
	case <-awaited.finished:
		return awaited.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// parseAuthorization accepts a bearer token and, for browsers, Basic with any user and the token as password.
func parseAuthorization(headers []string) (secret string, err error) {
	if len(headers) == 0 {
		return "", wire.Errorf(wire.Code_CODE_UNAUTHENTICATED, "the request has no token, expected the header 'Authorization: Bearer TOKEN'")
	}
	if len(headers) > 1 {
		return "", wire.Errorf(wire.Code_CODE_UNAUTHENTICATED,
			"the request has %d Authorization headers, expected one with 'Bearer TOKEN'", len(headers))
	}
	scheme, secret, _ := strings.Cut(headers[0], " ")
	secret = strings.TrimSpace(secret)
	if strings.EqualFold(scheme, "Basic") {
		decoded, _ := base64.StdEncoding.DecodeString(secret) // ValidateSecret refuses a partial result.
		_, secret, _ = strings.Cut(string(decoded), ":")
	} else if !strings.EqualFold(scheme, "Bearer") {
		return "", wire.Errorf(wire.Code_CODE_UNAUTHENTICATED, "the scheme of the Authorization header is neither Bearer nor Basic")
	}
	return secret, clientauth.ValidateSecret(secret)
}
