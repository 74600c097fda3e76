package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// A read runs on another task than the one that admitted it, so its replica may change in between (G4).
func TestReadIsCheckedAgainAfterItsFetch(t *testing.T) {
	const readTimestamp = 10
	engine := openTestEngine(t)
	for name, test := range map[string]struct {
		change   func(*View)
		expected wire.Code
	}{
		"watermark_at_read":    {func(view *View) { view.watermark.Store(readTimestamp) }, wire.Code_CODE_KEY_NOT_FOUND},
		"watermark_above_read": {func(view *View) { view.watermark.Store(readTimestamp + 1) }, wire.Code_CODE_BELOW_WATERMARK},
		"invalid_view":         {(*View).invalidate, wire.Code_CODE_REDIRECT},
	} {
		t.Run(name, func(t *testing.T) {
			var actual *wire.Response
			read := Read{Timestamp: readTimestamp, view: &View{Span: keyspace.FullSpan()}, Call: &Call{
				Request: &wire.Request{Operation: wire.Operation_OPERATION_GET, TenantId: 1, Key: []byte("key"), At: readTimestamp},
				Respond: func(_ *Call, response *wire.Response) { actual = response },
			}}
			test.change(read.view)
			reader := engine.NewReader()
			require.NoError(t, read.Execute(reader))
			require.NoError(t, reader.Close())
			require.Equal(t, test.expected, actual.Code, "the response code is %s", actual.Code)
		})
	}
}
