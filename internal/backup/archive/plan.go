package archive

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// readConcurrency bounds the manifests or sections that are read at once.
	readConcurrency = 32
	// The manifests that are read at once take about Archive.PlanBytes when decoded, but may have minManifestBatchBytes of raw size.
	decodedBytesPerRawByte, minManifestBatchBytes = 4, 4 << 20
)

var errNoFullBackup = fmt.Errorf("%w: the first full backup is incomplete", ErrNotRestorable)

// Window is an inclusive interval of restorable timestamps.
type Window struct{ From, Until hlc.Timestamp }

// ListWindows returns the windows of the newest manifest, oldest first, with a gap between any two. manifest may be nil.
func ListWindows(manifest *wire.Manifest) (windows []Window) {
	for _, generation := range manifest.GetGenerations() {
		next := Window{hlc.Timestamp(generation.RestorableFrom), hlc.Timestamp(generation.RestorableUntil)}
		switch last := len(windows) - 1; {
		case generation.CompleteNumber == 0:
		case last >= 0 && next.From <= windows[last].Until:
			windows[last].Until = next.Until
		default:
			windows = append(windows, next)
		}
	}
	return windows
}

// Plan lists the sections that have the state at Timestamp: each key's newest version at or below it, unless that is a tombstone.
type Plan struct {
	ClusterID string
	Timestamp hlc.Timestamp
	// LastTenantID is at or above the sequence number of every tenant ID at Timestamp.
	LastTenantID uint64
	// No version of the full backup is above Timestamp.
	SectionList
	// last is the newest manifest of the plan, or nil if the plan is not of a continuous backup.
	last *Manifest
}

// Covers reports whether the plan has the state of span. That is true of all keys, unless the plan is from PlanSpans.
func (p *Plan) Covers(span keyspace.Span) bool {
	return p.last == nil || p.last.getReach([]keyspace.Span{span}) >= uint64(p.Timestamp)
}

// PlanRestore reads the manifests that timestamp at needs, and verifies that they have no gap. An at of 0 is the newest restorable timestamp.
func (a *Archive) PlanRestore(ctx context.Context, runtime task.Runtime, at hlc.Timestamp) (*Plan, error) {
	return a.PlanSpans(ctx, runtime, at, nil)
}

// PlanSpans is PlanRestore for the keys of spans, unless that is nil. Their window continues while another shard stops that of all keys.
func (a *Archive) PlanSpans(ctx context.Context, runtime task.Runtime, at hlc.Timestamp, spans []keyspace.Span) (*Plan, error) {
	latest, generation, err := a.findGeneration(ctx, at)
	switch {
	case err != nil:
		return nil, err
	case uint64(at) <= generation.RestorableUntil && (at != 0 || spans == nil):
		return a.planGeneration(ctx, runtime, latest, generation, cmp.Or(at, hlc.Timestamp(generation.RestorableUntil)), nil)
	case spans != nil:
		if plan, err := a.planGeneration(ctx, runtime, latest, generation, cmp.Or(at, hlc.Max), spans); err != nil || plan.Timestamp >= at {
			return plan, err
		}
	}
	return nil, describeUnrestorable(latest, at)
}

// ReadClusterID returns the ID of the backup's cluster. It makes those checks of PlanSpans that need only the newest manifest.
func (a *Archive) ReadClusterID(ctx context.Context, at hlc.Timestamp) (string, error) {
	latest, _, err := a.findGeneration(ctx, at)
	if err != nil {
		return "", err
	}
	return latest.ClusterId, nil
}

// findGeneration returns the newest intact manifest, and the only one of its generations that can have timestamp at.
func (a *Archive) findGeneration(ctx context.Context, at hlc.Timestamp) (*Manifest, *wire.Generation, error) {
	latest, damage, err := a.readLatestIntact(ctx)
	if err != nil {
		return nil, nil, err
	}
	if damage != nil && (at == 0 || uint64(at) > latest.Until) {
		return nil, nil, fmt.Errorf("%w; the newest intact manifest reaches up to %s", damage, FormatTimestamp(hlc.Timestamp(latest.Until)))
	}
	for _, generation := range slices.Backward(latest.Generations) {
		if generation.CompleteNumber != 0 && (at == 0 || (generation.RestorableFrom <= uint64(at) && uint64(at) <= latest.GetRoundTimestamp())) {
			return latest, generation, nil
		}
	}
	return nil, nil, describeUnrestorable(latest, at)
}

func describeUnrestorable(latest *Manifest, at hlc.Timestamp) error {
	var intervals []string
	for _, window := range ListWindows(latest.Manifest) {
		intervals = append(intervals, fmt.Sprintf("from %s to %s", FormatTimestamp(window.From), FormatTimestamp(window.Until)))
	}
	if len(intervals) == 0 {
		return errNoFullBackup
	}
	return fmt.Errorf("%w: it is %s, and the backup reaches %s", ErrNotRestorable, FormatTimestamp(at), strings.Join(intervals, ", and "))
}

// VisitGenerations passes visit the plan for the end of each complete generation, newest first, until it returns false or an error.
// That is the end of the catalog's window, which the plan of another span may not reach (Plan.Covers).
// Together they have every section that a restorable timestamp needs. An older generation that was pruned meanwhile is no error.
func (a *Archive) VisitGenerations(ctx context.Context, runtime task.Runtime, visit func(_ *Plan, window Window) (bool, error)) error {
	latest, err := a.ReadLatest(ctx)
	if err != nil {
		return err
	}
	complete := slices.DeleteFunc(slices.Clone(latest.Generations), func(generation *wire.Generation) bool { return generation.CompleteNumber == 0 })
	if len(complete) == 0 {
		return errNoFullBackup
	}
	for index, generation := range slices.Backward(complete) {
		window, continues := Window{hlc.Timestamp(generation.RestorableFrom), hlc.Timestamp(generation.RestorableUntil)}, false
		at, spans := window.Until, []keyspace.Span(nil)
		// Unless the next generation continues the window, the windows of single tenants can extend to the chain's end.
		if index == len(complete)-1 || complete[index+1].RestorableFrom > generation.RestorableUntil {
			at, spans = hlc.Max, []keyspace.Span{keyspace.TenantSpan(keyspace.CatalogTenant)}
		}
		plan, err := a.planGeneration(ctx, runtime, latest, generation, at, spans)
		if err == nil {
			continues, err = visit(plan, window)
		}
		if err != nil && index < len(complete)-1 && a.isPruned(ctx, generation) {
			return nil // So are the older ones.
		}
		if err != nil || !continues {
			return err
		}
	}
	return nil
}

func (a *Archive) isPruned(ctx context.Context, generation *wire.Generation) bool {
	latest, err := a.ReadLatest(ctx)
	return err == nil && latest.Generations[0].FirstNumber > generation.FirstNumber
}

// FormatTimestamp returns timestamp with its time.
func FormatTimestamp(timestamp hlc.Timestamp) string {
	return fmt.Sprintf("%d (%s)", timestamp, timestamp.Time().Format("2006-01-02T15:04:05.000Z"))
}

// planGeneration returns the plan for timestamp at. With spans, it returns an earlier one if their changes end before that.
func (a *Archive) planGeneration(ctx context.Context, runtime task.Runtime, latest *Manifest, generation *wire.Generation, at hlc.Timestamp, spans []keyspace.Span) (*Plan, error) {
	plan := &Plan{ClusterID: latest.ClusterId, SectionList: SectionList{maxBytes: a.PlanBytes}}
	isTooLarge := false
	isReached := func(manifest *Manifest) bool {
		return manifest.Number >= generation.CompleteNumber && manifest.getReach(spans) >= uint64(at)
	}
	last, err := a.readChain(ctx, runtime, generation, latest, isReached, func(section *wire.Section, isFull bool) error {
		isTooLarge = isTooLarge || plan.add(section, isFull) != nil
		return nil
	})
	if err != nil {
		return nil, err
	}
	if !isReached(last) && (spans == nil || last.Number < generation.CompleteNumber || last.Until < generation.RestorableUntil) {
		return nil, describeDamage(MakeManifestName(last.Number), "is not continued, although %s lists a later window", MakeManifestName(latest.Number))
	}
	SortByFirstKey(plan.Full)
	plan.Timestamp, plan.LastTenantID, plan.last = min(at, hlc.Timestamp(last.getReach(spans))), last.LastTenantId, last
	if isTooLarge {
		plan.read = func(ctx context.Context, visit SectionVisitor) error {
			reread, err := a.readChain(ctx, runtime, generation, last, func(*Manifest) bool { return false }, visit)
			if err == nil && !bytes.Equal(reread.SHA256, last.SHA256) {
				return describeDamage(MakeManifestName(last.Number), "changed while it was read")
			}
			return err
		}
	}
	return plan, nil
}

// readChain passes visit the sections of generation, and returns the last manifest: end, the first for which isLast is true, or the one before a gap.
func (a *Archive) readChain(ctx context.Context, runtime task.Runtime, generation *wire.Generation, end *Manifest, isLast func(*Manifest) bool, visit SectionVisitor) (*Manifest, error) {
	var previous *Manifest
	for first, largestBytes := generation.FirstNumber, end.rawBytes; first <= end.Number; first = previous.Number + 1 {
		count := int(min(readConcurrency, end.Number-first+1))
		count = min(count, max(a.PlanBytes/decodedBytesPerRawByte, minManifestBatchBytes)/max(largestBytes, 1)+1)
		manifests, errs := make([]*Manifest, count), make([]error, count)
		task.RunParallel(runtime, count, count, func(index int) { manifests[index], errs[index] = a.ReadManifest(ctx, first+uint64(index)) })
		largestBytes = 0
		for index, manifest := range manifests {
			var err error
			switch {
			case errs[index] != nil:
				err = errs[index]
			case previous == nil:
			case !bytes.Equal(manifest.PreviousSha256, previous.SHA256) || (manifest.Since != previous.Until && manifest.Since != 0):
				err = describeDamage(MakeManifestName(manifest.Number), "does not continue %s", MakeManifestName(previous.Number))
			case manifest.Since == 0:
				return previous, nil
			case manifest.Number <= generation.CompleteNumber:
				err = (&SectionList{Full: manifest.Full, Changes: manifest.Changes}).Visit(ctx, visit)
			default:
				err = (&SectionList{Changes: manifest.Changes}).Visit(ctx, visit)
			}
			if err != nil || isLast(manifest) {
				return manifest, err
			}
			previous, largestBytes = manifest, max(largestBytes, manifest.rawBytes)
		}
	}
	return previous, nil
}
