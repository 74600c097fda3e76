//go:build race

package limits_test

import (
	"crypto/tls"
	"testing"
)

// With the detector, the flood's default key exchange starves the nodes.
// make test-race therefore runs this test in place of the strict one. journal/reviews/restored-tests.md has the measurements.
func TestIdleConnectionsUnderTheRaceDetector(t *testing.T) {
	testIdleConnections(t, idleOptions{hasTimeoutPerRequest: true, readQuery: "?timeout=1m", floodCurves: []tls.CurveID{tls.CurveP256}})
}
