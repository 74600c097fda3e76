package node

import (
	"runtime"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// cpuMeter measures for how long the node's cores could take no further work. The process's own CPU time understates
// that: the network stack, other processes and the hypervisor can take half of a saturated machine (journal/measurements/fleet-peak.md).
type cpuMeter struct {
	// coreCount is what the process can use. Under a CPU quota it may be a fraction.
	coreCount                       float64
	sampledAt                       time.Time
	processTime, idleTime, busyTime time.Duration
}

// newCPUMeter does not rely on GOMAXPROCS alone, which rounds a quota up, and to at least 2.
func newCPUMeter(limits cgroupLimits) *cpuMeter {
	return &cpuMeter{coreCount: min(float64(runtime.GOMAXPROCS(0)), limits.coreCount)}
}

// readTimes returns the totals for one core. It is not safe for concurrent use.
func (m *cpuMeter) readTimes() (processTime, busyTime time.Duration) {
	processTime = m.readProcessTime()
	return processTime, m.addSample(time.Now(), processTime, readIdleTimePerCore())
}

// addSample takes totals for one core; idleTime is 0 if unknown. processTime decides under a CPU quota, which leaves cores idle.
func (m *cpuMeter) addSample(now time.Time, processTime, idleTime time.Duration) (busyTime time.Duration) {
	increase := processTime - m.processTime
	if m.idleTime != 0 && idleTime >= m.idleTime {
		increase = max(increase, now.Sub(m.sampledAt)-(idleTime-m.idleTime))
	}
	m.sampledAt, m.processTime, m.idleTime, m.busyTime = now, processTime, idleTime, m.busyTime+increase
	return m.busyTime
}

// readProcessTime returns the total for one core. It is safe for concurrent use.
func (m *cpuMeter) readProcessTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(float64(usage.Utime.Nano()+usage.Stime.Nano()) / m.coreCount)
}

// readIdleTimePerCore returns the mean over the cores that the process may use, or 0 without /proc.
func readIdleTimePerCore() time.Duration {
	self, err := procfs.Self()
	if err != nil {
		return 0
	}
	status, statusError := self.NewStatus()
	proc, err := procfs.NewDefaultFS()
	if statusError != nil || err != nil {
		return 0
	}
	stat, _ := proc.Stat() // It has no cores after an error.
	var seconds float64
	for _, index := range status.CpusAllowedList {
		core := stat.CPU[int64(index)]
		seconds += (core.Idle + core.Iowait) / float64(len(status.CpusAllowedList))
	}
	return time.Duration(seconds * float64(time.Second))
}
