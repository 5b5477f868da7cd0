package rulebook

import (
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/query/recording/pinned"
)

func TestAQuerysNeedsFollowEachEdit(t *testing.T) {
	var book *Book
	for _, name := range []string{"other", "r", "other", "again", "r"} {
		c := Contents{Rules: []pinned.Definition{{Name: name, Expr: "sum(y)", Interval: 15_000}}, Volatile: func([]*labels.Matcher) bool { return false }}
		book = New(c, book)
		for _, text := range []string{"r > 1", "x > r", "x > 1", `{__name__=~"r|x"} > 1`} {
			if got, want := book.Needs(text), New(c, nil).Needs(text); !slices.Equal(got, want) {
				t.Errorf("with %s recorded, %s needs %v, and not %v", name, text, got, want)
			}
		}
	}
}
