package workload

import (
	"math"
	"math/rand/v2"
	"slices"
)

// zipf holds the cumulative weights of ranks 0, 1, ... Unlike rand.Zipf it allows exponents at
// or below 1, and a prefix of it is the distribution over fewer ranks.
type zipf []float64

func newZipf(count int, exponent float64) zipf {
	cumulative, total := make(zipf, count), 0.0
	for rank := range cumulative {
		total += math.Pow(float64(rank+1), -exponent)
		cumulative[rank] = total
	}
	return cumulative
}

func (z zipf) drawRank(random *rand.Rand) int {
	rank, _ := slices.BinarySearch(z, random.Float64()*z[len(z)-1])
	return rank
}

func (z zipf) computeProbability(rank int) float64 {
	weight := z[rank]
	if rank > 0 {
		weight -= z[rank-1]
	}
	return weight / z[len(z)-1]
}
