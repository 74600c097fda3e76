package wire

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
)

// MaxTTL is ten years.
const MaxTTL = 87_600 * time.Hour

// As a timestamp, a Unix time in seconds, milliseconds or microseconds is below these years, and one in nanoseconds is above them.
const minExpiryYear, maxExpiryYear = 2000, 2149

// ValidateExpiresAt refuses a timestamp that is probably a Unix time, and would delete its key at once or never.
func ValidateExpiresAt(expiresAt hlc.Timestamp) error {
	if year := expiresAt.Time().Year(); year < minExpiryYear || year > maxExpiryYear {
		return InvalidArgumentf("expires_at %d is %s, expected a year from %d to %d; give an RFC 3339 time or a timestamp, not a Unix time",
			expiresAt, expiresAt.Time().Format(time.RFC3339), minExpiryYear, maxExpiryYear)
	}
	return nil
}

// GetTTL returns TtlMs as a duration.
func (e *Expiry) GetTTL() time.Duration { return time.Duration(e.GetTtlMs()) * time.Millisecond }

// HasExpiry reports whether the request or one of its steps has an expiry.
func (r *Request) HasExpiry() bool {
	return r.Expiry != nil || slices.ContainsFunc(r.Steps, func(step *TransactionStep) bool { return step.Expiry != nil })
}

// ValidateExpiries checks the expiries of request and of its steps.
func ValidateExpiries(request *Request) error {
	if !request.HasExpiry() {
		return nil
	}
	if request.TenantId == uint64(keyspace.CatalogTenant) {
		return InvalidArgumentf("a key of the catalog takes no expiry")
	}
	for index, step := range request.Steps {
		if err := validateExpiry(step.Operation, step.Expiry); err != nil {
			return DescribeItemError(index, err)
		}
	}
	return validateExpiry(request.Operation, request.Expiry)
}

func validateExpiry(operation Operation, expiry *Expiry) error {
	switch {
	case expiry == nil:
		return nil
	case operation != Operation_OPERATION_PUT:
		return InvalidArgumentf("%s has an expiry, which only a put takes", operation)
	case (expiry.TtlMs == 0) == (expiry.Timestamp == 0) || expiry.TtlMs > uint64(MaxTTL.Milliseconds()):
		return InvalidArgumentf("the expiry has ttl_ms %d and timestamp %d, expected exactly one of them and a ttl_ms of at most %d",
			expiry.TtlMs, expiry.Timestamp, MaxTTL.Milliseconds())
	}
	return nil
}
