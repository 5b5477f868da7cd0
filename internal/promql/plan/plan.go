package plan

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"time"

	"vouch/internal/promql/engine"
)

const (
	// BaseStep is the grid of instant queries, and of queries that name no step.
	BaseStep = 15 * time.Second
	// MinStep is the finest grid. Finer ones cost more than the raw samples they would stand for.
	MinStep = time.Second
	// MaxSpan is the longest step, range and history. Sums of a few are far from what a Duration and the engine can count.
	MaxSpan = 10 * 365 * 24 * time.Hour
	// mostSteps bounds a view's history, which a server that starts must fill. It is 90 days at BaseStep, and a little more.
	mostSteps = 1 << 19
	// slack is history kept beyond the declared range, for clients whose "now" is a little old.
	slack = 3 * time.Minute
	// MostLearnedSteps is more than one request can have. A learned query that needs more is a question about the past, and
	// nobody wants the steps between then and now.
	MostLearnedSteps = 13_000
)

// A Query is an expression with the grid that it is asked on. An instant query has no Range.
type Query struct {
	Expr        string
	Step, Range time.Duration
	Variant     Variant `json:",omitzero"`
	Urgent      bool    `json:",omitzero"` // a rule waits for it
	Learned     bool    `json:"-"`         // nobody has declared it
}

// Bounded returns the query with a step and a range of at most MaxSpan.
func (q Query) Bounded() Query {
	q.Step, q.Range = min(q.Step, MaxSpan), min(q.Range, MaxSpan)
	return q
}

// An Entry is a view with the history that is kept of it.
type Entry struct {
	*View
	History  int64
	Declared int64 // the part of that which declared queries need. The rest is kept only while it fits
	Urgent   bool
	Learned  bool
}

// A Plan is a numbered set of views. It never changes.
type Plan struct {
	Version uint64
	Entries []Entry // in the order of their IDs

	producerLabel string
	queries       sharedMap[Query, planned] // none of the keys is Learned
	parts         sharedMap[ID, plannedPart]
	definitions   sharedMap[ID, sharedDefinition]
	shapes        sharedMap[ID, int]
	texts         sharedMap[string, int]
	index         func() *Index
}

// Since returns the entries that are new or have changed since an older plan, which may be nil, and the views that have gone.
func (p *Plan) Since(older *Plan) (changed []Entry, gone []ID) {
	var old []Entry
	if older != nil {
		old = older.Entries
	}
	for _, e := range p.Entries {
		for len(old) > 0 && old[0].View != e.View && bytes.Compare(old[0].ID[:], e.ID[:]) < 0 {
			gone = append(gone, old[0].ID)
			old = old[1:]
		}
		stays := false
		if len(old) > 0 && (old[0].View == e.View || old[0].ID == e.ID) {
			stays = old[0].isLike(e)
			old = old[1:]
		}
		if !stays {
			changed = append(changed, e)
		}
	}
	for _, e := range old {
		gone = append(gone, e.ID)
	}
	return changed, gone
}

// Find returns the entry of a view.
func (p *Plan) Find(view ID) (_ Entry, found bool) {
	i, found := search(p.Entries, view)
	if !found {
		return Entry{}, false
	}
	return p.Entries[i], true
}

// Has reports whether the plan keeps summaries for a query with exactly this text. It parses nothing.
func (p *Plan) Has(text string) bool { return p.texts.get(text) > 0 }

func needsOf(q Query, producerLabel string, shared map[ID]*Definition) (needs []need) {
	if q != q.Bounded() { // An earlier release has saved it.
		return nil
	}
	if len(q.Expr) > MaxLiteral {
		q.Expr = ReplaceLists(q.Expr, func(string) string { return AnyValue })
	}
	expr, err := engine.Parse(q.Expr)
	if err != nil {
		return nil
	}
	split, err := SplitVariant(expr, producerLabel, q.Variant)
	if err != nil {
		return nil
	}
	for _, h := range split.Placeholders {
		e := h.Entry(q, shared)
		if e.Def.Step > MaxSpan.Milliseconds() { // A subquery has a step of its own.
			return nil
		}
		needs = append(needs, need{e, h.Part.Key})
	}
	return needs
}

// Entry returns what a plan must hold for the placeholder, if its query is asked like q.
func (h *Placeholder) Entry(q Query, shared map[ID]*Definition) Entry {
	step := max(cmp.Or(q.Step, BaseStep), MinStep)
	reach := q.Range + step
	if q.Range == 0 && step%BaseStep == 0 {
		// An instant query is answered at the newest complete step, which must not be old. But a panel
		// may round its time down to its own step.
		reach = min(step, time.Hour)
		step = BaseStep
		if q.Urgent {
			reach = step
		}
	}
	history := (reach + slack).Milliseconds()
	for _, sq := range h.subqueries {
		step = max(cmp.Or(sq.Step, engine.SubqueryStep), MinStep)
		history += sq.Range.Milliseconds() + sq.OriginalOffset.Milliseconds() + step.Milliseconds()
	}
	history = min(history, MaxSpan.Milliseconds(), mostSteps*min(step, MaxSpan).Milliseconds())
	return Entry{View: h.Part.On(step.Milliseconds(), shared), History: history, Urgent: q.Urgent, Learned: q.Learned}
}

// Lookup returns the grids that a part is planned on, finest first.
func (p *Plan) Lookup(part *Part) []Entry { return p.parts.get(part.Key).entries }

// Defines reports whether the plan has the part's definition, for any values of its labels.
func (p *Plan) Defines(part *Part) bool { return p.shapes.get(part.Shape) > 0 }

// Definitions counts the distinct definitions.
func (p *Plan) Definitions() int { return p.definitions.len }

// QueriesSince returns, in no order, the plan's queries that an older one lacks, which may be nil.
func (p *Plan) QueriesSince(older *Plan) (added []Query) {
	for q, planned := range p.queries.since(&cmp.Or(older, new(Plan)).queries) {
		if planned.needs != nil {
			added = append(added, q)
		}
	}
	return added
}

// Index returns an index of the views that collectors may be sent. Matching with it has no deadline, so it leaves
// out the learned ones that are slow to match: any reader can add those.
func (p *Plan) Index() *Index { return p.index() }

func (p *Plan) newIndex() *Index {
	ix := NewIndex()
	for _, e := range p.Entries {
		if !e.Learned || wildcards(e.Def.Selectors) <= fewWildcards {
			ix.Add(e.View)
		}
	}
	return ix
}

// Covers reports whether the plan holds everything that q needs.
func (p *Plan) Covers(q Query) bool {
	for _, n := range needsOf(q, p.producerLabel, map[ID]*Definition{}) {
		if !slices.ContainsFunc(p.parts.get(n.key).entries, func(e Entry) bool {
			// Half of the slack is the plan's to give: a request's range is measured a little long.
			return n.Def.Step%e.Def.Step == 0 && e.History >= n.History-n.Def.Step-slack.Milliseconds()/2
		}) {
			return false
		}
	}
	return true
}

// Views yields the views that one of the plan's own queries needs.
func (p *Plan) Views(q Query) iter.Seq[ID] {
	return func(yield func(ID) bool) {
		for _, n := range p.queries.get(q).needs {
			if !yield(n.ID) {
				return
			}
		}
	}
}
