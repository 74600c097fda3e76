package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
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

func TestOnlyTheFetchOfALargeValueIsDeferred(t *testing.T) {
	const largeBytes = mvcc.LargeValueBytes + 1
	engine := openTestEngine(t)
	for _, test := range []struct {
		valueBytes, maxValueBytes, expectedOmittedBytes int
		isDeferred                                      bool
	}{
		{largeBytes - 1, 0, 0, false}, {largeBytes, 0, 0, true}, {largeBytes, largeBytes, 0, true}, {largeBytes + 1, largeBytes, largeBytes + 1, false}, {2, 1, 2, false},
	} {
		key, batch := fmt.Append(nil, test), engine.NewBatch()
		batch.PutVersion(2, 1, key, mvcc.Version{Timestamp: 5, Value: make([]byte, test.valueBytes)}, keyspace.RequestID{})
		require.NoError(t, batch.Commit())
		var actual *wire.Response
		var deferred []Read
		read := Read{Timestamp: 10, view: &View{Span: keyspace.FullSpan()}, DeferLarge: func(read Read) { deferred = append(deferred, read) }, Call: &Call{
			Request: &wire.Request{Operation: wire.Operation_OPERATION_GET, TenantId: 1, Key: key, At: 10, MaxValueBytes: uint32(test.maxValueBytes)},
			Respond: func(_ *Call, response *wire.Response) { actual = response },
		}}
		reader := engine.NewReader()
		require.NoError(t, read.Execute(reader))
		require.Equal(t, test.isDeferred, actual == nil, "%+v", test)
		for _, read := range deferred {
			require.NoError(t, read.Execute(reader))
		}
		require.NoError(t, reader.Close())
		require.EqualValues(t, test.expectedOmittedBytes, actual.OmittedValueBytes, "%+v", test)
		require.Equal(t, test.valueBytes-test.expectedOmittedBytes, len(actual.Value), "%+v", test)
	}
}
