package whatif

import (
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/query"
	"vouch/internal/query/coverage"
	"vouch/internal/query/ownseries"
	"vouch/internal/query/reading"
	"vouch/internal/query/recording"
	"vouch/internal/roster/rosterview"
	"vouch/internal/ruler/whatif/overlay"
	"vouch/internal/wire/batch"
)

// An assumption is the [query.Assumption] of one request.
type assumption struct {
	engine          *Engine
	reading         reading.Reading
	awaitsSince     int64
	watch           *Watch // or nil
	countsDoubted   bool
	demandsCoverage bool
	expectsNothing  bool // the saved samples are to be tried first, if they can show that there is no result
	needsGroups     func(parser.Value) bool
	turnout         *overlay.Turnout // for Survivors; it may be nil
	answer          *Answer          // nil unless the value is to be described
	outer           *assumption      // of the request that reads the recording rule whose query this is for, if any

	// The rest is of one attempt.
	query.Snapshot
	overlay   *overlay.Overlay // nil unless the reading changes some sample
	loads     []overlay.Load   // of the query and the recording rules behind it, if it reads any
	leftSaved bool             // the value is that of the saved samples, and is the reading's only if it is empty
	mu        sync.Mutex       // guards the answer's Away, to which the queries of those rules add
}

// Assume returns an assumption whose value nobody describes. outer may be nil; see [query.Derived].
func (e *Engine) Assume(r reading.Reading, outer query.Assumption) query.Assumption {
	a := &assumption{engine: e, reading: r}
	if outer != nil {
		a.outer = outer.(*assumption)
		a.awaitsSince, a.turnout = a.outer.awaitsSince, a.outer.turnout
	}
	return a
}

func (a *assumption) Begin(s query.Snapshot) {
	a.Snapshot, a.overlay, a.loads, a.leftSaved = s, nil, nil, false
	a.forgetAway()
}

// forgetAway comes before the recording rules are read anew.
func (a *assumption) forgetAway() {
	if a.answer != nil {
		a.answer.Away = nil
	}
}

func (a *assumption) End() {
	if a.leftSaved && !isEmpty(a.Answer().Value) {
		return // It is asked again.
	} else if a.answer != nil {
		a.describe()
	} else if a.outer != nil && a.outer.answer != nil {
		away := a.overlay.Away()
		a.outer.mu.Lock()
		defer a.outer.mu.Unlock()
		a.outer.answer.Away = append(a.outer.answer.Away, away...)
	}
}

func (a *assumption) producerLabel() string { return a.engine.queries.ProducerLabel() }

func (a *assumption) Lens() recording.Lens {
	return recording.Lens{Reading: a.reading, CountsDoubted: a.countsDoubted}
}

func (a *assumption) AwaitsDown() bool { return a.awaitsSince != 0 }

func (a *assumption) Scaled(expr parser.Expr) parser.Expr {
	if a.outer == nil && a.turnout != nil { // The rules behind the query go by what it compares.
		a.turnout = a.turnout.For(expr, a.Query().Rules(), a.producerLabel())
	}
	return overlay.Scaled(a.reading, expr, a.Query().Rules(), a.producerLabel(), a.turnout)
}

// A marked is a query's expression as readings evaluate it.
type marked struct {
	expr         parser.Expr
	onlyPresence bool
	onlyShrinks  bool // see [overlay.OnlyShrinks]
	uses         overlay.Uses
	placeholders sync.Map // []markedPlaceholder by *forms.Variant
}

// mayOnlyLoseResults reports whether a kind of reading can take away results that the saved samples give, and can do nothing else.
func (m *marked) mayOnlyLoseResults(kind reading.Kind) bool {
	return kind == reading.Gone && m.onlyShrinks && !m.uses.AreSavedIn(kind)
}

func (a *assumption) marked() *marked {
	q := a.Query()
	m, known := q.Marked.Load().(*marked)
	if !known {
		m = new(marked)
		m.expr, m.onlyPresence = reading.Mark(q.Expr, q.Rules().Counts)
		m.uses = overlay.UsesOf(m.expr)
		m.onlyShrinks = overlay.OnlyShrinks(m.expr)
		q.Marked.Store(m)
	}
	return m
}

func (a *assumption) asksPresence() bool {
	return slices.ContainsFunc(a.Query().Inputs(), reading.MayBeUp) || reading.AsksPresence(a.marked().expr)
}

func (a *assumption) Lay() (parser.Expr, query.Overlay) {
	a.forgetAway()
	expr := a.lay()
	if a.overlay == nil {
		return expr, nil
	}
	return expr, a.overlay
}

// lay sets the overlay for the snapshot's cut and grid, and returns the expression to evaluate on it.
func (a *assumption) lay() parser.Expr {
	a.overlay, a.leftSaved = nil, false
	expr := a.marked().expr // Even in calm, so that a rule takes its memory and its time before any host is missing.
	var loads []overlay.Load
	if a.outer != nil && a.reading.At != 0 { // Other readings are kept for any query, and so must not depend on this one.
		loads = a.outer.loads
	}
	lacksNobody := !a.MayLackProducers() && loads == nil
	if lacksNobody || (a.Query().Rules() == nil && a.marked().uses.AreSavedIn(a.reading.Kind)) {
		return expr
	}
	fleet := a.fleet()
	reads := a.readSoFar()
	if a.Query().Rules() != nil && a.outer == nil {
		a.loads = overlay.Loads(a.reading, a.Query().Inputs(), reads, fleet)
		loads = a.loads
	}
	a.overlay = overlay.Lay(a.reading, expr, reads, fleet, loads)
	return expr
}

// readSoFar returns the times of the samples that the query reads, up to the watermark.
func (a *assumption) readSoFar() batch.Span {
	reads := a.Reads(a.Grid())
	reads.To = min(reads.To, a.Watermark())
	return reads
}

// fleet returns what a reading is to know of the query's producers.
func (a *assumption) fleet() *overlay.Fleet {
	completeness, shards := a.Completeness(), a.Shards()
	replacements := a.freshReplacements()
	f := &overlay.Fleet{
		ProducerLabel: a.producerLabel(),
		Completeness:  completeness,
		Replacements:  replacements,
		Excused:       coverage.Excuse(completeness, replacements),
		Silence: func(p rosterview.Absentee, m rosterview.Missing) rosterview.Silence {
			return shards[batch.ShardOf(p.ID, len(shards))].Roster().Silence(p, m)
		},
		Stores: func(matchers []*labels.Matcher) bool { return !ownseries.SelectsBuiltin(matchers) },
		Now:    max(a.Cut().Taken, a.Grid().End),
	}
	if rule := a.Reader(); rule != nil {
		f.Every = rule.Interval
	}
	return f
}

// Excused is the completeness report as a reading sees it: nobody misses a pod that has a successor.
func (a *assumption) Excused() *rosterview.Completeness {
	completeness := a.Completeness()
	if completeness.Count() == 0 {
		return completeness
	}
	replacements := a.engine.Replacements(a.Shards())
	if a.AwaitsDown() {
		end := a.Grid().End
		completeness = completeness.With(func(p *rosterview.Absentee) *rosterview.Absentee { return p.Awaited(a.awaitsSince, end) })
	}
	return coverage.Excuse(completeness, replacements)
}
