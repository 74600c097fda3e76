// Package hlc defines hybrid logical timestamps and the clock that they are drawn from.
package hlc

import (
	"fmt"
	"math"
	"strconv"
	"time"
)

// LogicalBits is the width of a Timestamp's logical counter.
const LogicalBits = 18

// Timestamp holds Unix milliseconds in its upper 46 bits and a logical counter
// in its lower 18. A counter overflow carries into the milliseconds, so the
// successor of t is always t+1. Zero means "no timestamp".
type Timestamp uint64

// Max is the highest timestamp.
const Max Timestamp = math.MaxUint64

const maxMilliseconds = int64(Max >> LogicalBits)

// FromTime returns the lowest timestamp in t's millisecond, clamped to the representable range.
func FromTime(t time.Time) Timestamp { return fromMilliseconds(t.UnixMilli()) }

func fromMilliseconds(milliseconds int64) Timestamp {
	return Timestamp(min(max(milliseconds, 0), maxMilliseconds)) << LogicalBits
}

// UnixMilli returns the physical part.
func (t Timestamp) UnixMilli() int64 { return int64(t >> LogicalBits) }

// Logical returns the logical counter.
func (t Timestamp) Logical() uint32 { return uint32(t & (1<<LogicalBits - 1)) }

// Time returns the physical part in UTC.
func (t Timestamp) Time() time.Time { return time.UnixMilli(t.UnixMilli()).UTC() }

// MinRatePercent is the lowest rate at which a node's verified time advances.
const MinRatePercent = 90

// Add moves the physical part by d, truncated to milliseconds and clamped to the representable range.
func (t Timestamp) Add(d time.Duration) Timestamp {
	return fromMilliseconds(t.UnixMilli()+d.Milliseconds()) | Timestamp(t.Logical())
}

// Sub returns the difference of the physical parts, saturating like time.Time.Sub.
func (t Timestamp) Sub(other Timestamp) time.Duration { return t.Time().Sub(other.Time()) }

// String returns the decimal form that every interface uses.
func (t Timestamp) String() string { return strconv.FormatUint(uint64(t), 10) }

// Parse accepts a decimal timestamp or an RFC 3339 time.
func Parse(text string) (Timestamp, error) {
	if value, err := strconv.ParseUint(text, 10, 64); err == nil {
		return Timestamp(value), nil
	}
	parsed, err := time.Parse(time.RFC3339Nano, text)
	if err != nil {
		return 0, fmt.Errorf("timestamp %.64q is neither an unsigned 64-bit decimal nor an RFC 3339 time", text)
	}
	if parsed.UnixMilli() < 0 || parsed.UnixMilli() > maxMilliseconds {
		return 0, fmt.Errorf("timestamp %.64q is outside the range %s to %s",
			text, Timestamp(0).Time().Format(time.RFC3339), Max.Time().Format(time.RFC3339))
	}
	return FromTime(parsed), nil
}

// MarshalText encodes t as a decimal string, which survives JSON parsers that use floating point.
func (t Timestamp) MarshalText() ([]byte, error) { return strconv.AppendUint(nil, uint64(t), 10), nil }

// UnmarshalText accepts what Parse accepts.
func (t *Timestamp) UnmarshalText(text []byte) (err error) {
	*t, err = Parse(string(text))
	return err
}
