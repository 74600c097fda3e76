package node

import (
	"context"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/pacing"
	"github.com/driftproof/driftproof/internal/rpc/framing"
	"github.com/driftproof/driftproof/internal/testing/faults"
)

// environment is the operating system's clock, disk and network, with the injected faults if --fault-injection is set.
type environment struct {
	clock           *hlc.SystemClock
	fileSystem      vfs.FS
	dialer          framing.Dialer
	dialOptions     []grpc.DialOption
	getInjectedLoss func() float64
	// These are nil without fault injection.
	serveUnary   grpc.UnaryServerInterceptor
	wrapAccepted func(context.Context, framing.Socket) (framing.Socket, error)
	setFaults    func(faults.Settings) error
}

// newEnvironment takes the address by which the node's peers identify it in their faults.
func newEnvironment(address string, injectsFaults bool) environment {
	e := environment{clock: hlc.NewSystemClock(), fileSystem: pacing.NewFS(), getInjectedLoss: func() float64 { return 0 }}
	if injectsFaults {
		injector := faults.NewInjector(e.clock)
		e.fileSystem, e.setFaults = injector.WrapFS(e.fileSystem), injector.Apply
		e.dialOptions, e.serveUnary = injector.DialOptions(address), injector.ServeUnary
		e.getInjectedLoss = injector.GetLossShare
		e.dialer, e.wrapAccepted = injector.NewDialer(address), injector.WrapAccepted
	}
	return e
}
