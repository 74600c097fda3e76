package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/testing/transactions"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	additionConcurrency = 2
	// burstCallerCount exceeds the calls that one tenant may have on a node with the lowest --memory.
	burstCallerCount = 1000
	burstDuration    = time.Second
	// burstTimeout lets a slow node answer a burst, because an unknown outcome proves little.
	burstTimeout = 10 * time.Second
)

// apiClient adds to counters over gRPC, where a node's own router and its account of memory stand between the caller and the shard.
type apiClient struct {
	// connections has one for each node.
	connections     []*grpc.ClientConn
	tenant          client.TenantInfo
	counters        transactions.Counters
	overloadedCount atomic.Int64
}

func openAPIClient(ctx context.Context, c *cluster) (*apiClient, error) {
	tenant, err := c.client.CreateTenant(ctx, "probe-api")
	if err != nil {
		return nil, fmt.Errorf("create a probe tenant: %w", err)
	}
	a := &apiClient{tenant: tenant.Info()}
	parameters := grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: pollInterval, Multiplier: 1, MaxDelay: pollInterval}, MinConnectTimeout: requestTimeout}
	for _, endpoint := range c.Endpoints() {
		connection, err := grpc.NewClient("passthrough:///"+endpoint, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithConnectParams(parameters))
		if err != nil {
			return nil, err
		}
		a.connections = append(a.connections, connection)
	}
	return a, nil
}

func (a *apiClient) close() {
	for _, connection := range a.connections {
		_ = connection.Close() // It fails only if it is repeated.
	}
}

func (a *apiClient) drawAdditions(random *rand.Rand, itemCount int) (*kvclient.Transaction, func(wire.Code)) {
	generator := transactions.Generator{Random: random, Counters: &a.counters, DrawKey: func() string { return string(formatProbeKey(random.IntN(probeKeyCount))) }}
	return generator.DrawAdditions(itemCount)
}

// send takes a transaction of drawAdditions. firstAttempt is used only with an idempotency key.
func (a *apiClient) send(ctx context.Context, nodeIndex int, transaction *kvclient.Transaction, firstAttempt hlc.Timestamp) (kvclient.TransactionResult, error) {
	request := &pb.TransactRequest{Tenant: a.tenant.Name, TenantId: uint64(a.tenant.ID), IdempotencyKey: transaction.IdempotencyKey}
	if request.IdempotencyKey != "" {
		request.FirstAttempt = new(uint64(firstAttempt))
	}
	for _, item := range transaction.Items {
		request.Items = append(request.Items, &pb.AtomicItem{Key: item.Key, Add: &item.Addition.Amount})
	}
	response, err := pb.NewDriftproofClient(a.connections[nodeIndex]).Transact(ctx, request)
	if err != nil {
		code := decodeErrorCode(err)
		if code == wire.Code_CODE_OVERLOADED {
			a.overloadedCount.Add(1)
		}
		return kvclient.TransactionResult{}, wire.Errorf(code, "%v", err)
	}
	result := kvclient.TransactionResult{Timestamp: hlc.Timestamp(response.Timestamp), Sums: make([]int64, len(transaction.Items))}
	for index, counter := range response.Counters {
		result.Sums[index] = counter.Value
	}
	return result, nil
}

// decodeErrorCode returns the code that a node has sent, or else CODE_OUTCOME_UNKNOWN.
func decodeErrorCode(err error) wire.Code {
	for _, detail := range status.Convert(err).Details() {
		if info, isInfo := detail.(*errdetails.ErrorInfo); isInfo {
			return wire.Code(wire.Code_value["CODE_"+strings.ToUpper(info.Reason)])
		}
	}
	return wire.Code_CODE_OUTCOME_UNKNOWN
}

// add sends and records one call.
func (p *probe) add(ctx context.Context, timeout time.Duration, nodeIndex int, transaction *kvclient.Transaction, id uint64, firstAttempt hlc.Timestamp) wire.Code {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := p.recordTransaction(p.api.tenant, transaction, id, func() (kvclient.TransactionResult, error) {
		return p.api.send(ctx, nodeIndex, transaction, firstAttempt)
	})
	return wire.CodeOf(err)
}

// runAdditions sends additions until ctx is done. One that a request fault affects has an idempotency key, and arrives twice.
func (p *probe) runAdditions(ctx context.Context, random *rand.Rand) {
	for sleep(ctx, drawDuration(random, 0, 2*probeInterval)) {
		transaction, release := p.api.drawAdditions(random, 1+random.IntN(2))
		id, firstAttempt, nodeIndex := random.Uint64()|1, p.getRecentTimestamp(), random.IntN(len(p.api.connections))
		delay, isDuplicated := p.network.drawDelay()
		if !isDuplicated {
			release(p.add(ctx, operationTimeout, nodeIndex, transaction, id, 0))
			continue
		}
		transaction.IdempotencyKey = strconv.FormatUint(id, 10)
		outcome, otherIndex := make(chan wire.Code, 1), random.IntN(len(p.api.connections))
		p.network.runAfter(ctx, delay, func(ctx context.Context) {
			code := p.add(ctx, operationTimeout, otherIndex, transaction, id, firstAttempt)
			if original := <-outcome; original == wire.Code_CODE_OUTCOME_UNKNOWN {
				code = original
			}
			release(code)
		})
		outcome <- p.add(ctx, operationTimeout, nodeIndex, transaction, id, firstAttempt)
	}
}

// sendBurst sends additions to one node from many callers. With a small --memory, it refuses some while it answers others.
func (c *cluster) sendBurst(ctx context.Context, e *event) bool {
	nodeIndex, end := e.IntN(len(c.nodes)), time.Now().Add(burstDuration)
	c.recorder.logf(e.name, "%d callers to %s for %s", burstCallerCount, c.nodes[nodeIndex].Name, burstDuration)
	var callers sync.WaitGroup
	var hasCommitted atomic.Bool
	for range burstCallerCount {
		random := rand.New(rand.NewPCG(e.Uint64(), 0))
		callers.Go(func() {
			for isFirst := true; isFirst || (time.Now().Before(end) && sleep(ctx, drawDuration(random, 0, probeInterval))); isFirst = false {
				transaction, release := c.probe.api.drawAdditions(random, 1)
				code := c.probe.add(ctx, burstTimeout, nodeIndex, transaction, random.Uint64()|1, 0)
				if release(code); code == wire.Code_CODE_OK {
					hasCommitted.Store(true)
				} else if code != wire.Code_CODE_OVERLOADED {
					return // Another fault has intervened, and further calls would only load the machine.
				}
			}
		})
	}
	callers.Wait()
	return hasCommitted.Load()
}
