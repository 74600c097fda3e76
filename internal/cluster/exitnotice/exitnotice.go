// Package exitnotice tells a node's peers that its process has exited, so that they need not wait out its leases (B4).
//
// A closed connection proves nothing: a proxy or a firewall can close one while the leader still serves. So each
// node starts an observer process, and holds the only write end of a pipe to it. At the end of that pipe, the
// observer sends the run's secret token to the peers, which know its hash from heartbeats. The token is its own
// authentication, and a lost or blocked datagram only costs the lease.
package exitnotice

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"slices"
	"time"
)

const (
	// Command is the hidden subcommand of the node's executable that calls Observe.
	Command = "observe-exit"
	// A datagram is repeated, because it may be lost.
	sendCount    = 3
	sendInterval = 5 * time.Millisecond
	// UpdateInterval is the time between two calls of Observer.SetPeers.
	UpdateInterval = 250 * time.Millisecond
	// resolveInterval bounds the age of a peer's resolved address.
	resolveInterval = time.Minute
	tokenBytes      = 32
	// exitTimeout bounds the wait for an observer that is paused, or blocked in a name lookup.
	exitTimeout = 200 * time.Millisecond
)

// notice is one line of the pipe. The last one counts.
type notice struct {
	Token     []byte
	Addresses []string
}

// Observer is the node's handle of its observer process.
type Observer struct {
	notice    notice
	writtenAt time.Time
	command   *exec.Cmd
	pipe      io.WriteCloser
}

// Start starts the observer of this process.
func Start() (*Observer, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	o := &Observer{notice: notice{Token: make([]byte, tokenBytes)}, command: exec.Command(executable, Command)}
	rand.Read(o.notice.Token)
	if o.pipe, err = o.command.StdinPipe(); err != nil {
		return nil, err
	}
	return o, o.command.Start()
}

// GetToken returns the secret that the observer reveals.
func (o *Observer) GetToken() []byte { return o.notice.Token }

// SetPeers replaces the addresses to notify. It fails if the observer has been killed.
func (o *Observer) SetPeers(addresses []string) error {
	if slices.Equal(addresses, o.notice.Addresses) && time.Since(o.writtenAt) < resolveInterval {
		return nil
	}
	o.notice.Addresses, o.writtenAt = addresses, time.Now()
	return json.NewEncoder(o.pipe).Encode(o.notice)
}

// Close reveals the token, so the node must have stopped serving. An observer that takes longer than exitTimeout outlives the node, as after a crash.
func (o *Observer) Close() error {
	err, exited := o.pipe.Close(), make(chan error, 1)
	go func() { exited <- o.command.Wait() }()
	select {
	case waitErr := <-exited:
		return errors.Join(err, waitErr)
	case <-time.After(exitTimeout):
		return errors.Join(err, fmt.Errorf("the observer process did not exit within %s", exitTimeout))
	}
}

// Observe is the observer process. It resolves addresses as they arrive, so that the notice waits for no lookup.
func Observe(pipe io.Reader) error {
	var last notice
	var targets []*net.UDPAddr
	for decoder := json.NewDecoder(pipe); ; {
		if err := decoder.Decode(&last); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return fmt.Errorf("read the node's peers: %w", err)
		}
		targets = nil
		for _, address := range last.Addresses {
			if target, err := net.ResolveUDPAddr("udp", address); err == nil {
				targets = append(targets, target)
			}
		}
	}
	socket, err := net.ListenUDP("udp", nil)
	if err != nil {
		return err
	}
	for range sendCount {
		for _, target := range targets {
			_, _ = socket.WriteToUDP(last.Token, target) // That peer waits out the lease.
		}
		time.Sleep(sendInterval)
	}
	return socket.Close()
}

// Serve passes each token that arrives on socket to handle, until ctx is done. It then closes socket.
func Serve(ctx context.Context, socket net.PacketConn, handle func(token []byte)) {
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	buffer := make([]byte, tokenBytes+1)
	for ctx.Err() == nil {
		if count, _, err := socket.ReadFrom(buffer); err == nil && count == tokenBytes {
			handle(buffer[:count])
		}
	}
}
