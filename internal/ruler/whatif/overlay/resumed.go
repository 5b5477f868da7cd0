package overlay

import (
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/function"
)

// A trend says little of a host after hours: a burst of errors would have passed, and a disk would have stopped filling.
// So in [Resumed] nothing is made up. The saved samples are moved forward, and every window has what it had then.

// addResumed patches the series of the hosts that are presumed down. Their `up` keeps its zeros.
func (o *Overlay) addResumed(others []use, f *Fleet) {
	then, at := o.reading.Then, o.reading.At
	for p := range f.Completeness.Absent {
		if _, replaced := f.Replacements[p.Key()]; replaced {
			continue
		}
		for i, m := range p.Awaited(then.From, at).Missing {
			if m.To == p.Missing[i].To {
				continue
			}
			by := at - at%max(f.Every, 1) - min(then.To, m.From)
			for _, u := range others {
				u.selector.Missing(p.Catalog, m.Of, func(l labels.Labels) {
					series := o.patchOf(p.ID, l)
					series.movedBy = max(series.movedBy, by)
					o.readsBackTo = min(o.readsBackTo, max(o.reads.From, 0)-by)
				})
			}
		}
	}
}

// moved overwrites a series' samples with later ones.
func moved(saved []promql.Sample, by int64) []promql.Sample {
	for i := range saved {
		saved[i].T += by
	}
	return saved
}

// ComparesWithClock reports whether an expression sets samples against a time, as in `node_time_seconds - time()`.
// [Resumed] says nothing of it, since a value that is a time does not move with its sample.
func ComparesWithClock(e parser.Expr) (found bool) {
	parser.Inspect(e, func(n parser.Node, path []parser.Node) error {
		if !function.GivesTime.In(n) {
			return nil
		}
		for _, above := range path {
			if b, is := above.(*parser.BinaryExpr); is && !b.Op.IsSetOperator() {
				found = found || len(parser.ExtractSelectors(b)) > 0
				break
			}
		}
		return nil
	})
	return found
}
