package mvcc

import (
	"os"
	"strconv"
)

func readSwitch(name string, fallback int) int {
	if value, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return value
	}
	return fallback
}

var experimentMin = readSwitch("X_MIN", minSeparatedBytes)

var experimentDepth, experimentMemtable = readSwitch("X_DEPTH", 1<<31-1), readSwitch("X_MEMTABLE", 128)
