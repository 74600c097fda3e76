package catalog

import (
	"cmp"
	"context"

	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/wire"
)

// UpdateCheckpoint returns the node's checkpoint after request, which is empty if it has never stored one (R4).
// A delayed request changes nothing, nor does one from a disk that lacks the stored checkpoint's sync.
func (c *Catalog) UpdateCheckpoint(ctx context.Context, request *wire.CheckpointRequest) (*wire.Checkpoint, error) {
	key := makeIDKey(checkpointPrefix, request.NodeId)
	var stored *wire.Checkpoint
	_, err := c.submit(ctx, 0, func(t *transaction) error {
		stored, _ = getRecord[wire.Checkpoint](t, key)
		// safeguard: R4-delayed-update, R4-rolled-back-update
		if observed := stored.GetObservedSync(); observed.GetSequence() == request.ExpectedSequence &&
			request.Checkpoint.GetObservedSync().GetSequence() > request.ExpectedSequence && lease.RunHistory(request.Runs).Includes(observed) {
			stored = request.Checkpoint
			t.put(key, stored)
		}
		return nil
	}, key)
	if err != nil {
		return nil, err
	}
	return cmp.Or(stored, &wire.Checkpoint{}), nil
}
