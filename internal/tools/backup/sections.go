package backup

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/tools/bulk"
	"github.com/driftproof/driftproof/internal/wire"
)

// fileSection is consecutive pages of one tenant in a verified file.
type fileSection struct {
	path     string
	tenant   client.TenantID
	startKey []byte
	cost     int64
	// frames covers the pages. Its checksum is the sum of theirs, which shows whether they have changed since the verification.
	frames frameExtent
}

// verifyFile reads file, and returns its sections.
func (s *Source) verifyFile(ctx context.Context, file fileEntry, sectionBytes int64) (sections []fileSection, err error) {
	err = readFrames(ctx, s.directory, file, func(page *wire.BackupPage, frame frameExtent) error {
		byteCount, tenant := 0, client.TenantID(page.TenantId)
		for _, item := range page.Items {
			if err := wire.ValidateKeyValue(item.Key, item.Value); err != nil {
				return fmt.Errorf("tenant ID %d: %w", tenant, err)
			}
			byteCount += len(item.Key) + len(item.Value)
		}
		if count := len(sections); count == 0 || sections[count-1].tenant != tenant || sections[count-1].frames.length >= sectionBytes {
			sections = append(sections, fileSection{path: filepath.Join(s.directory, file.Path), tenant: tenant, frames: frameExtent{offset: frame.offset}})
		}
		section := &sections[len(sections)-1]
		if section.startKey == nil && len(page.Items) > 0 {
			section.startKey = append(section.startKey, page.Items[0].Key...)
		}
		section.cost += bulk.ComputeCost(len(page.Items), byteCount)
		section.frames.length, section.frames.checksum = section.frames.length+frame.length, section.frames.checksum+frame.checksum
		return nil
	})
	return sections, err
}

// Verify reads every file that a restore needs, and checks it against the manifest. It also finds the sections of the data.
func (s *Source) Verify(ctx context.Context) error {
	files := listFiles(s.chain)
	var totalBytes int64
	for _, file := range files {
		totalBytes += file.ByteCount
	}
	sections := make([][]fileSection, len(files))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(fileConcurrency)
	for index, file := range files {
		group.Go(func() (err error) {
			sections[index], err = s.verifyFile(ctx, file, bulk.ChooseSectionBytes(totalBytes))
			return err
		})
	}
	err := group.Wait()
	s.sections = map[string][]fileSection{}
	for index, file := range files {
		s.sections[file.Path] = sections[index]
	}
	return err
}

// listSections follows Verify. It returns the data of backup for which findTarget has a tenant.
func (s *Source) listSections(backup entry, findTarget func(client.TenantID) *client.Tenant) (sections []bulk.Section) {
	for _, file := range backup.DataFiles {
		for _, section := range s.sections[file.Path] {
			if target := findTarget(section.tenant); target != nil {
				sections = append(sections, bulk.Section{Tenant: target, StartKey: section.startKey, Cost: section.cost, Read: section.readWrites})
			}
		}
	}
	return sections
}

func (s fileSection) readWrites(visit func([]bulk.Write) error) error {
	file, err := os.Open(s.path)
	if err != nil {
		return err
	}
	defer file.Close()
	input := bufio.NewReader(io.NewSectionReader(file, s.frames.offset, s.frames.length))
	for remaining := s.frames; remaining.length > 0; {
		page, frame, err := readPage(input)
		if err != nil {
			return fmt.Errorf("%s is damaged: %w", s.path, err)
		}
		remaining.length, remaining.checksum = remaining.length-frame.length, remaining.checksum-frame.checksum
		if remaining.length == 0 && remaining.checksum != 0 {
			return fmt.Errorf("%s has changed since its verification", s.path)
		}
		writes := make([]bulk.Write, len(page.Items))
		for index, item := range page.Items {
			writes[index] = bulk.Write{Key: item.Key, Value: item.Value, IsDelete: item.Deleted, ExpiresAt: client.Timestamp(item.ExpiresAt)}
		}
		if err := visit(writes); err != nil {
			return err
		}
	}
	return nil
}
