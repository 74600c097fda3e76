package wire

import "github.com/driftproof/driftproof/internal/base/keyspace"

// ValidateKeyValue checks a user key and its value against the documented limits.
func ValidateKeyValue(key, value []byte) error {
	switch {
	case len(key) == 0:
		return InvalidArgumentf("key is empty; a key has 1 to %d bytes", keyspace.MaxKeyBytes)
	case len(key) > keyspace.MaxKeyBytes:
		return Errorf(Code_CODE_TOO_LARGE, "key has %d bytes; the limit is %d", len(key), keyspace.MaxKeyBytes)
	case len(value) > keyspace.MaxValueBytes:
		return Errorf(Code_CODE_TOO_LARGE, "value has %d bytes; the limit is %d", len(value), keyspace.MaxValueBytes)
	}
	return nil
}
