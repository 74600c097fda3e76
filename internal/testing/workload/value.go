package workload

import (
	"encoding/binary"
	"math"
	"math/rand/v2"

	"github.com/cespare/xxhash/v2"
)

// A value is an 8-byte checksum followed by random bytes. The checksum covers those bytes, the key
// and a scope (the tenant ID), so a reader detects corruption and misplacement without any state.
const (
	checksumBytes = 8
	// minValueBytes leaves 64 random bits, which make each value unique.
	minValueBytes = 16
	// goldenRatio is an odd multiplier that spreads small integers over 64 bits.
	goldenRatio = 0x9e3779b97f4a7c15
)

// newValue allocates each time, because a Store may retain the value.
func newValue(random *rand.Rand, size int, scope uint64, key []byte) []byte {
	value := make([]byte, (size+7)&^7)
	for offset := checksumBytes; offset < len(value); offset += 8 {
		binary.LittleEndian.PutUint64(value[offset:], random.Uint64())
	}
	value = value[:size]
	binary.LittleEndian.PutUint64(value, computeChecksum(value, scope, key))
	return value
}

func computeChecksum(value []byte, scope uint64, key []byte) uint64 {
	return xxhash.Sum64(value[checksumBytes:]) ^ xxhash.Sum64(key) ^ scope*goldenRatio
}

func isValueValid(value []byte, scope uint64, key []byte) bool {
	return len(value) >= minValueBytes && binary.LittleEndian.Uint64(value) == computeChecksum(value, scope, key)
}

// drawLogNormalSize returns a size with the given mean, before it is clamped to [minValueBytes, maximum].
func drawLogNormalSize(random *rand.Rand, mean int, sigma float64, maximum int) int {
	size := float64(mean) * math.Exp(sigma*random.NormFloat64()-sigma*sigma/2)
	return int(min(max(size, minValueBytes), float64(maximum)))
}

// formatKey returns prefix followed by number in 12 digits, so that bytewise order is numeric order.
func formatKey(prefix string, number uint64) []byte {
	key := make([]byte, len(prefix)+12)
	copy(key, prefix)
	for i := len(key) - 1; i >= len(prefix); i-- {
		key[i], number = '0'+byte(number%10), number/10
	}
	return key
}
