// Package archive is the format of a continuous backup in an objectstore.Store:
//
//	manifests/<999999999999 - number>   one wire.Manifest or several for each round of uploads, so the newest is listed first
//	data/<number>-<random>              sections, which a manifest with this or a higher number may list
//
// Objects never change. A manifest is created on condition that its name is free, after the sections that it lists, and
// has the checksum of its predecessor. An object that no manifest lists has no meaning.
//
// A generation is one full backup and the changes since its start. The parts of a full backup are read at different timestamps,
// each between the generation's started_at and its restorable_from. So in the restorable interval, a key's newest version at or below
// a timestamp is among those parts and changes, and the full backup needs no snapshot of its own.
//
// The package obeys the determinism rules of package task.
package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/driftproof/driftproof/internal/backup/objectstore"
	"github.com/driftproof/driftproof/internal/base/keyspace"
)

var (
	// ErrDamaged means that an object is missing, or is not the one that was written. A retry does not help.
	ErrDamaged = errors.New("the backup is damaged")
	// ErrNoBackup means that the store has no manifest.
	ErrNoBackup = errors.New("the location holds no continuous backup")
	// ErrWrongKey means that a manifest was written with another key, or without the given one.
	ErrWrongKey = errors.New("key_file does not match the backup")
	// ErrTooLarge means that a manifest cannot be written.
	ErrTooLarge = errors.New("the round has too many sections")
	// ErrNotRestorable means that a timestamp is in no window.
	ErrNotRestorable = errors.New("the timestamp is not restorable")
)

// Archive is one continuous backup. It is safe for concurrent use.
type Archive struct {
	Store objectstore.Store
	// Key is nil if the objects are not encrypted.
	Key *Key
	// PlanBytes, unless it is 0, bounds the sections that a plan keeps in memory, by MeasureSection.
	PlanBytes int
	// Retry, unless it is nil, runs each read and listing of the store, and may repeat one that fails.
	Retry func(ctx context.Context, read func(context.Context) error) error
}

// runRead passes an object that is absent or too short through Retry as a success, because that is the store's answer.
func (a *Archive) runRead(ctx context.Context, read func(context.Context) error) error {
	if a.Retry == nil {
		return read(ctx)
	}
	var answer error
	err := a.Retry(ctx, func(ctx context.Context) error {
		if answer = read(ctx); errors.Is(answer, fs.ErrNotExist) || errors.Is(answer, objectstore.ErrTruncated) {
			return nil
		}
		return answer
	})
	return cmp.Or(err, answer)
}

// runDownload passes an attempt that has received GetMinProgressBytes through Retry as a success, and then reads the remainder.
// The timeouts and the backoff of Retry therefore apply to the attempts without progress, whatever the download's size.
func (a *Archive) runDownload(ctx context.Context, download *objectstore.Download) ([]byte, error) {
	for isPartial := true; isPartial; {
		err := a.runRead(ctx, func(ctx context.Context) error {
			previousBytes := len(download.GetBytes())
			err := download.Resume(ctx)
			if isPartial = err != nil && a.Retry != nil && len(download.GetBytes())-previousBytes >= download.GetMinProgressBytes(); isPartial {
				return nil
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return download.GetBytes(), nil
}

// Opener returns the archive at a URL.
type Opener func(url string) (*Archive, error)

// NewOpener returns an Opener that reads the object store file at configPath in each call, so that credentials can change without a restart.
func NewOpener(configPath string) Opener {
	return func(url string) (*Archive, error) {
		if configPath == "" {
			return nil, errors.New("--object-store-file is not set")
		}
		config, key, err := ReadConfig(configPath)
		if err != nil {
			return nil, err
		}
		store, err := config.Open(url)
		if err != nil {
			return nil, err
		}
		return &Archive{Store: store, Key: key}, nil
	}
}

// ReadConfig reads an object store file, and its key if it names one.
func ReadConfig(path string) (config *objectstore.Config, key *Key, err error) {
	if config, err = objectstore.ReadConfig(path); err == nil && config.KeyFile != "" {
		key, err = ReadKey(config.KeyFile)
	}
	return config, key, err
}

// ListSpans returns the keys that a backup holds: the catalog's names and settings, and those of all tenants.
func ListSpans() keyspace.SpanSet {
	namesEnd := []byte(keyspace.TenantNamePrefix)
	namesEnd[len(namesEnd)-1]++
	return keyspace.SpanSet{
		keyspace.UserSpan(keyspace.CatalogTenant, []byte(keyspace.TenantNamePrefix), namesEnd),
		keyspace.UserSpan(keyspace.CatalogTenant, []byte(keyspace.SettingsKey), []byte(keyspace.SettingsKey+"\x00")),
		{Start: keyspace.TenantSpan(keyspace.CatalogTenant).End},
	}
}

func describeDamage(name, format string, arguments ...any) error {
	return fmt.Errorf("%w: %s %s", ErrDamaged, name, fmt.Sprintf(format, arguments...))
}
