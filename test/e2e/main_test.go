// Package e2e tests real node processes from outside, through the documented HTTP API and tools.
package e2e

import (
	"testing"

	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }
