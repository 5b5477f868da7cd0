package docs

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"strings"
	"testing"
)

// These may only fall. Lower them when you have named some conditions.
const (
	mostLongConditions = 665
	mostUnbracketed    = 487
)

// longCondition is the number of terms from which a reader needs names for the parts.
const longCondition = 4

func asLogical(e ast.Expr) (*ast.BinaryExpr, bool) {
	b, ok := e.(*ast.BinaryExpr)
	return b, ok && (b.Op == token.LAND || b.Op == token.LOR)
}

// termsOf returns what && and || join in a condition, and whether an && stands beside an || without brackets.
func termsOf(e ast.Expr) (terms []ast.Expr, unbracketed bool) {
	inner := ast.Unparen(e)
	if not, ok := inner.(*ast.UnaryExpr); ok && not.Op == token.NOT {
		return termsOf(not.X)
	}
	joined, ok := asLogical(inner)
	if !ok {
		return []ast.Expr{inner}, false
	}
	for _, side := range []ast.Expr{joined.X, joined.Y} {
		more, within := termsOf(side)
		bare, isLogical := asLogical(side)
		mixes := isLogical && bare.Op != joined.Op
		terms, unbracketed = append(terms, more...), unbracketed || within || mixes
	}
	return terms, unbracketed
}

// hardConditions finds each whole condition once, also those in a function literal within a term.
func hardConditions(root ast.Node) (long, unbracketed []token.Pos) {
	var visit func(ast.Node) bool
	visit = func(node ast.Node) bool {
		e, _ := node.(ast.Expr)
		if _, ok := asLogical(e); !ok {
			return true
		}
		terms, mixes := termsOf(e)
		if len(terms) >= longCondition {
			long = append(long, e.Pos())
		}
		if mixes {
			unbracketed = append(unbracketed, e.Pos())
		}
		for _, term := range terms {
			ast.Inspect(term, visit)
		}
		return false
	}
	ast.Inspect(root, visit)
	return long, unbracketed
}

func TestHardConditionsAreCountedOnce(t *testing.T) {
	for text, want := range map[string][2]int{
		"a && b && c":           {0, 0},
		"a && b && c && d && e": {1, 0},
		"a && b || c":           {0, 1},
		"(a && b) || c":         {0, 0},
		"a && !(b || c && d)":   {1, 1},
		"a && b || c && d":      {1, 1},
		"a || f(func() bool { return b || c && d })": {0, 1},
	} {
		e, err := parser.ParseExpr(text)
		if err != nil {
			t.Fatal(err)
		}
		if long, unbracketed := hardConditions(e); [2]int{len(long), len(unbracketed)} != want {
			t.Errorf("%s has %d long and %d unbracketed, want %v", text, len(long), len(unbracketed), want)
		}
	}
}

func TestHardConditionsOnlyGetFewer(t *testing.T) {
	files := token.NewFileSet()
	var long, unbracketed []token.Pos
	for _, root := range []string{"../cmd", "../internal"} {
		for _, path := range filesUnder(t, root, ".go") {
			isFrozen := strings.Contains(path, "internal/roster/format7/") // It must go on doing just what that format's servers did.
			if strings.HasSuffix(path, "_test.go") || isFrozen {
				continue
			}
			file, err := parser.ParseFile(files, path, nil, parser.SkipObjectResolution)
			if err != nil {
				t.Fatal(err)
			}
			l, u := hardConditions(file)
			long, unbracketed = append(long, l...), append(unbracketed, u...)
		}
	}
	check := func(kind string, found []token.Pos, most int, advice string) {
		t.Logf("%d conditions are %s, of at most %d", len(found), kind, most)
		if len(found) > most {
			t.Errorf("%d too many conditions are %s; %s. With -v, this test lists them all", len(found)-most, kind, advice)
		}
		if testing.Verbose() {
			for _, at := range found {
				fmt.Fprintf(os.Stdout, "%s: %s\n", files.Position(at), kind)
			}
		}
	}
	check("long", long, mostLongConditions, "name the parts of yours, and say why at the branch")
	check("unbracketed", unbracketed, mostUnbracketed, "put brackets around each && that stands beside an ||")
}
