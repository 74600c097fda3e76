package health

import "time"

// ownWorkShare is the share of its cores' time from which a process is late because of its own work, and not starved.
const ownWorkShare = 2.0 / 3

// SchedulingMeter measures the lateness of a periodic timer. The zero value is ready for use.
type SchedulingMeter struct {
	total, ownWork        Meter
	tickedAt, processTime time.Duration
}

// ObserveTick takes a tick that was due interval after the last. processTime is the process's total CPU time for one core.
func (m *SchedulingMeter) ObserveTick(interval, processTime, now time.Duration) {
	if elapsed := now - m.tickedAt; m.tickedAt != 0 {
		delay := max(elapsed-interval, 0)
		m.total.Observe(delay, now)
		if float64(processTime-m.processTime) < ownWorkShare*float64(elapsed) {
			delay = 0
		}
		m.ownWork.Observe(delay, now)
	}
	m.tickedAt, m.processTime = now, processTime
}

// GetDelays returns Sample.Scheduling and Sample.OwnWork.
func (m *SchedulingMeter) GetDelays(now time.Duration) (total, ownWork time.Duration) {
	return m.total.GetDelay(now), m.ownWork.GetDelay(now)
}

// GetVariation returns Sample.SchedulingVariation.
func (m *SchedulingMeter) GetVariation(now time.Duration) Variation { return m.total.GetVariation(now) }
