package operations

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	codeBlockPattern = regexp.MustCompile("(?s)```.*?```")
	// relativeLinkPattern captures the path and the anchor of a link without a URL scheme. Either may be empty.
	relativeLinkPattern = regexp.MustCompile(`\]\(([^\s:#)]*)#?([^\s:)]*)\)`)
	headingPattern      = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuationPattern  = regexp.MustCompile(`[^\w -]`)
)

func readProse(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return codeBlockPattern.ReplaceAllString(string(content), "")
}

// listAnchors returns the anchors that GitHub derives from the headings of prose.
func listAnchors(prose string) (anchors []string) {
	for _, heading := range headingPattern.FindAllStringSubmatch(prose, -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-"))
	}
	return anchors
}

func TestRelativeLinksResolve(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"*.md", "*/*.md", "test/*/*.md"} {
		pages, err := filepath.Glob(filepath.Join(repositoryRoot, pattern))
		require.NoError(t, err)
		require.NotEmpty(t, pages, pattern)
		for _, page := range pages {
			checkLinks(t, page)
		}
	}
}

func checkLinks(t *testing.T, page string) {
	t.Helper()
	for _, link := range relativeLinkPattern.FindAllStringSubmatch(readProse(t, page), -1) {
		target, anchor := page, link[2]
		if link[1] != "" {
			target = filepath.Join(filepath.Dir(page), link[1])
		}
		_, err := os.Stat(target)
		if assert.NoError(t, err, "link in %s", page) && anchor != "" {
			assert.Contains(t, listAnchors(readProse(t, target)), anchor, "link from %s to %s", page, target)
		}
	}
}
