package bulk

// A run marks the state as pending, publishes its file, records its timestamp, and releases the previous snapshot last.
// After a failure at any step, the next run therefore either replaces that file or continues after it.

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/driftproof/driftproof/client"
)

// changesStateName is the name that the earlier shell script gave the same record, so that a directory of that script continues.
const changesStateName = "yesterday.json"

// changesState describes the last successful run.
type changesState struct {
	SnapshotID uint64           `json:"id,string"`
	TenantID   client.TenantID  `json:"tenant_id,string"`
	Timestamp  client.Timestamp `json:"timestamp"`
	Checksum   *Checksum        `json:"checksum"`
	// IsPending is set while no run that wrote the next file has succeeded. The other fields are zero before the first.
	IsPending bool `json:"is_pending,omitempty"`
}

// Changes describes the file of one run of ExportChanges.
type Changes struct {
	Path string `json:"path"`
	// Since is 0 for a full export.
	Since     client.Timestamp `json:"since"`
	Timestamp client.Timestamp `json:"timestamp"`
	Totals
}

// readChangesState returns the zero value before the first run.
func readChangesState(path string) (state changesState, err error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return state, nil
	} else if err != nil {
		return state, err
	}
	if err := json.Unmarshal(data, &state); err != nil {
		return state, fmt.Errorf("%s is damaged: %w", path, err)
	}
	if state != (changesState{IsPending: true}) && (state.Timestamp == 0 || state.TenantID == 0 || state.Checksum == nil) {
		return state, fmt.Errorf("%s lacks timestamp, tenant_id or checksum; %s", path, restartHint)
	}
	return state, nil
}

func writeChangesState(path string, state changesState) error {
	return replaceFile(path, func(output io.Writer) error { return json.NewEncoder(output).Encode(state) })
}

const restartHint = "use a new directory to start again with a full export"

const changesNameFormat = "changes-since-%d.jsonl"

// checkNoLaterFile refuses a state that is missing or outdated. The next file would overlap the later ones, whose older values would then win,
// or replace one that a consumer has read, and omit the deletes of its keys.
func checkNoLaterFile(directory string, state changesState) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range slices.Backward(entries) {
		var since client.Timestamp
		if _, err := fmt.Sscanf(entry.Name(), changesNameFormat, &since); err == nil && (since > state.Timestamp || (since == state.Timestamp && !state.IsPending)) {
			return fmt.Errorf("%s is missing, or older than %s; %s", changesStateName, filepath.Join(directory, entry.Name()), restartHint)
		}
	}
	return err
}

// explainBelowWatermark advises a new directory only if base is lost. After a long pause, only this run's own snapshot may have expired.
func (j Job) explainBelowWatermark(ctx context.Context, scope SnapshotScope, base client.Timestamp, cause error) error {
	snapshot, err := j.CreateSnapshot(ctx, scope, base, HoldTTL)
	if errors.Is(err, client.ErrBelowWatermark) {
		return fmt.Errorf("%w\nThe last run's timestamp is no longer readable; %s", cause, restartHint)
	} else if err == nil {
		j.ReleaseSnapshot(ctx, scope, snapshot.ID)
	}
	return fmt.Errorf("%w\nRepeat the command", cause)
}

// ExportChanges adds a file to directory with the changes of tenant since the last run there, or with all its keys.
// A snapshot keeps the run's timestamp readable for keepBase.
func (j Job) ExportChanges(ctx context.Context, tenant *client.Tenant, directory string, keepBase time.Duration) (Changes, error) {
	lock, err := LockDirectory(directory)
	if err != nil {
		return Changes{}, err
	}
	defer lock.Close()
	statePath := filepath.Join(directory, changesStateName)
	previous, err := readChangesState(statePath)
	if err == nil {
		err = checkNoLaterFile(directory, previous)
	}
	if err != nil {
		return Changes{}, err
	}
	state := changesState{TenantID: tenant.Info().ID}
	if previous.TenantID != 0 && previous.TenantID != state.TenantID {
		return Changes{}, fmt.Errorf("%s has the changes of tenant ID %d, but tenant %s has ID %d; %s", directory, previous.TenantID, tenant.Info().Name, state.TenantID, restartHint)
	}
	hold, err := j.StartHold(ctx, tenant, 0, HoldTTL)
	if err != nil {
		return Changes{}, err
	}
	defer hold.Release()
	previous.IsPending = true
	if err := writeChangesState(statePath, previous); err != nil {
		return Changes{}, err
	}
	changes := Changes{Path: filepath.Join(directory, fmt.Sprintf(changesNameFormat, previous.Timestamp)), Since: previous.Timestamp, Timestamp: hold.Timestamp}
	err = replaceFile(changes.Path, func(output io.Writer) error {
		scanned, err := j.Export(ctx, tenant, Interval{At: hold.Timestamp, Since: previous.Timestamp, SinceChecksum: previous.Checksum}, output)
		state.Timestamp, state.Checksum = hold.Timestamp, new(Checksum(scanned.Checksum))
		return err
	})
	if errors.Is(err, client.ErrBelowWatermark) {
		return Changes{}, j.explainBelowWatermark(ctx, tenant, previous.Timestamp, err)
	} else if err != nil {
		return Changes{}, err
	}
	if err := j.commitChanges(ctx, tenant, statePath, state, keepBase); err != nil {
		return Changes{}, err
	}
	j.ReleaseRecordedSnapshot(ctx, tenant, previous.SnapshotID, previous.Timestamp)
	changes.Totals = j.Progress.GetTotals()
	return changes, nil
}

// commitChanges stores state with a new snapshot, which it releases if the file does not record it.
func (j Job) commitChanges(ctx context.Context, tenant *client.Tenant, path string, state changesState, keepBase time.Duration) error {
	snapshot, err := j.CreateSnapshot(ctx, tenant, state.Timestamp, keepBase)
	if err != nil {
		return err
	}
	state.SnapshotID = snapshot.ID
	if err = writeChangesState(path, state); err != nil {
		if stored, readErr := readChangesState(path); readErr == nil && stored.Timestamp != state.Timestamp {
			j.ReleaseSnapshot(ctx, tenant, snapshot.ID)
		}
	}
	return err
}

// replaceFile gives path the output of write, atomically and durably. The temporary name is hidden, so that no pattern for path matches it.
func replaceFile(path string, write func(io.Writer) error) error {
	file, err := os.OpenFile(filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+".partial"), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, FileMode)
	if err != nil {
		return err
	}
	defer os.Remove(file.Name()) // After the rename it has no effect.
	if err := cmp.Or(write(file), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return SyncPath(filepath.Dir(path))
}
