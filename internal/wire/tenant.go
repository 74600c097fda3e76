package wire

import "regexp"

var tenantNamePattern = regexp.MustCompile(`^[A-Za-z0-9._-]{1,128}$`)

// ValidateTenantName checks name against the documented limits.
func ValidateTenantName(name string) error {
	if !tenantNamePattern.MatchString(name) {
		return Errorf(Code_CODE_INVALID_ARGUMENT,
			"tenant name %.140q (%d bytes) is invalid; a name has 1 to 128 characters of A-Za-z0-9._-", name, len(name))
	}
	return nil
}
