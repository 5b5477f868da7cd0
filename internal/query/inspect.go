package query

import (
	"context"
	"errors"
	"math"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/partial"
	"vouch/internal/promql/plan"
	"vouch/internal/sched/meter"
	"vouch/internal/storage/shard"
)

// cellBytes is what reading one step of one shard takes.
const cellBytes = 48

// nowhere is a grid with no steps.
var nowhere = engine.Grid{Start: 1, End: 0, Step: 1}

// inspect chooses a view for each placeholder, and gathers the shards' evidence on it, with their rows
// for the steps that the results cache m, which may be nil, does not have.
func (a *attempt) inspect(ctx context.Context, m *resultsCache) error {
	e := &a.evidence
	e.Unplannable = a.query.unplannable
	if !a.usualLookback() {
		e.Unplannable = errors.New("it sets its own lookback_delta")
	}
	if len(a.silentTargets()) > 0 {
		e.Unplannable = errors.New("it is a rule on `up`, and some of its targets are silent")
	}
	if a.reading.Unsummarized {
		e.Unplannable = errors.New("they wait for a producer whose usual delay is beyond its max_staleness")
	}
	if e.Unplannable != nil {
		return nil
	}
	// A cut fixes the watermark too, so that the same request gives the same answer from either source.
	if a.grid.Step == 0 && (a.req.Cut == "" || a.req.Source == certificate.Summary) {
		a.alignInstant()
	}
	if l := a.query.lists; l != nil {
		a.listsFallShort = a.unlisted(ctx)
		e.Unlisted = a.listsFallShort && l.all.has(a.variant)
	}
	a.fresh = a.grid
	if m != nil && a.grid.Len() > 0 {
		a.fresh = a.trim(m)
	}
	e.Steps, e.ReadSteps = a.grid.Len(), min(a.grid.Len(), a.fresh.Len())
	candidates := a.candidates()
	if m != nil && a.grid.Len() > 0 && a.fresh.Len() == 0 { // Its points were certified, and no revision has touched them.
		a.heed(m.notes)
		return nil
	}
	notes, err := a.readShards(ctx, candidates)
	a.heed(notes)
	if m != nil {
		m.notes = notes
	}
	return err
}

// candidates sets out the plan's evidence, and returns for each placeholder the views that are on its grid.
func (a *attempt) candidates() [][]plan.Entry {
	placeholders := a.variant.Placeholders
	all, parts := make([][]plan.Entry, len(placeholders)), make([]certificate.Part, len(placeholders))
	for i, h := range placeholders {
		g, entries := h.Grid(a.grid), a.plan.Lookup(h.Part)
		offGrid := func(e plan.Entry) bool { return g.Start%e.Def.Step != 0 || g.Step%e.Def.Step != 0 }
		all[i] = entries
		if slices.ContainsFunc(entries, offGrid) {
			all[i] = slices.DeleteFunc(slices.Clone(entries), offGrid)
		}
		parts[i] = certificate.Part{Defined: a.plan.Defines(h.Part), HasValues: len(entries) > 0, OnGrid: len(all[i]) > 0, First: g.Start, Last: g.End}
	}
	a.evidence.Parts = parts
	return all
}

// readShards fills a read response for each placeholder from its first candidate that reaches back far enough.
func (a *attempt) readShards(ctx context.Context, candidates [][]plan.Entry) (notes []partial.Annotation, err error) {
	placeholders, parts := a.variant.Placeholders, a.evidence.Parts
	if slices.ContainsFunc(parts, func(p certificate.Part) bool { return !p.OnGrid }) {
		return nil, nil
	}
	responses := a.scratch.responsesFor(len(placeholders))
	wantRows := a.fresh.Len() > 0 && !a.evidence.Unlisted && a.evidence.Stale() == nil
	for again := true; again; {
		requests := a.scratch.requests[:0]
		for i, h := range placeholders {
			ask := shard.ReadRequest{View: candidates[i][0].ID, Grid: h.Grid(a.grid), Rows: nowhere}
			responses[i].Reset()
			if wantRows {
				ask.Rows = h.Grid(a.fresh)
				cells := int64(min(ask.Rows.Len(), math.MaxInt32)) * int64(len(a.shards))
				if err := a.charge(meter.Cost{Bytes: cells * cellBytes, Work: cells}); err != nil {
					return nil, err
				}
			}
			requests = append(requests, ask)
		}
		if a.scratch.requests, err = requests, a.ask(ctx, requests, responses); err != nil {
			return nil, err
		}
		again = false
		for i, x := range responses {
			if (x.Dropped || x.From > parts[i].First) && len(candidates[i]) > 1 {
				candidates[i], again = candidates[i][1:], true
			}
		}
	}
	for i, x := range responses {
		p := &parts[i]
		p.Read, p.Shards = true, certificate.Tally{Needed: a.matchedShards(), Consulted: x.Shards}
		p.Dropped, p.OverBudget, p.Failed, p.From, p.Stable = x.Dropped, x.OverBudget, x.Failed, x.From, x.Stable
		for _, n := range x.Notes {
			if !slices.Contains(notes, n) {
				notes = append(notes, n)
			}
		}
	}
	slices.Sort(notes)
	return notes, nil
}

func (a *attempt) matchedShards() (n int) {
	for _, matched := range a.scratch.matched {
		if matched {
			n++
		}
	}
	return n
}

// ask puts the requests to every shard in which a producer can match.
func (a *attempt) ask(ctx context.Context, requests []shard.ReadRequest, responses []shard.ReadResponse) error {
	var distant []shard.Place
	for i, reader := range a.shards {
		if !a.scratch.matched[i] {
			continue
		}
		if s, local := reader.(*shard.Shard); local {
			for j := range requests {
				s.Read(&requests[j], a.cut.positions[i], &responses[j])
			}
		} else {
			distant = append(distant, shard.Place{Shard: i, Position: a.cut.positions[i]})
		}
	}
	if len(distant) == 0 {
		return nil
	}
	return a.cfg.Distant(ctx, distant, requests, responses)
}

func (a *attempt) heed(notes []partial.Annotation) {
	for _, n := range notes {
		if n == partial.Unusual {
			a.evidence.Inexact = "the engine has annotations on some producer's samples"
		} else {
			a.answer.Infos = append(a.answer.Infos, a.placed(string(n)))
		}
	}
}

// placed ends a note on a metric with the place where the query takes its rate, as the engine does.
func (a *attempt) placed(note string) string {
	parser.Inspect(a.query.expr, func(n parser.Node, _ []parser.Node) error {
		if c, ok := n.(*parser.Call); ok && (c.Func.Name == "rate" || c.Func.Name == "increase") {
			for _, matchers := range parser.ExtractSelectors(c) {
				if strings.HasSuffix(note, `"`+engine.MetricName(matchers)+`"`) {
					note += " (" + c.Args[0].PositionRange().StartPosInput(a.req.Expr, 0) + ")"
				}
			}
		}
		return nil
	})
	return note
}

// alignInstant holds the watermark back to the newest complete step, if the time asked for lies
// between that and the next. The answer then says that it is for that step.
func (a *attempt) alignInstant() {
	t, step := a.grid.End, int64(1)
	for _, h := range a.variant.Placeholders {
		entries := a.plan.Lookup(h.Part)
		if h.Nested() || len(entries) == 0 {
			continue
		}
		on := max(0, slices.IndexFunc(entries, func(e plan.Entry) bool { return t%e.Def.Step == 0 }))
		step = step / gcd(step, entries[on].Def.Step) * entries[on].Def.Step
	}
	if newest := partial.Floor(a.evidence.Watermark, step); t > newest {
		a.setWatermark(newest)
	}
}

func (a *attempt) offGrid() bool {
	return slices.ContainsFunc(a.evidence.Parts, func(p certificate.Part) bool { return p.HasValues && !p.OnGrid })
}
