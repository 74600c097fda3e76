package archive

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

// readConcurrency bounds the manifests or sections that are read at once.
const readConcurrency = 32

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
	// Full has no tombstone and no version above Timestamp. Its sections are in key order, and do not overlap.
	Full []*wire.Section
	// Changes are in the order of their manifests. Their key ranges overlap, and they can repeat a version of Full.
	Changes []*wire.Section
}

// PlanRestore reads the manifests that timestamp at needs, and verifies that they have no gap. An at of 0 is the newest restorable timestamp.
func (a *Archive) PlanRestore(ctx context.Context, runtime task.Runtime, at hlc.Timestamp) (*Plan, error) {
	latest, damage, err := a.readLatestIntact(ctx)
	if err != nil {
		return nil, err
	}
	if damage != nil && (at == 0 || uint64(at) > latest.Until) {
		return nil, fmt.Errorf("%w; the newest intact manifest reaches up to %s", damage, FormatTimestamp(hlc.Timestamp(latest.Until)))
	}
	for _, generation := range slices.Backward(latest.Generations) {
		if at := cmp.Or(uint64(at), generation.RestorableUntil); generation.CompleteNumber != 0 && generation.RestorableFrom <= at && at <= generation.RestorableUntil {
			return a.planGeneration(ctx, runtime, latest, generation, hlc.Timestamp(at))
		}
	}
	var intervals []string
	for _, window := range ListWindows(latest.Manifest) {
		intervals = append(intervals, fmt.Sprintf("from %s to %s", FormatTimestamp(window.From), FormatTimestamp(window.Until)))
	}
	if len(intervals) == 0 {
		return nil, errNoFullBackup
	}
	return nil, fmt.Errorf("%w: it is %s, and the backup reaches %s", ErrNotRestorable, FormatTimestamp(at), strings.Join(intervals, ", and "))
}

// VisitGenerations passes visit the plan for the end of each complete generation, newest first, until it returns false or an error.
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
		plan, err := a.planGeneration(ctx, runtime, latest, generation, window.Until)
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

func (a *Archive) planGeneration(ctx context.Context, runtime task.Runtime, latest *Manifest, generation *wire.Generation, at hlc.Timestamp) (*Plan, error) {
	plan := &Plan{ClusterID: latest.ClusterId, Timestamp: at}
	var previous *Manifest
	for first := generation.FirstNumber; first <= latest.Number; first += readConcurrency {
		count := int(min(readConcurrency, latest.Number-first+1))
		manifests, errs := make([]*Manifest, count), make([]error, count)
		task.RunParallel(runtime, count, count, func(index int) { manifests[index], errs[index] = a.ReadManifest(ctx, first+uint64(index)) })
		for index, manifest := range manifests {
			if errs[index] != nil {
				return nil, errs[index]
			}
			if previous != nil {
				if !bytes.Equal(manifest.PreviousSha256, previous.SHA256) || manifest.Since != previous.Until {
					return nil, describeDamage(MakeManifestName(manifest.Number), "does not continue %s", MakeManifestName(previous.Number))
				}
				if plan.Changes = append(plan.Changes, manifest.Changes...); manifest.Number <= generation.CompleteNumber {
					plan.Full = append(plan.Full, manifest.Full...)
				}
			}
			if previous = manifest; manifest.Number >= generation.CompleteNumber && manifest.Until >= uint64(at) {
				slices.SortFunc(plan.Full, func(a, b *wire.Section) int { return bytes.Compare(a.FirstKey, b.FirstKey) })
				plan.LastTenantID = manifest.LastTenantId
				return plan, nil
			}
		}
	}
	return nil, describeDamage(MakeManifestName(latest.Number), "changed while it was read")
}

// visitVersions passes visit the versions of span at or below plan.Timestamp, in any order.
func (a *Archive) visitVersions(ctx context.Context, runtime task.Runtime, plan *Plan, span keyspace.Span, visit func(*wire.Item)) error {
	sections := slices.DeleteFunc(slices.Concat(plan.Full, plan.Changes), func(section *wire.Section) bool { return !Overlaps(section, span) })
	for batch := range slices.Chunk(sections, readConcurrency) {
		pages, errs := make([][]*wire.Item, len(batch)), make([]error, len(batch))
		task.RunParallel(runtime, len(batch), len(batch), func(index int) { pages[index], errs[index] = a.ReadSection(ctx, batch[index]) })
		if err := cmp.Or(errs...); err != nil {
			return err
		}
		for _, item := range slices.Concat(pages...) {
			if item.Timestamp <= uint64(plan.Timestamp) && span.Contains(keyspace.TenantID(item.TenantId), item.Key) {
				visit(item)
			}
		}
	}
	return nil
}

// ReadState returns the values of span at plan.Timestamp, in key order. It keeps them all in memory.
func (a *Archive) ReadState(ctx context.Context, runtime task.Runtime, plan *Plan, span keyspace.Span) ([]*wire.Item, error) {
	newest := map[string]*wire.Item{}
	err := a.visitVersions(ctx, runtime, plan, span, func(item *wire.Item) {
		if key := string(makeKey(item)); item.Timestamp > newest[key].GetTimestamp() {
			newest[key] = item
		}
	})
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.SortedFunc(maps.Values(newest), CompareItems), (*wire.Item).GetDeleted), nil
}

// FindLastTimestamp returns the newest restorable timestamp at which a tenant had name and, unless it is 0, id. It returns 0 if there is none.
func (a *Archive) FindLastTimestamp(ctx context.Context, runtime task.Runtime, name string, id uint64) (last hlc.Timestamp, err error) {
	key := keyspace.TenantNamePrefix + name
	err = a.VisitGenerations(ctx, runtime, func(plan *Plan, window Window) (bool, error) {
		var versions []*wire.Item
		err := a.visitVersions(ctx, runtime, plan, keyspace.UserSpan(keyspace.CatalogTenant, []byte(key), []byte(key+"\x00")), func(item *wire.Item) {
			versions = append(versions, item.CloneVT()) // item would keep the buffer of its whole section.
		})
		slices.SortFunc(versions, CompareItems)
		end := window.Until
		for _, version := range slices.Backward(versions) {
			tenant := &wire.Tenant{}
			if end >= window.From && !version.Deleted && tenant.UnmarshalVT(version.Value) == nil && (id == 0 || id == tenant.Id) {
				last = end
				break
			}
			end = hlc.Timestamp(version.Timestamp) - 1
		}
		return last == 0, err
	})
	return last, err
}

// Catalog is the source's metadata at a plan's timestamp.
type Catalog struct {
	// Tenants are in name order. A version of any other tenant ID is not part of the state.
	Tenants  []*wire.Tenant
	Settings *wire.Settings
}

// ReadCatalog returns the tenants, their rate limits and the retention at plan.Timestamp.
func (a *Archive) ReadCatalog(ctx context.Context, runtime task.Runtime, plan *Plan) (*Catalog, error) {
	items, err := a.ReadState(ctx, runtime, plan, keyspace.TenantSpan(keyspace.CatalogTenant))
	if err != nil {
		return nil, err
	}
	catalog := &Catalog{Settings: &wire.Settings{}}
	for _, item := range items {
		if string(item.Key) == keyspace.SettingsKey {
			err = catalog.Settings.UnmarshalVT(item.Value)
		} else if bytes.HasPrefix(item.Key, []byte(keyspace.TenantNamePrefix)) {
			tenant := &wire.Tenant{}
			err = tenant.UnmarshalVT(item.Value)
			tenant.CreatedAt = cmp.Or(tenant.CreatedAt, item.Timestamp)
			catalog.Tenants = append(catalog.Tenants, tenant)
		}
		if err != nil {
			return nil, describeDamage(fmt.Sprintf("the catalog's key %q", item.Key), "cannot be decoded: %v", err)
		}
	}
	return catalog, nil
}
