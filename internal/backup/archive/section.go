package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/bits"
	"slices"

	"github.com/driftproof/driftproof/internal/backup/objectstore"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	dataDirectory = "data"
	// sectionBytes is the sum of Item.MeasureMemory at which a section ends.
	sectionBytes = 1 << 20
	// maxSectionBytes is far above a full section with one more item of the largest size.
	maxSectionBytes = 16 << 20
)

// CompareItems orders versions by their keyspace.Key, and then by ascending timestamp.
func CompareItems(a, b *wire.Item) int {
	if a.TenantId != b.TenantId {
		return cmp.Compare(bits.Reverse64(a.TenantId), bits.Reverse64(b.TenantId))
	}
	return cmp.Or(bytes.Compare(a.Key, b.Key), cmp.Compare(a.Timestamp, b.Timestamp))
}

func makeKey(item *wire.Item) keyspace.Key {
	return keyspace.MakeKey(keyspace.TenantID(item.TenantId), item.Key)
}

// ObjectWriter builds one object in memory.
type ObjectWriter struct {
	archive  *Archive
	name     string
	data     []byte
	sections []*wire.Section
	// items are those of the open section, and measure itemBytes.
	items     []*wire.Item
	itemBytes int
}

// NewObjectWriter takes the number of a manifest that is not above the one that will list the object, and 128 random bits.
func (a *Archive) NewObjectWriter(number, randomHigh, randomLow uint64) *ObjectWriter {
	return &ObjectWriter{archive: a, name: fmt.Sprintf("%s-%016x%016x", makeDataPrefix(number), randomHigh, randomLow)}
}

func makeDataPrefix(number uint64) string { return fmt.Sprintf("%s/%012d", dataDirectory, number) }

// Add takes a version with its TenantId, in any order. It keeps item until the section ends.
func (w *ObjectWriter) Add(item *wire.Item) {
	w.items = append(w.items, item)
	if w.itemBytes += item.MeasureMemory(); w.itemBytes >= sectionBytes {
		w.EndSection()
	}
}

// EndSection keeps the next items apart from the previous ones, so that a reader of one key range skips the others.
func (w *ObjectWriter) EndSection() {
	if len(w.items) == 0 {
		return
	}
	slices.SortFunc(w.items, CompareItems)
	offset, rawBytes := len(w.data), 0
	if cap(w.data)-offset < w.itemBytes { // Growing by a quarter, as append does, would copy each section several times.
		w.data = slices.Grow(w.data, max(2*offset, w.itemBytes))
	}
	w.data, rawBytes = w.archive.appendBlock(w.data, &wire.BackupPage{Items: w.items}, w.name)
	checksum := sha256.Sum256(w.data[offset:])
	w.sections = append(w.sections, &wire.Section{
		ObjectName: w.name, Offset: uint64(offset), StoredBytes: uint32(len(w.data) - offset), RawBytes: uint32(rawBytes), ItemCount: uint32(len(w.items)),
		Sha256: checksum[:], FirstKey: makeKey(w.items[0]), LastKey: makeKey(w.items[len(w.items)-1]),
	})
	clear(w.items)
	w.items, w.itemBytes = w.items[:0], 0
}

// Upload creates the object, unless it has no item, and returns its sections.
func (w *ObjectWriter) Upload(ctx context.Context) ([]*wire.Section, error) {
	if w.EndSection(); len(w.sections) == 0 {
		return nil, nil
	}
	// The name is random, so only an attempt whose response was lost can have taken it.
	if err := w.archive.Store.Create(ctx, w.name, w.data); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	return w.sections, nil
}

// classifyReadError marks the errors that a retry does not change.
func classifyReadError(name string, err error) error {
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return describeDamage(name, "is missing")
	case errors.Is(err, objectstore.ErrTruncated):
		return describeDamage(name, "is truncated")
	}
	return err
}

// CheckPresence reports whether the store has the last byte of section.
func (a *Archive) CheckPresence(ctx context.Context, section *wire.Section) error {
	_, err := objectstore.ReadRange(ctx, a.Store, section.ObjectName, int64(section.Offset)+int64(section.StoredBytes)-1, 1)
	return classifyReadError(section.ObjectName, err)
}

// ReadSection returns at least one version, in the order of CompareItems. They share one buffer.
func (a *Archive) ReadSection(ctx context.Context, section *wire.Section) ([]*wire.Item, error) {
	name := section.ObjectName
	if section.StoredBytes == 0 || max(section.StoredBytes, section.RawBytes) > maxSectionBytes || section.Offset > math.MaxInt64-maxSectionBytes {
		return nil, describeDamage(name, "is listed with a section of %d stored and %d raw bytes at offset %d", section.StoredBytes, section.RawBytes, section.Offset)
	}
	block, isResumed, err := a.downloadSection(ctx, section)
	if errors.Is(err, ErrDamaged) && isResumed { // See ReadManifest.
		block, _, err = a.downloadSection(ctx, section)
	}
	if err != nil {
		return nil, err
	}
	var page wire.BackupPage
	if err := a.decodeBlock(block, int(section.RawBytes), name, page.UnmarshalVTUnsafe); err != nil {
		return nil, err
	}
	items := page.Items
	if len(items) == 0 || len(items) != int(section.ItemCount) || !slices.IsSortedFunc(items, CompareItems) ||
		!bytes.Equal(makeKey(items[0]), section.FirstKey) || !bytes.Equal(makeKey(items[len(items)-1]), section.LastKey) {
		return nil, describeDamage(name, "has other keys at offset %d than its manifest lists", section.Offset)
	}
	return items, nil
}

func (a *Archive) downloadSection(ctx context.Context, section *wire.Section) (block []byte, isResumed bool, err error) {
	download := objectstore.NewRangeDownload(a.Store, section.ObjectName, int64(section.Offset), int64(section.StoredBytes))
	if block, err = a.runDownload(ctx, download); err != nil {
		err = classifyReadError(section.ObjectName, err)
	} else if checksum := sha256.Sum256(block); !bytes.Equal(checksum[:], section.Sha256) {
		err = describeDamage(section.ObjectName, "does not match its SHA-256 at offset %d", section.Offset)
	}
	return block, download.IsResumed(), err
}

// ReadConfirmedSection is ReadSection for a process that has not read the manifests. It reports damage only if its store and key
// give it the backup, because an empty mount point, an outdated copy or another key would look the same.
func (a *Archive) ReadConfirmedSection(ctx context.Context, section *wire.Section) ([]*wire.Item, error) {
	items, err := a.ReadSection(ctx, section)
	if !errors.Is(err, ErrDamaged) {
		return items, err
	}
	latest, _, err := a.readLatestIntact(ctx)
	if err == nil && section.ObjectName >= makeDataPrefix(latest.Number+1) {
		err = fmt.Errorf("the store ends with manifest %d", latest.Number)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot read %s, nor the manifests: %s", section.ObjectName, err.Error()) // The cause is not final for another process.
	}
	return a.ReadSection(ctx, section)
}

// Overlaps reports whether section may have a key of span.
func Overlaps(section *wire.Section, span keyspace.Span) bool {
	return bytes.Compare(section.LastKey, span.Start) >= 0 && (len(span.End) == 0 || bytes.Compare(section.FirstKey, span.End) < 0)
}
