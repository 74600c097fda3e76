package transfer

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

func TestImportRefusesBase64ItemsOfTheAPI(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	f.createTenant("source", "parcel/1", "shipped")
	target := f.createTenant("target")
	_, body := getHTTP(t, f.Nodes[0], "source/keys")
	inputs := []string{f.requireSuccess("", "get", "-t", "source", "parcel/1", "-o", "json")}
	for _, document := range []string{f.requireSuccess("", "scan", "-t", "source", "-o", "json"), body} {
		var page struct{ Items []map[string]any }
		require.NoError(t, json.Unmarshal([]byte(document), &page))
		items, err := json.Marshal(page.Items)
		require.NoError(t, err)
		inputs = append([]string{string(items), strings.Trim(string(items), "[]"), document}, inputs...)
	}
	for _, input := range inputs {
		require.Contains(t, f.requireFailure(input, "import", "-t", "target", "-"), "keys and values are base64", input)
	}
	require.Empty(t, f.readTenant(target))

	f.requireSuccess(`{"key":"YQ==","value":"MQ==","timestamp":"1"}`, "import", "-t", "target", "--allow-unmarked", "-")
	require.Equal(t, map[string]string{"YQ==": "MQ=="}, f.readTenant(target), "text in an export of format 1 may look like base64")
}

func TestImportRefusesTruncatedExport(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	source, target := f.createTenant("source"), f.createTenant("target")
	require.Empty(t, f.requireSuccess("", "export", "-t", "source"))
	// Each page has two records.
	f.requireSuccess(makeRecords(4, 600_000), "import", "-t", "source", "-")
	export := f.requireSuccess("", "export", "-t", "source")
	lines := strings.SplitAfter(export, "\n")
	for lineCount := 1; lineCount < 4; lineCount++ {
		require.Contains(t, f.requireFailure(strings.Join(lines[:lineCount], ""), "import", "-t", "target", "-"), "truncated")
	}
	require.Contains(t, f.requireFailure(lines[0]+lines[2]+lines[3], "import", "-t", "target", "-"), "has 3 records, but was written with 4")
	f.requireSuccess(export+export, "import", "-t", "target", "-")
	require.Equal(t, f.readTenant(source), f.readTenant(target))
}

func TestImportRefusesAnExportWithoutItsMarkers(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	source, target := f.createTenant("source"), f.createTenant("target")
	f.requireSuccess(makeRecords(4, 1), "import", "-t", "source", "-")
	export := f.requireSuccess("", "export", "-t", "source")
	removeMarkers := strings.NewReplacer("\t", "", " ", "").Replace
	lines := strings.SplitAfter(export, "\n")
	for _, input := range []string{lines[1] + lines[2], removeMarkers(lines[0] + lines[1]), strings.ReplaceAll(lines[0], "\t", "    "), removeMarkers(export)} {
		diagnostics := f.requireFailure(input, "import", "-t", "target", "-")
		require.Contains(t, diagnostics, "--allow-unmarked")
		require.Contains(t, diagnostics, "Nothing was written")
	}
	require.Empty(t, f.readTenant(target))
	require.Contains(t, f.requireFailure(export+lines[1], "import", "-t", "target", "-"), "line 5: the record has a timestamp")
	require.Contains(t, f.requireFailure(lines[0]+lines[1], "import", "-t", "target", "--allow-unmarked", "-"), "truncated")
	f.requireSuccess(removeMarkers(export), "import", "-t", "target", "--allow-unmarked", "-")
	require.Equal(t, f.readTenant(source), f.readTenant(target))
}
