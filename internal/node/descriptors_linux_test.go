package node

import (
	"os"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDescriptorTableGrowsBeforeItIsNeeded(t *testing.T) {
	limit, err := readDescriptorLimit()
	require.NoError(t, err)
	require.NoError(t, growDescriptorTable(limit))
	status, err := os.ReadFile("/proc/self/status")
	require.NoError(t, err)
	tableLength, err := strconv.Atoi(string(regexp.MustCompile(`FDSize:\s*(\d+)`).FindSubmatch(status)[1]))
	require.NoError(t, err)
	require.GreaterOrEqual(t, tableLength, min(limit, preallocatedDescriptors))
}
