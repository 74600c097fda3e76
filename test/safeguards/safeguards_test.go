package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTableMatchesSourceTestsAndDocumentation(t *testing.T) {
	t.Chdir("../..")
	documentation, err := os.ReadFile("test/safeguards/README.md")
	require.NoError(t, err)
	for _, s := range safeguards {
		t.Run(s.name, func(t *testing.T) {
			require.NotEmpty(t, s.edits)
			_, err := applyEdits(s.edits)
			require.NoError(t, err)
			require.False(t, regexp.MustCompile(s.expected).MatchString(""), "the expected pattern matches any output")

			function, _, _ := strings.Cut(s.guard.name, "/")
			require.True(t, strings.Contains(readTestSource(t, s.guard.directory), "func "+function+"("), "%s has no %s", s.guard.directory, function)
			row := regexp.MustCompile("`" + s.name + "` .*`" + s.guard.name + "`")
			require.True(t, row.Match(documentation), "test/safeguards/README.md has no row that matches %s", row)
		})
	}
}

func readTestSource(t *testing.T, directory string) string {
	paths, err := filepath.Glob(filepath.Join(directory, "*_test.go"))
	require.NoError(t, err)
	var source strings.Builder
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		source.Write(data)
	}
	return source.String()
}

func TestEditRequiresExactlyOneMatch(t *testing.T) {
	path := filepath.Join(t.TempDir(), "source.go")
	require.NoError(t, os.WriteFile(path, []byte("a b b c"), 0o600))
	contents, err := applyEdits([]edit{{path, "a", "x"}, {path, "c", "y"}})
	require.NoError(t, err)
	require.Equal(t, map[string]string{path: "x b b y"}, contents)
	_, err = applyEdits([]edit{{path, "b", ""}})
	require.ErrorContains(t, err, "2 times")
	_, err = applyEdits([]edit{{path, "d", ""}})
	require.ErrorContains(t, err, "0 times")
}

func TestOnlyTheExpectedFailureIsACatch(t *testing.T) {
	require.NoError(t, testRun{"TestA", "lost write\n--- FAIL: TestA (0.01s)"}.checkFailure("lost write"))
	for output, expected := range map[string]string{
		"lost write\n--- PASS: TestA (0.01s)":                 "passes without the safeguard",
		"other error\n--- FAIL: TestA (0.01s)":                "does not match",
		"lost write\n--- FAIL: TestAB (0.01s)":                "did not compile",
		"a.go:1: lost write\nFAIL\tp [build failed]":          "did not compile",
		"lost write\npanic: test timed out after 10m0s":       "timed out",
		"lost write\n--- FAIL: TestA (0.01s)\npanic: nil map": "panicked",
	} {
		require.ErrorContains(t, testRun{"TestA", output}.checkFailure("lost write"), expected, output)
	}
}
