package evaluate

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query/coverage"
	"vouch/internal/query/reading"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/decide"
	"vouch/internal/ruler/rule"
	"vouch/internal/ruler/whatif"
	"vouch/internal/wire/refusal"
)

// longestDelay is how much later than others a rule's producers may all be, and still be waited for.
const longestDelay = 5 * time.Minute

// An Observation is what a rule sees at one step.
type Observation struct {
	decide.Outcome
	short       bool // some group lacks too many producers, or samples that no reading can supply
	missing     string
	Certificate *certificate.Certificate
	shift       int64 // see [whatif.Watch.Shift]
	// recovering says that the step is in time that was lost, or soon after. Most rules then hold something back
	// until their windows have filled again, and nobody can do anything about that.
	recovering bool
	full       bool // the rule has room for no further alert
}

// A sight is a rule's answers on some steps, at one cut.
type sight struct {
	*Evaluator
	rule      *rule.Rule
	shift     int64
	grid      engine.Grid
	gone      *whatif.Answer
	views     []decide.View           // of that, by step
	carriedOn []decide.View           // nil until a step needs them
	awaited   map[int64][]decide.View // by the time since which silent hosts are awaited
	earlier   map[int64]*decide.View  // with the hosts gone, at the steps that late ones have reached
}

// see evaluates a rule on the steps of g, with the missing hosts gone. The answer has its certificate even beside an error.
func (e *Evaluator) see(ctx context.Context, task *Task, s *alert.State, g engine.Grid, source certificate.Source) (*whatif.Answer, *sight, error) {
	answer, err := e.askPatiently(ctx, task, s, g, source)
	if err != nil {
		return answer, nil, err
	}
	return answer, &sight{Evaluator: e, rule: task.Rule, shift: task.shift(), grid: g, gone: answer, views: viewsOf(task.Rule, answer, g)}, nil
}

// takesOneReading reports whether a rule is to decide on the samples that there are, as Prometheus does.
func (e *Evaluator) takesOneReading(r *rule.Rule) bool {
	return r.WhenPartial() == rule.Fire || e.options.MinCoverage == 0
}

// observation decides the step at a position in the grid, which follows a state.
func (v *sight) observation(ctx context.Context, i int, s *alert.State) (Observation, error) {
	gone, step := &v.views[i], v.grid.At(i)
	if v.takesOneReading(v.rule) {
		gone.Settled = true
	}
	outcome, err := decide.Step(decide.Question{
		Step:          step,
		Interval:      v.rule.Group.Interval,
		For:           v.rule.For,
		Alerts:        s.Alerts,
		Policy:        v.rule.WhenPartial(),
		ProducerLabel: v.engine.ProducerLabel(),
		Read:          func(r reading.Reading, at int64) (*decide.View, error) { return v.read(ctx, r, at) },
		AwaitDown:     func(since int64) (*decide.View, error) { return v.awaitDown(ctx, since, i) },
	}, gone)
	return Observation{
		Outcome:     outcome,
		short:       gone.Short.Len()+gone.Unknown.Len() > 0 && v.rule.WhenPartial() != rule.Fire,
		missing:     v.missing(),
		Certificate: &v.gone.Certificate,
		shift:       v.shift,
		recovering:  step < v.gone.LostUntil+alert.UnknownAfter,
	}, err
}

// read takes a further reading. The second is taken for all the steps at once. The others only break ties, and are of one step.
func (v *sight) read(ctx context.Context, r reading.Reading, at int64) (_ *decide.View, err error) {
	if r.Kind == reading.Gone {
		return v.readEarlier(ctx, at, r.At)
	}
	if r.Kind != reading.CarriedOn {
		views, err := v.reread(ctx, r, engine.Grid{Start: at, End: r.At, Step: r.At - at})
		if err != nil {
			return nil, err
		}
		return &views[0], nil
	}
	if v.carriedOn == nil {
		if v.carriedOn, err = v.reread(ctx, r, v.grid); err != nil {
			return nil, err
		}
	}
	return &v.carriedOn[positionOf(at, v.grid)], nil
}

// readEarlier takes the first reading at a step that some late host has reached, and at once for the further ones up to a time.
func (v *sight) readEarlier(ctx context.Context, at, through int64) (*decide.View, error) {
	if v.earlier[at] != nil {
		return v.earlier[at], nil
	}
	g := engine.Grid{Start: at, End: min(through, v.grid.End), Step: v.rule.Group.Interval}
	views, err := v.reread(ctx, reading.Reading{Kind: reading.Gone}, g)
	v.earlier = map[int64]*decide.View{}
	for i := range views {
		v.earlier[g.At(i)] = &views[i]
	}
	return v.earlier[at], err
}

// awaitDown is for the step at a position in the grid, and at once for the others.
func (v *sight) awaitDown(ctx context.Context, since int64, i int) (_ *decide.View, err error) {
	if v.awaited == nil {
		v.awaited = map[int64][]decide.View{}
	}
	if v.awaited[since] == nil {
		if v.awaited[since], err = v.askAgain(ctx, v.grid, func(req *whatif.Request) { req.AwaitsSince = since }); err != nil {
			return nil, err
		}
	}
	return &v.awaited[since][i], nil
}

func (v *sight) reread(ctx context.Context, r reading.Reading, g engine.Grid) ([]decide.View, error) {
	return v.askAgain(ctx, g, func(req *whatif.Request) {
		req.Reading = r
		if r.Kind == reading.Survivors { // Their page says what share they are, however large.
			req.MinCoverage = 1
		}
	})
}

func (v *sight) askAgain(ctx context.Context, g engine.Grid, change func(*whatif.Request)) ([]decide.View, error) {
	var kind reading.Kind
	answer, err := v.whatIf.Reread(ctx, v.gone, func(req *whatif.Request) {
		req.Grid = g
		change(req)
		kind = req.Reading.Kind
		asksWhoIsLeft := kind == reading.Survivors || req.AwaitsSince != 0 // The others have their groups from the first reading.
		req.NeedsGroups = func(parser.Value) bool { return asksWhoIsLeft }
	})
	switch {
	case engine.IsClash(err) && (kind == reading.Resumed || kind == reading.Heard):
		// The first reading cannot stand in for these, which alone keep it from changing an alert. And the clash may be of another alert's series.
		return slices.Repeat([]decide.View{{Unmade: true}}, g.Len()), nil
	case engine.IsClash(err) && v.grid.Len() == 1:
		// Other series have taken the place of the missing ones, so those cannot have carried on.
		return slices.Repeat(v.views, g.Len()), nil
	case err != nil:
		return nil, err
	case answer.Certificate.Watermark < min(v.gone.Certificate.Watermark, certificate.Seconds(g.End)):
		return nil, refusal.New(refusal.Stale, "a further reading is not complete yet; the step will be tried again")
	}
	return viewsOf(v.rule, answer, g), nil
}

// disputed returns the results that only one of the two readings has, on some of the steps. They prove no decision wrong.
func (v *sight) disputed(ctx context.Context, g engine.Grid) (found []coverage.Withheld, _ error) {
	if v.gone.Settled || v.takesOneReading(v.rule) {
		return nil, nil
	}
	carriedOn, err := v.reread(ctx, reading.Reading{Kind: reading.CarriedOn}, g)
	for i := range carriedOn {
		for _, s := range decide.Disputed(&v.views[positionOf(g.At(i), v.grid)], &carriedOn[i]) {
			w := coverage.Withheld{From: s.T, To: s.T, Bare: s.Metric.IsEmpty()}
			s.Metric.Range(func(l labels.Label) { w.Pattern = append(w.Pattern, l) })
			found = append(found, w)
		}
	}
	return found, err
}

// missing says what the rule lacks.
func (v *sight) missing() string {
	missed := v.gone.Missed
	absent := v.gone.Certificate.Producers
	if missed.Count == 0 && len(v.gone.Undecided) > 0 {
		return "a label that sets a recording rule's results apart from what is sent under its name"
	} else if missed.Count == 0 {
		missed.Count = absent.AbsentCount
		for _, p := range absent.Absent[:min(5, len(absent.Absent))] {
			missed.First = append(missed.First, p.ID)
		}
	}
	return alert.SomeOf(missed.First, missed.Count)
}

// askPatiently raises the bound on staleness for a rule that would otherwise wait for nobody, if that lets it see somebody.
func (e *Evaluator) askPatiently(ctx context.Context, task *Task, s *alert.State, g engine.Grid, source certificate.Source) (*whatif.Answer, error) {
	if bound := task.Rule.MaxStaleness(); bound > 0 {
		return e.ask(ctx, task, g, source, bound)
	}
	var usual *whatif.Answer
	var err error
	if s.StalenessBound == 0 {
		usual, err = e.ask(ctx, task, g, source, e.options.MaxStaleness)
		if !waitsForNobody(usual) {
			return usual, err
		}
	} else { // Late producers have completed a step that is old enough, so only the present shows whether they are still late.
		now := e.engine.Now()
		if present, _ := e.ask(ctx, &Task{Rule: task.Rule}, engine.Grid{Start: now, End: now}, certificate.Summary, e.options.MaxStaleness); present.Certificate.Producers.Required > 0 {
			return e.ask(ctx, task, g, source, e.options.MaxStaleness)
		}
	}
	patient, patientErr := e.ask(ctx, task, g, source, e.options.MaxStaleness+longestDelay)
	if usual != nil && patient.Certificate.Producers.Required == 0 {
		return usual, err
	}
	return patient, patientErr
}

func waitsForNobody(a *whatif.Answer) bool {
	return a.Certificate.Producers.Required == 0 && a.Certificate.Producers.AbsentCount > 0
}

func positionOf(step int64, g engine.Grid) int { return int((step - g.Start) / max(g.Step, 1)) }

// viewsOf takes an answer apart into its steps.
func viewsOf(r *rule.Rule, answer *whatif.Answer, g engine.Grid) []decide.View {
	views := make([]decide.View, g.Len())
	named := r.LabelsMayReadName()
	for i := range views {
		views[i] = decide.View{
			Short:        groupsAt(answer.Withheld, g.At(i)),
			Unknown:      groupsAt(answer.Unknown, g.At(i)),
			OneWindow:    answer.OneWindow,
			OneScrape:    answer.OneScrape,
			Unscathed:    answer.Unscathed,
			Away:         answer.Away,
			Down:         answer.Down,
			Reach:        answer.Reach,
			Immovable:    answer.Immovable,
			Late:         answer.Late,
			Reached:      answer.Reached,
			KnowsReached: answer.KnowsReached,
			Unheard:      answer.Unheard,
			Settled:      answer.Settled,
			ReadsNoUp:    answer.ReadsNoUp,
			Named:        named,

			CountsRareEvents: answer.CountsRareEvents,
		}
	}
	for _, w := range answer.Undecided {
		if w.From >= g.Start { // An instant query that is too early is answered for an earlier time.
			views[positionOf(w.From, g)].Undecided.Add(labels.New(w.Pattern...))
		}
	}
	if g.Step == 0 {
		views[0].Results = vectorOf(answer.Answer)
		return views
	}
	add := func(s promql.Sample) {
		at := &views[positionOf(s.T, g)]
		at.Results = append(at.Results, s)
	}
	for _, series := range engine.ToMatrix(answer.Value) {
		for _, p := range series.Floats {
			add(promql.Sample{Metric: series.Metric, T: p.T, F: p.F})
		}
		for _, p := range series.Histograms {
			add(promql.Sample{Metric: series.Metric, T: p.T, H: p.H})
		}
	}
	return views
}

func groupsAt(groups []coverage.Withheld, step int64) coverage.Index {
	var at []coverage.Withheld
	for _, w := range groups {
		if w.From <= step && step <= w.To {
			at = append(at, w)
		}
	}
	return coverage.NewIndex(at)
}
