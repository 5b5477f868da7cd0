package engine

import (
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
)

// In PromQL a join fails if its "one" side has a duplicate, but only at steps where its other side has some series,
// matching or not. Whoever has a part of the fleet cannot tell, since that series may be in another part. So it must fail
// on every duplicate, and leave the last word to an evaluation of the whole.

// IsDuplicateMatch reports whether an error, which may have come from another server, is of that kind.
func IsDuplicateMatch(err error) bool {
	return err != nil && strings.Contains(err.Error(), "found duplicate series for the match group")
}

// exposeDuplicates adds a series that matches nothing to a join's other side.
func exposeDuplicates(b *parser.BinaryExpr, g Grid) {
	m := b.VectorMatching
	if m == nil || b.Op.IsSetOperator() || m.On && len(m.MatchingLabels) == 0 { // The last matches all parts alike.
		return
	}
	stranger := labels.NewBuilder(labels.FromStrings("\xffstranger", salt))
	for _, name := range m.MatchingLabels {
		stranger.Set(name, salt)
	}
	points := make([]promql.FPoint, g.Len())
	for i := range points {
		points[i].T = g.At(i)
	}
	other := &b.LHS
	if m.Card == parser.CardOneToMany {
		other = &b.RHS
	}
	*other = &parser.BinaryExpr{Op: parser.LOR, VectorMatching: &parser.VectorMatching{Card: parser.CardManyToMany},
		LHS: *other, RHS: standIn(filled(promql.Matrix{{Metric: stranger.Labels(), Floats: points}}, g), (*other).PositionRange())}
}

// IsClash reports whether an evaluation has failed because two series met where there can be only one.
func IsClash(err error) bool {
	return err != nil && (IsDuplicateMatch(err) || strings.Contains(err.Error(), "multiple matches for labels") || strings.Contains(err.Error(), "the same labelset"))
}
