package partial

import (
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/summary"
)

// groupKernel is an aggregation within the producer.
type groupKernel struct {
	in      kernel
	op      *parser.AggregateExpr
	kind    summary.Kind
	members [][]int32
}

var groupKinds = map[parser.ItemType]summary.Kind{
	parser.SUM: summary.Sum, parser.AVG: summary.Sum, parser.COUNT: summary.Count, parser.MIN: summary.Min, parser.MAX: summary.Max,
}

func (k *groupKernel) width() int { return len(k.members) }

func (k *groupKernel) group(l labels.Labels) labels.Labels {
	return l.MatchLabels(!k.op.Without, k.op.Grouping...)
}

func (k *groupKernel) labels(i int, series []labels.Labels) labels.Labels {
	return k.group(k.in.labels(int(k.members[i][0]), series))
}

func (k *groupKernel) eval(f *Frame, t int64) []cell {
	in := k.in.eval(f, t)
	out := f.take(len(k.members))
	var state summary.State
	for i, members := range k.members {
		state.Reset(k.kind)
		for _, m := range members {
			if in[m].ok {
				state.Add(in[m].v)
			}
		}
		if !state.Empty() {
			out[i] = cell{engine.Finish(k.op.Op, &state), true}
		}
	}
	return out
}
