package bulk

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNoReportPrecedesTheFirstLineOrRecord(t *testing.T) {
	for expectedPrefix, begin := range map[string]func(*Progress){
		"started\n0 records": func(progress *Progress) { progress.Printf("started") },
		"1 records":          func(progress *Progress) { progress.AddRecords(1, 1) },
	} {
		synctest.Test(t, func(t *testing.T) {
			var output strings.Builder
			progress := StartProgress(&output, false)
			time.Sleep(logInterval + time.Second)
			begin(progress)
			time.Sleep(logInterval)
			progress.Stop()
			require.Regexp(t, "^"+expectedPrefix, output.String())
		})
	}
}
