package coverage

import (
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/function"
	"vouch/internal/wire/batch"
)

// A Shard stands for all the producers that one shard has or could have. They cannot be listed, since the time that
// it has lost may have had all word of some. The zero value stands for every result.
type Shard struct {
	ProducerLabel string
	Index, Of     int
}

func (s Shard) has(l labels.Labels) bool {
	return s.Of == 0 || batch.ShardOf(l.Get(s.ProducerLabel), s.Of) == s.Index
}

// upward keeps the shard if whatever a parent computes from a child's result has the same producer label.
func (s Shard) upward(parent, child parser.Expr) Shard {
	if s.Of == 0 {
		return s
	}
	up, _ := upward(parent, child)
	switch n := parent.(type) {
	case *parser.AggregateExpr:
		if !merges(n) && child == n.Expr { // A series that is missing leaves its place among the top ones to another.
			up = project(!n.Without, n.Grouping...)
		}
	case *parser.Call: // These may write the label, and whether they do depends on its value.
		if function.Selects.In(n) || (function.WritesLabel.In(n) && text(n.Args[1]) == s.ProducerLabel) {
			return Shard{}
		}
	}
	if _, kept := up(Pattern{{Name: s.ProducerLabel, Value: "any"}}).find(s.ProducerLabel); !kept {
		return Shard{}
	}
	return s
}
