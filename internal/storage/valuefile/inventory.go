package valuefile

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/driftproof/driftproof/internal/base/durable"
)

// The inventory lists the files that are not retired, so that a start need not scan all pointers to find a lost file.
// It proves no loss: a crash or an earlier build may leave files in it that nothing needs.
// Each entry is two varints: the differences from the previous entry's ID and size.
const inventoryName = "VALUE_FILES"

type inventory struct {
	mutex sync.Mutex // held during I/O
	// saved is nil until the first save.
	saved []byte
}

func (s *Store) getInventoryPath() string {
	return s.config.FS.PathJoin(s.config.Directory, inventoryName)
}

func (s *Store) encodeInventory() []byte {
	var listed []*file
	s.mutex.Lock()
	for _, f := range s.files {
		if f.retiredEpoch == 0 {
			listed = append(listed, f)
		}
	}
	s.mutex.Unlock()
	slices.SortFunc(listed, func(a, b *file) int { return cmp.Compare(a.id, b.id) })
	encoded, previous := []byte{}, new(file)
	for _, f := range listed {
		encoded, previous = binary.AppendVarint(binary.AppendVarint(encoded, int64(f.id-previous.id)), f.size-previous.size), f
	}
	return encoded
}

// SaveInventory makes the inventory current. Without a free file descriptor, it leaves that to the next call.
func (s *Store) SaveInventory() error {
	s.inventory.mutex.Lock()
	defer s.inventory.mutex.Unlock()
	encoded := s.encodeInventory()
	if s.inventory.saved != nil && bytes.Equal(encoded, s.inventory.saved) {
		return nil
	}
	output, err := s.config.FS.OpenReadWrite(s.getInventoryPath(), vfs.WriteCategoryUnspecified)
	if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) {
		return nil
	} else if err != nil {
		return err
	}
	s.inventory.saved = encoded
	return errors.Join(durable.WriteRecord(output, encoded), output.Close())
}

// MatchesInventory reports whether there is a valid inventory, and Open has found each of its files with the listed size.
func (s *Store) MatchesInventory() (bool, error) {
	encoded, err := durable.ReadRecord(s.config.FS, s.getInventoryPath())
	if encoded == nil {
		return false, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var id, size int64
	for reader := bytes.NewReader(encoded); reader.Len() > 0; {
		idDifference, idErr := binary.ReadVarint(reader)
		sizeDifference, sizeErr := binary.ReadVarint(reader)
		id, size = id+idDifference, size+sizeDifference
		if found := s.files[ID(id)]; idErr != nil || sizeErr != nil || found == nil || found.size != size {
			return false, nil
		}
	}
	return true, nil
}
