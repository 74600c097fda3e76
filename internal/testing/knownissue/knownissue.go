// Package knownissue marks one assertion of a test as expected to fail, because it shows an open bug:
//
//	require.NoError(knownissue.ExpectFailure(t), err)
//
// Replacing the call with t turns the test into the regression test of the fix.
package knownissue

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// ExpectFailure returns the first argument for one assertion. If that assertion fails, it is logged and the test
// continues. Otherwise t fails when it ends. Any other failure of t remains a failure.
func ExpectFailure(t testing.TB) require.TestingT {
	t.Helper()
	expected := &expectation{t: t}
	t.Cleanup(func() {
		t.Helper()
		if !expected.hasFailed.Load() {
			t.Errorf("the assertion marked with ExpectFailure did not fail; if the bug is fixed, remove the mark and its row in README.md")
		}
	})
	return expected
}

type expectation struct {
	t         testing.TB
	hasFailed atomic.Bool
}

func (e *expectation) Errorf(format string, arguments ...any) {
	e.hasFailed.Store(true)
	e.t.Logf("known issue, failed as expected: "+format, arguments...)
}

// FailNow returns, so that a simulator script can end normally and its remaining checks run.
func (e *expectation) FailNow() {}
