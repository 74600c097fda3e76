package archive

// A manifest's object is
//
//	magic (8 bytes) | format version (4) | key ID (8) | raw size (4) | block | SHA-256 of all before

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/driftproof/driftproof/internal/backup/objectstore"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	manifestDirectory = "manifests"
	manifestMagic     = "DPBACKUP"
	formatVersion     = 1
	headerBytes       = len(manifestMagic) + 4 + 8 + 4
	maxManifestBytes  = 512 << 20
	maxNumber         = 999_999_999_999
	// latestListLimit leaves room for foreign names before the newest manifest.
	latestListLimit = 16
)

// Manifest is a stored wire.Manifest.
type Manifest struct {
	*wire.Manifest
	// SHA256 is the PreviousSha256 of its successor.
	SHA256 []byte
	// rawBytes is 0 unless the manifest was read.
	rawBytes int
}

// GetRoundTimestamp returns the timestamp that the manifest's round uploads to. No position is above it.
func (m *Manifest) GetRoundTimestamp() uint64 { return max(m.GetUntil(), m.GetRoundUntil()) }

// getReach returns the timestamp up to which the manifests have the versions of spans, or of all keys if spans is nil.
func (m *Manifest) getReach(spans []keyspace.Span) uint64 {
	if spans == nil || m.RoundUntil == 0 {
		return m.Until
	}
	reach := m.RoundUntil
	for _, position := range m.Positions {
		// safeguard: P1-tenant-window
		if slices.ContainsFunc(spans, position.GetSpan().Overlaps) {
			reach = min(reach, position.Evidence.GetTimestamp())
		}
	}
	return max(reach, m.Until)
}

// MakeManifestName returns the name of the object of manifest number.
func MakeManifestName(number uint64) string {
	return fmt.Sprintf("%s/%012d", manifestDirectory, maxNumber-number)
}

// WriteManifest returns an error that matches fs.ErrExist if the number is taken, possibly by an attempt of this call.
func (a *Archive) WriteManifest(ctx context.Context, manifest *wire.Manifest) (*Manifest, error) {
	name := MakeManifestName(manifest.Number)
	if size := manifest.SizeVT(); size > maxManifestBytes/2 {
		return nil, fmt.Errorf("%s would have %d bytes; the limit is %d: %w", name, size, maxManifestBytes/2, ErrTooLarge)
	}
	header := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32([]byte(manifestMagic), formatVersion), a.Key.GetID())
	data, _ := a.appendBlock(binary.BigEndian.AppendUint32(header, uint32(manifest.SizeVT())), manifest, name)
	checksum := sha256.Sum256(data)
	if err := a.Store.Create(ctx, name, append(data, checksum[:]...)); err != nil {
		return nil, err
	}
	return &Manifest{Manifest: manifest, SHA256: checksum[:]}, nil
}

// ReadManifest returns ErrDamaged if the manifest does not exist.
func (a *Archive) ReadManifest(ctx context.Context, number uint64) (*Manifest, error) {
	download := objectstore.NewObjectDownload(a.Store, MakeManifestName(number), maxManifestBytes)
	manifest, err := a.downloadManifest(ctx, number, download)
	// The failed response may have ended in the server's error text, or the next may have ignored the Range header.
	if errors.Is(err, ErrDamaged) && download.IsResumed() {
		return a.downloadManifest(ctx, number, objectstore.NewObjectDownload(a.Store, MakeManifestName(number), maxManifestBytes))
	}
	return manifest, err
}

func (a *Archive) downloadManifest(ctx context.Context, number uint64, download *objectstore.Download) (*Manifest, error) {
	name := MakeManifestName(number)
	data, err := a.runDownload(ctx, download)
	if err != nil {
		return nil, classifyReadError(name, err)
	}
	if len(data) < headerBytes+sha256.Size || !bytes.HasPrefix(data, []byte(manifestMagic)) {
		return nil, describeDamage(name, "is not a manifest")
	}
	checksum := sha256.Sum256(data[:len(data)-sha256.Size])
	header, block := data[len(manifestMagic):headerBytes], data[headerBytes:len(data)-sha256.Size]
	version, keyID, rawBytes := binary.BigEndian.Uint32(header), binary.BigEndian.Uint64(header[4:]), binary.BigEndian.Uint32(header[12:])
	switch {
	case !bytes.HasSuffix(data, checksum[:]) || rawBytes > maxManifestBytes:
		return nil, describeDamage(name, "does not match its SHA-256")
	case version != formatVersion:
		return nil, fmt.Errorf("%s has format version %d; this binary supports version %d: %w", name, version, formatVersion, errors.ErrUnsupported)
	case keyID != a.Key.GetID():
		return nil, DescribeWrongKey(keyID, a.Key)
	}
	manifest := &wire.Manifest{}
	if err := a.decodeBlock(block, int(rawBytes), name, manifest.UnmarshalVT); err != nil {
		return nil, err
	}
	if manifest.Number != number || !isWellFormed(manifest) {
		return nil, describeDamage(name, "has another number, or inconsistent fields")
	}
	return &Manifest{Manifest: manifest, SHA256: checksum[:], rawBytes: int(rawBytes)}, nil
}

// DescribeWrongKey returns ErrWrongKey for a backup whose key has expectedID.
func DescribeWrongKey(expectedID uint64, actual *Key) error {
	switch {
	case actual == nil:
		return fmt.Errorf("%w: the backup is encrypted, and no key is set", ErrWrongKey)
	case expectedID == 0:
		return fmt.Errorf("%w: a key is set, and the backup is not encrypted", ErrWrongKey)
	}
	return fmt.Errorf("%w: the backup's key has the fingerprint %016x, and this one %016x", ErrWrongKey, expectedID, actual.id)
}

func isWellFormed(manifest *wire.Manifest) bool {
	return manifest.Since <= manifest.Until && len(manifest.Generations) > 0 &&
		!slices.ContainsFunc(manifest.Generations, func(g *wire.Generation) bool {
			return g.FirstNumber == 0 || max(g.FirstNumber, g.CompleteNumber) > manifest.Number || g.RestorableUntil > manifest.Until ||
				g.RestorableFrom > g.RestorableUntil || (g.CompleteNumber != 0 && (g.CompleteNumber <= g.FirstNumber || g.RestorableFrom == 0))
		}) &&
		!slices.ContainsFunc(slices.Concat(manifest.Full, manifest.Changes), func(s *wire.Section) bool {
			return min(len(s.FirstKey), len(s.LastKey)) < keyspace.PrefixBytes || bytes.Compare(s.FirstKey, s.LastKey) > 0 ||
				!fs.ValidPath(s.ObjectName) || !strings.HasPrefix(s.ObjectName, dataDirectory+"/")
		}) &&
		!slices.ContainsFunc(slices.Concat(manifest.Positions, manifest.MissingSpans), func(p *wire.SpanPosition) bool { return len(p.StartKey) < keyspace.PrefixBytes })
}

// ReadLatest returns the manifest with the highest number, or ErrNoBackup.
func (a *Archive) ReadLatest(ctx context.Context) (*Manifest, error) {
	number, err := a.findLatestNumber(ctx)
	if err != nil {
		return nil, err
	}
	return a.ReadManifest(ctx, number)
}

// readLatestIntact is ReadLatest that skips damaged manifests. damage is the error of the newest one that it has skipped.
func (a *Archive) readLatestIntact(ctx context.Context) (intact *Manifest, damage, err error) {
	number, err := a.findLatestNumber(ctx)
	for ; err == nil; number, err = a.findNumberBelow(ctx, number) {
		if intact, err = a.ReadManifest(ctx, number); !errors.Is(err, ErrDamaged) {
			return intact, damage, err
		}
		damage = cmp.Or(damage, err)
	}
	if errors.Is(err, ErrNoBackup) {
		err = cmp.Or(damage, err)
	}
	return nil, nil, err
}

// findLatestNumber returns a number whose successor did not exist during the call, or ErrNoBackup.
// A listing may be stale or unordered, so it only gives the start of an exponential search.
func (a *Archive) findLatestNumber(ctx context.Context) (uint64, error) {
	present, err := a.findNumberBelow(ctx, maxNumber+1)
	for absent, step := uint64(maxNumber+1), uint64(1); err == nil && absent-present > 1; step = min(2*step, maxNumber) {
		number := present + min(step, (absent-present)/2)
		var exists bool
		if exists, err = a.hasManifest(ctx, number); exists {
			present = number
		} else {
			absent = number
		}
	}
	return present, err
}

// hasManifest takes a denied read for absence, as S3 reports it to credentials that may list only one prefix.
func (a *Archive) hasManifest(ctx context.Context, number uint64) (bool, error) {
	var isDenied bool
	err := a.runRead(ctx, func(ctx context.Context) error {
		_, err := objectstore.ReadRange(ctx, a.Store, MakeManifestName(number), 0, 1)
		if isDenied = errors.Is(err, objectstore.ErrAccessDenied); isDenied || errors.Is(err, objectstore.ErrTruncated) {
			return nil
		}
		return err
	})
	if isDenied || errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// findNumberBelow returns the highest number below end in the first page of the listing that has one, or ErrNoBackup.
func (a *Archive) findNumberBelow(ctx context.Context, end uint64) (highest uint64, _ error) {
	startAfter := ""
	if end <= maxNumber {
		startAfter = MakeManifestName(end)
	}
	for highest == 0 {
		var names []string
		err := a.runRead(ctx, func(ctx context.Context) (err error) {
			names, err = a.Store.List(ctx, manifestDirectory, startAfter, latestListLimit)
			return err
		})
		if err != nil || len(names) == 0 {
			return 0, cmp.Or(err, ErrNoBackup)
		}
		for _, startAfter = range names {
			inverted, err := strconv.ParseUint(strings.TrimPrefix(startAfter, manifestDirectory+"/"), 10, 64)
			if err == nil && inverted < maxNumber && startAfter == MakeManifestName(maxNumber-inverted) {
				highest = max(highest, maxNumber-inverted)
			}
		}
	}
	return highest, nil
}
