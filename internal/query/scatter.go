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

// ScatterFrom replaces that estimate, so that a small fleet can reach it. It must come before any query.
func (e *Engine) ScatterFrom(samples int64) { e.scatterCost = samples }

// A PieceResult is what some producers give to a piece of a query.
type PieceResult struct {
	Matrix      promql.Matrix
	Annotations annotations.Annotations
}

// A PieceEvaluator runs a piece on the shard with an index.
type PieceEvaluator func(ctx context.Context, index int, piece shard.Evaluation) (PieceResult, error)

// pieceEvaluator returns that of the request's assumption, or else the one that takes the samples as they are saved.
func (a *attempt) pieceEvaluator(from sources) (PieceEvaluator, error) {
	if a.inReading() {
		return a.req.Assumption.Pieces(from.cost() >= a.scatterCost)
	}
	return func(ctx context.Context, index int, piece shard.Evaluation) (r PieceResult, err error) {
		own := from[slices.IndexFunc(from, func(s source) bool { return s.index == index })]
		r.Matrix, r.Annotations, err = own.Evaluate(ctx, piece)
		return r, err
	}, nil
}

// evaluateOn runs a resolved expression on the sources, whole or in pieces.
func (a *attempt) evaluateOn(ctx context.Context, expr parser.Expr, from sources) (parser.Value, annotations.Annotations, error) {
	in := engine.Input{Raw: a.rawAtCut(from), Lookback: a.req.Lookback, MaxSamples: MaxExactSamples, EverySample: a.req.EverySample}
	if a.overlay != nil {
		in.Raw = a.overlay.On(in.Raw)
	}
	ctx = a.cfg.Budget.InTurns(ctx, a.claim(0))
	if a.view != nil {
		in.Placeholders = a.aggregations
		return a.view.Evaluate(ctx, expr, a.evaluated(), in) // It yields to nobody, as its steps are evaluated by other tasks.
	}
	if a.query.Split != nil && (a.isWorthCores(from) || from.anyElsewhere()) {
		rest := engine.Clone(expr)
		pieces := plan.Scatter(&rest, a.evaluated(), a.cfg.ProducerLabel)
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

// isWorthCores reports whether to evaluate the shards side by side. Somebody who waits gains by that from about a millisecond of work on.
func (a *attempt) isWorthCores(from sources) bool {
	if a.req.isClients() && !a.inReading() && len(from) > 1 {
		return from.cost() >= a.scatterCost/10
	}
	return from.cost() >= a.scatterCost
}

// shipsLess guesses whether the pieces' results are not much larger than the samples that they read. Only
// steps that are finer than the scrapes, with nothing to merge series, make them larger.
func shipsLess(pieces []plan.Piece, from sources) bool {
	var samples, points int64
	for _, s := range from {
		samples, points = samples+s.samples, points+s.points
	}
	return points <= 2*samples || slices.ContainsFunc(pieces, func(p plan.Piece) bool {
		_, aggregates := engine.Unwrap(p.Expr).(*parser.AggregateExpr)
		return aggregates
	})
}

// scatter has each shard evaluate each piece where its samples are, and then evaluates the rest.
// It is how a new dashboard gets its first answer before it has summaries.
func (a *attempt) scatter(ctx context.Context, pieces []plan.Piece, rest parser.Expr, from sources, in engine.Input) (parser.Value, annotations.Annotations, error) {
	evaluate, err := a.pieceEvaluator(from)
	if err != nil {
		return nil, nil, err
	}
	calls := a.callsFor(from)
	results := make([]PieceResult, len(pieces)*len(calls))
	var held atomic.Int64
	isElsewhere := func(i int) bool { return calls[i%len(calls)][0].elsewhere }
	err = spread.Do(ctx, len(results), isElsewhere, a.helperFor(from.cost()), func(ctx context.Context, i int) (err error) {
		call, p := calls[i%len(calls)], pieces[i/len(calls)]
		most := min(in.MaxSamples, 2*in.MaxSamples/(len(pieces)*len(from)))
		if p.Condense { // Its operand is gone before the others' results have come.
			most = max(most, in.MaxSamples/8)
		}
		ctx = exact.WithClaim(ctx, a.claim(call.cost()/int64(len(pieces))))
		results[i], err = call.evaluate(ctx, evaluate, shard.Evaluation{
			Through: a.evidence.Watermark, Expr: p.Expr, Condense: p.Condense,
			Grid: p.Grid, Lookback: in.Lookback, MaxSamples: most, EverySample: in.EverySample,
		})
		if held.Add(int64(results[i].Matrix.TotalSamples())) > 2*int64(in.MaxSamples) {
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
		all := joinResults(results[i*len(calls):][:len(calls)])
		in.Placeholders[strconv.Itoa(i)] = all.Matrix
		annos.Merge(all.Annotations)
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
	return millis(a.req.Grid.End-a.req.Grid.Start) > longestHeld
}
