package whatif

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/function"
	"vouch/internal/promql/plan"
	"vouch/internal/query/coverage"
	"vouch/internal/query/ownseries"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

// lostWeighs is how long after its end lost time can keep a question about presence from being decided, however long the rule's window.
const lostWeighs = 15 * 60_000

// holes returns what a reading lacks besides its producers' samples, or nil if that is nothing: steps of
// an archive, samples that were dropped for room or lost in a restore, and the series of a recording rule that fails.
func (a *assumption) holes() coverage.Holes {
	lost := a.lostHoles()
	for _, hole := range lost {
		a.answer.LostUntil = max(a.answer.LostUntil, min(hole.To, a.Now()))
	}
	dropped := append(a.droppedHoles(), lost...)
	view, _ := a.View()
	if dropped == nil && !view.HasHoles() {
		return nil
	}
	return func(s *parser.VectorSelector) []coverage.Withheld {
		if ownseries.SelectsBuiltin(s.LabelMatchers) && ownseries.SavedPart(s.LabelMatchers) == nil {
			return nil
		}
		return view.Holes(s, dropped)
	}
}

// lostHoles returns the lost time that the query reads.
func (a *assumption) lostHoles() (holes []coverage.Withheld) {
	if !a.demandsCoverage {
		return nil
	}
	for i, span := range a.Lost {
		from := coverage.Shard{ProducerLabel: a.producerLabel(), Index: i, Of: len(a.Shards())}
		holes = append(holes, coverage.Withheld{From: max(span.From, 0) + 1, To: span.To, Shard: from})
	}
	return holes
}

// droppedHoles returns the time that the query reads, and that was dropped for room.
func (a *assumption) droppedHoles() []coverage.Withheld {
	if !a.demandsCoverage {
		return nil
	}
	return a.DroppedEarly()
}

// doubtPresence is for a query that asks whether series are there. No hole holds that back, but in time that was
// lost, or dropped for room, it is just what is not known.
func (a *assumption) doubtPresence(rule *coverage.Rule) {
	g := a.Grid()
	doubt := func(span batch.Span, weighs int64) {
		if a.demandsCoverage && rule.AsksPresence() && a.WeighsAnyOf(span) {
			a.answer.Unknown = append(a.answer.Unknown, rule.RestingOn(span, weighs, g)...)
		}
	}
	for _, span := range a.Lost {
		doubt(span, lostWeighs)
	}
	if view, _ := a.View(); view.DoubtsPresence() && !a.foundPresent() {
		a.answer.Unknown = append(a.answer.Unknown, coverage.Withheld{From: g.Start, To: g.End})
	}
	for _, hole := range a.droppedHoles() {
		if !a.foundPresent() {
			doubt(batch.Span{From: hole.From, To: hole.To}, a.Now()-hole.To)
		}
	}
}

// foundPresent reports whether the rule is only an `absent`, and false. No further sample could change that.
func (a *assumption) foundPresent() bool {
	return function.Negates.In(engine.Unwrap(a.Query().Expr)) && len(engine.ToMatrix(a.Answer().Value)) == 0
}

// unscathed is for [Answer.Unscathed]. A series that began in lost time looks like one that began after it, so all of the producer's must be older.
// The catalog has no short pauses, so it cannot say who came back from one just after the lost time began.
func (a *assumption) unscathed() func(labels.Labels, int64) bool {
	label, shards, q := a.producerLabel(), a.Shards(), a.Query()
	isOfOneProducer := q.Rules() == nil && !a.asksPresence() && plan.Local(q.Expr, label)
	if !isOfOneProducer || a.droppedHoles() != nil {
		return nil
	}
	lostFrom, reach := batch.Forever, a.Grid().Start-a.Windows(a.Grid()).From
	var unsure []batch.Span
	for _, hole := range a.lostHoles() {
		lostFrom = min(lostFrom, hole.From)
		unsure = append(unsure, batch.Span{From: hole.From, To: hole.From + rosterview.ShortestPause})
	}
	named := map[string]bool{"": true}
	for p := range a.Completeness().Absent {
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
