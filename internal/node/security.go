package node

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/driftproof/driftproof/internal/cluster/catalog"
	"github.com/driftproof/driftproof/internal/diagnosis"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/node/core"
	"github.com/driftproof/driftproof/internal/rpc/batchserver"
	"github.com/driftproof/driftproof/internal/rpc/connlimit"
	"github.com/driftproof/driftproof/internal/rpc/framing"
	"github.com/driftproof/driftproof/internal/security/auth"
	"github.com/driftproof/driftproof/internal/security/certs"
	"github.com/driftproof/driftproof/internal/server"
	"github.com/driftproof/driftproof/internal/wire"
)

// loadCertificates makes the node's connections, in both directions, use TLS if it has --cert-dir.
func (p *process) loadCertificates() (err error) {
	if p.config.CertDirectory == "" {
		return nil
	}
	if p.certificates, err = certs.NewReloader(p.config.CertDirectory, getHost(p.endpoints.grpcAdvertised)); err != nil {
		return fmt.Errorf("--cert-dir: %w", err)
	}
	p.certificates.AwaitHandshake = func(accepted net.Conn) error { return connlimit.FindConnection(accepted.LocalAddr()).AwaitHandshake() }
	credentials := p.certificates.NewTransportCredentials()
	p.dialOptions = append(p.dialOptions, grpc.WithTransportCredentials(credentials))
	p.dialer.Credentials, p.credentials = credentials, credentials
	return nil
}

// getHost takes a validated address.
func getHost(address string) string {
	host, _, _ := net.SplitHostPort(address)
	return host
}

// configureAccess completes api.
func (p *process) configureAccess(api *server.Config, db *kvclient.DB, registry prometheus.Registerer) {
	if p.certificates == nil {
		if p.endpoints.httpListen.IP.IsLoopback() {
			api.LoopbackHost = getHost(p.endpoints.httpAdvertised)
		}
		return
	}
	p.authenticator = auth.NewAuthenticator(auth.Config{
		Send: p.node.Router().Do, ScanApplied: p.node.Router().ScanAppliedCatalog, CheckReady: p.node.CheckJoined, Logger: p.config.Logger,
		IsStoreOpening: func() bool { return p.node.CheckReady() != nil },
		Peers:          tokenPeers{Caller: p.node.Caller(), node: p.node}, Storage: p.node.RevocationFile(), VersionGate: p.node.GetVersionGate(),
		MaxTableAge: p.config.MaxTokenTableAge, ReadClock: p.node.ReadTokenClock,
		ResolveTenant: func(ctx context.Context, name string) (kvclient.TenantInfo, error) {
			return db.NewSession(0).GetTenant(ctx, name)
		},
	})
	checkReady := api.CheckReady
	api.Authenticator, api.CheckReady = p.authenticator, func() error {
		err := checkReady()
		if err != nil && !p.authenticator.HasTokens() { // The node is still starting.
			return err
		}
		return cmp.Or(p.authenticator.CheckAcceptsTokens(), err)
	}
	registry.MustRegister(
		newTimeGauge("driftproof_certificate_expiry_timestamp_seconds", "When the node certificate in use or one of its issuers expires.", p.certificates.GetExpiry),
		newTimeGauge("driftproof_tokens_refresh_timestamp_seconds", "When the node last knew its tokens to be current, or 0.", p.authenticator.GetRefreshTime))
}

// tokenPeers implements auth.Peers.
type tokenPeers struct {
	router.Caller
	node *core.Node
}

func (t tokenPeers) GetNodeID() uint64 { return t.node.Membership().DescribeSelf().Id }

func (t tokenPeers) GetDirectory() *wire.Directory { return t.node.Router().Directory() }

func (t tokenPeers) ListMembers(ctx context.Context) ([]*wire.Node, error) {
	return catalog.ListMemberAddresses(ctx, t.node.Router())
}

func (p *process) observeTokenLog(entryCount uint64) {
	if p.authenticator != nil {
		p.authenticator.ObserveLogLength(entryCount)
	}
}

func newTimeGauge(name, help string, getTime func() time.Time) prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(max(getTime().Unix(), 0)) })
}

// startSecurity starts the tasks of a secured node in group, and returns the listener to serve HTTP on.
func (p *process) startSecurity(ctx context.Context, group *errgroup.Group, httpListener net.Listener) net.Listener {
	if p.certificates == nil {
		return httpListener
	}
	group.Go(func() error { p.certificates.Run(ctx, p.config.Logger); return nil })
	group.Go(func() error { return p.authenticator.Run(ctx) })
	return p.certificates.WrapListener(httpListener)
}

// acceptClientStream limits the stream to what its caller may do.
func (p *process) acceptClientStream(ctx context.Context) (framing.Handler, error) {
	principal, connection, err := p.admitStream(ctx, auth.AccessAuthenticated)
	if err != nil {
		return nil, err
	}
	connection.EndRequest() // The stream may be evicted, because its client repeats the calls in progress.
	submit := p.submitRequests
	if p.authenticator != nil {
		submit = p.authenticator.GuardStream(ctx, principal, submit)
	}
	source := findStreamInterface(ctx, principal)
	if source == diagnosis.InterfaceGo { // The node that forwards an action has logged it.
		submit = logAdminActions(ctx, p.adminLog, principal, submit)
	}
	serveStream := batchserver.NewCountingHandler(submit, p.account, principal.GetMemoryOwner(), p.streamCounters[source])
	return func(stream *framing.Stream) error {
		p.scheduleStream(stream)
		// The stream answers pings during a stall, so only its end makes the client repeat the held requests on other nodes.
		go func() {
			if waitForNewStall(stream.Context(), p.node.GetLatestStall) {
				stream.Close()
			}
		}()
		return serveStream(stream)
	}, batchserver.CheckClusterID(ctx, p.getClusterID())
}

func (p *process) acceptPeerStream(ctx context.Context) (framing.Handler, error) {
	if _, _, err := p.admitStream(ctx, auth.AccessNode); err != nil { // The stream counts as one request until it is closed.
		return nil, err
	}
	return p.peerService.AcceptStream(ctx)
}

// admitStream authorizes a stream and begins a request on its connection. principal is nil on an unsecured node.
func (p *process) admitStream(ctx context.Context, access auth.Access) (principal *auth.Principal, connection *connlimit.Connection, err error) {
	if p.authenticator != nil {
		if principal, err = server.AuthorizeStream(ctx, p.authenticator, access); err != nil {
			return nil, nil, err
		}
	}
	connection, err = server.BeginCall(ctx, access, principal)
	return principal, connection, err
}
