package docs

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// Some of the journal's old names, such as run and line, are also ordinary words. These are the others.
var retiredWords = strings.Fields(`attendance audience bulletin census charter cohort deaf excerpt guest heir journal knock
	lineup memo outline outlook overhear patience roomy rush seat shun speaker stance tally tallies yardstick`)

func TestRetiredWordsStayOutOfNames(t *testing.T) {
	files, words := token.NewFileSet(), regexp.MustCompile(`[A-Z]?[a-z]+`)
	check := func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(files, path, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for node := range ast.Preorder(file) {
			name, ok := node.(*ast.Ident)
			if !ok {
				continue
			}
			for _, word := range words.FindAllString(name.Name, -1) {
				word = strings.ToLower(word)
				if slices.Contains(retiredWords, word) || slices.Contains(retiredWords, strings.TrimSuffix(word, "s")) {
					t.Errorf("%s: %s has the word %q; journal/old-names.md has the usual one", files.Position(name.Pos()), name.Name, word)
				}
			}
		}
		return nil
	}
	for _, root := range []string{"../cmd", "../internal"} {
		if err := filepath.WalkDir(root, check); err != nil {
			t.Fatal(err)
		}
	}
}
