package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/driftproof/driftproof/internal/base/hlc"
)

// CheckReach takes the newest manifest of a store, and returns an error if the store lacks those that were written up to until.
func (m *Manifest) CheckReach(until uint64) error {
	if m.GetRoundTimestamp() >= until {
		return nil
	}
	return fmt.Errorf("the store lacks the manifests that were written up to timestamp %s; check the mount or the endpoint, "+
		"or repeat 'driftproof backup start' to continue without them", FormatTimestamp(hlc.Timestamp(until)))
}

// CheckAccess returns an error unless a successor can be written for the backup at url, which has reached until.
func (open Opener) CheckAccess(ctx context.Context, url string, random, until uint64) error {
	a, err := open(url)
	if err != nil {
		return err
	}
	latest, err := a.ReadLatest(ctx)
	if errors.Is(err, ErrNoBackup) {
		latest, err = &Manifest{}, nil
	}
	if err == nil {
		err = latest.CheckReach(until)
	}
	if err != nil {
		return err
	}
	return a.Probe(ctx, random, func(string) error { return nil })
}

// CheckListing makes one attempt to list the manifests, which shows a wrong endpoint, bucket or credential.
func (a *Archive) CheckListing(ctx context.Context) error {
	_, err := a.Store.List(ctx, manifestDirectory, "", 1)
	return err
}

// Probe creates an object, and verifies that the store refuses to replace it. It passes the name to inspect, and then deletes the object.
func (a *Archive) Probe(ctx context.Context, random uint64, inspect func(name string) error) error {
	name := fmt.Sprintf("probe-%016x", random)
	if err := a.Store.Create(ctx, name, []byte("first")); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	err := a.Store.Create(ctx, name, []byte("second"))
	switch {
	case err == nil:
		err = errors.New("the store replaced an object despite If-None-Match, so two controllers could overwrite each other's manifests")
	case errors.Is(err, fs.ErrExist):
		err = inspect(name)
	}
	return cmp.Or(err, a.Store.Delete(ctx, name))
}
