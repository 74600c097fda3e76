package bulk

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
)

// checksumLogName exists only while an export of all tenants is incomplete.
const checksumLogName = "incomplete.checksums"

// checksumLog has the checksum of the scan that wrote each file, so that a resumed export detects a rollback of the cluster.
// It is not synced: a file without an entry is written again. It is safe for concurrent use.
type checksumLog struct {
	file *os.File
	// earlier holds the entries of earlier runs, by path.
	earlier map[string]Checksum
}

func (d exportDirectory) openChecksumLog() (*checksumLog, error) {
	file, err := os.OpenFile(d.getPath(checksumLogName), os.O_RDWR|os.O_CREATE|os.O_APPEND, FileMode)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	log := &checksumLog{file: file, earlier: map[string]Checksum{}}
	for line := range strings.SplitSeq(string(content), "\n") {
		var checksum Checksum
		if path, text, _ := strings.Cut(line, " "); checksum.UnmarshalText([]byte(text)) == nil {
			log.earlier[path] = checksum
		}
	}
	return log, nil
}

func (l *checksumLog) hasEntry(path string) bool {
	_, isRecorded := l.earlier[path]
	return isRecorded
}

// recordScan adds an entry for path, or fails if an earlier run's differs.
func (l *checksumLog) recordScan(path string, checksum Checksum) error {
	if recorded, isRecorded := l.earlier[path]; isRecorded {
		return compareChecksums(recorded, checksum)
	}
	_, err := fmt.Fprintf(l.file, "\n%s %s", path, checksum) // The newline ends a truncated entry.
	return err
}

var errRolledBack = errors.New("the cluster has been rolled back since an earlier run of this export; choose a new directory")

func compareChecksums(recorded, actual Checksum) error {
	if recorded != actual {
		return fmt.Errorf("the data has checksum %s, expected %s: %w", actual, recorded, errRolledBack)
	}
	return nil
}
