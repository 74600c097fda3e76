package main

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/wire"
)

// runVerify checks a history of one put and a final get that returns getCode.
func runVerify(t *testing.T, getCode wire.Code, flags ...string) (output string, err error) {
	path, now := filepath.Join(t.TempDir(), "history"), history.Time(time.Now().UnixNano())
	writer, err := history.Create(path, history.Header{ProcessCount: 1, Origin: now})
	require.NoError(t, err)
	put := history.Record{Kind: history.KindPut, Tenant: 1, Shard: 2, Key: "parcel", Digest: 7, After: 1, Timestamp: now.Timestamp(), Invoked: now, Returned: now + 1}
	get := put
	get.Kind, get.IsFinal, get.Code, get.Version, get.Invoked, get.Returned = history.KindGet, true, getCode, put.Timestamp, now+2, now+3
	writer.Finish(0, &put)
	writer.Finish(0, &get)
	require.NoError(t, writer.Close())

	var text strings.Builder
	command := newRootCommand()
	command.SetOut(&text)
	command.SetArgs(append([]string{"verify", path}, flags...))
	err = command.Execute()
	return text.String(), err
}

func TestVerifyFailsUnlessEveryPromiseIsCheckedAndKept(t *testing.T) {
	output, err := runVerify(t, wire.Code_CODE_OK, "--not-exercised", "cleanup", "--linearizability")
	require.NoError(t, err, output)

	output, err = runVerify(t, wire.Code_CODE_OK)
	require.Error(t, err)
	require.Contains(t, output, "cleanup unchecked")

	output, err = runVerify(t, wire.Code_CODE_KEY_NOT_FOUND, "--not-exercised", "cleanup")
	require.Error(t, err)
	require.Contains(t, output, `durability violated: key "parcel" showed no value`)

	_, err = runVerify(t, wire.Code_CODE_OK, "--not-exercised", "speed")
	require.ErrorContains(t, err, `promise "speed" is not one of durability`)
}
