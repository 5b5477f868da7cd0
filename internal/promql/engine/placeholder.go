package engine

import (
	"context"
	"math"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
)

// placeholderMark is every placeholder's first matcher. It is recognized by its address, so no query text can
// forge a placeholder, and it is on a metadata label, which absent() leaves out of its result.
var placeholderMark = labels.MustNewMatcher(labels.MatchEqual, "__type__", "placeholder")

// Placeholder returns a node that stands for the vector Input.Placeholders[name], computed elsewhere. The
// matchers in keep filter nothing: absent() takes its labels from them.
func Placeholder(name string, keep ...*labels.Matcher) *parser.VectorSelector {
	return &parser.VectorSelector{Name: name, LabelMatchers: append([]*labels.Matcher{placeholderMark}, keep...)}
}

func isPlaceholder(matchers []*labels.Matcher) bool {
	return len(matchers) > 0 && matchers[0] == placeholderMark
}

// fill makes the engine read m, whose points are on g, from a placeholder.
func fill(placeholder *parser.VectorSelector, m promql.Matrix, g Grid) {
	placeholder.Series = make([]storage.Series, len(m)) // Not nil, or the engine would ask the storage.
	for i, s := range m {
		placeholder.Series[i] = promql.NewStorageSeries(promql.Series{
			Metric: s.Metric, Floats: markGaps(s, g), Histograms: s.Histograms,
		})
		if len(s.Histograms) > 0 {
			placeholder.Series[i] = weigh(placeholder.Series[i], s.Histograms, g)
		}
	}
}

// filled returns a placeholder that yields m.
func filled(m promql.Matrix, g Grid) *parser.VectorSelector {
	placeholder := Placeholder("")
	fill(placeholder, m, g)
	return placeholder
}

// markGaps returns the floats of s with a stale marker at the first step of each gap, which keeps
// the engine from looking back.
func markGaps(s promql.Series, g Grid) []promql.FPoint {
	if len(s.Floats)+len(s.Histograms) == g.Len() {
		return s.Floats
	}
	marked := make([]promql.FPoint, 0, len(s.Floats)+1)
	floats := s.Floats
	histograms := s.Histograms
	at := func(t int64) bool {
		return len(floats) > 0 && floats[0].T == t || len(histograms) > 0 && histograms[0].T == t
	}
	for len(floats)+len(histograms) > 0 {
		var t int64
		if len(histograms) == 0 || len(floats) > 0 && floats[0].T < histograms[0].T {
			t, marked, floats = floats[0].T, append(marked, floats[0]), floats[1:]
		} else {
			t = histograms[0].T
			histograms = histograms[1:]
		}
		if next := t + g.Step; next > t && next <= g.End && !at(next) {
			marked = append(marked, promql.FPoint{T: next, F: math.Float64frombits(value.StaleNaN)})
		}
	}
	return marked
}

// placeholderQuerier keeps the selects that the engine makes for placeholders away from the raw storage, and
// opens that only if something else is selected.
type placeholderQuerier struct {
	storage.LabelQuerier // never used by the engine, except for Close

	raw        storage.Queryable
	mint, maxt int64
	opened     storage.Querier
	cost       *runCost
}

func (q *placeholderQuerier) Querier(mint, maxt int64) (storage.Querier, error) {
	q.mint = mint
	q.maxt = maxt
	return q, nil
}

func (q *placeholderQuerier) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	if q.raw == nil || isPlaceholder(matchers) {
		return storage.EmptySeriesSet()
	}
	if q.opened == nil {
		opened, err := q.raw.Querier(q.mint, q.maxt)
		if err != nil {
			return storage.ErrSeriesSet(err)
		}
		q.opened = opened
	}
	return q.cost.watch(ctx, q.opened.Select(ctx, sorted, hints, matchers...), hints, matchers)
}

func (q *placeholderQuerier) Close() error {
	if q.opened == nil {
		return nil
	}
	return q.opened.Close()
}
