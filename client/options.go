package client

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/kvclient"
)

// ReadOption modifies a read. Without any, a read is current: it is linearizable for each key. The zero value has no effect.
type ReadOption struct {
	at            kvclient.OptionalTimestamp
	requireQuorum bool
	allowLease    bool
	allowFollower bool
	withChecksums bool
	isExact       bool
}

// At reads exactly the writes at or below timestamp. Below the watermark it fails with [ErrBelowWatermark].
func At(timestamp Timestamp) ReadOption { return ReadOption{at: kvclient.Explicit(timestamp)} }

// Quorum makes a current read confirm the leader by a round trip, so that it depends on no clock rate. That is the default, and overrides [Lease].
func Quorum() ReadOption { return ReadOption{requireQuorum: true} }

// Lease lets a current read rely on the leader's lease, which saves a round trip. The result can be outdated
// if the leader's monotonic clock has stopped, as in a frozen virtual machine.
func Lease() ReadOption { return ReadOption{allowLease: true} }

// AllowFollower lets any replica answer a read with [At] or a page token, preferably one in the zone of [WithZone].
// The answer is the same as the leader's, [ErrBelowWatermark] included.
// A current read always goes to the leader.
func AllowFollower() ReadOption { return ReadOption{allowFollower: true} }

// Exact makes CreateSnapshot hold only the versions that its timestamp shows. Such a snapshot permits reads at exactly that
// timestamp, and scans of the changes since it. It does not delay garbage collection of later versions. Reads ignore the option.
func Exact() ReadOption { return ReadOption{isExact: true} }

func hasExactOption(options []ReadOption) bool {
	return slices.ContainsFunc(options, func(option ReadOption) bool { return option.isExact })
}

func mergeReadOptions(options []ReadOption) (merged kvclient.ReadOptions) {
	requireQuorum := false
	for _, option := range options {
		if option.at.IsSet {
			merged.At = option.at
		}
		requireQuorum = requireQuorum || option.requireQuorum
		merged.AllowLease = (merged.AllowLease || option.allowLease) && !requireQuorum
		merged.AllowFollower = merged.AllowFollower || option.allowFollower
		merged.WithChecksums = merged.WithChecksums || option.withChecksums
	}
	return merged
}

// WriteOption modifies a put or a delete. The zero value has no effect.
type WriteOption struct {
	ifMatch           kvclient.OptionalTimestamp
	ifAbsent          bool
	idempotencyKey    string
	ignoresGroupLimit bool
	expiry            kvclient.Expiry
}

// IfMatch applies the write only if the key has a value whose [Result.Version] is version.
func IfMatch(version Timestamp) WriteOption { return WriteOption{ifMatch: kvclient.Explicit(version)} }

// IfAbsent applies the write only if the key has no value. It excludes [IfMatch].
func IfAbsent() WriteOption { return WriteOption{ifAbsent: true} }

// IdempotencyKey makes a repeat of the write, from any client, return the first result. It is scoped to
// the tenant ID and the key, and is remembered for at least the retention period. Reusing it for another
// value, operation, [ExpiresAt] or [TTL], or with a condition that would have given another result, fails with [ErrInvalidArgument].
// An empty key has no effect. The client's own retries are exactly-once without it.
func IdempotencyKey(key string) WriteOption { return WriteOption{idempotencyKey: key} }

// TTL makes the cluster delete the key once duration, from 1 ms to ten years, has passed after the put. The key is readable
// until that delete, which is normally within 2 s, and early only if most of the shard's clocks are wrong.
// A later put replaces the expiry, or clears it if it has none.
func TTL(duration time.Duration) WriteOption {
	return WriteOption{expiry: kvclient.Expiry{TTL: duration, HasTTL: true}}
}

// ExpiresAt is [TTL] with a point in time, which may have passed. It excludes TTL.
func ExpiresAt(timestamp Timestamp) WriteOption {
	return WriteOption{expiry: kvclient.Expiry{At: kvclient.Explicit(timestamp)}}
}

func applyWriteOptions(write kvclient.Write, options []WriteOption) kvclient.Write {
	for _, option := range options {
		if option.ifMatch.IsSet {
			write.IfMatch = option.ifMatch
		}
		if option.idempotencyKey != "" {
			write.IdempotencyKey = option.idempotencyKey
		}
		if option.expiry.HasTTL {
			write.Expiry.TTL, write.Expiry.HasTTL = option.expiry.TTL, true
		}
		if option.expiry.At.IsSet {
			write.Expiry.At = option.expiry.At
		}
		write.IfAbsent = write.IfAbsent || option.ifAbsent
		write.IgnoresGroupLimit = write.IgnoresGroupLimit || option.ignoresGroupLimit
	}
	return write
}
