package sim

import (
	"encoding/binary"
	"math/rand/v2"
)

// makeValue returns padding followed by id. One padding in four is compressible, so the engine does not separate it.
func makeValue(id uint64, paddingBytes int) []byte {
	value := binary.BigEndian.AppendUint64(make([]byte, paddingBytes), id)
	if id%4 != 0 {
		var seed [32]byte
		copy(seed[:], value[paddingBytes:])
		_, _ = rand.NewChaCha8(seed).Read(value[:paddingBytes]) // It never fails.
	}
	return value
}
