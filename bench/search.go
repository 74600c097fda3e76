package main

import "math"

// search looks for the highest load that meets the limits. It multiplies or divides the load by step
// until it has seen both outcomes, and then bisects geometrically.
type search struct {
	// next is the load to probe.
	next, step float64
	// highestMet and lowestMissed are 0 until a probe has that outcome.
	highestMet, lowestMissed float64
}

// record takes the outcome of the probe at s.next.
func (s *search) record(areLimitsMet bool) {
	if areLimitsMet {
		s.highestMet = s.next
	} else {
		s.lowestMissed = s.next
	}
	switch {
	case s.lowestMissed == 0:
		s.next *= s.step
	case s.highestMet == 0:
		s.next /= s.step
	default:
		s.next = math.Sqrt(s.highestMet * s.lowestMissed)
	}
}
