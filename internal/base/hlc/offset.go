package hlc

import "time"

// OffsetEstimate bounds another node's wall clock less the local monotonic clock. Low <= High.
// It does not involve the local wall clock, so a step of that clock shows without a new measurement.
type OffsetEstimate struct{ Low, High time.Duration }

// EstimateOffset takes a wall clock that another node read at most roundTrip before now.
func EstimateOffset(wall, roundTrip time.Duration, now Reading) OffsetEstimate {
	return OffsetEstimate{Low: wall - now.Monotonic, High: wall - now.Monotonic + roundTrip}
}

// Admits is false only if offset is more than maxSkew from every value that e allows, so a slow round trip is no evidence of skew.
func (e OffsetEstimate) Admits(offset, maxSkew time.Duration) bool {
	return offset >= e.Low-maxSkew && offset <= e.High+maxSkew
}
