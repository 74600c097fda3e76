package membership

import (
	"slices"

	"github.com/driftproof/driftproof/internal/base/task"
)

// MaxNodeCount bounds the nodes of one Init, and every set of addresses.
const MaxNodeCount = 4096

// addressSet is a sorted set, so that iteration is deterministic.
type addressSet []string

// add inserts addresses until the set has MaxNodeCount elements.
func (s *addressSet) add(addresses ...string) {
	for _, address := range addresses {
		if index, exists := slices.BinarySearch(*s, address); !exists && len(*s) < MaxNodeCount {
			*s = slices.Insert(*s, index, address)
		}
	}
}

func (s addressSet) contains(address string) bool {
	_, exists := slices.BinarySearch(s, address)
	return exists
}

// sample returns count random elements, or all of them if there are no more.
func (s addressSet) sample(runtime task.Runtime, count int) []string {
	elements := slices.Clone(s)
	count = min(count, len(elements))
	for index := range count {
		other := index + int(runtime.Uint64()%uint64(len(elements)-index))
		elements[index], elements[other] = elements[other], elements[index]
	}
	return elements[:count]
}
