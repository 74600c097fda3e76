// Package node runs a node as a real process: it gives package core the operating system's disk,
// clock and sockets, and serves streams, gRPC, HTTP and the metrics.
package node

import (
	"context"
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/driftproof/driftproof/internal/admission"
	"github.com/driftproof/driftproof/internal/backup/archive"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/pacing"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/cluster/exitnotice"
	"github.com/driftproof/driftproof/internal/cluster/health"
	"github.com/driftproof/driftproof/internal/cluster/placement"
	"github.com/driftproof/driftproof/internal/node/core"
	"github.com/driftproof/driftproof/internal/rpc/batchconn"
	"github.com/driftproof/driftproof/internal/rpc/connlimit"
	"github.com/driftproof/driftproof/internal/rpc/framing"
	"github.com/driftproof/driftproof/internal/rpc/transport"
	"github.com/driftproof/driftproof/internal/security/auth"
	"github.com/driftproof/driftproof/internal/security/certs"
	"github.com/driftproof/driftproof/internal/server"
	"github.com/driftproof/driftproof/internal/storage/bootmemory"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
	"github.com/driftproof/driftproof/internal/wire"
)

// process connects a core.Node to the operating system.
type process struct {
	environment
	observer  *exitnotice.Observer
	config    Config
	endpoints endpoints
	shutdown  shutdownState
	// credentials are those of the gRPC port.
	credentials credentials.TransportCredentials
	// These two are nil on an unsecured node.
	certificates  *certs.Reloader
	authenticator *auth.Authenticator

	descriptors descriptorPlan
	connections *connlimit.Limiter
	account     *admission.Account

	diagnostics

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
	return runProcess(ctx, config, (*process).runNode)
}

// runProcess acquires the resources of a process for the duration of runNode.
func runProcess(ctx context.Context, config Config, runNode func(*process, context.Context, listeners) error) error {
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
	if err := growDescriptorTable(descriptorLimit); err != nil {
		return err
	}
	listeners, err := openListeners(endpoints)
	if err != nil {
		return err
	}
	defer listeners.close()
	observer, err := exitnotice.Start()
	if err != nil {
		return fmt.Errorf("start the observer process: %w", err)
	}
	defer observer.Close()
	configureGarbageCollector(config.Memory)
	if err := pacing.ShortenTimeSlices(); err != nil {
		config.Logger.Info("the threads keep the kernel's default time slice", "error", err)
	}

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
	descriptors := planDescriptors(descriptorLimit, config.Memory)
	p := &process{
		environment: newEnvironment(endpoints.grpcAdvertised, config.FaultInjection),
		config:      config, endpoints: endpoints, observer: observer, pacer: pacer, batcher: batcher,
		credentials: insecure.NewCredentials(), descriptors: descriptors, connections: connlimit.New(descriptors.connectionLimits),
		account: admission.NewAccount(getTransferShare(config.Memory)),
	}
	p.diagnostics = newDiagnostics(&config, func() uint64 { return p.node.GetNodeID() })
	p.shutdown.closing = make(chan struct{})
	return runNode(p, ctx, listeners)
}

func (p *process) runNode(ctx context.Context, listeners listeners) error {
	config, endpoints := &p.config, &p.endpoints
	if err := p.loadCertificates(); err != nil {
		return err
	}
	pool := batchconn.NewPool(batchconn.Config{
		Dialer:       p.dialer,
		GetClusterID: p.getClusterID,
		LocalAddress: endpoints.grpcAdvertised,
		Local:        p.submitRequests,
	})
	defer pool.Close()
	bootDirectory, err := bootmemory.CreateDirectory()
	if err != nil {
		return fmt.Errorf("create the directory for the record of this boot: %w", err)
	}
	if p.node, err = core.Open(p.makeCoreConfig(pool, bootDirectory)); err != nil {
		return err
	}
	stallCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for waitForNewStall(stallCtx, p.node.GetLatestStall) {
			pool.AbortLocalCalls()
		}
	}()
	config.Logger.Info("listening", "address", endpoints.grpcAdvertised, "http_address", endpoints.httpAdvertised,
		"zone", config.Zone, "data_directory", config.DataDirectory, "memory", config.Memory.String(), "fault_injection", config.FaultInjection,
		"secure", p.certificates != nil, "build", config.BuildName,
		"descriptor_limit", p.descriptors.totalLimit, "client_connection_limit", p.descriptors.connectionLimits[connlimit.Client])
	if err := p.serve(ctx, listeners); err != nil {
		config.Logger.Error("the node failed", "error", err)
		return err
	}
	config.Logger.Info("stopped")
	return nil
}

func (p *process) makeCoreConfig(pool *batchconn.Pool, bootDirectory string) core.Config {
	cpu := newCPUMeter(readCgroupLimits("/"))
	return core.Config{
		DataDirectory:     p.config.DataDirectory,
		Address:           p.endpoints.grpcAdvertised,
		HTTPAddress:       p.endpoints.httpAdvertised,
		Zone:              p.config.Zone,
		Seeds:             p.config.Seeds,
		IsSourceGone:      p.config.IsSourceGone,
		BuildName:         p.config.BuildName,
		Retention:         p.config.Retention,
		GCInterval:        p.config.GCInterval,
		MaxClockSkew:      p.config.MaxClockSkew,
		MinLease:          p.config.MinLease,
		LogRetention:      p.config.LogRetention,
		OpenArchive:       archive.NewOpener(p.config.ObjectStoreFile),
		RepairDelay:       p.config.RepairDelay,
		Placement:         placement.Policy{SplitBytes: uint64(p.config.SplitSize), SplitRate: float64(p.config.SplitRate), MergeDelay: p.config.MergeDelay},
		WorkerCount:       (runtime.GOMAXPROCS(0) + 1) / 2,
		CacheBytes:        int64(getCacheShare(p.config.Memory)),
		AdmissionBytes:    int64(getRequestShare(p.config.Memory)),
		FS:                p.fileSystem,
		ExitToken:         p.observer.GetToken(),
		Batcher:           p.batcher,
		ReadProcessTime:   cpu.readProcessTime,
		CountResponses:    func() (uint64, uint64) { return p.responses.CountClientResponses(), p.responses.CountFailures() },
		ReadCPUTime:       cpu.readTimes,
		TakeSegmentCounts: p.takeSegmentCounts,
		BootFS:            vfs.Default,
		BootDirectory:     bootDirectory,
		Abort:             p.abortProcess,
		Clock:             p.clock,
		Runtime:           task.NewRecyclingSystem(),
		Caller:            auth.GuardedCaller{Caller: pool},
		Exchanger:         exchanger{dialOptions: p.dialOptions},
		OpenNetwork:       p.openNetwork,
		OnTokenLog:        p.observeTokenLog,
		Diagnosis:         p.diagnosisService,
		OnSlowResponse:    server.RecordSlowResponse,
		Logger:            p.config.Logger,
		PrepareBootDirectory: func() error {
			_, err := bootmemory.CreateDirectory()
			return err
		},
		Engine: mvcc.Options{
			Now:             time.Now,
			MemoryBytes:     int64(getEngineShare(p.config.Memory)),
			MaxOpenFiles:    p.descriptors.engineFileLimit,
			AdmitLargeValue: newFetchLimit(getTransferShare(p.config.Memory) / 8),
			Pace:            p.pacer.Pace,
		},
	}
}

// submitRequests is a method of process so that the pool, which p.node depends on, can be created first.
func (p *process) submitRequests(requests []*wire.Request, respond func(*wire.Response)) {
	p.node.Submit(requests, respond)
}

func (p *process) scheduleStream(stream *framing.Stream) {
	stream.SetReadSchedule(p.batcher.NewReader())
	stream.SetWriteSchedule(p.batcher.TakeWrite)
}

func (p *process) getClusterID() string { return p.node.ClusterID() }

func (p *process) openNetwork(config core.NetworkConfig) core.Network {
	opened := transport.New(transport.Config{
		Self:           config.Self,
		ClusterID:      config.ClusterID,
		VersionGate:    p.node.GetVersionGate(),
		ResolveAddress: config.ResolveAddress,
		Address:        p.endpoints.grpcAdvertised,
		CheckAddress:   p.node.Membership().CheckAddress,
		Dialer:         p.dialer,
		DialOptions:    p.dialOptions,
		Handler:        config.Handler,
		OnStream:       p.scheduleStream,
		Logger:         config.Logger,
	})
	p.transport.Store(opened)
	p.peerService.Attach(opened)
	return opened
}

func (p *process) takeSegmentCounts() (links map[keyspace.NodeID]health.SegmentCounts) {
	if latest := p.transport.Load(); latest != nil {
		links = latest.TakeSegmentCounts()
	}
	for peer, link := range links {
		link.Retransmitted += link.Sent * p.getInjectedLoss()
		links[peer] = link
	}
	return links
}

func (p *process) readSample() sample {
	current := sample{node: p.node.ReadStats(), maxClockSkew: p.config.MaxClockSkew}
	if latest := p.transport.Load(); latest != nil {
		current.network = latest.Stats()
	}
	return current
}
