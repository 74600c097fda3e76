// Package faults injects clock, disk and network faults into one running node, for tests.
package faults

import (
	"context"
	"fmt"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// maxClockOffset keeps the wall clock after 1970 and within a time.Duration.
	maxClockOffset  = 50 * 365 * 24 * time.Hour
	maxDiskStall    = 24 * time.Hour
	maxPeerDelay    = time.Hour
	maxBlockedPeers = 10_000
)

// Settings is the body of PUT /debug/faults. A nil field leaves that fault as it is.
type Settings struct {
	// ClockOffsetMS steps the wall clock to the real time plus this offset.
	ClockOffsetMS *int64 `json:"clock_offset_ms,omitempty"`
	// DiskStallMS blocks every sync from now for this long. It replaces a stall in progress; 0 ends it.
	DiskStallMS *int64 `json:"disk_stall_ms,omitempty"`
	// PeerDelayMS delays each message to and from another node, so a round trip grows by twice this.
	PeerDelayMS *int64 `json:"peer_delay_ms,omitempty"`
	// PeerSendDelayMS delays only the messages to other nodes, in addition to PeerDelayMS.
	PeerSendDelayMS *int64 `json:"peer_send_delay_ms,omitempty"`
	// BlockedPeers lists the advertised addresses to exchange no traffic with. An empty list ends the block.
	BlockedPeers *[]string `json:"blocked_peers,omitempty"`
}

// Injector holds a node's active faults. It is safe for concurrent use.
type Injector struct {
	clock *hlc.SystemClock
	// stall is nil until the first disk stall.
	stall                    atomic.Pointer[diskStall]
	peerDelay, peerSendDelay atomic.Int64

	mutex        sync.Mutex
	blockedPeers map[string]bool
	// exchanges holds the open RPCs and streams with peers. None has a blocked address and a live context.
	exchanges map[*exchange]struct{}
}

// NewInjector returns an Injector with no active fault.
func NewInjector(clock *hlc.SystemClock) *Injector {
	return &Injector{clock: clock, exchanges: make(map[*exchange]struct{})}
}

// Apply sets the fields given and returns at once. If any is invalid, it changes nothing and
// returns a *wire.Error with CODE_INVALID_ARGUMENT.
func (i *Injector) Apply(settings Settings) error {
	if err := settings.validate(); err != nil {
		return wire.InvalidArgumentf("%v", err)
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if settings.ClockOffsetMS != nil {
		i.clock.SetOffset(time.Duration(*settings.ClockOffsetMS) * time.Millisecond)
	}
	if settings.DiskStallMS != nil {
		ctx, cancel := context.WithTimeout(context.Background(), time.Duration(*settings.DiskStallMS)*time.Millisecond)
		if previous := i.stall.Swap(&diskStall{done: ctx.Done(), cancel: cancel}); previous != nil {
			previous.cancel()
		}
	}
	if settings.PeerDelayMS != nil {
		i.peerDelay.Store(*settings.PeerDelayMS * int64(time.Millisecond))
	}
	if settings.PeerSendDelayMS != nil {
		i.peerSendDelay.Store(*settings.PeerSendDelayMS * int64(time.Millisecond))
	}
	if settings.BlockedPeers != nil {
		i.blockPeers(*settings.BlockedPeers)
	}
	return nil
}

func (s Settings) validate() error {
	for _, field := range []struct {
		name             string
		value            *int64
		minimum, maximum time.Duration
	}{
		{"clock_offset_ms", s.ClockOffsetMS, -maxClockOffset, maxClockOffset},
		{"disk_stall_ms", s.DiskStallMS, 0, maxDiskStall},
		{"peer_delay_ms", s.PeerDelayMS, 0, maxPeerDelay},
		{"peer_send_delay_ms", s.PeerSendDelayMS, 0, maxPeerDelay},
	} {
		minimum, maximum := field.minimum.Milliseconds(), field.maximum.Milliseconds()
		if field.value != nil && (*field.value < minimum || *field.value > maximum) {
			return fmt.Errorf("%s is %d, outside the range %d to %d", field.name, *field.value, minimum, maximum)
		}
	}
	if s.BlockedPeers == nil {
		return nil
	}
	if len(*s.BlockedPeers) > maxBlockedPeers {
		return fmt.Errorf("blocked_peers has %d addresses, above the limit of %d", len(*s.BlockedPeers), maxBlockedPeers)
	}
	for _, address := range *s.BlockedPeers {
		_, port, splitError := net.SplitHostPort(address)
		if _, portError := strconv.ParseUint(port, 10, 16); splitError != nil || portError != nil {
			return fmt.Errorf("blocked_peers address %.64q is not of the form host:port", address)
		}
	}
	return nil
}
