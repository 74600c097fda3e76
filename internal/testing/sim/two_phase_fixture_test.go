package sim

import (
	"cmp"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/wire"
)

// twoPhaseFixture has key "a" on a leader with a fast clock, and the keys from "m" on a slow one. Its operations are not in the history.
type twoPhaseFixture struct {
	*Cluster
	client *Client
	tenant kvclient.TenantInfo
}

func runTwoPhase(t *testing.T, config Config, script func(*twoPhaseFixture)) {
	runScenario(t, config, withTwoPhaseFixture(script))
}

func withTwoPhaseFixture(script func(*twoPhaseFixture)) func(*Cluster) {
	return func(c *Cluster) {
		f := &twoPhaseFixture{Cluster: c, client: c.NewClient()}
		skewClocks(c, c.Nodes[0])
		f.tenant = f.client.MustCreateTenant("a")
		f.client.MustSplit(f.tenant.ID, "m")
		c.WaitUntilSettled()
		for index, key := range []string{"a", "z"} {
			if descriptor, _ := c.Locate(f.tenant.ID, key); descriptor.FindByNode(c.Nodes[index].ID()) != nil {
				f.client.MustLead(f.tenant.ID, key, c.Nodes[index])
			}
		}
		c.Sleep(2 * time.Second)
		script(f)
		c.Heal()
		c.waitForSuccess("the replicas are compared", f.client.compareReplicas)
		f.client.DeleteTenant(f.tenant)
	}
}

// openTenant returns a handle whose session has seen nothing.
func (f *twoPhaseFixture) openTenant() *kvclient.Tenant { return f.client.clone().openTenant(f.tenant) }

func (f *twoPhaseFixture) put(key string) hlc.Timestamp {
	timestamp, err := f.openTenant().Write(context.Background(), kvclient.Write{Key: []byte(key), Value: []byte("plain")})
	require.NoError(f, err)
	return timestamp
}

func (f *twoPhaseFixture) get(key string, options kvclient.ReadOptions) kvclient.Result {
	result, err := f.openTenant().Get(context.Background(), []byte(key), options)
	require.Contains(f, []wire.Code{wire.Code_CODE_OK, wire.Code_CODE_KEY_NOT_FOUND}, wire.CodeOf(err), "key %q is not readable: %v", key, err)
	return result
}

func (f *twoPhaseFixture) getVersion(key string) hlc.Timestamp {
	return f.get(key, kvclient.ReadOptions{}).Version
}

func (f *twoPhaseFixture) transact(transaction kvclient.Transaction) (kvclient.TransactionResult, error) {
	return f.openTenant().Transact(context.Background(), &transaction)
}

// start runs action beside the script, and returns a function that waits for it.
func (f *twoPhaseFixture) start(action func()) (wait func()) {
	isDone := false
	f.Go(func() {
		defer func() { isDone = true }()
		action()
	})
	f.Sleep(50 * time.Millisecond)
	return func() { f.WaitUntil("the action ends", func() bool { return isDone }) }
}

func makePuts(keys ...string) (items []kvclient.TransactionItem) {
	for _, key := range keys {
		items = append(items, kvclient.TransactionItem{AtomicItem: kvclient.AtomicItem{Write: kvclient.Write{Key: []byte(key), Value: []byte("locked")}}})
	}
	return items
}

func makeAddition(key string, amount int64, floor *int64) kvclient.TransactionItem {
	return kvclient.TransactionItem{
		AtomicItem: kvclient.AtomicItem{Write: kvclient.Write{Key: []byte(key)}}, Addition: &kvclient.Addition{Amount: amount, Floor: floor},
	}
}

// manualAttempt puts "a" and "z", with the script as its coordinator.
type manualAttempt struct {
	*twoPhaseFixture
	request *wire.Request
	leader  *Node
	// commit is the highest timestamp of a lock.
	commit uint64
}

func makePutStep(key string) *wire.TransactionStep {
	return &wire.TransactionStep{Operation: wire.Operation_OPERATION_PUT, Key: []byte(key), Value: []byte("locked")}
}

func (f *twoPhaseFixture) beginAttempt() *manualAttempt {
	descriptor, leader := f.Locate(f.tenant.ID, "a")
	id := fmt.Appendf(nil, "%016d", f.NewIdempotencyID())
	a := &manualAttempt{twoPhaseFixture: f, leader: leader, request: &wire.Request{
		Operation: wire.Operation_OPERATION_TRANSACT, ShardId: descriptor.ShardId, TenantId: uint64(f.tenant.ID), Key: []byte("a"), TimeoutMs: 60_000,
		RequestId: id, FirstAttempt: uint64(f.Now().Add(-time.Second).Timestamp()), IsFirstAttempt: true,
		Attempt: &wire.Attempt{Id: id, PrimaryKey: []byte("a")}, Steps: []*wire.TransactionStep{makePutStep("a"), makePutStep("z")},
	}}
	require.Equal(f, wire.Code_CODE_SPANS_SHARDS, a.submit(a.request.CloneVT()).Code)
	return a
}

// prepareBoth returns an attempt that lacks only its decision.
func (f *twoPhaseFixture) prepareBoth() *manualAttempt {
	a := f.beginAttempt()
	a.prepare(makePutStep("z"))
	a.prepare(makePutStep("a"))
	a.admit("z")
	return a
}

func (a *manualAttempt) submit(request *wire.Request) (response *wire.Response) {
	a.scheduleCallback(&a.leader.instance.process, 0, func() {
		a.leader.instance.components.Store.Submit([]*wire.Request{request}, func(received *wire.Response) { response = received })
	})
	for response == nil && a.leader.IsOpen() {
		a.Sleep(time.Millisecond)
	}
	return cmp.Or(response, &wire.Response{Code: wire.Code_CODE_OUTCOME_UNKNOWN})
}

func (a *manualAttempt) send(request *wire.Request) *wire.Response {
	request.TenantId = uint64(a.tenant.ID)
	response := a.client.Do(request)
	require.NoError(a, response.Err())
	return response
}

func (a *manualAttempt) prepare(steps ...*wire.TransactionStep) { a.prepareRanges(steps, nil) }

func (a *manualAttempt) prepareRanges(steps []*wire.TransactionStep, ranges []*wire.KeyRange) {
	a.commit = max(a.commit, a.send(&wire.Request{
		Operation: wire.Operation_OPERATION_PREPARE, Key: wire.CoverKeys(steps, ranges).Start, Steps: steps, Ranges: ranges,
		ReadTimestamp: a.request.FirstAttempt, Attempt: a.request.Attempt,
	}).Timestamp)
}

func (a *manualAttempt) admit(key string) {
	a.send(&wire.Request{Operation: wire.Operation_OPERATION_ADMIT, Key: []byte(key), After: a.commit})
}

func (a *manualAttempt) resolve(key string, commit uint64) {
	a.send(&wire.Request{Operation: wire.Operation_OPERATION_RESOLVE, Key: []byte(key), After: commit, Attempt: &wire.Attempt{Id: a.request.Attempt.Id, CommitTimestamp: commit}})
}

// decide resolves no lock outside the primary key's shard.
func (a *manualAttempt) decide() wire.Code {
	request := a.request.CloneVT()
	request.Operation, request.After, request.Attempt.CommitTimestamp = wire.Operation_OPERATION_DECIDE, a.commit, a.commit
	request.Ranges = []*wire.KeyRange{{Start: []byte("m")}}
	return a.submit(request).Code
}

func (a *manualAttempt) mustCommit() { require.Equal(a, wire.Code_CODE_OK, a.decide()) }

// requireVersions takes 0 for an abort.
func (a *manualAttempt) requireVersions(expected uint64, keys ...string) {
	for _, key := range keys {
		require.EqualValues(a, expected, a.getVersion(key), "key %q shows part of a transaction", key)
	}
}

func (a *manualAttempt) atCommit() kvclient.ReadOptions {
	return kvclient.ReadOptions{At: kvclient.OptionalTimestamp{Value: hlc.Timestamp(a.commit), IsSet: true}}
}
