package mvcc

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/driftproof/driftproof/internal/storage/valuefile"
)

// An export lasts as long as its transfer. Like any view it starts with a pin on all value files. Once retired files wait,
// the cleaner scans the shard's versions in a clone of that view, and narrows the pin to the files of their pointers (G7).
// An export that delays no cleanup therefore costs no scan.

// exportView is an export whose pin is not narrowed yet. The task that takes it from exportRegistry closes iterator.
type exportView struct {
	pin *valuefile.Pin
	// iterator shows exactly the versions that the export reads.
	iterator *pebble.Iterator
}

type exportRegistry struct {
	mutex sync.Mutex
	views []*exportView
}

func (r *exportRegistry) addView(view *exportView) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.views = append(r.views, view)
}

func (r *exportRegistry) listViews() []*exportView {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.views)
}

// takeView reports false if another task has taken view.
func (r *exportRegistry) takeView(view *exportView) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	index := slices.Index(r.views, view)
	if index >= 0 {
		r.views = slices.Delete(r.views, index, index+1)
	}
	return index >= 0
}

func (c *cleaning) narrowExportPins() error {
	exports := &c.engine.exports
	for _, view := range exports.listViews() {
		if exports.takeView(view) {
			if err := errors.Join(c.narrowPin(view), view.iterator.Close()); err != nil {
				return err
			}
		}
	}
	return nil
}

// narrowPin leaves the pin unchanged unless it has seen every pointer.
func (c *cleaning) narrowPin(view *exportView) error {
	iterator, referenced, urgency := view.iterator, map[valuefile.ID]bool{}, c.computeDiskUrgency()
	for isValid := iterator.First(); isValid && c.ctx.Err() == nil; isValid = iterator.Next() {
		c.engine.options.Pace(urgency)
		if getSeparatedBytes(iterator.Key()) > 0 {
			pointer, err := readPointer(iterator)
			if err != nil {
				return err
			}
			referenced[pointer.File] = true
		}
	}
	if cmp.Or(iterator.Error(), c.ctx.Err()) == nil {
		c.engine.valueFiles.NarrowPin(view.pin, referenced)
	}
	return iterator.Error()
}
