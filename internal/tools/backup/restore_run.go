package backup

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"github.com/driftproof/driftproof/internal/tools/bulk"
	"github.com/driftproof/driftproof/internal/wire"
)

const newClusterHint = "Restore into a new cluster: stop the nodes, empty their data directories, start them and run 'driftproof init'"

// restoreRun numbers the catalog steps of one restore. Every command that continues it sends the same steps.
type restoreRun struct {
	job      bulk.Job
	id       []byte
	nextStep uint64
	// state is the catalog's, from before this command's first write. It is nil if the controller's build does not report it.
	state *wire.RestoreState
}

func (r *restoreRun) isRepeatable() bool { return r.state.GetStartedAt() != 0 }

// adoptState selects the cluster's incomplete run, if that is of the backup with backupID.
func (r *restoreRun) adoptState(ctx context.Context, backupID []byte) (err error) {
	switch r.state, err = bulk.Fetch(ctx, r.job, r.job.Cluster.GetRestoreState); {
	case err != nil:
		return err
	case !r.isRepeatable():
		return errors.New("another restore into this cluster is running or was interrupted, and an earlier build began it. " + newClusterHint)
	case !bytes.Equal(r.state.BackupId, backupID):
		return errors.New("the restore of another backup into this cluster is running or was interrupted. " +
			"To complete it, select that backup's directory and --number. Otherwise: " + newClusterHint)
	}
	r.id = r.state.RunId
	r.job.Progress.Printf("Continuing the incomplete restore of this backup")
	return nil
}

// reserveCluster commits the first step, which begins a new run unless one was adopted.
func (r *restoreRun) reserveCluster(ctx context.Context, source *Source) error {
	if r.id == nil {
		r.id = []byte(rand.Text())
	}
	err := r.commitStep(ctx, &wire.RestoreRequest{
		BackupTimestamp: uint64(source.Timestamp), LastTenantId: uint64(source.getEntry().LastTenantID), BackupId: source.computeID(),
	})
	if err == nil {
		r.state, err = bulk.Fetch(ctx, r.job, r.job.Cluster.GetRestoreState)
	}
	return err
}

func (r *restoreRun) commitStep(ctx context.Context, step *wire.RestoreRequest) error {
	step.RunId, step.Step = r.id, r.nextStep
	r.nextStep++
	return r.job.Call(ctx, func(ctx context.Context) error { return r.job.Cluster.CommitRestoreStep(ctx, step) })
}

func (r *restoreRun) publishNames(ctx context.Context, names []*wire.RestoreRequest_Name) error {
	for chunk := range slices.Chunk(names, wire.MaxRestoreNames) {
		if err := r.commitStep(ctx, &wire.RestoreRequest{Names: chunk}); err != nil {
			return err
		}
	}
	return nil
}

// describeInterruption returns cause with the next step.
func (r *restoreRun) describeInterruption(cause error) error {
	if r.isRepeatable() {
		return fmt.Errorf("%w\nThis command did not complete the restore. Repeat it, unless another one has", cause)
	}
	return fmt.Errorf("%w\nThe restore did not complete. %s", cause, newClusterHint)
}
