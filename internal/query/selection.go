package query

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query/ownseries"
	"vouch/internal/query/recording"
	"vouch/internal/query/recording/tile"
	"vouch/internal/roster/absence"
	"vouch/internal/roster/rosterview"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/refusal"
)

// A Selection is the samples of some selectors at one cut, which remote read both certifies and reads.
type Selection struct {
	fixed *attempt // that has fixed the cut, and evaluates nothing
	token string   // of the cut

	minCoverage float64
}

// Select fixes a cut that has every acknowledged sample of some selectors, unless the token of an earlier one is given.
// It lacks the steps of recording rules that a query with minCoverage withholds.
func (e *Engine) Select(ctx context.Context, selectors [][]*labels.Matcher, token string, minCoverage float64) (_ *Selection, err error) {
	a := e.newAttempt(Request{Options: Options{Cut: token}})
	a.query = &Prepared{need: needOf(selectors, e.cfg.ProducerLabel)}
	if e.derived != nil {
		if err := a.fixRules(ctx); err != nil {
			return nil, a.expired(err)
		}
		isRecorded := func(m []*labels.Matcher) bool {
			return a.rules.Book().Bind(&parser.VectorSelector{LabelMatchers: m}) != nil
		}
		if slices.ContainsFunc(selectors, isRecorded) { // A rule may read any producer.
			a.query.need = shard.Need{All: true}
		}
	}
	a.query.need.Timely = token == "" // The reply goes on past the watermark.
	if a.shards, err = e.shardsFor(ctx, a.query.need); err != nil {
		return nil, err
	}
	a.now = e.Now()
	if err := a.fixCut(ctx); err != nil {
		return nil, err
	}
	a.cut.Ceiling = min(a.cut.Ceiling, a.cut.Taken)
	return &Selection{a, a.cut.String(), minCoverage}, nil
}

// Explain words an error of reading from the selection. A client that gave no cut only has to retry if that has ended.
func (s *Selection) Explain(err error) error {
	if refused, ok := errors.AsType[*refusal.Error](err); ok && refused.Reason == refusal.CutExpired && s.fixed.req.Cut == "" {
		err = rosterview.ErrExpired
	}
	return s.fixed.expired(err)
}

// Samples returns those of one of the selection's selectors, once the exact budget has room for reading them. The context is from Metered.
func (s *Selection) Samples(ctx context.Context, matchers []*labels.Matcher, start, end int64) (storage.Queryable, error) {
	return s.fixed.samples(ctx, matchers, start, end, s)
}

// alertsOf is for an engine that has derived series. The selection may be nil, and then has the newest.
func (e *Engine) alertsOf(s *Selection, matchers []*labels.Matcher) (ownseries.AlertSource, error) {
	if s == nil || !ownseries.SelectsBuiltin(matchers) && ownseries.AlertsByPattern(matchers) == nil {
		return e.derived, nil
	}
	return e.derived.OwnAt(s.fixed.logged)
}

// upToCut ends the cluster's own series at the time of the cut. They go on past it by a guess, which the next read would not repeat.
// The selection may be nil, and then has all.
func (s *Selection) upToCut(own storage.Queryable) storage.Queryable {
	if s == nil {
		return own
	}
	return storage.QueryableFunc(func(mint, maxt int64) (storage.Querier, error) {
		q, err := own.Querier(mint, min(maxt, s.fixed.cut.Taken))
		return endingQuerier{q, s.fixed.cut.Taken}, err
	})
}

type endingQuerier struct {
	storage.Querier
	end int64
}

func (q endingQuerier) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	if hints != nil {
		hints = new(*hints)
		hints.End = min(hints.End, q.end)
	}
	return q.Querier.Select(ctx, sorted, hints, matchers...)
}

// samplesOf returns a shard's at its position in the cut. The selection may be nil, and then has the newest.
func (s *Selection) samplesOf(r shard.Reader, position uint64) storage.Queryable {
	if s == nil {
		return r.Latest()
	}
	return r.At(position, batch.Forever)
}

// Certify says what the samples of a selector lack from start to end, and which of those that were sent it leaves out.
// The error is a refusal if a query of that range would withhold some series, or if the certificate cannot say what is lacking.
func (s *Selection) Certify(ctx context.Context, matchers []*labels.Matcher, start, end int64, o Options) (_ certificate.Certificate, leftOut []LeftOut, _ error) {
	var lack error
	replaced := &replacedJudge{matchers, map[string]*stoppedCopies{}}
	c, leftOut, err := s.survey(ctx, matchers, start, end, o, func(a *attempt, start, end int64) { lack = a.lackIn(start, end, replaced) })
	if err == nil && lack == nil {
		lack = replaced.check(ctx, s, o)
	}
	return c, leftOut, cmp.Or(err, lack)
}

// survey certifies the part of a range that the cut has. In place of evaluating that, it shows the attempt to look.
func (s *Selection) survey(ctx context.Context, matchers []*labels.Matcher, start, end int64, o Options, look func(a *attempt, start, end int64)) (_ certificate.Certificate, leftOut []LeftOut, _ error) {
	asked := tile.Span{From: start, To: end}
	end = max(0, min(end, s.fixed.cut.Taken))
	o.Cut = s.token
	start = min(max(0, start), end)
	req := rangeOf(matchers, start, end, o)
	var view *recording.View
	var unseenOwn []string
	req.Take = func(ctx context.Context, at Snapshot) error {
		look(at.a, start, end)
		view, unseenOwn = at.a.view, at.a.unseenOwn
		return at.a.settleCopies(ctx)
	}
	answer, err := s.fixed.Query(ctx, req)
	answer.Certificate.Cut = s.token // It is of all the selectors, and so must not stop at this one's watermark.
	if len(unseenOwn) > 0 && isOnlyOwn(matchers) {
		leftOut = []LeftOut{{Gap: apiv1.Gap{From: start, To: end, Why: unseenOwnText(unseenOwn[0])}}}
	} else if err == nil && (len(unseenOwn) > 0 || view.MayCutCopies()) {
		leftOut, err = s.leftOutOf(ctx, view, matchers, asked)
	}
	return answer.Certificate, leftOut, s.Explain(err)
}

// lackIn returns a refusal if a producer counts against coverage at any time in the attempt's range, or if all are down at both its ends.
// The reader may evaluate at any of those times, and group by any label.
func (a *attempt) lackIn(start, end int64, replaced *replacedJudge) error {
	var missing certificate.Producers
	add := func(entry certificate.Absent) {
		missing.AbsentCount++
		missing.Absent = append(missing.Absent, entry)[:a.listed(missing.AbsentCount)]
	}
	excuses := replaced.excuser(a)
	counts := func(p rosterview.Absentee, m rosterview.Missing) bool {
		from := start
		if m.Of != nil && m.Of.Reason == absence.Unordered { // No sample is missing there.
			from = end
		}
		return slices.ContainsFunc(m.AppendCounted(nil), func(s batch.Span) bool {
			return s.From < end && from <= s.To && !excuses(p, m, tile.Span{From: max(s.From+1, from), To: min(s.To, end)})
		})
	}
	a.narrowToAllOf(start, end)
	noneIsLeft := a.evidence.Missing > 0 && a.lacksAsOne(1, engine.Grid{Start: start, End: end, Step: end - start})
	for p := range a.completeness.Absent {
		if noneIsLeft || slices.ContainsFunc(p.Missing, func(m rosterview.Missing) bool { return counts(p, m) }) {
			add(a.entryFor(p))
		}
	}
	if a.completeness.Count() == 0 {
		a.warnOfLoss()
	}
	lost := a.answer.Warnings
	if a.viewed != nil {
		lost = slices.Concat(lost, a.viewed.LostSteps())
		for _, n := range a.viewed.Notes {
			if n.Kind == tile.Absent && n.From <= end && start <= n.To {
				add(a.pinnedEntryFor(n.Absent))
			}
		}
	}
	switch {
	case missing.AbsentCount > 0:
		return refusalFor(missing)
	case len(lost) > 0:
		return refusal.New(refusal.Incomplete, "%s", strings.TrimSuffix(lost[0], "."))
	}
	return nil
}

func refusalFor(missing certificate.Producers) error {
	return refusal.New(refusal.Incomplete, "some producers lack samples in that time (%s)", (&certificate.Certificate{Producers: missing}).Names())
}
