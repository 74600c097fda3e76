package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/cluster/catalog"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/rpc/batchconn"
	"github.com/driftproof/driftproof/internal/rpc/connlimit"
	"github.com/driftproof/driftproof/internal/rpc/framing"
	"github.com/driftproof/driftproof/internal/rpc/transport"
	"github.com/driftproof/driftproof/internal/server"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// drainTimeout bounds the handover of leaderships at shutdown.
	drainTimeout = 5 * time.Second
	// httpShutdownTimeout is how long HTTP requests in progress may take to finish at shutdown.
	httpShutdownTimeout = time.Second
)

// listeners are the node's open ports.
type listeners struct {
	grpc, http  *net.TCPListener
	exitNotices net.PacketConn
}

func openListeners(endpoints endpoints) (l listeners, err error) {
	if l.grpc, err = connlimit.ListenTCP(endpoints.grpcListen); err != nil {
		return l, fmt.Errorf("--listen: %w", err)
	}
	if l.http, err = connlimit.ListenTCP(endpoints.httpListen); err != nil {
		return l, errors.Join(fmt.Errorf("--http: %w", err), l.grpc.Close())
	}
	if l.exitNotices, err = net.ListenPacket("udp", l.grpc.Addr().String()); err != nil {
		return l, errors.Join(fmt.Errorf("--listen: %w", err), l.grpc.Close(), l.http.Close())
	}
	return l, nil
}

func (l listeners) close() {
	_ = errors.Join(l.exitNotices.Close(), l.http.Close(), l.grpc.Close()) // The servers may have closed them already.
}

func (p *process) listAppliedTenants(ctx context.Context, name string) []*wire.Tenant {
	return catalog.ListAppliedTenants(name, func(start, end []byte) []*wire.Response {
		return p.node.Router().ScanAppliedCatalog(ctx, start, end)
	})
}

func (p *process) createServers() (*framing.Server, *grpc.Server, *http.Server) {
	db := kvclient.NewWithFallback(p.node.Router(), task.System{}, p.listAppliedTenants)
	registry := newRegistry(p.readSample)
	registerConnectionMetrics(registry, p.connections)
	registry.MustRegister(prometheus.NewCounterFunc(
		prometheus.CounterOpts{Name: "driftproof_memory_waits_total", Help: "Large requests and responses that had to wait for memory."},
		func() float64 { return float64(p.callBudget.GetWaitCount() + p.streamBudget.GetWaitCount()) }))
	api := server.Config{
		GetDB:      func() (*kvclient.DB, error) { return db, p.node.CheckReady() },
		CheckReady: p.node.CheckCaughtUp,
		Budget:     p.callBudget,
		Metrics:    registry,
		SetFaults:  p.setFaults,
		Logger:     p.config.Logger,
	}
	authOptions := p.configureAccess(&api, db, registry)
	streamServer := framing.NewServer(map[string]framing.Service{
		batchconn.ServiceName: p.acceptClientStream, transport.ServiceName: p.acceptPeerStream,
	}, p.wrapAccepted)
	grpcServer := grpc.NewServer(slices.Concat(authOptions, server.NewConnectionOptions(), transport.ServerOptions(), p.serverOptions,
		[]grpc.ServerOption{streamServer.ShareListener(server.WrapServerCredentials(p.credentials))})...)
	p.peerService.Register(grpcServer)
	wire.RegisterMembershipServer(grpcServer, membershipServer{member: p.node.Member()})
	server.RegisterGRPC(grpcServer, api)
	return streamServer, grpcServer, server.NewHTTPServer(api)
}

// serve runs the node and its servers until ctx is done or one of them fails.
func (p *process) serve(ctx context.Context, listeners listeners) error {
	streamServer, grpcServer, httpServer := p.createServers()
	ctx, stop := context.WithCancel(ctx)
	group, ctx := errgroup.WithContext(ctx)
	p.startExitNotices(ctx, group, listeners.exitNotices)
	grpcListener := p.connections.WrapListener(listeners.grpc)
	httpListener := p.startSecurity(ctx, group, p.connections.WrapListener(listeners.http))
	group.Go(func() error { return ignoreError(grpcServer.Serve(grpcListener), grpc.ErrServerStopped) })
	group.Go(func() error { return ignoreError(server.ServeHTTP(httpServer, httpListener), http.ErrServerClosed) })
	group.Go(func() error {
		defer stop() // A decommissioned node returns nil, which does not cancel the group.
		// The servers outlive the store, so that they deliver its answers to the requests in progress.
		err := p.runAndDrain(ctx)
		shutdownContext, cancel := context.WithTimeout(context.Background(), httpShutdownTimeout)
		defer cancel()
		grpcServer.Stop()
		streamServer.Close() // The streams of peers and clients never end by themselves.
		if httpServer.Shutdown(shutdownContext) != nil {
			_ = httpServer.Close()
		}
		return err
	})
	return group.Wait()
}

// runAndDrain keeps the node running after ctx is done, until it has handed over its leaderships.
func (p *process) runAndDrain(ctx context.Context) error {
	runContext, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	defer context.AfterFunc(ctx, func() {
		defer stop()
		drainContext, cancel := context.WithTimeout(runContext, drainTimeout)
		defer cancel()
		if err := p.node.Drain(drainContext); err != nil {
			p.config.Logger.Warn("stopping before every leadership has been handed over", "error", err)
		}
	})()
	return p.node.Run(runContext)
}

func ignoreError(err, expected error) error {
	if errors.Is(err, expected) {
		return nil
	}
	return err
}
