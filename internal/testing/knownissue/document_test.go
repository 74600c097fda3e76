package knownissue

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const repositoryRoot = "../../.."

// listMarkedFunctions returns the names of the functions in the repository's test files that use ExpectFailure.
func listMarkedFunctions(t *testing.T) (names []string) {
	require.NoError(t, filepath.WalkDir(repositoryRoot, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && path != repositoryRoot && (strings.HasPrefix(entry.Name(), ".") || entry.Name() == "node_modules"):
			return filepath.SkipDir
		case !strings.HasSuffix(path, "_test.go"):
			return nil
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for _, declaration := range file.Decls {
			if function, isFunction := declaration.(*ast.FuncDecl); isFunction && isMarked(function) {
				names = append(names, function.Name.Name)
			}
		}
		return nil
	}))
	return names
}

func isMarked(function *ast.FuncDecl) bool {
	for node := range ast.Preorder(function) {
		if selector, isSelector := node.(*ast.SelectorExpr); isSelector && types.ExprString(selector) == "knownissue.ExpectFailure" {
			return true
		}
	}
	return false
}

func TestKnownIssuesListsExactlyTheMarkedTests(t *testing.T) {
	document, err := os.ReadFile(filepath.Join(repositoryRoot, "README.md"))
	require.NoError(t, err)
	listed := regexp.MustCompile(`\bTest[A-Z]\w*`).FindAllString(string(document), -1)
	slices.Sort(listed)
	require.ElementsMatch(t, slices.Compact(listed), listMarkedFunctions(t), "list A is README.md, and list B the marked tests")
}
