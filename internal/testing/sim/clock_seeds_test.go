package sim

import "testing"

const defaultClockSeedCount = 24

func TestClockSeeds(t *testing.T) {
	runSeeds(t, RunClockSeed, listSeeds(*firstSeed, getSeedCount(defaultClockSeedCount, 1)))
}
