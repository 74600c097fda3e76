package knownissue

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

// recordingTest records the outcome of a test instead of reporting it.
type recordingTest struct {
	testing.TB
	cleanups  []func()
	hasFailed bool
}

func (r *recordingTest) Cleanup(cleanup func()) { r.cleanups = append(r.cleanups, cleanup) }
func (r *recordingTest) Errorf(string, ...any)  { r.hasFailed = true }
func (r *recordingTest) FailNow()               { r.hasFailed = true }

func TestOnlyTheMarkedFailurePasses(t *testing.T) {
	for name, test := range map[string]struct {
		setupError   error
		markedErrors []error
		isFailure    bool
	}{
		"the bug shows":                      {markedErrors: []error{io.EOF}},
		"the bug does not show":              {markedErrors: []error{nil}, isFailure: true},
		"the setup fails":                    {setupError: io.EOF, markedErrors: []error{io.EOF}, isFailure: true},
		"one of two assertions shows no bug": {markedErrors: []error{io.EOF, nil}, isFailure: true},
	} {
		t.Run(name, func(t *testing.T) {
			recorder := &recordingTest{TB: t}
			require.NoError(recorder, test.setupError)
			for _, err := range test.markedErrors {
				require.NoError(ExpectFailure(recorder), err)
			}
			for _, cleanup := range recorder.cleanups {
				cleanup()
			}
			require.Equal(t, test.isFailure, recorder.hasFailed)
		})
	}
}
