// Package faults injects clock, disk and network faults into one running node, for tests.
package faults

import (
	"fmt"
	"math"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// maxClockOffset keeps the wall clock after 1970 and within a time.Duration.
	maxClockOffset  = 50 * 365 * 24 * time.Hour
	maxStall        = 24 * time.Hour
	maxSyncDelay    = time.Second
	maxPeerDelay    = time.Hour
	maxBlockedPeers = 10_000
)

// Settings is the body of PUT /debug/faults. A nil field leaves that fault as it is.
type Settings struct {
	// ClockOffsetMS steps the wall clock to the real time plus this offset.
	ClockOffsetMS *int64 `json:"clock_offset_ms,omitempty"`
	// DiskStallMS blocks every sync from now for this long. It replaces a stall in progress; 0 ends it.
	DiskStallMS *int64 `json:"disk_stall_ms,omitempty"`
	// SyncDelayMS is added to every sync.
	SyncDelayMS *int64 `json:"sync_delay_ms,omitempty"`
	// PeerDelayMS delays each message to and from another node, so a round trip grows by twice this.
	PeerDelayMS *int64 `json:"peer_delay_ms,omitempty"`
	// PeerSendDelayMS delays only the messages to other nodes, in addition to PeerDelayMS.
	PeerSendDelayMS *int64 `json:"peer_send_delay_ms,omitempty"`
	// SendDelayMS delays the messages to nodes and to clients, except over HTTP.
	SendDelayMS *int64 `json:"send_delay_ms,omitempty"`
	// LossPercent of those messages are delayed as by a TCP retransmission.
	LossPercent *int64 `json:"loss_percent,omitempty"`
	// PeerReceiveKiBPerSecond caps the sum of what arrives from other nodes. 0 ends the cap.
	PeerReceiveKiBPerSecond *int64   `json:"peer_receive_kib_per_second,omitempty"`
	Inbound                 *Inbound `json:"inbound,omitempty"`
	// BlockedPeers lists the advertised addresses to exchange no traffic with. An empty list ends the block.
	BlockedPeers *[]string `json:"blocked_peers,omitempty"`
}

// Injector holds a node's active faults. It is safe for concurrent use.
type Injector struct {
	clock                                                       *hlc.SystemClock
	diskStall, inboundStall                                     stall
	syncDelay, sendDelay, peerDelay, peerSendDelay, lossPercent atomic.Int64
	// receiveLimiter is nil without a cap.
	receiveLimiter atomic.Pointer[rate.Limiter]

	mutex          sync.Mutex
	blockedPeers   map[string]bool
	refusesInbound bool
	// exchanges holds the open RPCs and streams. None is blocked or refused and has a live context.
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
		i.diskStall.start(time.Duration(*settings.DiskStallMS) * time.Millisecond)
	}
	for target, milliseconds := range map[*atomic.Int64]*int64{
		&i.syncDelay: settings.SyncDelayMS, &i.sendDelay: settings.SendDelayMS, &i.peerDelay: settings.PeerDelayMS, &i.peerSendDelay: settings.PeerSendDelayMS,
	} {
		if milliseconds != nil {
			target.Store(*milliseconds * int64(time.Millisecond))
		}
	}
	if settings.LossPercent != nil {
		i.lossPercent.Store(*settings.LossPercent)
	}
	if kibibytes := settings.PeerReceiveKiBPerSecond; kibibytes != nil && *kibibytes == 0 {
		i.receiveLimiter.Store(nil)
	} else if kibibytes != nil {
		i.receiveLimiter.Store(rate.NewLimiter(rate.Limit(*kibibytes<<10), maxChunkBytes))
	}
	if settings.Inbound != nil {
		i.setInbound(*settings.Inbound)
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
		minimum, maximum int64
	}{
		{"clock_offset_ms", s.ClockOffsetMS, -maxClockOffset.Milliseconds(), maxClockOffset.Milliseconds()},
		{"disk_stall_ms", s.DiskStallMS, 0, maxStall.Milliseconds()},
		{"sync_delay_ms", s.SyncDelayMS, 0, maxSyncDelay.Milliseconds()},
		{"peer_delay_ms", s.PeerDelayMS, 0, maxPeerDelay.Milliseconds()},
		{"peer_send_delay_ms", s.PeerSendDelayMS, 0, maxPeerDelay.Milliseconds()},
		{"send_delay_ms", s.SendDelayMS, 0, maxPeerDelay.Milliseconds()},
		{"loss_percent", s.LossPercent, 0, 100},
		{"peer_receive_kib_per_second", s.PeerReceiveKiBPerSecond, 0, math.MaxInt32},
	} {
		if field.value != nil && (*field.value < field.minimum || *field.value > field.maximum) {
			return fmt.Errorf("%s is %d, outside the range %d to %d", field.name, *field.value, field.minimum, field.maximum)
		}
	}
	if states := []Inbound{InboundOpen, InboundRefused, InboundStalled}; s.Inbound != nil && !slices.Contains(states, *s.Inbound) {
		return fmt.Errorf("inbound is %.64q, expected one of %q", *s.Inbound, states)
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
