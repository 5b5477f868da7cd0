package shard

import (
	"context"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/roster/rosterview"
	"vouch/internal/sched/turns"
	"vouch/internal/storage/slabs"
)

// A Reader is a shard as queries see it: a *Shard, or a mirror of one that other servers hold. The
// first seven methods are always local. Any goroutine may call them all.
type Reader interface {
	Position() uint64
	Served() uint64 // as in package slabs, like the next
	Stepped() slabs.Stepped
	Roster() *rosterview.View
	Status() Status
	Budget() slabs.Budget
	Weigh(plan.ID) (bytes int64, overBudget string)

	At(position uint64, through int64) storage.Queryable
	Latest() storage.Queryable
	Evaluate(context.Context, Evaluation) (promql.Matrix, annotations.Annotations, error)
}

func (s *Shard) Served() uint64         { return s.summaries.Served() }
func (s *Shard) Stepped() slabs.Stepped { return s.summaries.Stepped() }

// A Place is one shard of a cut.
type Place struct {
	Shard    int
	Position uint64
}

// An Evaluation is an expression to run on one shard's raw samples, as At gives them.
type Evaluation struct {
	Position    uint64
	Through     int64
	Expr        parser.Expr
	Grid        engine.Grid
	Lookback    time.Duration
	MaxSamples  int
	EverySample bool // as in engine.Input
	// Condense asks for engine.Condense of Expr, which is then an aggregation.
	Condense bool
}

// Evaluate runs an evaluation.
func (s *Shard) Evaluate(ctx context.Context, e Evaluation) (promql.Matrix, annotations.Annotations, error) {
	return e.On(ctx, s.At(e.Position, e.Through))
}

// On runs the evaluation on the samples of some producers.
func (e Evaluation) On(ctx context.Context, raw storage.Queryable) (promql.Matrix, annotations.Annotations, error) {
	in := engine.Input{Raw: raw, Lookback: e.Lookback, MaxSamples: e.MaxSamples, EverySample: e.EverySample, Apart: true}
	task := turns.TaskOf(ctx)
	defer task.Stop()
	in.Yield = task.Yield
	if agg, ok := e.Expr.(*parser.AggregateExpr); ok && e.Condense {
		return engine.Condense(ctx, agg, e.Grid, in)
	}
	value, annos, err := engine.Eval(ctx, e.Expr, e.Grid, in)
	if err != nil {
		return nil, nil, err
	}
	return engine.ToMatrix(value), annos, nil
}
