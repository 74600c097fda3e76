package workload

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/wire"
)

// RunParcel runs the parcel workload in new tenants. Wrong answers are in the summary: see Summary.Err.
// It may return a summary together with an error, if the run was interrupted or the read-back failed.
func RunParcel(ctx context.Context, target Target, config ParcelConfig) (*Summary, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	return runOnCluster(ctx, "parcel", target, &config.Config, func(c *clusterRun) (*Summary, error) {
		p := &parcelWorkload{clusterRun: c, config: &config, tenantRanks: NewZipf(config.TenantCount, config.TenantExponent)}
		if target.IsHistoryStandalone {
			c.session.isOwnKey = func(key []byte) bool { return isOwnKey(key, c.Config) }
		}
		return p.run(ctx)
	})
}

type parcelWorkload struct {
	*clusterRun
	config                *ParcelConfig
	tenantRanks, hotRanks Zipf
	// shippers are shared with the other processes. Rank 0 is the busiest.
	shippers []*shipper
	// churned are private to this process. Each holds the incarnation that the foreground uses.
	churned []atomic.Pointer[shipper]
	// grouped is private to this process, and takes its atomic batches. It is nil if they are off.
	grouped *tenant

	billedBytes, recreationCount atomic.Uint64
}

func (p *parcelWorkload) run(ctx context.Context) (*Summary, error) {
	tenants, err := p.openTenants(ctx, p.config.TenantCount)
	if err == nil {
		err = p.load(ctx, tenants)
	}
	if err != nil {
		return nil, err
	}

	summary, churnError := p.repeatRuns(ctx, p, func() (*Measurement, error) { return p.measureWithBackground(ctx) })
	if ctx.Err() != nil {
		return summary, ctx.Err()
	}
	return summary, errors.Join(churnError, p.finish(ctx))
}

// finish reads back what the history covers, after the last write of every process.
func (p *parcelWorkload) finish(ctx context.Context) error {
	exchange, err := p.openPageExchange(ctx)
	if err != nil {
		return err
	}
	if err := p.finishWrites(ctx); err != nil || p.session.writer == nil {
		return err
	}
	if err := p.readBackSegments(ctx, exchange); err != nil {
		return err
	}
	var private []*tenant
	if p.grouped != nil {
		private = append(private, p.grouped)
	}
	for i := range p.churned {
		if s := p.churned[i].Load(); !s.isDeleting.Load() {
			private = append(private, s.tenant)
		}
	}
	return p.readBackTenants(ctx, nil, private)
}

// measureWithBackground measures one run beside churn, billing and audits. The error is that of the churn.
func (p *parcelWorkload) measureWithBackground(ctx context.Context) (*Measurement, error) {
	p.billedBytes.Store(0)
	p.recreationCount.Store(0)
	// Background calls use ctx, so that the end of the run does not abandon one halfway.
	running, stop := context.WithCancel(ctx)
	var background sync.WaitGroup
	var churnError error
	background.Go(func() { churnError = p.runChurn(ctx, running) })
	background.Go(func() { p.runAtomicBatches(ctx, running) })
	background.Go(func() { p.runBilling(ctx, running) })
	background.Go(func() { p.runAudits(ctx, running) })
	background.Go(func() { p.runSnapshotAudits(ctx, running) })
	elapsed := p.measure(ctx, p.execute)
	stop()
	background.Wait()

	measurement := p.stats.export("parcel", p.Config, elapsed)
	measurement.BilledBytes, measurement.TenantRecreationCount = p.billedBytes.Load(), p.recreationCount.Load()
	return measurement, churnError
}

func (p *parcelWorkload) newShipper(t *tenant, keyCount float64, processCount int) *shipper {
	t.scope = uint64(t.id)
	hotCount := max(int(keyCount*p.config.HotKeyFraction), 1)
	parcelCount := max(int(keyCount*(1-p.config.HotKeyFraction))/processCount, minParcelCount+1)
	return &shipper{tenant: t, hot: make([]hlc.Timestamp, hotCount), parcels: make([]hlc.Timestamp, parcelCount), loadedCount: parcelCount}
}

// load writes this process's parcels and its part of the hot keys.
func (p *parcelWorkload) load(ctx context.Context, tenants []*tenant) error {
	for rank, t := range tenants {
		p.shippers = append(p.shippers, p.newShipper(t, float64(p.config.KeyCount)*p.tenantRanks.computeProbability(rank), p.ProcessCount))
	}
	p.hotRanks = NewZipf(max(len(p.shippers[0].hot), churnKeyCount), p.config.HotExponent)
	err := p.loadBlocks(ctx, func(s *shipper) int {
		return len(s.parcels) + (len(s.hot)+p.ProcessCount-1-p.ProcessIndex)/p.ProcessCount
	}, func(ctx context.Context, random *rand.Rand, s *shipper, index int) error {
		if hotIndex := index - len(s.parcels); hotIndex >= 0 {
			index = len(s.parcels) + hotIndex*p.ProcessCount + p.ProcessIndex
		}
		return p.loadKey(ctx, random, s, index)
	})
	if err != nil {
		return err
	}
	if err := p.createChurnedTenants(ctx); err != nil {
		return err
	}
	if err := p.createGroupedTenant(ctx); err != nil {
		return err
	}
	return p.WaitForProcesses(ctx, "loaded")
}

// loadKey writes parcel index or, past the parcels, a hot key. The foreground does not use s yet.
func (p *parcelWorkload) loadKey(ctx context.Context, random *rand.Rand, s *shipper, index int) error {
	choice := keyChoice{number: uint64(index)}
	if index >= len(s.parcels) {
		choice = keyChoice{isHot: true, number: uint64(index - len(s.parcels))}
	}
	return p.put(ctx, random, s, choice, wire.Condition_CONDITION_NONE)
}

func (p *parcelWorkload) chooseShipper(random *rand.Rand) *shipper {
	if len(p.churned) > 0 && random.Float64() < p.config.ChurnFraction {
		return p.churned[random.IntN(len(p.churned))].Load()
	}
	return p.shippers[p.tenantRanks.DrawRank(random)]
}

func (p *parcelWorkload) execute(ctx context.Context, random *rand.Rand) outcome {
	s, config := p.chooseShipper(random), p.config
	result := outcome{class: classCurrentRead}
	isWrite, draw := random.Float64() < config.WriteFraction, random.Float64()
	switch {
	case isWrite:
		result.class, result.err = classWrite, p.write(ctx, random, s, draw)
	case draw < config.PastReadFraction:
		age := time.Duration(random.Float64() * config.PastAgeFraction * float64(p.target.Retention))
		at := max(hlc.FromTime(time.Now().Add(-age)), s.createdAt)
		result.class, result.err = classPastRead, p.get(ctx, s, s.chooseExisting(random, config, p.hotRanks), at)
	case draw < config.PastReadFraction+config.AbsentReadFraction:
		result.err = p.getAbsent(ctx, s, formatKey(absentPrefix, random.Uint64()))
	default:
		result.err = p.get(ctx, s, s.chooseExisting(random, config, p.hotRanks), 0)
	}
	result.err = s.filterExpectedError(result.err)
	return result
}

// filterExpectedError accepts tenant_not_found exactly if the tenant's deletion has begun.
func (s *shipper) filterExpectedError(err error) error {
	switch {
	case err == nil || wire.CodeOf(err) != wire.Code_CODE_TENANT_NOT_FOUND:
		return err
	case s.isDeleting.Load():
		return nil
	default:
		return newWrongAnswer("tenant %d was not deleted, but a call got: %v", s.id, err)
	}
}

func (p *parcelWorkload) write(ctx context.Context, random *rand.Rand, s *shipper, draw float64) error {
	config := p.config
	if draw < config.DeleteFraction {
		if choice, isRemoved := s.removeOldestParcel(); isRemoved {
			return p.deleteParcel(ctx, s, choice)
		}
	}
	if draw < config.DeleteFraction+config.InsertFraction {
		return p.put(ctx, random, s, s.appendParcel(), wire.Condition_CONDITION_NONE)
	}
	// A repeated delete replaces an overwrite, so that successful deletes keep up with inserts.
	if choice, isFound := s.popFailedDelete(); isFound {
		return p.deleteParcel(ctx, s, choice)
	}
	choice, condition := s.chooseExisting(random, config, p.hotRanks), wire.Condition_CONDITION_NONE
	if random.Float64() < config.ConditionalFraction {
		condition = wire.Condition_CONDITION_MATCH
		if choice.known == 0 {
			condition = wire.Condition_CONDITION_ABSENT
		}
	}
	return p.put(ctx, random, s, choice, condition)
}

func (p *parcelWorkload) deleteParcel(ctx context.Context, s *shipper, choice keyChoice) error {
	_, err := p.session.write(ctx, s.tenant, choice.format(p.Config), nil, wire.Condition_CONDITION_NONE, 0)
	if err != nil {
		s.pushFailedDelete(choice)
	}
	return err
}

func (p *parcelWorkload) put(ctx context.Context, random *rand.Rand, s *shipper, choice keyChoice, condition wire.Condition) error {
	key, expected := choice.format(p.Config), hlc.Timestamp(0)
	if condition == wire.Condition_CONDITION_MATCH {
		expected = choice.known
	}
	size := drawLogNormalSize(random, p.config.MeanValueBytes, p.config.ValueSigma, p.config.MaxValueBytes)
	timestamp, err := p.session.write(ctx, s.tenant, key, newValue(random, size, s.scope, key), condition, expected)
	switch {
	case err == nil:
		s.noteVersion(choice, timestamp)
	case condition != wire.Condition_CONDITION_NONE && wire.CodeOf(err) == wire.Code_CODE_CONDITION_FAILED:
		return nil // A concurrent write won. Only the checker can tell whether one did.
	}
	return err
}

// get relies on the session's check that a current read's timestamp is above choice.known.
func (p *parcelWorkload) get(ctx context.Context, s *shipper, choice keyChoice, at hlc.Timestamp) error {
	key := choice.format(p.Config)
	result, err := p.session.get(ctx, s.tenant, key, at)
	if err != nil {
		return err
	}
	if result.Found {
		if err := s.checkVersion(key, result.Value, result.Version, result.Timestamp); err != nil {
			return err
		}
	}
	isLive := s.noteVersion(choice, result.Version)
	if result.Version < choice.known && choice.known <= result.Timestamp && (result.Found || isLive) {
		return newWrongAnswer("get of key %q in tenant %d at timestamp %d returned version %d (0 is none) after version %d was acknowledged or read",
			key, s.id, result.Timestamp, result.Version, choice.known)
	}
	return nil
}

func (p *parcelWorkload) getAbsent(ctx context.Context, s *shipper, key []byte) error {
	result, err := p.session.get(ctx, s.tenant, key, 0)
	if err == nil && result.Found {
		return newWrongAnswer("key %q in tenant %d was never written, but has version %d", key, s.id, result.Version)
	}
	return err
}
