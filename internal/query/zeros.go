package query

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/promql/engine"
	"vouch/internal/query/coverage"
	"vouch/internal/storage/roster"
	"vouch/internal/wire/batch"
)

// A target that dies with its collector has no `up`, where a Prometheus would have recorded 0. What is here
// makes up those zeros. Only an alerting rule ever sees them.

var selectsUp = roster.NewSelector([]*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, "up")})

// withoutZerosForPresence returns an expression in which the selectors that are asked whether or when they have samples see what was
// sent. Zeros would say that they always have. So do those that are counted, as in count(up) < 10, unless the same alternative
// looks at a value of `up`: in count(up == 0) / count(up), both sides must count the same targets.
func withoutZerosForPresence(expr parser.Expr) parser.Expr {
	expr = engine.Clone(expr)
	var each func(parser.Expr)
	each = func(alternative parser.Expr) {
		if b, ok := engine.Unwrap(alternative).(*parser.BinaryExpr); ok && b.Op == parser.LOR {
			each(b.LHS)
			each(b.RHS)
			return
		}
		asked := map[question][]*parser.VectorSelector{}
		parser.Inspect(alternative, func(n parser.Node, path []parser.Node) error {
			if s, ok := n.(*parser.VectorSelector); ok && engine.MetricName(s.LabelMatchers) == "up" {
				q := questionOf(s, path)
				asked[q] = append(asked[q], s)
			}
			return nil
		})
		sentOnly := asked[whetherSent]
		if len(asked[whichValue]) == 0 {
			sentOnly = append(sentOnly, asked[howMany]...)
		}
		for _, s := range sentOnly {
			s.LabelMatchers = append(slices.Clip(s.LabelMatchers), labels.MustNewMatcher(labels.MatchEqual, engine.SentOnly, ""))
		}
	}
	each(expr)
	return expr
}

// A question is what a rule wants to know of the series of a selector.
type question uint8

const (
	howMany       question = iota // there are, or which
	howLargeFleet                 // they are, dead or alive
	whichValue                    // they have
	whetherSent                   // they were, or when
)

// questionOf returns what a selector of `up` is asked under these nodes. The innermost that chooses series by their values has the last word.
func questionOf(s *parser.VectorSelector, path []parser.Node) question {
	q, compared, innermost, excludes := whichValue, false, "", false
	for i, n := range path {
		child, counts := parser.Node(s), false
		if i+1 < len(path) {
			child = path[i+1]
		}
		switch n := n.(type) {
		case *parser.Call:
			counts, innermost = n.Func.Name == "count_over_time", n.Func.Name
			if slices.Contains(ignoreValues, n.Func.Name) {
				q = whetherSent
			}
		case *parser.AggregateExpr:
			counts = n.Op == parser.COUNT || n.Op == parser.GROUP
			if q == howMany && (n.Op == parser.TOPK || n.Op == parser.BOTTOMK || n.Op == parser.COUNT_VALUES) {
				q = whichValue
			}
		case *parser.BinaryExpr:
			if n.Op.IsComparisonOperator() && !n.ReturnBool {
				q, compared = whichValue, true
			} else if n.Op == parser.LUNLESS && child == n.RHS {
				q = whetherSent
			} else if n.Op == parser.LUNLESS && q == whichValue && !compared { // Its series are to vanish as the other side's do.
				q = howMany
			}
			excludes = excludes || n.Op == parser.LUNLESS
		}
		if counts && q == whichValue {
			q = howMany
		}
	}
	switch pull := pull(s, path); {
	case q == howMany && (pull > 0 || !coverage.AsksWhoIsThere(s, path)): // Deaths must not end an alert.
		return howLargeFleet
	case q == howMany && pull < 0 && innermost == "count_over_time" && !excludes: // Zeros would make up the number, whatever else the rule asks.
		return whetherSent
	case q == whetherSent && pull > 0 && innermost == "timestamp": // In `up == 0 and time() - timestamp(up) < 60`, it is the zero that must be recent.
		return howMany
	}
	return q
}

var ignoreValues = []string{"absent", "absent_over_time", "present_over_time", "timestamp", "ts_of_first_over_time", "ts_of_last_over_time"}

// pull returns 1 if more or later samples of a selector under these nodes can only help a comparison to make the rule true, and -1 if fewer can.
// It returns 0 if that is not known, or if `up` is compared with `up`, where both must count the same targets.
func pull(s *parser.VectorSelector, path []parser.Node) int {
	sign, compared, child := 1, false, parser.Node(s)
	filters := false // It says only which series are left, so their values are not its doing.
	for _, n := range slices.Backward(path) {
		switch n := n.(type) {
		case *parser.AggregateExpr:
			filters = filters && n.Op != parser.COUNT && n.Op != parser.SUM
		case *parser.Call:
			if n.Func.Name == "absent" || n.Func.Name == "absent_over_time" {
				sign = -sign
			} else if n.Func.Name == "abs" && !filters {
				return 0
			}
		case *parser.BinaryExpr:
			if filters && n.Op != parser.LUNLESS {
				break
			} else if n.Op.IsComparisonOperator() && len(upSelectors(n)) > 1 {
				return 0
			} else if n.Op.IsComparisonOperator() {
				compared, filters = true, !n.ReturnBool
			}
			switch n.Op {
			case parser.ADD, parser.MUL, parser.LAND, parser.LOR:
			case parser.SUB, parser.DIV, parser.GTR, parser.GTE, parser.LUNLESS:
				if child == n.RHS {
					sign = -sign
				}
			case parser.LSS, parser.LTE:
				if child == n.LHS {
					sign = -sign
				}
			default:
				return 0
			}
		}
		child = n
	}
	if !compared {
		return 0
	}
	return sign
}

// upSelectors returns the selectors of an expression that name `up`.
func upSelectors(expr parser.Expr) [][]*labels.Matcher {
	return slices.DeleteFunc(parser.ExtractSelectors(expr), func(matchers []*labels.Matcher) bool { return engine.MetricName(matchers) != "up" })
}

// A silentTarget is a series of `up`, and when it is 0.
type silentTarget struct {
	up       labels.Labels
	silences []silence
}

type silence struct {
	roster.Silence
	ends bool // with a stale marker
}

// silentTargets returns those that have a zero in what the query reads, by their labels' bytes.
func (a *attempt) silentTargets() (found map[string]*silentTarget) {
	if a.alerting == nil || len(a.query.up) == 0 {
		return nil
	}
	found, reads := map[string]*silentTarget{}, a.reads(a.grid)
	for p := range a.completeness.Absent {
		for _, m := range p.Missing {
			if !isSilence(p, m) {
				continue
			}
			s := a.silence(p, m)
			if s.From > min(s.To, reads.To) || s.To < reads.From {
				continue
			}
			for _, up := range a.silentUps(p, m) {
				key := string(up.Bytes(nil))
				found[key] = cmp.Or(found[key], &silentTarget{up: up})
				found[key].silences = append(found[key].silences, s)
			}
		}
	}
	return found
}

func whollySilent(p roster.Absentee) bool { return p.State == roster.Absent || p.State == roster.Down }

// isSilence reports whether nothing comes of some series, or came for a time, though they have not ended.
func isSilence(p roster.Absentee, m roster.Missing) bool {
	if m.Of == nil {
		return whollySilent(p)
	}
	return !m.Of.Imported() && (m.Of.Cause == roster.Gap || m.Of.Cause == roster.Overdue && m.Of.Open())
}

// silentUps returns the selected `up` series of the targets of which nothing came.
func (a *attempt) silentUps(p roster.Absentee, m roster.Missing) (silent []labels.Labels) {
	selectsUp.Missing(p.Catalog, m.Of, func(up labels.Labels) {
		switch {
		case !slices.ContainsFunc(a.query.up, func(matchers []*labels.Matcher) bool { return engine.Matches(matchers, up) }):
		case m.Of != nil && !m.Of.Open():
			if !carriedOn(p, up, m.Of) {
				silent = append(silent, up)
			}
		case m.Of == nil && overdueAlone(p, up): // It has its own times.
		case whollySilent(p) || !carriesOn(p, up):
			silent = append(silent, up)
		}
	})
	return silent
}

// targetOf selects the series that come with an `up`, and itself.
func targetOf(up labels.Labels) roster.Selector {
	var matchers []*labels.Matcher
	engine.DropName(up).Range(func(l labels.Label) {
		matchers = append(matchers, labels.MustNewMatcher(labels.MatchEqual, l.Name, l.Value))
	})
	return roster.NewSelector(matchers)
}

// overdueAlone reports whether an `up` stopped before the rest of its producer did.
func overdueAlone(p roster.Absentee, up labels.Labels) (found bool) {
	for _, absence := range p.Absences() {
		if absence.Open() && absence.Cause == roster.Overdue {
			selectsUp.Missing(p.Catalog, absence, func(l labels.Labels) { found = found || labels.Equal(l, up) })
		}
	}
	return found
}

// carriesOn reports whether any series of a target still comes. If so, its `up` is only in a queue that is stuck.
func carriesOn(p roster.Absentee, up labels.Labels) bool {
	target, coming := targetOf(up), 0
	target.Active(p.Catalog, func(labels.Labels) { coming++ })
	for _, absence := range p.Absences() {
		if absence.Open() && absence.Cause != roster.Delayed {
			target.Missing(p.Catalog, absence, func(labels.Labels) { coming-- })
		}
	}
	return coming > 0
}

// carriedOn is carriesOn for a gap. It goes by most of the series, since a target that is back may have new ones.
func carriedOn(p roster.Absentee, up labels.Labels, gap *roster.Absence) bool {
	target, active, lacking := targetOf(up), 0, 0
	target.Active(p.Catalog, func(labels.Labels) { active++ })
	for _, absence := range p.Absences() {
		if absence.From < gap.To && gap.From < absence.To && absence.Cause != roster.Delayed {
			target.Missing(p.Catalog, absence, func(labels.Labels) { lacking++ })
		}
	}
	return 2*lacking <= active
}

// silence ends when the producer is replaced, and has nothing to say of the future.
func (a *attempt) silence(p roster.Absentee, m roster.Missing) silence {
	s := silence{Silence: a.shards[batch.ShardOf(p.ID, len(a.shards))].Roster().Silence(p, m)}
	if by, replaced := a.Replacements(a.shards)[p.ID]; replaced && s.To == batch.Forever {
		s.To, s.ends = by.From, true
	}
	if present := max(a.cut.taken, a.grid.End); s.To > present {
		s.To, s.ends = present, false
	}
	return s
}

// addZeros returns the saved samples of the target, which are in order, with its zeros from mint to maxt.
func (t *silentTarget) addZeros(saved []promql.FPoint, mint, maxt int64) []promql.FPoint {
	all, byTime := slices.Clip(saved), func(a, b promql.FPoint) int { return cmp.Compare(a.T, b.T) }
	for _, s := range t.silences {
		for at := s.From + max(0, mint-s.From+s.Interval-1)/s.Interval*s.Interval; at <= min(s.To, maxt); at += s.Interval {
			// The roster merges gaps if it has too many, and then there are samples inside one.
			next, _ := slices.BinarySearchFunc(saved, promql.FPoint{T: at + 1}, byTime)
			if next == 0 || at-saved[next-1].T > s.Interval+s.Interval/20 {
				all = append(all, promql.FPoint{T: at})
			}
		}
		if s.ends && mint <= s.To && s.To < maxt {
			all = append(all, promql.FPoint{T: s.To + 1, F: math.Float64frombits(value.StaleNaN)})
		}
	}
	slices.SortStableFunc(all, byTime)
	return slices.CompactFunc(all, func(a, b promql.FPoint) bool { return a.T == b.T })
}

// withZeros adds the zeros of silent targets to a store.
func withZeros(raw storage.Queryable, silent map[string]*silentTarget) storage.Queryable {
	return storage.QueryableFunc(func(mint, maxt int64) (storage.Querier, error) {
		saved, err := raw.Querier(mint, maxt)
		return zerosQuerier{saved, silent, mint, maxt}, err
	})
}

type zerosQuerier struct {
	storage.Querier
	silent     map[string]*silentTarget
	mint, maxt int64
}

func (q zerosQuerier) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	if engine.MetricName(matchers) != "up" || engine.SelectsSentOnly(matchers) {
		return q.Querier.Select(ctx, sorted, hints, matchers...)
	}
	if hints != nil {
		q.mint, q.maxt = hints.Start, hints.End
	}
	var bare []storage.Series // so that a target is found even if it has no saved sample here
	for _, t := range q.silent {
		if engine.Matches(matchers, t.up) {
			bare = append(bare, storage.NewListSeries(t.up, nil))
		}
	}
	slices.SortFunc(bare, func(a, b storage.Series) int { return labels.Compare(a.Labels(), b.Labels()) })
	both := []storage.SeriesSet{q.Querier.Select(ctx, true, hints, matchers...), &seriesList{rest: bare}}
	return zerosSet{storage.NewMergeSeriesSet(both, 0, storage.ChainedSeriesMerge), q}
}

type zerosSet struct {
	storage.SeriesSet
	querier zerosQuerier
}

// At makes a target's zeros only when the engine comes to it, so that one series is in memory at a time.
func (s zerosSet) At() storage.Series {
	series := s.SeriesSet.At()
	t := s.querier.silent[string(series.Labels().Bytes(nil))]
	if t == nil {
		return series
	}
	return &storage.SeriesEntry{Lset: t.up, SampleIteratorFn: func(chunkenc.Iterator) chunkenc.Iterator {
		var saved []promql.FPoint
		it := series.Iterator(nil)
		for kind := it.Next(); kind != chunkenc.ValNone; kind = it.Next() {
			if kind == chunkenc.ValFloat {
				at, f := it.At()
				saved = append(saved, promql.FPoint{T: at, F: f})
			}
		}
		if it.Err() != nil {
			return it
		}
		return promql.NewStorageSeries(promql.Series{Floats: t.addZeros(saved, s.querier.mint, s.querier.maxt)}).Iterator(nil)
	}}
}

// A seriesList is a series set that is in memory.
type seriesList struct {
	at   storage.Series
	rest []storage.Series
}

func (l *seriesList) Next() bool {
	if len(l.rest) == 0 {
		return false
	}
	l.at, l.rest = l.rest[0], l.rest[1:]
	return true
}

func (l *seriesList) At() storage.Series              { return l.at }
func (*seriesList) Err() error                        { return nil }
func (*seriesList) Warnings() annotations.Annotations { return nil }
