// Package knownfailures replays, on real processes, failures that similar systems have had.
// README.md lists the scenarios.
package knownfailures

import (
	"testing"

	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }
