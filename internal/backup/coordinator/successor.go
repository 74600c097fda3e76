package coordinator

import (
	"cmp"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/backup/archive"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	maxGenerationAge = 24 * time.Hour
	// A generation also ends once its changes exceed its full backup and minChangeBytes, so that a restore reads at most twice the data.
	minChangeBytes = 64 << 20
	// maxGenerationsPerKeep limits how often that happens, because every manifest lists all generations.
	maxGenerationsPerKeep = 100
)

func listAllSpans(evidence *wire.Evidence) (positions []*wire.SpanPosition) {
	for _, span := range archive.ListSpans() {
		positions = append(positions, &wire.SpanPosition{StartKey: span.Start, EndKey: span.End, Evidence: evidence})
	}
	return positions
}

func sumRawBytes(sections []*wire.Section) (byteCount uint64) {
	for _, section := range sections {
		byteCount += uint64(section.RawBytes)
	}
	return byteCount
}

func isComplete(generation *wire.Generation) bool { return generation.CompleteNumber != 0 }

// makeSuccessor returns the manifest that follows previous.
func makeSuccessor(previous *archive.Manifest, round *roundResult, keep time.Duration) *wire.Manifest {
	next := &wire.Manifest{
		Number: previous.Number + 1, ClusterId: previous.ClusterId, PreviousSha256: previous.SHA256, Until: uint64(round.Until), KeepNs: int64(keep),
		LastTenantId: round.LastTenantID, Positions: round.positions,
	}
	if round.isPartial {
		next.RoundUntil = next.Until
		for _, position := range round.positions {
			// safeguard: P1-lowest-position
			next.Until = min(next.Until, position.Evidence.Timestamp)
		}
	}
	for _, generation := range previous.Generations {
		if isComplete(generation) || !round.isAfterGap {
			next.Generations = append(next.Generations, generation.CloneVT())
		}
	}
	// safeguard: P1-gap
	if !round.isAfterGap {
		next.Since, next.Changes, next.Full, next.MissingSpans = previous.Until, round.changes, round.full, round.missingSpans
		extendGenerations(next, round.RunningNs)
	}
	// The later manifests of a partial one's round list objects with earlier numbers, which pruning would take for the previous generation's.
	if round.isAfterGap || (!round.isPartial && isFullBackupDue(next, keep)) {
		next.Generations, next.MissingSpans = append(next.Generations, &wire.Generation{FirstNumber: next.Number, StartedAt: next.Until}), listAllSpans(nil)
	}
	for slices.ContainsFunc(next.Generations[1:], isComplete) && hasExpired(next.Generations[0], round, keep) {
		next.Generations = next.Generations[1:]
	}
	return next
}

// hasExpired needs both the timestamps and the running time, as the safe point does, so that clocks that jump prune nothing.
func hasExpired(oldest *wire.Generation, round *roundResult, keep time.Duration) bool {
	// safeguard: P4-keep
	return round.Until.Sub(hlc.Timestamp(oldest.RestorableUntil)) > keep && round.RunningNs-oldest.RunningNs > int64(keep)
}

// extendGenerations adds the sections of next, which continues its predecessor.
func extendGenerations(next *wire.Manifest, runningNs int64) {
	for _, generation := range slices.Backward(next.Generations) {
		if isComplete(generation) {
			// safeguard: P1-closed-window
			if generation.RestorableUntil == next.Since {
				generation.RestorableUntil, generation.RunningNs = next.Until, runningNs
			}
			break
		}
	}
	last := next.Generations[len(next.Generations)-1]
	last.FullBytes, last.ChangeBytes = last.FullBytes+sumRawBytes(next.Full), last.ChangeBytes+sumRawBytes(next.Changes)
	if next.RoundUntil != 0 { // Parts of the full backup may have been read above next.Until.
		return
	}
	// safeguard: P1-whole-full-backup
	if !isComplete(last) && len(next.MissingSpans) == 0 {
		last.CompleteNumber, last.RestorableFrom, last.RestorableUntil, last.RunningNs = next.Number, next.Until, next.Until, runningNs
	}
}

func isFullBackupDue(next *wire.Manifest, keep time.Duration) bool {
	last := next.Generations[len(next.Generations)-1]
	age := hlc.Timestamp(next.Until).Sub(hlc.Timestamp(last.RestorableFrom))
	return isComplete(last) && (age >= min(keep, maxGenerationAge) || (age >= keep/maxGenerationsPerKeep && last.ChangeBytes > max(last.FullBytes, minChangeBytes)))
}

// selectHold is the catalog.HoldSelector for a manifest that has advanced the positions from previous to next (P3).
// Keys that make no progress for max_lag lose the hold, and all others keep it.
func selectHold(previous, next []*wire.SpanPosition, hold hlc.Timestamp, isExpiring bool) hlc.Timestamp {
	var held keyspace.SpanSet
	var following hlc.Timestamp
	for _, position := range next {
		if timestamp := hlc.Timestamp(position.Evidence.Timestamp); timestamp == hold {
			held = held.Add(position.GetSpan())
		} else if timestamp > hold {
			following = min(cmp.Or(following, timestamp), timestamp)
		}
	}
	hasAdvanced := slices.ContainsFunc(previous, func(position *wire.SpanPosition) bool {
		return position.Evidence.GetTimestamp() == uint64(hold) && !held.Covers(position.GetSpan())
	})
	switch {
	case len(held) > 0 && hasAdvanced:
		return hold
	case len(held) == 0 || isExpiring:
		return following
	}
	return 0
}
