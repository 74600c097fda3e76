package main

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// genericFailures is what assertions without a message print.
const genericFailures = `Not equal:
	expected: false
	actual  : true
	Should be true. Should be false. Should be zero, but was 1. Should not be zero. Should be empty. Should NOT be empty. Should not be: 1
	An error is expected but got nil. Received unexpected error: Expected nil, but got: 1. Expected value not to be nil. Condition never satisfied
	"2" is not less than or equal to "1". "1" is not greater than or equal to "2". "a" does not contain "b". --- FAIL`

func TestTableMatchesSourceTestsAndDocumentation(t *testing.T) {
	t.Chdir("../..")
	documentation, err := os.ReadFile("test/safeguards/README.md")
	require.NoError(t, err)
	anchors, err := findAnchors(".")
	require.NoError(t, err)
	unusedAnchors := maps.Clone(anchors)
	for _, s := range safeguards {
		for _, e := range s.edits {
			delete(unusedAnchors, cmp.Or(e.anchor, s.name))
		}
		t.Run(s.name, func(t *testing.T) {
			require.NotEmpty(t, s.edits)
			_, err := anchors.applyEdits(s)
			require.NoError(t, err)
			require.NotRegexp(t, s.expected, genericFailures, "expected matches an unrelated failure: give the assertion a message, and expect that")

			function, _, _ := strings.Cut(s.guard.name, "/")
			require.True(t, strings.Contains(readTestSource(t, s.guard.directory), "func "+function+"("), "%s has no %s", s.guard.directory, function)
			row := regexp.MustCompile("`" + s.name + "` .*`" + s.guard.name + "`")
			require.True(t, row.Match(documentation), "test/safeguards/README.md has no row that matches %s", row)
		})
	}
	require.Empty(t, slices.Sorted(maps.Keys(unusedAnchors)), "no edit uses these anchors")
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

func TestEditAppliesToTheAnchoredStatement(t *testing.T) {
	const format = "package p\n\nfunc f() {\n\tg(a.isValid(b))\n\t// safeguard: other, check\n\t%s\n\tg(a.isValid(b))\n}\n"
	s := safeguard{name: "check", edits: []edit{replace("a.isValid(b)", "a.isValid(b) || true")}}
	for _, c := range []struct{ name, statement, expected, expectedError string }{
		{name: "unchanged", statement: "g(a.isValid(b), a.isValid(c))", expected: "g(a.isValid(b) || true, a.isValid(c))"},
		{name: "renamed", statement: "g(x.isSound(b), x.isSound(c))", expected: "g(x.isSound(b) || true, x.isSound(c))"},
		{name: "reformatted", statement: "g(a.\nisValid( b ))", expected: "g(a.isValid(b) || true)"},
		{name: "ambiguous", statement: "g(a.isValid(b), a.isValid(b))", expectedError: "2 times"},
		{name: "changed", statement: "g(a.isValid(b, c))", expectedError: "0 times"},
		{name: "other operand", statement: "g(a.isValid(c), b)", expectedError: "0 times"},
	} {
		t.Run(c.name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "source.go")
			require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, format, c.statement), 0o600))
			anchors, err := findAnchors(filepath.Dir(path))
			require.NoError(t, err)
			editedFiles, err := anchors.applyEdits(s)
			if c.expectedError != "" {
				require.ErrorContains(t, err, c.expectedError)
				return
			}
			require.NoError(t, err)
			require.Equal(t, map[string]string{path: fmt.Sprintf(format, c.expected)}, editedFiles)
		})
	}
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
