package query

import (
	"context"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query/coverage"
	"vouch/internal/query/ownseries"
	"vouch/internal/query/reading"
	"vouch/internal/query/recording"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/refusal"
)

// Reread asks the query of an answer that was in a reading again, at the same cut, with a change to its request.
func (e *Engine) Reread(ctx context.Context, first *Answer, change func(*Request)) (*Answer, error) {
	req := *first.asked
	req.Cut = first.Certificate.Cut
	change(&req)
	answer, err := e.Query(ctx, req)
	if answer.Certificate.Refused == refusal.CutExpired {
		err = refusal.New(refusal.Unavailable, "the cut has ended between two readings; retry")
	}
	return answer, err
}

func (a *question) inReading() bool { return a.req.Reading.Kind != reading.None }

// A marked is a query's expression as readings evaluate it.
type marked struct {
	expr         parser.Expr
	onlyPresence bool
	uses         reading.Uses
	placeholders sync.Map // []markedPlaceholder by *variant
}

func (q *prepared) forReadings() *marked {
	m := q.marked.Load()
	if m == nil {
		m = new(marked)
		m.expr, m.onlyPresence = reading.Mark(q.Expr, q.rules.Counts)
		m.uses = reading.UsesOf(m.expr)
		q.marked.Store(m)
	}
	return m
}

func (q *prepared) asksPresence() bool {
	return len(q.up) > 0 || reading.AsksPresence(q.forReadings().expr)
}

func (a *question) scaleForReading(ctx context.Context) (err error) {
	if scaled := a.req.Reading.Scaled(a.query.Expr, a.cfg.ProducerLabel); scaled != nil && a.query.written != nil {
		a.query = a.query.rewritten(scaled)
	} else if scaled != nil {
		a.req.Expr = engine.Print(scaled)
		a.query, err = a.cache.get(ctx, a.req.Expr, a.cfg.ProducerLabel, a.now, nil)
	}
	return err
}

// layReading sets the overlay for the attempt's cut and grid, and returns the expression to evaluate on it.
func (a *attempt) layReading() (expr parser.Expr) {
	a.overlay = nil
	if !a.inReading() {
		return a.query.Expr
	}
	expr = a.query.forReadings().expr
	var loads []reading.Load
	if a.nested && a.req.Reading.At != 0 { // Other readings are kept for any query, and so must not depend on this one.
		loads = a.source.outer.loads
	}
	if a.completeness.Count() == 0 && loads == nil {
		return expr
	}
	fleet := a.fleet()
	reads := a.readSoFar()
	if a.query.rules != nil && !a.nested {
		a.loads = a.req.Reading.Loads(a.query.inputs, reads, fleet)
		loads = a.loads
	}
	a.overlay = a.req.Reading.Lay(expr, reads, fleet, loads)
	return expr
}

// readSoFar returns the times of the samples that the attempt reads.
func (a *cutState) readSoFar() batch.Span {
	reads := a.reads(a.grid)
	reads.To = min(reads.To, a.evidence.Watermark)
	return reads
}

// fleet returns what a reading is to know of the query's producers.
func (a *attempt) fleet() *reading.Fleet {
	a.narrow()
	replacements := a.freshReplacements()
	f := &reading.Fleet{
		ProducerLabel: a.cfg.ProducerLabel,
		Completeness:  a.completeness,
		Replacements:  replacements,
		Excused:       coverage.Excuse(a.completeness, replacements),
		Silence: func(p rosterview.Absentee, m rosterview.Missing) rosterview.Silence {
			return a.shards[batch.ShardOf(p.ID, len(a.shards))].Roster().Silence(p, m)
		},
		Stores: func(matchers []*labels.Matcher) bool { return !ownseries.SelectsBuiltin(matchers) },
		Now:    max(a.cut.Taken, a.grid.End),
	}
	if a.reader != nil {
		f.Every = a.reader.Interval
	}
	return f
}

// excused is the completeness report as a reading sees it: nobody misses a pod that has a successor.
func (a *cutState) excused() *rosterview.Completeness {
	if a.completeness.Count() == 0 {
		return a.completeness
	}
	replacements := a.Replacements(a.shards)
	if a.req.AwaitsSince == 0 {
		return coverage.Excuse(a.completeness, replacements)
	}
	awaited := a.completeness.With(func(p *rosterview.Absentee) *rosterview.Absentee { return p.Awaited(a.req.AwaitsSince, a.grid.End) })
	return coverage.Excuse(awaited, replacements)
}

// describeReading says what the value of a reading rests on, since nothing has been left out of it.
func (a *attempt) describeReading() {
	a.narrow()
	a.answer.Away = a.overlay.Away()
	if a.source != nil {
		a.answer.Away = append(a.answer.Away, a.source.away...)
	}
	a.answer.Settled = a.answer.Certificate.Producers.AbsentCount == 0 || a.query.forReadings().onlyPresence
	if a.req.Reading.Kind == reading.Gone && a.completeness.Count() > 0 {
		fleet := a.fleet()
		a.answer.Unheard = fleet.HasUnheard(a.readSoFar(), a.grid.Start)
		a.answer.Late = fleet.Late(a.readSoFar())
		a.answer.Down = a.completeness.PresumesDown(a.grid.End)
		a.answer.Immovable = a.answer.Down && (reading.ComparesWithClock(a.query.Expr) || !recording.CanResume(a.query.rules))
		a.answer.Reach = max(0, a.grid.Start-max(0, a.reads(a.grid).From))
	}
	holes := a.holes()
	if (a.evidence.Missing == 0 && holes == nil) || a.grid.Len() == 0 {
		return
	}
	rule := a.coverageRule()
	if rule == nil {
		return
	}
	if a.evidence.Missing > 0 {
		a.answer.Withheld = a.fallingShort()
		a.answer.Missed = missedIn(a.excused(), a.reads(a.grid))
	}
	if holes != nil {
		a.answer.Unknown = rule.FromHoles(holes, a.grid)
		a.doubtPresence()
		a.answer.OneWindow = reading.HasOneWindow(a.query.Expr)
		a.answer.OneScrape = a.query.rules == nil && !a.query.asksPresence() && reading.IsOfOneScrape(a.query.Expr, a.cfg.ProducerLabel)
		a.answer.Unscathed = a.unscathed()
	}
}

// unscathed is for [Answer.Unscathed]. A series that began in lost time looks like one that began after it, so all of the producer's must be older.
// The catalog has no short pauses, so it cannot say who came back from one just after the lost time began.
func (a *attempt) unscathed() func(labels.Labels, int64) bool {
	label, shards := a.cfg.ProducerLabel, a.shards
	if a.query.rules != nil || a.query.asksPresence() || a.droppedEarly() != nil || !plan.Local(a.query.Expr, label) {
		return nil
	}
	windows, _ := a.windows(a.coverageRule(), a.grid)
	lostFrom, reach := batch.Forever, a.grid.Start-windows.From
	var unsure []batch.Span
	for _, hole := range a.lostHoles() {
		lostFrom = min(lostFrom, hole.From)
		unsure = append(unsure, batch.Span{From: hole.From, To: hole.From + rosterview.ShortestPause})
	}
	named := map[string]bool{"": true}
	for p := range a.completeness.Absent {
		named[p.ID] = true
	}
	return func(result labels.Labels, step int64) bool {
		if slices.ContainsFunc(unsure, func(s batch.Span) bool { return s.From <= step && step-reach <= s.To }) {
			return false
		}
		id := result.Get(label)
		c := shards[batch.ShardOf(id, len(shards))].Roster().Catalog(id)
		return !named[id] && c != nil && !c.HasGrownSince(lostFrom)
	}
}

// fallingShort returns the groups of a reading that lack too many producers.
func (a *attempt) fallingShort() []coverage.Withheld {
	if a.view != nil {
		short, _ := a.withheldOf(a.view, a.shortBelow)
		return short
	}
	rule := a.coverageRule()
	if rule == nil || a.evidence.Missing == 0 {
		return nil
	}
	return append(rule.FallingShort(&a.query.selectorState.Coverage, a.excused(), a.shortBelow, a.grid), a.byValue...)
}

// A Few is the first of some IDs, in order, and how many there are in all.
type Few struct {
	First []string
	Count int
}

// missedIn returns the producers that count against coverage at some time in a span.
func missedIn(c *rosterview.Completeness, span batch.Span) (missed Few) {
	const kept = 5
	for _, list := range c.Lists {
		listed := 0
		for _, p := range list.Absentees {
			counts := func(m rosterview.Missing) bool {
				return max(m.From, span.From) < min(m.To, span.To) && c.Concerns(p, m)
			}
			if !slices.ContainsFunc(p.Missing, counts) {
				continue
			}
			missed.Count++
			listed++
			if listed <= kept { // A list is by ID.
				missed.First = append(missed.First, p.ID)
			}
		}
	}
	slices.Sort(missed.First)
	missed.First = missed.First[:min(kept, len(missed.First))]
	return missed
}
