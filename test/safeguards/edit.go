package main

import (
	"cmp"
	"fmt"
	"go/scanner"
	"go/token"
	"go/types"
	"slices"
)

// edit replaces the tokens of search, which occur exactly once in the statements that have the anchor.
type edit struct{ anchor, search, replacement string }

// replace returns an edit whose anchor is the name of its safeguard.
func replace(search, replacement string) edit {
	return edit{search: search, replacement: replacement}
}

// patch replaces the text of a site.
type patch struct {
	site
	text string
}

// applyEdits returns the content of each file that the removal of s changes, by path.
func (index anchorIndex) applyEdits(s safeguard) (map[string]string, error) {
	var patches []patch
	for _, e := range s.edits {
		anchor := cmp.Or(e.anchor, s.name)
		matches := findMatches(index[anchor], e)
		if len(matches) != 1 {
			return nil, fmt.Errorf("the %d statements after %q contain %q %d times, expected once: see test/safeguards/README.md",
				len(index[anchor]), anchorPrefix+anchor, e.search, len(matches))
		}
		patches = append(patches, matches[0])
	}
	slices.SortFunc(patches, func(a, b patch) int { return b.start - a.start })
	contents := map[string]string{}
	for _, p := range patches {
		content := cmp.Or(contents[p.path], p.fileContent)
		contents[p.path] = content[:p.start] + p.text + content[p.end:]
	}
	return contents, nil
}

// findMatches returns a patch for each occurrence of e.search in sites.
// An identifier that no site contains has been renamed, so it matches any one other identifier.
func findMatches(sites []site, e edit) (matches []patch) {
	isPresent := map[string]bool{}
	for _, s := range sites {
		for _, t := range scanTokens(s.fileContent[s.start:s.end]) {
			isPresent[t.text] = true
		}
	}
	pattern := scanTokens(e.search)
	for _, s := range sites {
		tokens := scanTokens(s.fileContent[s.start:s.end])
		for ; len(tokens) >= len(pattern); tokens = tokens[1:] {
			if newNames, isMatch := matchTokens(pattern, tokens, isPresent); isMatch {
				matched := site{s.path, s.fileContent, s.start + tokens[0].offset, s.start + tokens[len(pattern)-1].getEnd()}
				matches = append(matches, patch{matched, renameIdentifiers(e.replacement, newNames)})
			}
		}
	}
	return matches
}

// matchTokens reports whether tokens starts with pattern, and returns the new name of each renamed identifier.
func matchTokens(pattern, tokens []sourceToken, isPresent map[string]bool) (newNames map[string]string, isMatch bool) {
	newNames = map[string]string{}
	for i, expected := range pattern {
		if expected.isRenamable && !isPresent[expected.text] && tokens[i].isRenamable && newNames[expected.text] == "" {
			newNames[expected.text] = tokens[i].text
		}
		if tokens[i].text != cmp.Or(newNames[expected.text], expected.text) {
			return nil, false
		}
	}
	return newNames, true
}

func renameIdentifiers(source string, newNames map[string]string) string {
	for _, t := range slices.Backward(scanTokens(source)) {
		source = source[:t.offset] + cmp.Or(newNames[t.text], t.text) + source[t.getEnd():]
	}
	return source
}

type sourceToken struct {
	text   string
	offset int
	// isRenamable is true for an identifier that is not predeclared.
	isRenamable bool
}

func (t sourceToken) getEnd() int { return t.offset + len(t.text) }

// scanTokens returns the Go tokens of source, without comments and line ends.
func scanTokens(source string) (tokens []sourceToken) {
	var s scanner.Scanner
	file := token.NewFileSet().AddFile("", -1, len(source))
	s.Init(file, []byte(source), nil, 0)
	for position, kind, literal := s.Scan(); kind != token.EOF; position, kind, literal = s.Scan() {
		if literal != "\n" {
			isRenamable := kind == token.IDENT && types.Universe.Lookup(literal) == nil
			tokens = append(tokens, sourceToken{cmp.Or(literal, kind.String()), file.Offset(position), isRenamable})
		}
	}
	return tokens
}
