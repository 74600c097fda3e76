package workload

import (
	"bytes"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/base/hlc"
)

const (
	parcelPrefix = "VF"
	hotPrefix    = "HF"
	absentPrefix = "XF"
	// minParcelCount turns a delete into an insert, so that a tenant always has parcels to access.
	minParcelCount = 2
)

// shipper is a tenant with this process's view of its keys. All processes share the hot keys,
// which are never deleted. Each has its own parcels, interleaved with the others' in key order.
type shipper struct {
	*tenant
	// isDeleting is set before the tenant's deletion is sent.
	isDeleting atomic.Bool
	// loadedCount is the first length of parcels, which is the same in all processes.
	loadedCount int

	mutex sync.Mutex
	// hot and parcels hold the newest version that this process has seen of each key, or zero for none.
	hot []hlc.Timestamp
	// parcels[i] has sequence number oldest+i. len(parcels) >= minParcelCount.
	parcels []hlc.Timestamp
	oldest  uint64
	// failedDeletes are no longer in parcels, but their keys may still exist.
	failedDeletes []keyChoice
}

// keyChoice is one key of a shipper.
type keyChoice struct {
	isHot bool
	// number is an index in hot, or a parcel's sequence number.
	number uint64
	// known is the key's newest known version when it was chosen.
	known hlc.Timestamp
}

func (k keyChoice) format(config *Config) []byte {
	if k.isHot {
		return formatKey(hotPrefix, k.number)
	}
	return formatKey(parcelPrefix, k.number*uint64(config.ProcessCount)+uint64(config.ProcessIndex))
}

// findWriter returns the only process that writes key, or -1 for a hot key. The checker of process anyProcess reports a key that none writes.
func findWriter(key []byte, processCount, anyProcess int) int {
	if bytes.HasPrefix(key, []byte(hotPrefix)) {
		return -1
	}
	digits, isParcel := bytes.CutPrefix(key, []byte(parcelPrefix))
	if number, err := strconv.Atoi(string(digits)); isParcel && err == nil && number >= 0 {
		return number % processCount
	}
	return anyProcess
}

// isOwnKey reports whether no other process writes key.
func isOwnKey(key []byte, config *Config) bool {
	return findWriter(key, config.ProcessCount, config.ProcessIndex) == config.ProcessIndex
}

// chooseExisting draws from the hot set or from the recent parcels.
func (s *shipper) chooseExisting(random *rand.Rand, config *ParcelConfig, hotRanks Zipf) keyChoice {
	if random.Float64() < config.HotAccessFraction {
		rank := hotRanks[:len(s.hot)].DrawRank(random)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return keyChoice{isHot: true, number: uint64(rank), known: s.hot[rank]}
	}
	age := random.ExpFloat64() * config.RecentAgeFraction
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count := len(s.parcels)
	index := count - 1 - int(age*float64(count))%count
	return keyChoice{number: s.oldest + uint64(index), known: s.parcels[index]}
}

func (s *shipper) appendParcel() keyChoice {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.parcels = append(s.parcels, 0)
	return keyChoice{number: s.oldest + uint64(len(s.parcels)) - 1}
}

func (s *shipper) removeOldestParcel() (choice keyChoice, isRemoved bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.parcels) <= minParcelCount {
		return choice, false
	}
	choice = keyChoice{number: s.oldest, known: s.parcels[0]}
	s.parcels, s.oldest = s.parcels[1:], s.oldest+1
	return choice, true
}

func (s *shipper) pushFailedDelete(choice keyChoice) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.failedDeletes = append(s.failedDeletes, choice)
}

func (s *shipper) popFailedDelete() (choice keyChoice, isFound bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.failedDeletes) == 0 {
		return choice, false
	}
	choice, s.failedDeletes = s.failedDeletes[0], s.failedDeletes[1:]
	return choice, true
}

// noteVersion raises the key's known version. It returns false if the key has been chosen for deletion.
func (s *shipper) noteVersion(choice keyChoice, version hlc.Timestamp) (isLive bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case choice.isHot:
		s.hot[choice.number] = max(s.hot[choice.number], version)
	case choice.number >= s.oldest:
		s.parcels[choice.number-s.oldest] = max(s.parcels[choice.number-s.oldest], version)
	default:
		return false
	}
	return true
}
