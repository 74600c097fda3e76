//go:build unix

package framing

import "cmp"

const (
	// pollingLowWaterBytes is SO_RCVLOWAT during polling. Less data wakes no thread, but a non-blocking read still returns it.
	// Linux also grows the receive buffer to this size, so that a large frame needs few polls.
	pollingLowWaterBytes = maxTransferBytes
	// maxEmptyPolls in a row end the polling. They cost about as much as one wake-up.
	maxEmptyPolls = 4
)

// polling is the state of a socket that is read on a schedule while it is busy. It belongs to the reading goroutine.
type polling struct {
	// schedule is nil for a socket that is never polled.
	schedule ReadSchedule
	// isPolling is set exactly while SO_RCVLOWAT is raised. A read must then not wait for readiness.
	isPolling bool
	// isDrained is set if the last read did not fill its buffer.
	isDrained bool
}

func (s *tcpSocket) setSchedule(schedule ReadSchedule) { s.schedule = schedule }

func (s *tcpSocket) Read(buffer []byte) (count int, err error) {
	buffer = buffer[:min(len(buffer), maxTransferBytes)]
	if s.isPolling {
		if count, err = s.pollForData(buffer); count > 0 {
			return count, err
		}
		s.schedule.FinishPoll()
		if resetError := s.setPolling(false); err != nil || resetError != nil {
			return 0, cmp.Or(err, resetError)
		}
	}
	if count, err = s.readOnce(buffer); err == nil && s.isDrained && s.schedule != nil && s.schedule.RecordArrival() {
		err = s.setPolling(true)
	}
	return count, err
}

// pollForData returns 0 and nil if the socket has become idle, or the schedule has ended.
func (s *tcpSocket) pollForData(buffer []byte) (int, error) {
	for range maxEmptyPolls {
		if s.isDrained && !s.schedule.WaitForPoll() {
			break
		}
		if count, err := s.readOnce(buffer); count > 0 || err != nil {
			return count, err
		}
	}
	return 0, nil
}

func (s *tcpSocket) setPolling(isPolling bool) error {
	lowWaterBytes := 1
	s.isPolling = isPolling
	if isPolling {
		lowWaterBytes = pollingLowWaterBytes
	}
	return setLowWater(s.descriptor, lowWaterBytes)
}
