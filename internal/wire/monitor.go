package wire

import "strings"

// FormatName returns the name of s in the public APIs, or "" if a node of cluster version 1 has reported no state.
func (s HealthState) FormatName() string {
	if s == HealthState_HEALTH_STATE_UNSPECIFIED {
		return ""
	}
	return strings.ToLower(strings.TrimPrefix(s.String(), "HEALTH_STATE_"))
}
