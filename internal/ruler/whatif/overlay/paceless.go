package overlay

import (
	"slices"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/function"
)

// A counter of backups rises once a day. Carried on, it stands still, so its last rise leaves a rule's window just as if the host were gone.
// Nobody knows when the next is due. So in [reading.Paceless] its saved samples are moved forward, and each window has what it last had.

// addPaceless notes how long each carried counter has been silent. Only its samples show whether it has a pace.
func (o *Overlay) addPaceless() {
	for _, p := range o.patches {
		if p.counter && p.stopped {
			p.silentFor = o.reading.At - p.awaySince
			o.readsBackTo = min(o.readsBackTo, max(o.reads.From, 0)-p.silentFor)
		}
	}
}

// hasPace reports whether a counter has changed at least twice in the time that carrying it on goes by.
func hasPace(saved []promql.Sample) bool {
	saved = slices.DeleteFunc(slices.Clone(saved), isMarker)
	changes := 0
	for i := len(saved) - 1; i > 0 && saved[i-1].T >= saved[len(saved)-1].T-trendWithin; i-- {
		if !rises(saved[i], saved[i-1]) || !rises(saved[i-1], saved[i]) {
			changes++
		}
	}
	return changes >= 2
}

// CountsRareEvents reports whether an expression takes a counter's rise over a window that one of those events can be alone in, time after time.
func CountsRareEvents(e parser.Expr) (found bool) {
	parser.Inspect(e, func(n parser.Node, path []parser.Node) error {
		if m, ok := n.(*parser.MatrixSelector); ok && m.Range.Milliseconds() > trendWithin/2 {
			found = found || slices.ContainsFunc(path, function.OfCounter.In)
		}
		return nil
	})
	return found && !ComparesWithClock(e)
}
