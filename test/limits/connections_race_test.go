//go:build race

package limits_test

import "testing"

// With the detector, the flood's default key exchange starves the healthy client, which shares this process.
// make test-race therefore runs this test in place of the strict one. journal/restored-tests.md has the measurements.
func TestIdleConnectionsUnderTheRaceDetector(t *testing.T) {
	testIdleConnections(t, starvedIdleOptions)
}
