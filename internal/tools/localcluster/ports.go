package localcluster

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strconv"
	"time"
)

const (
	// MaxReservedNodes is how many nodes fit into the ports that ReservePorts returns.
	MaxReservedNodes = 74

	// Blocks lie below the ephemeral range, which starts at 16384 on some systems, so no outgoing connection takes the port of a killed node.
	// The offset keeps the default port 7400, and the ports that browsers refuse, away from the start of a block.
	firstBlockPort = 2025
	blockSize      = MaxReservedNodes*PortsPerNode + 2
	blockCount     = (16384 - firstBlockPort) / blockSize

	// Parallel tests on many cores can hold all blocks at once.
	reservationTimeout = 2 * time.Minute
)

// ReservePorts waits for a free Config.BasePort. Until reservation is closed, no other caller on this
// machine gets the same ports: the reservation is a listener on the last port of the block.
func ReservePorts(ctx context.Context) (basePort int, reservation io.Closer, err error) {
	ctx, cancel := context.WithTimeout(ctx, reservationTimeout)
	defer cancel()
	err = PollUntilNil(ctx, func(context.Context) (err error) {
		for _, block := range rand.Perm(blockCount) {
			basePort = firstBlockPort + block*blockSize
			if reservation, err = reserveBlock(basePort); err == nil {
				return nil
			}
		}
		return fmt.Errorf("no block of %d ports from %d on is free: %w", blockSize, firstBlockPort, err)
	})
	return basePort, reservation, err
}

func reserveBlock(basePort int) (io.Closer, error) {
	lastPort := basePort + blockSize - 1
	reservation, err := net.Listen("tcp", makeLoopbackAddress(lastPort))
	if err != nil {
		return nil, err
	}
	for port := basePort; port < lastPort; port++ {
		if err := checkAddressFree(makeLoopbackAddress(port)); err != nil {
			_ = reservation.Close()
			return nil, err
		}
	}
	return reservation, nil
}

func makeLoopbackAddress(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

// checkAddressFree binds and releases address. It holds startMutex so that no child that is being
// started inherits the listener, which would keep the port taken until that child's exec.
func checkAddressFree(address string) error {
	startMutex.Lock()
	defer startMutex.Unlock()
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return listener.Close()
}
