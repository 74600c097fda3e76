package operations

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
)

// listDocumentedMetrics returns the names in the first column of each table in docs/ whose first heading is "Metric".
func listDocumentedMetrics(t *testing.T) (names []string) {
	paths, err := filepath.Glob("../../docs/*.md")
	require.NoError(t, err)
	tablePattern, namePattern := regexp.MustCompile(`(?m)^\| Metric \|.*\n((?:\|.*\n)+)`), regexp.MustCompile("`([a-z_]+)`")
	for _, path := range paths {
		page, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, table := range tablePattern.FindAllStringSubmatch(string(page), -1) {
			for row := range strings.Lines(table[1]) {
				for _, name := range namePattern.FindAllStringSubmatch(strings.Split(row, "|")[1], -1) {
					names = append(names, "driftproof_"+strings.TrimPrefix(name[1], "driftproof_"))
				}
			}
		}
	}
	return names
}

func TestDocumentedMetricsExist(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Config{NodeCount: 1, IsSecure: true}).Nodes[0]
	names := listDocumentedMetrics(t)
	require.NotEmpty(t, names)
	for _, name := range names {
		if strings.HasSuffix(name, "_duration_seconds") {
			name += "_count"
		}
		_, err := node.ReadMetric(t.Context(), name)
		require.NoError(t, err, name)
	}
}
