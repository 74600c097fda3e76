package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/cluster/catalog"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/rpc/batchwire"
	"github.com/driftproof/driftproof/internal/rpc/connlimit"
	"github.com/driftproof/driftproof/internal/rpc/framing"
	"github.com/driftproof/driftproof/internal/rpc/transport"
	"github.com/driftproof/driftproof/internal/server"
	"github.com/driftproof/driftproof/internal/wire"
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

func (p *process) createServers() servers {
	db := kvclient.NewWithFallback(p.node.Router(), task.System{}, p.listAppliedTenants)
	registry := newRegistry(p.readSample)
	registerConnectionMetrics(registry, p.connections)
	registry.MustRegister(p.responses, p.watches)
	registry.MustRegister(prometheus.NewCounterFunc(
		prometheus.CounterOpts{Name: "driftproof_memory_waits_total", Help: "Large requests and responses that had to wait for memory."},
		func() float64 { return float64(p.account.GetWaitCount()) }))
	registry.MustRegister(prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "driftproof_request_memory_bytes", Help: "Memory that is charged to requests and responses in progress."},
		func() float64 { return float64(p.account.GetHeldBytes()) }))
	api := server.Config{
		GetDB:        func() (*kvclient.DB, error) { return db, p.node.CheckJoined() },
		CheckReady:   p.node.CheckUsable,
		CheckUsable:  p.node.CheckInMajority,
		GetNodeID:    p.node.GetNodeID,
		Closing:      p.shutdown.closing,
		Pauses:       server.StartPauseMonitor(p.shutdown.closing),
		Account:      p.account,
		Metrics:      registry,
		SlowLog:      p.diagnosisService.GetSlowLog(),
		AdminLog:     p.adminLog,
		Responses:    p.responses,
		Watches:      p.watches,
		SetFaults:    p.setFaults,
		InjectFaults: p.serveUnary,
		Logger:       p.config.Logger,
	}
	p.configureAccess(&api, db, registry)
	api.CheckReady = p.shutdown.wrapProbe(api.CheckReady)
	streamServer := framing.NewServer(map[string]framing.Service{
		batchwire.ServiceName: p.acceptClientStream, transport.ServiceName: p.acceptPeerStream,
	}, p.wrapAccepted)
	grpcServer := server.NewGRPCServer(api, append(transport.ServerOptions(), streamServer.ShareListener(server.WrapServerCredentials(p.credentials)))...)
	p.peerService.Register(grpcServer)
	wire.RegisterMembershipServer(grpcServer, membershipServer{membership: p.node.Membership()})
	return servers{stream: streamServer, grpc: grpcServer, http: server.NewHTTPServer(api)}
}

// serve runs the node and its servers until one of them fails, or until a graceful stop. The end of ctx starts that, and so does a decommission.
func (p *process) serve(ctx context.Context, listeners listeners) error {
	servers := p.createServers()
	stopRequest, requestStop := context.WithCancel(ctx)
	defer requestStop()
	ctx, stopTasks := context.WithCancel(context.WithoutCancel(ctx))
	group, ctx := errgroup.WithContext(ctx)
	go p.diagnosisService.GetSlowLog().Run(ctx, p.config.Logger) // A blocked log must not delay the stop.
	p.startExitNotices(ctx, group, listeners.exitNotices)
	grpcListener := p.connections.WrapListener(listeners.grpc)
	httpListener := p.startSecurity(ctx, group, p.connections.WrapListener(listeners.http))
	startServer(ctx, group, func() error { return ignoreError(servers.grpc.Serve(grpcListener), grpc.ErrServerStopped) })
	startServer(ctx, group, func() error { return ignoreError(server.ServeHTTP(servers.http, httpListener), http.ErrServerClosed) })
	group.Go(func() error {
		err := p.node.Run(ctx)
		if err == nil {
			requestStop()
		}
		return err
	})
	select {
	case <-stopRequest.Done():
		p.stopGracefully(ctx, listeners, servers)
	case <-ctx.Done():
	}
	stopTasks()
	defer servers.close() // The servers outlive the store, so that they deliver its answers to the requests in progress.
	return group.Wait()
}

// startServer reports a failure of serve to group, which does not wait for serve once ctx is done.
func startServer(ctx context.Context, group *errgroup.Group, serve func() error) {
	result := make(chan error, 1)
	go func() { result <- serve() }()
	group.Go(func() error {
		select {
		case err := <-result:
			return err
		case <-ctx.Done():
			return nil
		}
	})
}

func ignoreError(err, expected error) error {
	if errors.Is(err, expected) {
		return nil
	}
	return err
}
