package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBusyTimeIsTheLargerOfProcessAndMachine(t *testing.T) {
	for name, test := range map[string]struct{ idleBefore, idleAfter, expected time.Duration }{
		"other work fills the cores":    {time.Hour, time.Hour + time.Second, 9 * time.Second},
		"a quota leaves the cores idle": {time.Hour, time.Hour + 9*time.Second, 4 * time.Second},
		"the idle time is unknown":      {0, 0, 4 * time.Second},
		"the idle time becomes unknown": {time.Hour, 0, 4 * time.Second},
	} {
		var meter cpuMeter
		before := meter.addSample(time.Unix(100, 0), time.Second, test.idleBefore)
		require.Equal(t, test.expected, meter.addSample(time.Unix(110, 0), 5*time.Second, test.idleAfter)-before, name)
	}
}

func TestProcessTimeIsRelativeToTheQuota(t *testing.T) {
	one, half := newCPUMeter(cgroupLimits{coreCount: 1}), newCPUMeter(cgroupLimits{coreCount: 0.5})
	before, underHalf, after := one.readProcessTime(), half.readProcessTime(), one.readProcessTime()
	require.Positive(t, before)
	require.GreaterOrEqual(t, underHalf, 2*before)
	require.LessOrEqual(t, underHalf, 2*after)
}
