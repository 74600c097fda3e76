package diagnosis

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

// countLogged records count slow requests of the tenants from firstTenant on, which advance by step.
func countLogged(log *SlowLog, count int, firstTenant, step uint64) (loggedCount int) {
	for index := range count {
		entry := &wire.SlowRequest{TenantId: firstTenant + uint64(index)*step}
		if log.Record(entry); entry.Id != 0 {
			loggedCount++
		}
	}
	return loggedCount
}

func TestTheSlowLogIsBoundedAndOneTenantDisplacesNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := newTestService(1).slowLog
		require.Equal(t, tenantSlowEntryBurst, countLogged(log, 1000, 1, 0))
		require.Equal(t, slowEntryBurst-tenantSlowEntryBurst, countLogged(log, 1000, 2, 1))
		require.EqualValues(t, 2000-slowEntryBurst, log.omittedCount.Load())
		for range 200 { // Nothing writes the lines, as with a blocked log.
			time.Sleep(time.Second)
			require.Equal(t, slowEntryRate, countLogged(log, 20, 2, 1))
		}
		require.Len(t, log.entries, keptSlowEntryCount)
	})
}

func TestOnlyDenialsAreOmittedFromTheAdminLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		log := NewAdminLog(slog.New(slog.NewTextHandler(&output, &slog.HandlerOptions{Level: slog.LevelError})))
		for _, code := range []wire.Code{wire.Code_CODE_PERMISSION_DENIED, wire.Code_CODE_OK} {
			for range 200 {
				log.Record(AdminAction{Code: code, FormatParameters: func() string { return "" }})
			}
		}
		require.Equal(t, denialBurst, strings.Count(output.String(), "code=permission_denied"))
		require.Equal(t, 200, strings.Count(output.String(), "code=ok"))
		require.Contains(t, output.String(), "omitted_count=150")
	})
}

func TestParametersHaveNoCredentialsOrKeys(t *testing.T) {
	require.Equal(t, `{"url":"s3://REDACTED@bucket/x?REDACTED","keep":"1h"}`, FormatDocument([]byte(`{"url":"s3://user:pass/word@bucket/x?signature=1","keep":"1h"}`)))
	require.Equal(t, `"s3://REDACTED@bucket"`, FormatDocument([]byte(`"s3:\/\/user:password@bucket"`)))
	require.Len(t, RedactValue(strings.Repeat("x", 5000)), maxValueLength)
	for _, url := range []string{`s3://user:"secret@bucket`, "s3://bucket#secret", "s3://user:secret?secret@bucket", "s3://bucket?user=a@b&key=secret"} {
		require.NotContains(t, RedactValue(url), "secret")
		require.NotContains(t, FormatMessage(&wire.ControlRequest{Operation: &wire.ControlRequest_ResolveTenant{ResolveTenant: &wire.ResolveTenantRequest{Name: url}}}), "secret")
	}
	split := &wire.SplitShardRequest{TenantId: 77, Key: []byte("private")}
	text := FormatMessage(&wire.ControlRequest{Operation: &wire.ControlRequest_SplitShard{SplitShard: split}})
	require.Contains(t, text, "77")
	require.NotContains(t, text, "private")
	require.NotEmpty(t, split.Key)
}
