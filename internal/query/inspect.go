package query

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/certificate"
	"vouch/internal/promql/cells"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/function"
	"vouch/internal/promql/partial"
	"vouch/internal/promql/plan"
	"vouch/internal/storage/slabs"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/refusal"
)

// inspect chooses a view for each placeholder, and gathers the shards' evidence on it, with their rows
// for the steps that the results cache m, which may be nil, does not have.
func (a *attempt) inspect(ctx context.Context, m *resultsCache) error {
	e := &a.evidence
	e.Unplannable = a.query.Unplannable
	if !a.usualLookback() {
		e.Unplannable = errors.New("it sets its own lookback_delta")
	} else if a.readsMoved {
		e.Unplannable = errMoved
	}
	if e.Unplannable != nil {
		return nil
	}
	for {
		deferred, err := a.gather(ctx, m)
		if deferred == batch.Forever && err == nil && a.turnToWriters() {
			continue
		}
		if deferred == batch.Forever || err != nil {
			return err
		}
		if a.req.isWatched() && deferred <= a.req.Grid.Start { // No earlier one is of use to it.
			return lateError{step: deferred}
		}
		// The summaries are about to have that step. The answer stops short of it, as it would have a moment ago.
		a.setWatermark(deferred - 1)
	}
}

// gather is inspect at the present watermark. It returns the first step that some shard has put off, if any.
func (a *attempt) gather(ctx context.Context, m *resultsCache) (deferred int64, err error) {
	e := &a.evidence
	// A cut fixes the watermark too, so that the same request gives the same answer from either source.
	grain := int64(1)
	if a.grid.Step == 0 && (a.req.Cut == "" || a.req.Source == certificate.Summary) {
		grain = a.alignInstant(ctx)
	}
	a.every = max(grain, a.grid.Step)
	if l := a.query.Lists; l != nil {
		a.listsFallShort = l.FallShort(ctx, a.shards, a.cut.Positions, a.reads(a.grid))
		e.Unlisted = a.listsFallShort && l.AreLeftOutOf(a.variant)
	}
	a.fresh, e.Cached = a.grid, certificate.Cached{}
	if m != nil && a.grid.Len() > 0 {
		var withheld tails
		if a.cut.Served != nil || len(m.outdated) > 0 {
			withheld, _ = a.withheldTails()
		}
		a.fresh = a.trim(m, withheld)
	}
	e.HiddenSteps = a.leaveHidden()
	e.Steps, e.ReadSteps = a.grid.Len(), min(a.grid.Len(), a.fresh.Len())
	candidates := a.candidates()
	if e.Unlisted || a.isOffPlan() || e.Stale() != nil {
		e.Steps, e.ReadSteps, e.HiddenSteps, e.Cached = 0, 0, 0, certificate.Cached{} // It has failed, so no step is answered.
		return batch.Forever, nil
	}
	var annos []cells.Annotation
	if e.ReadSteps > 0 {
		mayDefer := a.mayDefer(grain)
		if a.held == nil && a.leavesToPrefetcher(m, mayDefer) {
			return a.fresh.Start, nil
		}
		if step := a.knownPutOff(m, mayDefer); step != batch.Forever {
			return step, nil
		}
		if m != nil {
			m.isHeld.Store(a.held != nil)
		}
		err = a.aside(m, func() (err error) {
			annos, deferred, err = a.readViews(ctx, candidates, mayDefer)
			return err
		})
		if m != nil && err == nil && deferred != batch.Forever {
			m.putOff = putOff{deferred, a.Now() + putOffFor}
		}
		if err == nil && deferred < mayDefer { // The exact path would take the cores that end this.
			err = refusal.New(refusal.Stale, "the summaries are %s behind, and are catching up after an outage; retry shortly, raise max_staleness or ask with source=exact",
				(time.Duration(e.Asked-deferred) * time.Millisecond).Round(time.Second))
		}
		if deferred != batch.Forever || err != nil {
			return deferred, err
		}
	}
	if e.HiddenSteps > 0 {
		a.keepInUse(ctx, m, candidates)
	}
	if m != nil && !slices.Contains(annos, cells.Unusual) {
		annos = m.remember(annos, a.fresh.End, a.grid.Start)
	}
	a.heed(annos)
	return batch.Forever, nil
}

// candidates sets out the plan's evidence, and returns for each placeholder the views that are on its grid.
func (a *attempt) candidates() [][]plan.Entry {
	placeholders := a.variant.Placeholders
	all, parts := make([][]plan.Entry, len(placeholders)), make([]certificate.Part, len(placeholders))
	for i, h := range placeholders {
		g, entries := h.Grid(a.grid), a.views().Lookup(h.Part)
		all[i] = viewsFor(g, entries)
		if a.held == nil && a.fresh.Len() > slabs.FewSteps && a.mayBeHeld() { // No shard need merge a graph that another is sure to lack.
			all[i] = reachingBack(all[i], a.now-h.Grid(a.fresh).Start)
		}
		parts[i] = certificate.Part{Defined: a.views().Defines(h.Part), HasValues: len(entries) > 0, OnGrid: len(all[i]) > 0}
	}
	a.evidence.Parts = parts
	return all
}

// reachingBack returns the entries that keep the steps of an age.
func reachingBack(entries []plan.Entry, age int64) []plan.Entry {
	return slices.DeleteFunc(slices.Clone(entries), func(e plan.Entry) bool { return e.History+e.Def.Step < age })
}

// viewsFor returns the entries that have a grid's steps, the declared ones first. When somebody zooms into a dashboard, its
// other viewers must not move to the finer views, which have yet to be filled.
func viewsFor(g engine.Grid, entries []plan.Entry) []plan.Entry {
	isOnGrid := func(e plan.Entry) bool { return g.Start%e.Def.Step == 0 && g.Step%e.Def.Step == 0 }
	if len(entries) == 1 && isOnGrid(entries[0]) {
		return entries
	}
	var declared, learned []plan.Entry
	for _, e := range entries {
		if isOnGrid(e) && e.Learned {
			learned = append(learned, e)
		} else if isOnGrid(e) {
			declared = append(declared, e)
		}
	}
	return append(declared, learned...)
}

func (a *attempt) heed(annos []cells.Annotation) {
	for _, n := range annos {
		if n == cells.Unusual {
			a.evidence.Inexact = "the engine has annotations on some producer's samples"
		} else {
			a.answer.Infos = append(a.answer.Infos, a.placed(string(n)))
		}
	}
}

// placed ends a note on a metric with the place where the query takes its rate, as the engine does.
func (a *question) placed(note string) string {
	parser.Inspect(a.query.Expr, func(n parser.Node, _ []parser.Node) error {
		if c, ok := n.(*parser.Call); ok && function.Extrapolates.In(c) {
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

// alignInstant holds the watermark back to the last step before the time asked for, if the client
// follows the present. The answer then says that it is for that step. A grid that is coarser than that of
// instant queries is some panel's, and must not make others' answers old: they are off that grid, and go elsewhere.
func (a *attempt) alignInstant(ctx context.Context) (step int64) {
	t, step := a.grid.End, int64(1)
	for _, h := range a.variant.Placeholders {
		entries := a.views().Lookup(h.Part)
		if h.Nested() || len(entries) == 0 {
			continue
		}
		// A declared grid comes first. Somebody's zooming may have had a finer view learned, which has yet to be filled.
		on := slices.IndexFunc(entries, func(e plan.Entry) bool { return !e.Learned && a.req.Grid.End%e.Def.Step == 0 })
		if on < 0 {
			on = max(0, slices.IndexFunc(entries, func(e plan.Entry) bool { return t%e.Def.Step == 0 }))
		}
		step = step / gcd(step, entries[on].Def.Step) * entries[on].Def.Step
	}
	last := partial.Floor(t, step)
	if last == t || millis(step) > plan.BaseStep {
		return step
	}
	// mayMoveTo comes first, since it has to see each refresh.
	if isNewest := a.evidence.Watermark < last+step; a.mayMoveTo(ctx, last) || isNewest && a.mayMoveBack() {
		a.setWatermark(last)
	}
	return step
}

func (a *cutState) offGrid() bool {
	return slices.ContainsFunc(a.evidence.Parts, func(p certificate.Part) bool { return p.HasValues && !p.OnGrid })
}
