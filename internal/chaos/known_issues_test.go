package chaos

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/knownissue"
	"github.com/driftproof/driftproof/internal/workload"
)

func TestCoverageFailsARunWithoutAnyFault(t *testing.T) {
	result := &Result{Summary: &workload.Summary{SuccessRate: 1}, Faults: map[string]FaultCount{}}
	require.Error(knownissue.ExpectFailure(t), result.checkCoverage())
}
