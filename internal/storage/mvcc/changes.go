package mvcc

import (
	"bytes"
	"errors"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// ScanChecksums identify the values that a page's key range shows at a scan's two timestamps, changed or not. Each is
// a sum over those values of the hash of the stored key: tenant, user key, timestamp and request ID. It therefore
// needs no value, and does not depend on page or shard boundaries. Backups store it, so a change of the hash needs
// a new checksumVersion in package backup.
type ScanChecksums struct {
	Since, At uint64
	// segments divide At, for CacheChecksums.
	segments []checksumSegment
}

// hashVersionKey hashes the key that the version has on a replica where its value is not separated.
func hashVersionKey(key []byte) uint64 {
	if entry := decodeSuffix(key); entry.separatedBytes > 0 {
		entry.separatedBytes = 0
		key = entry.appendTo(bytes.Clone(key)[:splitKey(key)])
	}
	return xxhash.Sum64(key)
}

// changeScan builds one page of a forward scan with Since or Checksums.
type changeScan struct {
	ScanOptions
	reader *Reader
	page   page
	// stepCount counts the versions that the finished passes have visited.
	stepCount int
	// cursor has no filter, and prefix is that of its current key.
	cursor         *versionCursor
	prefix, target []byte
}

// keyPass visits the keys of a range, or only those with a version in (changedAfter, changedUntil] if isFiltered is set.
type keyPass struct {
	keyRange
	isFiltered                 bool
	changedAfter, changedUntil hlc.Timestamp
	// cachedAt is the timestamp of cachedSum, or 0.
	cachedAt hlc.Timestamp
	maxSteps int

	// The sums are the checksums of the visited keys. stop is the prefix of the first key that remains, or nil.
	sinceSum, atSum, cachedSum uint64
	keyCount, stepCount        int
	stop                       []byte
}

func (r *Reader) scanChanges(span keyspace.Span, options ScanOptions) (items []*wire.Item, resumeUserKey []byte, err error) {
	if r.err != nil || span.IsEmpty() {
		return nil, nil, r.err
	}
	s, keys := &changeScan{ScanOptions: options, reader: r, page: newPage(options.Limit)}, makeSpanRange(tagVersion, span)
	var stop []byte
	if options.Checksums == nil {
		pass := keyPass{keyRange: keys, isFiltered: true, changedAfter: options.Since, changedUntil: options.At, maxSteps: maxScanSteps}
		err = s.runPass(&pass)
		stop = pass.stop
	} else {
		stop, err = s.scanSegments(keys)
	}
	if err = errors.Join(err, r.completeReads()); err != nil {
		return nil, nil, r.engine.fail(err)
	}
	if stop != nil {
		resumeUserKey = appendUserKey(nil, stop)
	}
	return s.page.items, resumeUserKey, nil
}

// scanSegments returns the prefix at which the page ends, or nil at the end of keys.
func (s *changeScan) scanSegments(keys keyRange) (stop []byte, err error) {
	for !keys.isEmpty() {
		if s.stepCount >= maxScanSteps || s.page.isFull() {
			return keys.start, nil
		}
		segment, isFound := s.reader.engine.checksums.findSegment(keys)
		isDone := false
		if isFound && s.canReuse(segment) {
			if isDone, err = s.updateSegment(&segment); err == nil && !isDone && len(s.Checksums.segments) > 0 {
				return keys.start, nil // The next page has more room for this segment's changes.
			}
		}
		if err == nil && !isDone {
			err = s.computeSegment(&segment)
		}
		if err != nil {
			return nil, err
		}
		segment.at, segment.endsSpan = s.At, bytes.Equal(segment.end, keys.end)
		s.Checksums.At += segment.checksum
		s.Checksums.segments, keys.start = append(s.Checksums.segments, segment), segment.end
	}
	return nil, nil
}

// canReuse reports whether the reader shows exactly what segment's checksum covers, and whether that saves work.
func (s *changeScan) canReuse(segment checksumSegment) bool {
	// safeguard: checksum-cache-watermark
	isExact := segment.at >= s.Watermark || segment.at == s.Since || segment.at == s.At
	return isExact && segment.sequence <= s.reader.checksumSequence && s.Since != 0 && segment.stepCount <= 2*segmentSteps
}

// updateSegment visits only the changed keys of a cached segment. A checksum cannot be divided, so if they do not all fit, it adds none.
func (s *changeScan) updateSegment(segment *checksumSegment) (isDone bool, err error) {
	pass := keyPass{
		keyRange: segment.keyRange, isFiltered: true, changedAfter: min(s.Since, segment.at), changedUntil: max(s.At, segment.at),
		cachedAt: segment.at, maxSteps: 2 * maxScanSteps,
	}
	previous := s.page
	if err := s.runPass(&pass); err != nil || pass.stop != nil {
		s.page = previous
		return false, err
	}
	unchangedSum := segment.checksum - pass.cachedSum
	s.Checksums.Since += unchangedSum + pass.sinceSum
	segment.checksum, segment.stepCount = unchangedSum+pass.atSum, segment.stepCount+pass.keyCount
	return true, nil
}

// computeSegment visits every key from segment's start on, and moves its end to where it stops.
func (s *changeScan) computeSegment(segment *checksumSegment) error {
	pass := keyPass{keyRange: segment.keyRange, maxSteps: segmentSteps}
	err := s.runPass(&pass)
	if pass.stop != nil {
		segment.end = pass.stop
	}
	s.Checksums.Since += pass.sinceSum
	segment.checksum, segment.stepCount = pass.atSum, pass.stepCount
	return err
}

func (s *changeScan) runPass(pass *keyPass) (err error) {
	var filters []pebble.BlockPropertyFilter
	if pass.isFiltered {
		filters = append(filters, newTimestampFilter(pass.changedAfter, pass.changedUntil))
	}
	candidates, err := newVersionCursor(s.reader.iterator, pass.keyRange, filters...)
	if err != nil {
		return err
	}
	s.reader.paceScan(candidates)
	s.cursor = nil
	if !pass.isFiltered {
		s.cursor = candidates
	}
	err = s.visitCandidates(pass, candidates)
	if s.cursor != nil && s.cursor != candidates {
		err = errors.Join(err, s.cursor.iterator.Close())
	}
	pass.stepCount = candidates.stepCount
	s.stepCount += pass.stepCount
	return errors.Join(err, candidates.iterator.Close())
}

func (s *changeScan) visitCandidates(pass *keyPass, candidates *versionCursor) (err error) {
	for candidates.isPositioned() {
		s.reader.paceScan(candidates)
		s.prefix = append(s.prefix[:0], getPrefix(candidates.key)...)
		if candidates.stepCount > pass.maxSteps || s.page.isFull() {
			pass.stop = bytes.Clone(s.prefix)
			return nil
		}
		if !pass.isFiltered || s.seekVersion(candidates, pass.changedUntil).timestamp > pass.changedAfter {
			if s.cursor == nil {
				if s.cursor, err = newVersionCursor(s.reader.iterator, keyRange{bytes.Clone(s.prefix), pass.end}); err != nil {
					return err
				}
			}
			if err := s.visitKey(pass); err != nil {
				return err
			}
		}
		s.target = appendPrefixEnd(s.target[:0], s.prefix)
		candidates.advanceTo(s.target)
	}
	return candidates.iterator.Error()
}

// seekVersion moves cursor forward to the current key's version at timestamp. It returns the zero suffix if none is stored.
func (s *changeScan) seekVersion(cursor *versionCursor, timestamp hlc.Timestamp) suffix {
	s.target = appendSeekSuffix(append(s.target[:0], s.prefix...), timestamp)
	cursor.advanceTo(s.target)
	if cursor.state != pebble.IterValid || !bytes.HasPrefix(cursor.key, s.prefix) {
		return suffix{}
	}
	return decodeSuffix(cursor.key)
}

// hashVersion returns the contribution to a checksum of entry, which seekVersion has just found for s.cursor.
func (s *changeScan) hashVersion(entry suffix) uint64 {
	if s.Checksums == nil || entry.kind != kindValue {
		return 0
	}
	return hashVersionKey(s.cursor.key)
}

// visitKey adds the current key's change, if any, to the page, and its versions to the sums of pass.
func (s *changeScan) visitKey(pass *keyPass) (err error) {
	r := s.reader
	pass.keyCount++
	newest := s.seekVersion(s.cursor, s.At)
	pass.atSum += s.hashVersion(newest)
	var value []byte
	if newest.timestamp > s.Since && newest.kind == kindValue {
		if value, err = r.fetchScannedValue(s.cursor, s.IsKeysOnly); err == nil {
			err = r.addItem(&s.page, newItem(s.prefix, newest.timestamp, value), newest)
		}
	}
	if err != nil || s.Since == 0 {
		return err
	}
	oldest := s.seekVersion(s.cursor, s.Since)
	sinceHash := s.hashVersion(oldest)
	pass.sinceSum += sinceHash
	switch {
	case pass.cachedAt == s.Since:
		pass.cachedSum += sinceHash
	case pass.cachedAt != 0 && r.seek(append(r.key[:0], s.prefix...), pass.cachedAt) && decodeSuffix(r.iterator.Key()).kind == kindValue:
		pass.cachedSum += hashVersionKey(r.iterator.Key())
	}
	if newest.timestamp > s.Since && newest.kind == kindDeleted && (s.WithAllDeletes || oldest.kind == kindValue) {
		err = r.addItem(&s.page, &wire.Item{Key: appendUserKey(nil, s.prefix), Deleted: true, Timestamp: uint64(newest.timestamp)}, newest)
	}
	return errors.Join(err, r.getError(), s.cursor.iterator.Error())
}
