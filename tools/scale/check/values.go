package check

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/tools/oracle"
	"vouch/tools/scale/world"
)

// rounding is what the last bits of sums may come to after a division or a difference. One scrape
// more or less, of one host in the whole fleet, is still a hundred times as much.
const rounding = 1e-10

// values requires the oracle's answer at each step that was kept, less what is withheld, and nothing else.
func (a *answer) values() error {
	got := map[int64]vector{}
	for _, t := range a.Steps {
		got[t] = vector{}
	}
	for _, s := range a.Data.Result {
		set := labels.FromMap(s.Metric)
		for _, p := range s.Values {
			at, key := got[int64(p.T)], set.String()
			if _, twice := at[key]; twice || at == nil {
				return fmt.Errorf("values: %s has a point at %d, which is there twice, is no step, or is after the watermark", key, p.T)
			}
			at[key] = (sample{set, p.V})
			if a.withholds(set, int64(p.T)) || a.underCovered(set, int64(p.T), a.surelyLacks) {
				return fmt.Errorf("withheld: %s is shown at %d, though %d are absent", key, p.T, len(a.through))
			}
		}
	}
	for _, t := range a.Steps {
		if a.aboutPresence() && a.upIsUncertain(t) {
			continue
		}
		if err := a.compare(got[t], t); err != nil {
			return fmt.Errorf("values: at %d, %w", t, err)
		}
	}
	return nil
}

// compare judges each of topk's groups on its own.
func (a *answer) compare(got vector, t int64) error {
	expr, k, groupOf := a.expr, math.MaxInt, func(labels.Labels) string { return "" }
	if top := oracle.Outermost(expr, parser.TOPK); top != nil {
		expr, k = top.Expr, int(top.Param.(*parser.NumberLiteral).Val)
		groupOf = func(l labels.Labels) string { return l.MatchLabels(!top.Without, top.Grouping...).String() }
	}
	want, err := a.eval(expr, t)
	groups := map[string][2]vector{}
	for side, v := range []vector{got, want} {
		for key, s := range v {
			group := groupOf(s.labels)
			if groups[group][side] == nil {
				groups[group] = [2]vector{{}, {}}
			}
			groups[group][side][key] = s
		}
	}
	for _, g := range groups {
		err = cmp.Or(err, a.compareTop(g[0], g[1], k, t))
	}
	return err
}

func (a *answer) compareTop(got, want vector, k int, t int64) error {
	least := kth(want, k)
	for key, g := range got {
		w, found := want[key]
		if !found || w.value < least || len(got) > k {
			return fmt.Errorf("%s is %v, but should not be there", key, g.value)
		}
		if !a.agree(g.value, w.value) {
			return fmt.Errorf("%s is %v, not %v", key, g.value, w.value)
		}
	}
	chosen := 0 // Those that tie for topk's last place may be left out, if enough others are not.
	for key, w := range want {
		if _, found := got[key]; (found || a.withholds(w.labels, t)) && !(w.value < least) {
			chosen++
		} else if !(w.value <= least) {
			return fmt.Errorf("%s is missing, and should be %v", key, w.value)
		}
	}
	if chosen < min(k, len(want)) {
		return fmt.Errorf("there are %d results, not %d", chosen, min(k, len(want)))
	}
	return nil
}

// kth returns the k-th largest value, or -Inf if there are fewer.
func kth(v vector, k int) float64 {
	if len(v) < k {
		return math.Inf(-1)
	}
	values := make([]float64, 0, len(v))
	for s := range maps.Values(v) {
		values = append(values, s.value)
	}
	slices.Sort(values)
	return values[len(values)-k]
}

// agree allows a sum no error, a sketch its declared bound, and the rest only rounding.
func (a *answer) agree(got, want float64) bool {
	tolerance := rounding
	if bound := a.Certificate.Error; bound.Kind != "none" {
		tolerance += bound.Bound
	} else if sum := oracle.Outermost(a.expr, parser.SUM); sum != nil && !aggregates(sum.Expr) {
		tolerance = 0
	}
	return got == want || math.IsNaN(got) && math.IsNaN(want) || math.Abs(got-want) <= tolerance*math.Abs(want)
}

// aggregates reports whether an aggregation is in the expression. The oracle's last bit of that may be the wrong one.
func aggregates(expr parser.Node) bool {
	_, is := expr.(*parser.AggregateExpr)
	return is || slices.ContainsFunc(parser.Children(expr), aggregates)
}

// upIsUncertain reports whether a host's last `up` is about to leave the lookback, or its first may be
// yet to come. The collector stamps that series itself, so we know its times only roughly.
func (a *answer) upIsUncertain(t int64) bool {
	slack, edge := world.Lead.Milliseconds()+world.Interval, t-oracle.Lookback.Milliseconds()
	return slices.ContainsFunc(a.feeders, func(p *producer) bool {
		end := t + slack
		if through, absent := a.through[p.Name]; absent {
			end = min(end, through)
		}
		return t < p.ledger.Began+slack || len(p.saved(edge+slack, min(end, t))) == 0 && len(p.saved(edge-slack, end)) > 0
	})
}
