//go:build unix

package framing_test

import (
	"bytes"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/rpc/framing"
	"github.com/driftproof/driftproof/internal/rpc/framing/framingtest"
)

// randomSchedule always starts polling, and ends it at random.
type randomSchedule struct{ startCount, pollCount, finishCount atomic.Int64 }

func (s *randomSchedule) RecordArrival() bool { return s.startCount.Add(1) > 0 }

func (s *randomSchedule) WaitForPoll() bool {
	s.pollCount.Add(1)
	time.Sleep(100 * time.Microsecond)
	return rand.N(10) > 0
}

func (s *randomSchedule) FinishPoll() { s.finishCount.Add(1) }

func (s *randomSchedule) isIdle() bool { return s.startCount.Load() == s.finishCount.Load() }

func TestPolledStreamDeliversFramesAcrossIdlePeriodsAndSeesItsEnd(t *testing.T) {
	schedule, readErrors := &randomSchedule{}, make(chan error, 1)
	runWithBothCredentials(t, framingtest.AcceptAll(func(stream *framing.Stream) error {
		stream.SetReadSchedule(schedule)
		readErrors <- framingtest.Echo(stream)
		return nil
	}), func(t *testing.T, f fixture) {
		schedule.startCount.Store(schedule.finishCount.Load()) // TLS ends a stream without a last read of the socket.
		stream, firstPollCount := f.openStream(t), schedule.pollCount.Load()
		for index := range 100 {
			expected := bytes.Repeat([]byte{byte(index)}, 1<<(index%23))
			stream.SendFrame(expected)
			frame, err := stream.ReadFrame(nil)
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, frame), "frame %d", index)
			if index%10 == 0 { // The next frame is lost unless the low-water mark is reset.
				require.Eventually(t, schedule.isIdle, time.Minute, time.Millisecond)
			}
		}
		require.Greater(t, schedule.pollCount.Load(), firstPollCount)
		stream.Close()
		require.ErrorIs(t, <-readErrors, io.EOF)
	})
}
