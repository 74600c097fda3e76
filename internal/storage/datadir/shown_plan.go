package datadir

import (
	"fmt"

	"github.com/driftproof/driftproof/internal/wire"
)

const shownPlanName = "shown-plan"

// GetShownPlan returns the durable record, or nil if there is none. It takes no lock. The caller must not modify the record.
func (d *Directory) GetShownPlan() *wire.ShownPlan { return d.shownPlan.Load() }

// SaveShownPlan durably replaces the record, and keeps plan. One task at a time may call it.
func (d *Directory) SaveShownPlan(plan *wire.ShownPlan) error {
	if err := writeRecord(d.fileSystem, d.getPath(shownPlanName), wire.Marshal(plan)); err != nil {
		return fmt.Errorf("save the plan of a rebuild: %w", err)
	}
	d.shownPlan.Store(plan)
	return nil
}

func (d *Directory) loadShownPlan() error {
	plan := &wire.ShownPlan{}
	isFound, err := d.readMessage(shownPlanName, plan)
	if isFound {
		d.shownPlan.Store(plan)
	}
	return err
}
