package backup

// A restore reads each page of a directory as a section. The verification finds them.

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/backup/archive"
	"github.com/driftproof/driftproof/internal/backup/restore"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// fileIndex describes a verified file.
type fileIndex struct {
	// number is that of the file's backup.
	number int
	// sections have the CRC of their frame in place of a SHA-256.
	sections        []*wire.Section
	expiringTenants []uint64
}

func (s *Source) indexFile(ctx context.Context, file fileEntry, index *fileIndex) error {
	return readFrames(ctx, s.directory, file, func(page *wire.BackupPage, frame frameExtent) error {
		if len(page.Items) == 0 {
			return nil
		}
		for _, item := range page.Items {
			item.TenantId = page.TenantId
			if err := restore.ValidateItem(item); err != nil {
				return err
			}
		}
		if slices.ContainsFunc(page.Items, func(item *wire.Item) bool { return item.ExpiresAt != 0 && !item.Deleted }) {
			index.expiringTenants = append(index.expiringTenants, page.TenantId)
		}
		tenant := keyspace.TenantID(page.TenantId)
		index.sections = append(index.sections, &wire.Section{
			ObjectName: file.Path, Offset: uint64(frame.offset), StoredBytes: uint32(frame.length), RawBytes: uint32(frame.length), ItemCount: uint32(len(page.Items)),
			Sha256: binary.BigEndian.AppendUint32(nil, frame.checksum), FirstKey: keyspace.MakeKey(tenant, page.Items[0].Key),
			LastKey: keyspace.MakeKey(tenant, page.Items[len(page.Items)-1].Key),
		})
		return nil
	})
}

// Verify reads every file that a restore needs, and checks it against the manifest. It also finds the sections of the data.
func (s *Source) Verify(ctx context.Context) error { return s.verifyEntries(ctx, s.chain) }

// VerifyAll is Verify for every backup of the directory.
func (s *Source) VerifyAll(ctx context.Context) error { return s.verifyEntries(ctx, s.entries) }

func (s *Source) verifyEntries(ctx context.Context, entries []entry) error {
	s.indexes = map[string]*fileIndex{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(fileConcurrency)
	for _, backup := range entries {
		for _, file := range listFiles([]entry{backup}) {
			index := &fileIndex{number: backup.Number}
			s.indexes[file.Path] = index
			group.Go(func() error { return s.indexFile(ctx, file, index) })
		}
	}
	return group.Wait()
}

// fillPlan follows Verify. It omits the sections of a tenant ID up to the backup in lastSkipped.
func (s *Source) fillPlan(source *restore.Source, lastSkipped map[client.TenantID]int) {
	for _, backup := range s.chain {
		for _, file := range backup.DataFiles {
			index := s.indexes[file.Path]
			for _, tenant := range index.expiringTenants {
				source.ExpiringTenants[tenant] = true
			}
			for _, section := range index.sections {
				switch {
				case backup.Number <= lastSkipped[keyspace.Key(section.FirstKey).Tenant()]:
				case backup.Since == 0:
					source.Full = append(source.Full, section)
				default:
					source.Changes = append(source.Changes, section)
				}
			}
		}
	}
	archive.SortByFirstKey(source.Full)
}

// readSection gives each item its backup's number as the timestamp, because a later backup wins even after a rollback.
func (s *Source) readSection(_ context.Context, section *wire.Section) ([]*wire.Item, error) {
	path := filepath.Join(s.directory, section.ObjectName)
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	page, frame, err := readPage(io.NewSectionReader(file, int64(section.Offset), int64(section.StoredBytes)))
	if err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", path, err)
	}
	if frame.checksum != binary.BigEndian.Uint32(section.Sha256) {
		return nil, fmt.Errorf("%s has changed since its verification", path)
	}
	for _, item := range page.Items {
		item.TenantId, item.Timestamp = page.TenantId, uint64(s.indexes[section.ObjectName].number)
	}
	return page.Items, nil
}
