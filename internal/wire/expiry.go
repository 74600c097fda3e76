package wire

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
)

// MaxTTL is ten years.
const MaxTTL = 87_600 * time.Hour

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
