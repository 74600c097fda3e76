package node

import (
	"slices"

	"github.com/prometheus/procfs"

	"github.com/driftproof/driftproof/internal/health"
)

// readSegmentCounts returns the totals of the process's network namespace. They are zero without /proc.
func readSegmentCounts() health.SegmentCounts {
	self, err := procfs.Self()
	if err != nil {
		return health.SegmentCounts{}
	}
	counters, err := self.Netstat()
	if err != nil ||
		slices.Contains([]*float64{counters.TCPOrigDataSent, counters.TCPFastRetrans, counters.TCPLossProbes, counters.TCPTimeouts}, nil) {
		return health.SegmentCounts{}
	}
	return health.SegmentCounts{
		Sent: *counters.TCPOrigDataSent, Retransmitted: *counters.TCPFastRetrans + *counters.TCPLossProbes + *counters.TCPTimeouts,
	}
}
