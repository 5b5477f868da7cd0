package docs

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"
)

// In `if save(); err != nil`, a reader takes err for the result of save. Write two statements.
func TestAnIfHeaderHoldsOnlyWhatItsConditionTests(t *testing.T) {
	files := token.NewFileSet()
	err := filepath.WalkDir("..", func(path string, _ fs.DirEntry, err error) error {
		if path == "../vendor" {
			return fs.SkipDir
		} else if err != nil || !strings.HasSuffix(path, ".go") {
			return err
		}
		file, err := parser.ParseFile(files, path, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for node := range ast.Preorder(file) {
			if s, ok := node.(*ast.IfStmt); ok && s.Init != nil && !testsItsHeader(s) {
				t.Errorf("%s: the condition does not test this statement; put it on a line of its own", files.Position(s.Pos()))
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

func testsItsHeader(s *ast.IfStmt) bool {
	var assigned []ast.Expr
	switch header := s.Init.(type) {
	case *ast.AssignStmt:
		assigned = header.Lhs
	case *ast.IncDecStmt:
		assigned = []ast.Expr{header.X}
	}
	for node := range ast.Preorder(s.Cond) {
		for _, target := range assigned {
			if tested, ok := node.(ast.Expr); ok && types.ExprString(tested) == types.ExprString(target) {
				return true
			}
		}
	}
	return false
}
