package archive

// A day's generation of a large cluster lists gigabytes of sections. A list that exceeds its memory therefore keeps none of them,
// and reads the manifests again for each visit.

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/driftproof/driftproof/internal/wire"
)

var errListTooLarge = errors.New("the sections exceed their memory")

// SectionVisitor may keep section.
type SectionVisitor func(section *wire.Section, isFull bool) error

// SectionList has the sections of a full backup, and of the changes that follow it.
type SectionList struct {
	// Full has no tombstone. Its sections are in key order, and do not overlap.
	Full []*wire.Section
	// Changes are in the order of their manifests. Their key ranges overlap, and they can repeat a version of Full.
	Changes []*wire.Section

	// If read is not nil, it replaces both, because they would exceed maxBytes.
	read                func(context.Context, SectionVisitor) error
	byteCount, maxBytes int
}

// MeasureSection returns the memory of section and of one encoded copy.
func MeasureSection(section *wire.Section) int {
	const overheadBytes = 320
	return overheadBytes + 2*(len(section.ObjectName)+len(section.FirstKey)+len(section.LastKey))
}

// add is a SectionVisitor that empties the list at maxBytes, unless that is 0.
func (l *SectionList) add(section *wire.Section, isFull bool) error {
	switch l.byteCount += MeasureSection(section); {
	case l.maxBytes > 0 && l.byteCount > l.maxBytes:
		l.Full, l.Changes = nil, nil
		return errListTooLarge
	case isFull:
		l.Full = append(l.Full, section)
	default:
		l.Changes = append(l.Changes, section)
	}
	return nil
}

// SortByFirstKey puts the sections of a full backup in key order.
func SortByFirstKey(sections []*wire.Section) {
	slices.SortFunc(sections, func(a, b *wire.Section) int { return bytes.Compare(a.FirstKey, b.FirstKey) })
}

// Visit passes each section to visit, until that fails. Only the changes keep their order.
func (l *SectionList) Visit(ctx context.Context, visit SectionVisitor) error {
	if l.read != nil {
		return l.read(ctx, visit)
	}
	for index, section := range slices.Concat(l.Full, l.Changes) {
		if err := visit(section, index < len(l.Full)); err != nil {
			return err
		}
	}
	return nil
}

// GetBatchBytes returns how much of the list, by MeasureSection, a visitor may keep.
func (l *SectionList) GetBatchBytes() int {
	if l.read == nil {
		return math.MaxInt
	}
	return l.maxBytes
}

// VisitBatches passes the sections for which isSelected is true to visit, in batches of about GetBatchBytes. The last may be empty.
func (l *SectionList) VisitBatches(ctx context.Context, isSelected func(*wire.Section) bool, visit func([]*wire.Section) error) error {
	var batch []*wire.Section
	var byteCount int
	err := l.Visit(ctx, func(section *wire.Section, _ bool) (err error) {
		if !isSelected(section) {
			return nil
		}
		if byteCount >= l.GetBatchBytes() {
			err = visit(batch)
			batch, byteCount = nil, 0
		}
		batch, byteCount = append(batch, section), byteCount+MeasureSection(section)
		return err
	})
	if err != nil {
		return err
	}
	return visit(batch)
}

// Select returns the sections for which isSelected is true. The result is in memory if it fits.
func (l *SectionList) Select(ctx context.Context, isSelected func(*wire.Section) bool) (*SectionList, error) {
	read := func(ctx context.Context, visit SectionVisitor) error {
		return l.Visit(ctx, func(section *wire.Section, isFull bool) error {
			if !isSelected(section) {
				return nil
			}
			return visit(section, isFull)
		})
	}
	selected := &SectionList{maxBytes: l.maxBytes}
	err := read(ctx, selected.add)
	if errors.Is(err, errListTooLarge) {
		selected.read, err = read, nil
	}
	SortByFirstKey(selected.Full)
	return selected, err
}
