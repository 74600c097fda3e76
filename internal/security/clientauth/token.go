package clientauth

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"math"
	"regexp"
	"strings"
	"time"

	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// secretPrefix holds the format version, and lets a scanner recognize a leaked token.
	secretPrefix = "dp1_"
	// secretLength covers 26 base32 characters, which are 130 random bits.
	secretLength = len(secretPrefix) + 26
)

// GenerateSecret returns the text of a new token, and the hash to store.
func GenerateSecret() (secret string, hash []byte) {
	secret = (secretPrefix + rand.Text())[:secretLength]
	digest := sha256.Sum256([]byte(secret))
	return secret, digest[:]
}

// errMalformedSecret does not quote the text, which may be a token with a typing error.
var errMalformedSecret = wire.Errorf(wire.Code_CODE_UNAUTHENTICATED,
	"the token is malformed: expected %d characters that start with %s, followed only by A to Z and 2 to 7", secretLength, secretPrefix)

// ValidateSecret checks the form of a token's text.
func ValidateSecret(secret string) error {
	isInvalid := func(character rune) bool {
		return (character < 'A' || character > 'Z') && (character < '2' || character > '7')
	}
	if random, hasPrefix := strings.CutPrefix(secret, secretPrefix); !hasPrefix || len(secret) != secretLength || strings.ContainsFunc(random, isInvalid) {
		return errMalformedSecret
	}
	return nil
}

// secretPattern also matches a secret that an error has truncated, that is percent-encoded as in a path, or whose case has changed as in a header's name.
var secretPattern = regexp.MustCompile(`(?i)(d|%64)(p|%70)(1|%31)(_|%5F)([A-Z2-7]|%[3-5][0-9A-F]){8,}`)

// RedactSecrets replaces each token in text, which may quote any input.
func RedactSecrets(text string) string {
	return secretPattern.ReplaceAllLiteralString(text, secretPrefix+"REDACTED")
}

// RoleNames has the documented name of each role that this version knows.
var RoleNames = map[wire.TokenRole]string{
	wire.TokenRole_TOKEN_ROLE_ADMIN:      "admin",
	wire.TokenRole_TOKEN_ROLE_READ_WRITE: "read-write",
	wire.TokenRole_TOKEN_ROLE_READ_ONLY:  "read-only",
	wire.TokenRole_TOKEN_ROLE_READ_ALL:   "read-all",
	wire.TokenRole_TOKEN_ROLE_WRITE_ALL:  "write-all",
	wire.TokenRole_TOKEN_ROLE_MONITOR:    "monitor",
}

// FormatRole returns the documented name of role.
func FormatRole(role wire.TokenRole) string {
	if name, isKnown := RoleNames[role]; isKnown {
		return name
	}
	return fmt.Sprintf("unknown-%d", role)
}

// ParseRole is the inverse of FormatRole.
func ParseRole(text string) (wire.TokenRole, error) {
	for role, name := range RoleNames {
		if name == text {
			return role, nil
		}
	}
	return 0, wire.InvalidArgumentf("the role is %.24q, expected admin, read-write, read-only, read-all, write-all or monitor", text)
}

// The range of a token's TTL.
const (
	minTTL = time.Second
	maxTTL = 10 * 365 * 24 * time.Hour
)

// ValidateTTL checks the TTL of a token that expires.
func ValidateTTL(milliseconds int64) error {
	if milliseconds < minTTL.Milliseconds() || milliseconds > maxTTL.Milliseconds() {
		return wire.InvalidArgumentf("the token's ttl is %d ms, expected 1 second to 10 years", milliseconds)
	}
	return nil
}

// NewCreation returns the text of a new token, and the request that creates it. tenant and tenantID may be zero values, as is ttl for a token that never expires.
func NewCreation(role, tenant string, tenantID uint64, description string, ttl time.Duration) (secret string, creation *wire.TokenCreation, err error) {
	token := &wire.Token{Description: description, TtlMs: ttl.Milliseconds()}
	if token.Role, err = ParseRole(role); err == nil && ttl != 0 {
		err = ValidateTTL(token.TtlMs)
	}
	if err != nil {
		return "", nil, err
	}
	if tenant != "" || tenantID != 0 {
		token.Tenant = &wire.Tenant{Name: tenant, Id: tenantID}
	}
	secret, hash := GenerateSecret()
	return secret, &wire.TokenCreation{Hash: hash, Token: token}, nil
}

// SetAfterSequence precedes the first attempt of creation. It lets the catalog delete the token after its revocation.
func SetAfterSequence(ctx context.Context, creation *wire.TokenCreation, listTokens func(context.Context, *wire.ListTokensRequest) (*wire.TokenResponse, error)) error {
	emptyPage, err := listTokens(ctx, &wire.ListTokensRequest{AfterId: math.MaxUint64})
	if err == nil {
		creation.AfterSequence = emptyPage.EntryCount
	}
	return err
}
