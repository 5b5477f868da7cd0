package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/partial"
	"vouch/internal/promql/plan"
	"vouch/internal/query/coverage"
	"vouch/internal/query/recording"
	"vouch/internal/query/recording/rulebook"
	"vouch/internal/query/recording/tile"
	"vouch/internal/roster/rosterview"
	"vouch/internal/sched/exact"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/refusal"
)

// What is here serves a query that reads recording rules. It takes the exact path, on which a view adds their series to the saved ones.

var errPinned = errors.New("it reads a recording rule's archive, which can no longer be verified")

// A ruleState is what an attempt reads of the recording rules.
type ruleState struct {
	rules  *recording.State // nil if the engine has none
	logged uint64           // the position in their log, which has the alerts too
	source *ruleSource      // nil until a rule is read, unless the attempt is nested
	nested bool             // it serves another attempt, at that one's cut
	reader *rulebook.Rule   // whose query it is, if any

	view         *recording.View
	viewed       *recording.Evidence      // the view's
	aggregations map[string]promql.Matrix // the values of its recording.Aggregations
	results      *resultsCache            // locked; nil if it has none
	allPoints    bool                     // totals have proved not to do
	onlyTiles    bool                     // it reads no saved sample itself
}

// fromRules answers. Tiles are summaries too, so that is the source unless this very request has had raw samples read.
func (a *attempt) fromRules(ctx context.Context) error {
	err := a.fromRawCached(ctx)
	if a.view.LackedPoints() {
		a.dropReply()
		a.allPoints = true
		a.view = nil
		a.viewed = nil
		if !a.nested {
			a.source = nil // It takes a new cut.
		}
		err = a.fromRawCached(ctx)
	}
	readsRaw := a.view != nil && (!a.onlyTiles || a.source.readRaw.Load() && a.req.Source != certificate.Summary)
	if c := &a.answer.Certificate; a.req.Source != certificate.Exact && !readsRaw && c.Verifiable == nil {
		c.Source = certificate.Summary
	}
	if errors.Is(err, recording.ErrFilling) && !a.nested {
		a.fillLater()
		return fmt.Errorf("%w, %w", err, refusal.New(refusal.Overloaded, "which goes on meanwhile; retry shortly"))
	}
	return err
}

// awaitRules holds the watermark to the producers that the query does not name, but whose samples go into the rules that it reads.
func (a *attempt) awaitRules(ctx context.Context, demand rosterview.Demand) error {
	if a.query.awaited == nil || a.nested {
		return nil
	}
	var all rosterview.Completeness
	all.Reset()
	for i, scope := range a.query.awaitedScopes(len(a.shards)) {
		if err := scope.Fill(ctx, a.shards[i].Roster()); err != nil {
			return err
		}
		if _, err := a.shards[i].Roster().Read(scope, a.cut.Positions[i], demand, &all); err != nil {
			return a.expired(err)
		}
	}
	a.completeness.Watermark = min(a.completeness.Watermark, all.Watermark)
	return nil
}

// windows is that of the question, which has no cut, and so must allow for the whole delay of each rule.
func (a *attempt) windows(rule *coverage.Rule, g engine.Grid) (_ batch.Span, first int64) {
	if !a.query.rules.IsDelayed() {
		return a.question.windows(rule, g)
	}
	own, first := rule.Windows(g)
	return a.query.rules.RecordedWindows(own, first, a.cut.Taken, a.evidence.Watermark)
}

// manyRules are too many for a request to evaluate a step of, if the server is about to.
const manyRules = 16

// keptUpTo returns a watermark that stops short of a step which the server is just evaluating for many of the query's rules.
// The answer is then what it would have been a moment ago. It also asks that those rules be kept current.
func (a *attempt) keptUpTo(watermark int64) int64 {
	isClient := !a.inReading() && !a.nested && !a.req.Quiet && a.req.Cut == ""
	if a.query.rules == nil || !isClient || a.req.Grid.End < a.now-recent.Milliseconds() {
		return watermark
	}
	if g := a.req.Grid; g.Step == 0 && a.query.rules.Aggregates() && g.End >= min(watermark, a.now-present) {
		watermark = partial.Floor(watermark, plan.BaseStep.Milliseconds()) // Aggregations are kept only at such times.
	}
	behind := 0
	held := watermark
	for r := range a.query.rules.Rules {
		r.ReadAt.Store(a.now)
		if step := partial.Floor(min(watermark, a.req.Grid.End), r.Interval); r.Kept.Load() == step-r.Interval && r.Delay() == 0 {
			behind++
			held = min(held, step-1)
		}
	}
	if behind < manyRules || a.req.Source == certificate.Exact || held < a.now-a.req.MaxStaleness.Milliseconds()*3/4 {
		return watermark
	}
	return held
}

func (a *attempt) lens() recording.Lens {
	switch {
	case a.req.lens != nil:
		return *a.req.lens
	case a.inReading():
		lens := a.req.Assumption.Lens()
		lens.MinCoverage = a.shortBelow
		return lens
	}
	return recording.Lens{MinCoverage: a.req.MinCoverage, Gaps: a.req.MinCoverage > 0}
}

// openView finds what a resolved expression reads of the rules, and what that lacks.
func (a *attempt) openView(ctx context.Context, expr parser.Expr, lens recording.Lens) (*recording.View, error) {
	if a.source == nil {
		a.source = a.newRuleSource(ctx)
	}
	a.narrow()
	return a.source.session.Open(ctx, a.query.rules, a.reader, expr, a.grid, lens, a.evidence.Missing == 0)
}

// readRules sets the view, with its values, and returns what is left to evaluate of a resolved expression. It comes
// before the attempt takes a slot of the exact path, since evaluating a rule may need one.
func (a *attempt) readRules(ctx context.Context, expr parser.Expr) (_ parser.Expr, err error) {
	if a.query.rules == nil {
		a.fresh = a.freshSteps()
		return expr, nil
	}
	if a.view, err = a.openView(ctx, expr, a.lens()); err != nil {
		return nil, err
	}
	a.viewed = a.view.Evidence()
	hasSent, err := a.findSent(ctx)
	if err != nil {
		return nil, err
	}
	a.fresh = a.freshSteps()
	rest, aggregations, onlyRules := rulebook.Apart(expr, a.fresh, a.standsAlone)
	a.onlyTiles = onlyRules && !hasSent
	if slices.ContainsFunc(a.viewed.Notes, func(n tile.Noted) bool { return n.Kind == tile.Pinned }) {
		a.answer.Certificate.Verifiable = new(false)
	}
	if why := a.whyNotSummaries(onlyRules); why != nil && a.req.Source == certificate.Summary {
		_, failure := (&certificate.Evidence{Source: certificate.Summary, Unplannable: why}).Verify(nil)
		return nil, failure
	}
	if err := a.view.Fill(ctx, a.req.EverySample || a.allPoints); err != nil || a.req.Take != nil {
		return nil, err
	}
	if !a.nested {
		if err := cmp.Or(a.lostAtCut(), a.view.Failure()); err != nil {
			return nil, err
		}
	}
	if err := a.findChoices(ctx); err != nil {
		return nil, err
	}
	return rest, a.evaluateAggregations(ctx, aggregations)
}

// whyNotSummaries is lenient with an alerting rule, which asks for summaries only to learn whether it will be slow.
func (a *attempt) whyNotSummaries(onlyRules bool) error {
	isAlert := a.req.Class == exact.Alert
	switch {
	case !onlyRules || !a.onlyTiles && !isAlert:
		return a.query.Unplannable
	case a.answer.Certificate.Verifiable != nil && !isAlert:
		return errPinned
	}
	return nil
}

// findSent reports whether samples were sent under a name that the view reads.
func (a *attempt) findSent(ctx context.Context) (bool, error) {
	if a.req.Rule != nil {
		return false, nil
	}
	sent := &sentSeries{attempt: a, ctx: ctx, readers: a.shards}
	found := a.view.FindSent(sent.any, sent.like)
	return found, sent.err
}

// lostAtCut fails at a client's cut if samples under the query's recorded names have been deleted since. Whether any were
// sent goes by the series that there are now, so no read would notice.
func (a *cutState) lostAtCut() error {
	for i := 0; i < len(a.shards) && a.req.Cut != ""; i++ {
		if a.shards[i].Roster().DeletedIn(a.reads(a.grid), a.query.selectors, a.cut.Positions[i]) {
			return a.expired(rosterview.ErrExpired)
		}
	}
	return nil
}

// withheldOf returns what lacks too many producers, of the results of a view's expression.
func (a *attempt) withheldOf(v *recording.View, least float64) (_ []coverage.Withheld, blank bool) {
	if least == 0 || a.evidence.Missing == 0 && !v.HasEvidence() {
		return nil, false
	}
	// Coverage cannot see through every rule, and then goes by the rule's own. So it is the outermost request that says whom to await.
	if assumption := a.source.outer.req.Assumption; assumption != nil && assumption.AwaitsDown() {
		v.JudgeAnew()
	}
	return v.Withheld(a.cfg.ProducerLabel, a.judgeBy(least), a.topOnes)
}

func (a *cutState) judgeBy(least float64) recording.Judge {
	cache := a.coverageCache()
	return func(rule *coverage.Rule, g engine.Grid) ([]coverage.Withheld, bool) {
		switch {
		case a.evidence.Missing == 0:
			return nil, false
		case a.inReading():
			return rule.FallingShort(cache, a.req.Assumption.Excused(), least, g), false
		}
		return rule.Withhold(cache, a.completeness, least, g, nil) // An operand has no ranking above it.
	}
}

// certifyPinned adds to the certificate who was absent from the pinned steps that were read.
func (a *attempt) certifyPinned(refused *refusal.Error) {
	if a.viewed == nil {
		return
	}
	if a.evidence.Blank && refused != nil {
		if lost := a.viewed.LostSteps(); lost != nil {
			refused.Message = lost[0]
		}
	}
	c := &a.answer.Certificate
	named := map[string]certificate.Absent{}
	c.Producers.Required = max(c.Producers.Required, a.viewed.Required)
	name := func(id string, p certificate.Absent) {
		if old, twice := named[id]; twice && !labels.Equal(old.Labels, p.Labels) {
			p.Labels = labels.EmptyLabels()
		}
		named[id] = p
	}
	for _, n := range a.viewed.Notes {
		if n.Kind == tile.Absent {
			name(n.Absent.ID, a.pinnedEntryFor(n.Absent))
		}
	}
	if len(named) == 0 {
		return
	}
	for p := range a.completeness.Absent {
		name(p.ID, a.entryFor(p))
	}
	c.Producers.AbsentCount = len(named)
	c.Producers.Absent = nil
	for _, id := range slices.Sorted(maps.Keys(named))[:a.listed(len(named))] {
		c.Producers.Absent = append(c.Producers.Absent, named[id])
	}
}

// warnOfRules says what the answer lacks because of recording rules.
func (a *attempt) warnOfRules() {
	if a.view == nil {
		return
	}
	if first := a.view.Unrecorded(); first != 0 {
		a.answer.Infos = append(a.answer.Infos, fmt.Sprintf("Vouch: by its query_offset, a recording rule has yet to record its steps from %s on. Until then its last one stands.", timeText(first)))
	}
	var lacks []string
	lacks, a.answer.Doubted = a.view.Describe(a.viewed)
	for _, text := range lacks[:min(len(lacks), maxAnnotations)] {
		a.answer.Warnings = append(a.answer.Warnings, "Vouch: "+text+".")
	}
}
