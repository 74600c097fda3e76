package main

import (
	"bytes"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// anchorPrefix starts a comment that names the safeguards of the next statement.
const anchorPrefix = "// safeguard: "

// site is a statement that follows an anchor comment.
type site struct {
	path, fileContent string
	// start and end are offsets in fileContent.
	start, end int
}

// anchorIndex lists the sites of each anchor name.
type anchorIndex map[string][]site

// findAnchors indexes the Go files below root.
func findAnchors(root string) (anchorIndex, error) {
	index := anchorIndex{}
	err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && path != root && (strings.HasPrefix(entry.Name(), ".") || entry.Name() == "node_modules"):
			return filepath.SkipDir
		case filepath.Ext(path) != ".go":
			return nil
		}
		return index.addFile(path)
	})
	return index, err
}

func (index anchorIndex) addFile(path string) error {
	content, err := os.ReadFile(path)
	if err != nil || !bytes.Contains(content, []byte(anchorPrefix)) {
		return err
	}
	fileSet := token.NewFileSet()
	file, err := parser.ParseFile(fileSet, path, content, parser.ParseComments|parser.SkipObjectResolution)
	if err != nil {
		return err
	}
	for _, group := range file.Comments {
		for _, comment := range group.List {
			names, isAnchor := strings.CutPrefix(comment.Text, anchorPrefix)
			if !isAnchor {
				continue
			}
			node := findNextNode(file, comment)
			anchored := site{path, string(content), fileSet.Position(node.Pos()).Offset, fileSet.Position(node.End()).Offset}
			for name := range strings.SplitSeq(names, ", ") {
				index[name] = append(index[name], anchored)
			}
		}
	}
	return nil
}

// findNextNode returns the first outermost node after comment, or comment itself at the end of file.
func findNextNode(file *ast.File, comment *ast.Comment) ast.Node {
	for node := range ast.Preorder(file) {
		if _, isComment := node.(*ast.Comment); !isComment && node.Pos() > comment.Pos() {
			return node
		}
	}
	return comment
}
