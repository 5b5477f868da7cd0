package query

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query/spread"
	"vouch/internal/sched/exact"
	"vouch/internal/sched/turns"
	"vouch/internal/storage/shard"
)

// scatterCost is the estimate, in samples, from which an exact query is worth several cores.
const scatterCost = 1_000_000

// evaluateOn runs a resolved expression on the sources, whole or in pieces.
func (a *attempt) evaluateOn(ctx context.Context, expr parser.Expr, from sources) (parser.Value, annotations.Annotations, error) {
	in := engine.Input{Raw: a.overlay.On(a.rawAtCut(from)), Lookback: a.req.Lookback, MaxSamples: maxExactSamples, EverySample: a.req.EverySample}
	ctx = a.cfg.Budget.InTurns(ctx, a.claim(0))
	if a.view != nil {
		in.Placeholders = a.aggregations
		return a.view.Evaluate(ctx, expr, a.evaluated(), in) // It yields to nobody, as its steps are evaluated by other tasks.
	}
	if a.query.Split != nil && (from.cost() >= a.scatterCost || from.anyElsewhere()) {
		rest := engine.Clone(expr)
		pieces := plan.Scatter(&rest, a.cfg.ProducerLabel)
		if !from.anyElsewhere() || shipsLess(pieces, from) {
			value, annos, err := a.scatter(ctx, pieces, rest, from, in)
			if _, uneven := errors.AsType[promql.ErrTooManySamples](err); !uneven && !engine.IsDuplicateMatch(err) && !plan.MayMistakeResets(expr, annos) {
				return value, annos, err
			}
		}
	}
	task := turns.TaskOf(ctx)
	defer task.Stop()
	in.Yield = task.Yield
	return engine.Eval(ctx, expr, a.evaluated(), in)
}

// shipsLess guesses whether the pieces' results are smaller than the samples that they read. Only
// steps that are finer than the scrapes, with nothing to merge series, make them larger.
func shipsLess(pieces []plan.Piece, from sources) bool {
	var samples, points int64
	for _, s := range from {
		samples, points = samples+s.samples, points+s.points
	}
	return points <= samples || slices.ContainsFunc(pieces, func(p plan.Piece) bool {
		_, aggregates := engine.Unwrap(p.Expr).(*parser.AggregateExpr)
		return aggregates
	})
}

// scatter has each shard evaluate each piece where its samples are, and then evaluates the rest.
// It is how a new dashboard gets its first answer before it has summaries.
func (a *attempt) scatter(ctx context.Context, pieces []plan.Piece, rest parser.Expr, from sources, in engine.Input) (parser.Value, annotations.Annotations, error) {
	results := make([]pieceResult, len(pieces)*len(from))
	sourceOf := func(i int) source { return from[i%len(from)] }
	apart, err := a.setApart(from)
	if err != nil {
		return nil, nil, err
	}
	var held atomic.Int64
	err = spread.Do(ctx, len(results), func(i int) bool { return sourceOf(i).elsewhere }, a.helperFor(from.cost()), func(ctx context.Context, i int) (err error) {
		s, p := sourceOf(i), pieces[i/len(from)]
		most := min(in.MaxSamples, 2*in.MaxSamples/len(results))
		if p.Condense { // Its operand is gone before the others' results have come.
			most = max(most, in.MaxSamples/8)
		}
		ctx = exact.WithClaim(ctx, a.claim((s.samples+s.points)/int64(len(pieces))))
		results[i], err = a.evaluateApart(ctx, s, apart[s.index], shard.Evaluation{
			Position: s.position, Through: a.evidence.Watermark, Expr: p.Expr, Condense: p.Condense,
			Grid: a.evaluated(), Lookback: in.Lookback, MaxSamples: most, EverySample: in.EverySample,
		})
		if held.Add(int64(results[i].matrix.TotalSamples())) > 2*int64(in.MaxSamples) {
			return promql.ErrTooManySamples("query execution")
		}
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	var annos annotations.Annotations
	in.Placeholders = map[string]promql.Matrix{}
	for i := range pieces {
		var all promql.Matrix
		for _, r := range results[i*len(from):][:len(from)] {
			all = append(all, r.matrix...)
			annos.Merge(r.annos)
		}
		in.Placeholders[strconv.Itoa(i)] = all
	}
	value, more, err := engine.Eval(ctx, rest, a.evaluated(), in)
	return value, annos.Merge(more), err
}

// helperFor lends cores only to work that they can finish while somebody is still looking, or that keeps nobody from them.
func (a *question) helperFor(work int64) *exact.Budget {
	most := int64(60_000_000)
	if a.looksAtWeeks() { // People wait longer for weeks, and do not refresh them every few seconds.
		most *= 4
	}
	if work > most && (a.cfg.Budget == nil || !a.cfg.Budget.IsIdle()) {
		return nil
	}
	return a.cfg.Budget
}

func (a *question) looksAtWeeks() bool {
	return millis(a.req.Grid.End-a.req.Grid.Start) > longestUnplanned
}
