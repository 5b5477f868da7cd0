package ruler

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query"
	"vouch/internal/query/coverage"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/rule"
	"vouch/internal/wire/refusal"
)

// longestDelay is how much later than others a rule's producers may all be, and still be waited for.
const longestDelay = 5 * time.Minute

// An observation is what a rule sees at one step.
type observation struct {
	step        int64
	results     promql.Vector       // over all saved samples, the withheld groups too
	withheld    []coverage.Withheld // the groups that lack too many producers
	assessment  coverage.Assessment
	present     promql.Vector   // the results of assessment.Present, if they were needed
	confirmed   bool            // and could be had
	regardless  map[string]bool // the series, less their names, of the results of assessment.Regardless
	certificate *certificate.Certificate
	undecided   map[string]bool // the series that may or may not be results
	// recovering says that the step is in time that was lost, or soon after. Most rules then hold something back
	// until their windows have filled again, and nobody can do anything about that.
	recovering bool

	shed map[string]bool // the series of the results that are left out as a flood; nil if none is
	full bool            // the rule has room for no further alert
}

// see evaluates a rule on the steps of g. The answer has its certificate even beside an error.
func (e *evaluator) see(ctx context.Context, r *rule.Rule, s *alert.State, g engine.Grid, source certificate.Source) (*query.Answer, []observation, error) {
	answer, err := e.askPatiently(ctx, r, s, g, source)
	if err != nil {
		return answer, nil, err
	}
	all := observations(answer, g)
	for i := range all {
		if r.WhenPartial() == rule.Hold {
			all[i].assessment = coverage.Assessment{Missing: answer.Assessment.Missing, True: coverage.Unsure, False: coverage.Unsure}
		} else if r.WhenPartial() == rule.Fire {
			all[i].assessment = coverage.Assessment{Missing: answer.Assessment.Missing}
		}
	}
	// The further queries are seldom in the plan, so they are asked only for a result that could page.
	if slices.ContainsFunc(all, observation.needsRegardless) {
		sure, err := e.askBeside(ctx, answer, answer.Assessment.Regardless, g, source)
		if err != nil {
			return answer, nil, err
		} else if sure == nil {
			return answer, all, nil
		}
		for i, at := range sure {
			all[i].regardless = map[string]bool{}
			for _, s := range at.results {
				all[i].regardless[unnamed(s.Metric)] = true
			}
		}
	}
	if slices.ContainsFunc(all, observation.needsPresent) {
		present, err := e.askBeside(ctx, answer, answer.Assessment.Present(), g, source)
		if err != nil {
			return answer, nil, err
		}
		for i, at := range present {
			all[i].present, all[i].confirmed = at.results, true
		}
	}
	return answer, all, nil
}

// askBeside asks a further query about the steps of an answer. It returns nothing if that fails for good, and the results are then held back.
func (e *evaluator) askBeside(ctx context.Context, answer *query.Answer, expr string, g engine.Grid, source certificate.Source) ([]observation, error) {
	req := e.request(expr, g, source, millis(int64(answer.Certificate.MaxStaleness*1000)))
	req.Confirm, req.Beside, req.Hurried = true, true, e.hurried
	further, err := e.engine.Query(ctx, req)
	if refused, ok := errors.AsType[*refusal.Error](err); ok && (source == certificate.Summary || !refused.Final) {
		return nil, err
	} else if err != nil {
		return nil, nil
	} else if further.Certificate.Watermark < min(answer.Certificate.Watermark, certificate.Seconds(g.End)) {
		return nil, refusal.New(refusal.Stale, "the producers that are present are not complete yet; the step will be tried again")
	}
	return observations(further, g), nil
}

// unnamed is the same for the series that an `or` takes for one.
func unnamed(series labels.Labels) string { return string(engine.DropName(series).Bytes(nil)) }

// askPatiently raises the bound on staleness for a rule that would otherwise wait for nobody, if that lets it see somebody.
func (e *evaluator) askPatiently(ctx context.Context, r *rule.Rule, s *alert.State, g engine.Grid, source certificate.Source) (*query.Answer, error) {
	if bound := r.MaxStaleness(); bound > 0 {
		return e.askRule(ctx, r, s, g, source, bound)
	}
	var usual *query.Answer
	var err error
	if s.StalenessBound == 0 {
		usual, err = e.askRule(ctx, r, s, g, source, e.options.MaxStaleness)
		if !waitsForNobody(usual) {
			return usual, err
		}
	} else { // Late producers have completed a step that is old enough, so only the present shows whether they are still late.
		now := e.engine.Now()
		if present, _ := e.ask(ctx, r.Expr, engine.Grid{Start: now, End: now}, certificate.Summary, e.options.MaxStaleness); present.Certificate.Producers.Required > 0 {
			return e.askRule(ctx, r, s, g, source, e.options.MaxStaleness)
		}
	}
	patient, patientErr := e.askRule(ctx, r, s, g, source, e.options.MaxStaleness+longestDelay)
	if usual != nil && patient.Certificate.Producers.Required == 0 {
		return usual, err
	}
	return patient, patientErr
}

func waitsForNobody(a *query.Answer) bool {
	return a.Certificate.Producers.Required == 0 && a.Certificate.Producers.AbsentCount > 0
}

// observations takes an answer apart into its steps.
func observations(answer *query.Answer, g engine.Grid) []observation {
	all := make([]observation, g.Len())
	for i := range all {
		all[i].step, all[i].certificate, all[i].assessment = g.At(i), &answer.Certificate, answer.Assessment
		all[i].recovering = g.At(i) < answer.LostUntil+alert.UnknownAfter
		for _, w := range answer.Withheld {
			if w.From <= g.At(i) && g.At(i) <= w.To {
				all[i].withheld = append(all[i].withheld, w)
			}
		}
	}
	for _, w := range answer.Undecided {
		if i := (w.From - g.Start) / max(g.Step, 1); i >= 0 { // An instant query that is too early is answered for an earlier time.
			if all[i].undecided == nil {
				all[i].undecided = map[string]bool{}
			}
			all[i].undecided[string(labels.New(w.Pattern...).Bytes(nil))] = true
		}
	}
	if g.Step == 0 {
		all[0].results = vectorOf(answer)
		return all
	}
	add := func(s promql.Sample) {
		at := &all[(s.T-g.Start)/g.Step]
		at.results = append(at.results, s)
	}
	for _, series := range engine.ToMatrix(answer.Value) {
		for _, p := range series.Floats {
			add(promql.Sample{Metric: series.Metric, T: p.T, F: p.F})
		}
		for _, p := range series.Histograms {
			add(promql.Sample{Metric: series.Metric, T: p.T, H: p.H})
		}
	}
	return all
}

// A shortfall is what the withheld groups that a series is in have in common.
type shortfall struct {
	share   float64 // the least coverage
	dark    bool    // one has no producer that is sending
	since   int64   // the last of them began to be withheld
	changed int64   // a producer last went
	back    bool    // one is sending again, and lacks an earlier part of the window
}

func (at observation) shortfallOf(series labels.Labels) (s shortfall, withheld bool) {
	s.share = 1
	for _, w := range at.withheld {
		if w.Covers(series) {
			s, withheld = shortfall{min(s.share, w.Coverage), s.dark || w.Coverage == 0 && !w.Back, max(s.since, w.Since), max(s.changed, w.Changed), s.back || w.Back}, true
		}
	}
	return s, withheld
}

func (at observation) needsRegardless() bool {
	return at.assessment.Regardless != "" && slices.ContainsFunc(at.results, func(result promql.Sample) bool {
		_, withheld := at.shortfallOf(result.Metric)
		return withheld
	})
}

func (at observation) needsPresent() bool {
	return at.assessment.Present != nil && slices.ContainsFunc(at.results, func(result promql.Sample) bool {
		s, withheld := at.shortfallOf(result.Metric)
		return withheld && (!s.dark || at.assessment.OrElse) && !at.regardless[unnamed(result.Metric)]
	})
}

func (at observation) isUndecided(series labels.Labels) bool {
	return at.undecided != nil && at.undecided[string(series.Bytes(nil))]
}

// weigh says whether a result is taken for true, with which value, and how it is partial if it is.
func (at observation) weigh(result promql.Sample) (_ promql.Sample, _ *alert.Partial, taken bool) {
	short, withheld := at.shortfallOf(result.Metric)
	if undecided := at.isUndecided(result.Metric); undecided || !withheld {
		return result, nil, !undecided
	}
	trust := at.assessment.True
	if at.regardless[unnamed(result.Metric)] {
		trust = coverage.Sure
	} else if i := slices.IndexFunc(at.present, func(s promql.Sample) bool { return labels.Equal(s.Metric, result.Metric) }); i >= 0 && (!short.dark || at.assessment.OrElse) {
		result, trust = at.present[i], at.assessment.PresentTrue
	}
	taken = trust == coverage.Sure || trust == coverage.Estimated && !short.dark
	return result, &alert.Partial{Coverage: short.share, Estimate: trust == coverage.Estimated}, taken
}

// tooSoon reports whether an estimate must still wait for the producers of its own group. The ledger knows only
// since when any group of the rule has lacked some.
func (at observation) tooSoon(series labels.Labels, p *alert.Partial) bool {
	if p == nil || !p.Estimate {
		return false
	}
	short, _ := at.shortfallOf(series)
	return at.step-short.since < alert.EstimateAfter
}

// unknown reports whether an alert that is not taken for true must keep its state. It must unless the missing
// producers cannot have made it false, or it was raised without them: then it ends without them too.
func (at observation) unknown(r *rule.Rule, a *alert.Alert) bool {
	short, withheld := at.shortfallOf(a.Series)
	if !withheld || r.WhenPartial() == rule.Fire {
		return false
	}
	// One that was true only while their last samples were read may have been raised by them. And those
	// who have gone since, or are back with a gap, may be why it is false.
	lastTrue := cmp.Or(a.FalseSince, a.UnknownSince, at.step) - r.Group.Interval
	stillThere := slices.ContainsFunc(at.results, func(s promql.Sample) bool { return labels.Equal(s.Metric, a.Series) })
	decidable := at.assessment.True != coverage.Unsure || at.assessment.Present != nil && (at.confirmed || !stillThere)
	raisedWithout := a.RaisedPartial && decidable && !short.back && lastTrue >= short.changed+at.assessment.Fades
	return short.share == 0 || !raisedWithout && (stillThere || at.assessment.False != coverage.Sure)
}
