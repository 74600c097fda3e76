package mvcc

import (
	"encoding/binary"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/storage/valuefile"
)

// predecessor describes the value that a write has overwritten, so that a sweep can delete it without a seek.
type predecessor struct {
	// timestamp is 0 if the previous version is unknown, a tombstone or has an expiry.
	timestamp hlc.Timestamp
	request   keyspace.RequestID
	// valueBytes is the value's length, plus separatedFlag if it is separated.
	valueBytes uint32
}

const separatedFlag = 1 << 31

func makePredecessor(entry suffix, valueBytes int) predecessor {
	// safeguard: E1-sweep-of-expiring-version
	if entry.expiresAt != 0 { // describeEntry could not reconstruct its key.
		return predecessor{}
	}
	p := predecessor{entry.timestamp, entry.request, uint32(valueBytes)}
	if entry.separatedBytes > 0 {
		p.valueBytes += separatedFlag
	}
	return p
}

// describeEntry returns the suffix of p's key, and the length of Pebble's value.
func (p predecessor) describeEntry() (entry suffix, storedBytes int) {
	entry = suffix{timestamp: p.timestamp, kind: kindValue, request: p.request}
	if p.valueBytes < separatedFlag {
		return entry, int(p.valueBytes)
	}
	entry.separatedBytes = p.valueBytes - separatedFlag
	return entry, valuefile.PointerBytes
}

const encodedPredecessorBytes = 8 + requestBytes + 4

// appendField appends p as a length-prefixed field, which is empty for an unknown version.
func (p predecessor) appendField(buffer []byte) []byte {
	if p.timestamp == 0 {
		return append(buffer, 0)
	}
	buffer = binary.BigEndian.AppendUint64(append(buffer, byte(encodedPredecessorBytes)), uint64(p.timestamp))
	return binary.BigEndian.AppendUint32(append(buffer, p.request[:]...), p.valueBytes)
}

func decodePredecessor(field []byte) predecessor {
	if len(field) != encodedPredecessorBytes {
		return predecessor{}
	}
	return predecessor{
		timestamp:  hlc.Timestamp(binary.BigEndian.Uint64(field)),
		request:    keyspace.RequestID(field[8:]),
		valueBytes: binary.BigEndian.Uint32(field[8+requestBytes:]),
	}
}

// predecessorTable is a set-associative cache of the newest version of recently written keys. Every
// write replaces its key's slot, so a slot with the key's tag is current. A collision of 64-bit tags
// would leave one old version undeleted, and cannot delete a needed one.
type predecessorTable struct {
	// epoch is a part of each tag. It rises when versions arrive other than through exchange.
	epoch atomic.Uint64
	// mutexes[i] guards the sets whose index is i modulo len(mutexes).
	mutexes [256]sync.Mutex
	sets    []predecessorSet
}

// predecessorSet is ordered by the time of the last write, newest first.
type predecessorSet [4]predecessorSlot

type predecessorSlot struct {
	tag    uint64
	newest predecessor
}

func (t *predecessorTable) allocate(byteCount int64) {
	t.sets = make([]predecessorSet, 1+byteCount/int64(unsafe.Sizeof(predecessorSet{})))
}

// exchange stores newest for prefix, and returns the version that it follows.
func (t *predecessorTable) exchange(prefix []byte, newest predecessor) (previous predecessor) {
	hash := xxhash.Sum64(prefix)
	index, tag := hash%uint64(len(t.sets)), hash+t.epoch.Load()
	mutex, set := &t.mutexes[index%uint64(len(t.mutexes))], &t.sets[index]
	mutex.Lock()
	defer mutex.Unlock()
	replacedIndex := len(set) - 1
	for slotIndex := range set {
		if set[slotIndex].tag == tag {
			previous, replacedIndex = set[slotIndex].newest, slotIndex
			break
		}
	}
	copy(set[1:], set[:replacedIndex])
	set[0] = predecessorSlot{tag, newest}
	return previous
}
