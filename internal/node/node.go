// Package node runs a node as a real process: it gives package core the operating system's disk,
// clock and sockets, and serves streams, gRPC, HTTP and the metrics.
package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/driftproof/driftproof/internal/auth"
	"github.com/driftproof/driftproof/internal/batchconn"
	"github.com/driftproof/driftproof/internal/bootmemory"
	"github.com/driftproof/driftproof/internal/catalog"
	"github.com/driftproof/driftproof/internal/certs"
	"github.com/driftproof/driftproof/internal/connlimit"
	"github.com/driftproof/driftproof/internal/controller"
	"github.com/driftproof/driftproof/internal/exitnotice"
	"github.com/driftproof/driftproof/internal/faults"
	"github.com/driftproof/driftproof/internal/framing"
	"github.com/driftproof/driftproof/internal/health"
	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/kv"
	"github.com/driftproof/driftproof/internal/membudget"
	"github.com/driftproof/driftproof/internal/node/core"
	"github.com/driftproof/driftproof/internal/pacing"
	"github.com/driftproof/driftproof/internal/server"
	"github.com/driftproof/driftproof/internal/task"
	"github.com/driftproof/driftproof/internal/transport"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// drainTimeout bounds the handover of leaderships at shutdown.
	drainTimeout = 5 * time.Second
	// httpShutdownTimeout is how long HTTP requests in progress may take to finish at shutdown.
	httpShutdownTimeout = time.Second
)

// process connects a core.Node to the operating system.
type process struct {
	observer  *exitnotice.Observer
	config    Config
	endpoints endpoints
	clock     *hlc.SystemClock
	// These six apply the injected faults if config.FaultInjection is set.
	fileSystem        vfs.FS
	dialOptions       []grpc.DialOption
	serverOptions     []grpc.ServerOption
	dialer            framing.Dialer
	wrapAccepted      func(context.Context, framing.Socket) (framing.Socket, error)
	readSegmentCounts func() health.SegmentCounts
	setFaults         func(faults.Settings) error
	// credentials are those of the gRPC port.
	credentials credentials.TransportCredentials
	// These two are nil on an unsecured node.
	certificates  *certs.Reloader
	authenticator *auth.Authenticator

	descriptors descriptorPlan
	connections *connlimit.Limiter
	// A gRPC or HTTP call holds its memory while it waits for other nodes' streams, so a budget for both could deadlock.
	callBudget, streamBudget *membudget.Budget

	pacer       *pacing.Pacer
	batcher     *pacing.Batcher
	node        *core.Node
	peerService transport.Service
	// transport is that of the latest node ID, or nil.
	transport atomic.Pointer[transport.Transport]
}

// Run runs a node until ctx is done or it is decommissioned, and then returns nil. It returns earlier, with an error, if config
// is invalid or the node cannot continue safely (S6). It changes the process's garbage collector settings.
func Run(ctx context.Context, config Config) error {
	if err := config.validate(); err != nil {
		return err
	}
	endpoints, err := config.resolveEndpoints()
	if err != nil {
		return err
	}
	descriptorLimit, err := readDescriptorLimit()
	if err != nil {
		return err
	}
	grpcListener, err := connlimit.ListenTCP(endpoints.grpcListen)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	defer grpcListener.Close()
	httpListener, err := connlimit.ListenTCP(endpoints.httpListen)
	if err != nil {
		return fmt.Errorf("--http: %w", err)
	}
	defer httpListener.Close()
	noticeSocket, err := net.ListenPacket("udp", grpcListener.Addr().String())
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	defer noticeSocket.Close()
	observer, err := exitnotice.Start()
	if err != nil {
		return fmt.Errorf("start the observer process: %w", err)
	}
	defer observer.Close()
	configureGarbageCollector(config.Memory)

	pacer, err := pacing.New()
	if err != nil {
		return err
	}
	defer pacer.Close()
	batcher, err := pacing.NewBatcher(runtime.GOMAXPROCS(0))
	if err != nil {
		return err
	}
	defer batcher.Close()
	p := newProcess(config, endpoints, pacing.NewFS())
	p.batcher = batcher
	p.pacer, p.descriptors = pacer, planDescriptors(descriptorLimit, config.Memory)
	p.callBudget, p.streamBudget = membudget.New(getTransferShare(config.Memory)), membudget.New(getTransferShare(config.Memory))
	p.observer = observer
	p.connections = connlimit.New(p.descriptors.connectionLimits)
	if err := p.loadCertificates(); err != nil {
		return err
	}
	pool := batchconn.NewPool(batchconn.Config{
		Dialer:       p.dialer,
		GetClusterID: p.getClusterID,
		LocalAddress: endpoints.grpcAdvertised,
		Local:        p.submitRequests,
		LocalBudget:  p.streamBudget,
	})
	defer pool.Close()
	bootDirectory, err := bootmemory.CreateDirectory()
	if err != nil {
		return fmt.Errorf("create the directory for the record of this boot: %w", err)
	}
	if p.node, err = core.Open(p.makeCoreConfig(pool, bootDirectory)); err != nil {
		return err
	}
	config.Logger.Info("listening", "address", endpoints.grpcAdvertised, "http_address", endpoints.httpAdvertised,
		"zone", config.Zone, "data_directory", config.DataDirectory, "memory", config.Memory.String(), "fault_injection", config.FaultInjection,
		"secure", p.certificates != nil, "build", config.BuildName,
		"descriptor_limit", descriptorLimit, "client_connection_limit", p.descriptors.connectionLimits[connlimit.Client])
	if err := p.serve(ctx, p.connections.WrapListener(grpcListener), p.connections.WrapListener(httpListener), noticeSocket); err != nil {
		config.Logger.Error("the node failed", "error", err)
		return err
	}
	config.Logger.Info("stopped")
	return nil
}

func newProcess(config Config, endpoints endpoints, fileSystem vfs.FS) *process {
	p := &process{config: config, endpoints: endpoints, clock: hlc.NewSystemClock(), fileSystem: fileSystem, credentials: insecure.NewCredentials()}
	if p.readSegmentCounts = readSegmentCounts; config.FaultInjection {
		injector := faults.NewInjector(p.clock)
		p.fileSystem, p.setFaults = injector.WrapFS(p.fileSystem), injector.Apply
		p.dialOptions, p.serverOptions = injector.DialOptions(endpoints.grpcAdvertised), injector.ServerOptions()
		p.readSegmentCounts = injector.WrapSegmentCounts(readSegmentCounts)
		p.dialer, p.wrapAccepted = injector.NewDialer(endpoints.grpcAdvertised), injector.WrapAccepted
	}
	return p
}

func (p *process) makeCoreConfig(pool *batchconn.Pool, bootDirectory string) core.Config {
	return core.Config{
		DataDirectory:     p.config.DataDirectory,
		Address:           p.endpoints.grpcAdvertised,
		HTTPAddress:       p.endpoints.httpAdvertised,
		Zone:              p.config.Zone,
		Seeds:             p.config.Seeds,
		BuildName:         p.config.BuildName,
		Retention:         p.config.Retention,
		GCInterval:        p.config.GCInterval,
		MaxClockSkew:      p.config.MaxClockSkew,
		MinLease:          p.config.MinLease,
		RepairDelay:       p.config.RepairDelay,
		Placement:         controller.Policy{SplitBytes: uint64(p.config.SplitSize), SplitRate: float64(p.config.SplitRate), MergeDelay: p.config.MergeDelay},
		WorkerCount:       max(1, runtime.GOMAXPROCS(0)/2),
		EngineMemoryBytes: int64(getEngineShare(p.config.Memory)),
		EngineFileLimit:   p.descriptors.engineFileLimit,
		CacheBytes:        int64(getCacheShare(p.config.Memory)),
		AdmissionBytes:    int64(getRequestShare(p.config.Memory)),
		FS:                p.fileSystem,
		AdmitLargeValue:   newFetchLimit(getTransferShare(p.config.Memory) / 2),
		Pace:              p.pacer.Pace,
		ExitToken:         p.observer.GetToken(),
		Batcher:           p.batcher,
		ReadCPUTime:       readCPUTimePerCore,
		ReadSegmentCounts: p.readSegmentCounts,
		BootFS:            vfs.Default,
		BootDirectory:     bootDirectory,
		Clock:             p.clock,
		Runtime:           task.NewRecyclingSystem(),
		Caller:            pool,
		Exchanger:         exchanger{dialOptions: p.dialOptions},
		OpenNetwork:       p.openNetwork,
		OnTokenLog:        p.observeTokenLog,
		Logger:            p.config.Logger,
	}
}

func (p *process) submitRequests(requests []*wire.Request, respond func(*wire.Response)) {
	p.node.Submit(requests, respond)
}

func (p *process) scheduleReads(stream *framing.Stream) {
	stream.SetReadSchedule(p.batcher.NewReader())
}

func (p *process) getClusterID() string { return p.node.ClusterID() }

func (p *process) openNetwork(config core.NetworkConfig) core.Network {
	opened := transport.New(transport.Config{
		Self:           config.Self,
		ClusterID:      config.ClusterID,
		VersionGate:    p.node.GetVersionGate(),
		ResolveAddress: config.ResolveAddress,
		Dialer:         p.dialer,
		DialOptions:    p.dialOptions,
		Handler:        config.Handler,
		OnStream:       p.scheduleReads,
		Logger:         config.Logger,
	})
	p.transport.Store(opened)
	p.peerService.Attach(opened)
	return opened
}

func (p *process) readSample() sample {
	current := sample{node: p.node.ReadStats(), maxClockSkew: p.config.MaxClockSkew}
	if latest := p.transport.Load(); latest != nil {
		current.network = latest.Stats()
	}
	return current
}

func (p *process) listAppliedTenants(ctx context.Context, name string) []*wire.Tenant {
	return catalog.ListAppliedTenants(name, func(start, end []byte) []*wire.Response {
		return p.node.Router().ScanAppliedCatalog(ctx, start, end)
	})
}

func (p *process) createServers() (*framing.Server, *grpc.Server, *http.Server) {
	db := kv.NewWithFallback(p.node.Router(), task.System{}, p.listAppliedTenants)
	registry := newRegistry(p.readSample)
	registerConnectionMetrics(registry, p.connections)
	registry.MustRegister(prometheus.NewCounterFunc(
		prometheus.CounterOpts{Name: "driftproof_memory_waits_total", Help: "Large requests and responses that had to wait for memory."},
		func() float64 { return float64(p.callBudget.GetWaitCount() + p.streamBudget.GetWaitCount()) }))
	api := server.Config{
		GetDB:      func() (*kv.DB, error) { return db, p.node.CheckReady() },
		CheckReady: p.node.CheckCaughtUp,
		Budget:     p.callBudget,
		Metrics:    registry,
		SetFaults:  p.setFaults,
		Logger:     p.config.Logger,
	}
	authOptions := p.configureAccess(&api, db, registry)
	streamServer := framing.NewServer(map[string]framing.Service{batchconn.ServiceName: p.acceptClientStream, transport.ServiceName: p.acceptPeerStream}, p.wrapAccepted)
	grpcServer := grpc.NewServer(slices.Concat(authOptions, server.NewConnectionOptions(), transport.ServerOptions(), p.serverOptions,
		[]grpc.ServerOption{streamServer.ShareListener(p.credentials)})...)
	p.peerService.Register(grpcServer)
	wire.RegisterMembershipServer(grpcServer, membershipServer{member: p.node.Member()})
	server.RegisterGRPC(grpcServer, api)
	return streamServer, grpcServer, server.NewHTTPServer(api)
}

// serve runs the node and its servers until ctx is done or one of them fails.
func (p *process) serve(ctx context.Context, grpcListener, httpListener net.Listener, noticeSocket net.PacketConn) error {
	streamServer, grpcServer, httpServer := p.createServers()
	ctx, stop := context.WithCancel(ctx)
	group, ctx := errgroup.WithContext(ctx)
	p.startExitNotices(ctx, group, noticeSocket)
	httpListener = p.startSecurity(ctx, group, httpListener)
	group.Go(func() error { return ignoreError(grpcServer.Serve(grpcListener), grpc.ErrServerStopped) })
	group.Go(func() error { return ignoreError(httpServer.Serve(httpListener), http.ErrServerClosed) })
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
