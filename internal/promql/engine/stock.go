package engine

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/sched/meter"
)

// stockEngines holds a *promql.Engine for each of the options that Prometheus sets per engine.
var stockEngines sync.Map

type stockOptions struct {
	maxSamples int
	// watchful has it look at its context at each step, and not only between series. That is slower.
	watchful bool
}

func stockEngine(o stockOptions) *promql.Engine {
	e, ok := stockEngines.Load(o)
	if !ok {
		e, _ = stockEngines.LoadOrStore(o, promql.NewEngine(promql.EngineOpts{
			MaxSamples:               o.maxSamples,
			EnableQueryCost:          o.watchful,
			Timeout:                  24 * time.Hour, // The caller's context sets the real limit.
			LookbackDelta:            Lookback,
			NoStepSubqueryIntervalFn: func(int64) int64 { return SubqueryStep.Milliseconds() },
			EnableAtModifier:         true,
			EnableNegativeOffset:     true,
			Parser:                   placeholderParser{language},
		}))
	}
	return e.(*promql.Engine)
}

// placeholderParser spares the engine from parsing a text whose tree is about to be replaced.
type placeholderParser struct{ parser.Parser }

func (placeholderParser) ParseExpr(string) (parser.Expr, error) { return &parser.NumberLiteral{}, nil }

// run executes a prepared expression, whose placeholders are filled, in Prometheus's engine. Calling
// recycle gives the result's memory back to the engine.
func (ev *evaluation) run(expr parser.Expr, g Grid) (v parser.Value, recycle func(), err error) {
	if err := g.check(); err != nil {
		return nil, nil, err
	}
	cost := &runCost{meter: ev.meter, expr: expr, grid: g, groups: ev.groups, maxPoints: ev.in.MaxSamples, lookback: cmp.Or(ev.in.Lookback, Lookback).Milliseconds()}
	defer func() { ev.meter.Refund(cost.charged.Bytes) }()
	if err := cost.raise(ev.ctx); err != nil {
		return nil, nil, err
	}
	salted, err := separateHashes(expr)
	if err != nil {
		return nil, nil, err
	}
	stock := stockEngine(stockOptions{ev.in.MaxSamples, cost.slow})
	query, err := stock.NewInstantQuery(ev.ctx, &placeholderQuerier{raw: ev.in.Raw, cost: cost}, nil, "", time.Time{})
	if err != nil {
		return nil, nil, err
	}
	// The engine only takes text, but it hands out the statement that it is going to execute.
	statement := query.Statement().(*parser.EvalStmt)
	useRounded(&expr)
	statement.Expr = expr
	statement.Start, statement.End, statement.Interval = g.times()
	statement.LookbackDelta = cmp.Or(ev.in.Lookback, Lookback)

	result := exec(ev.ctx, query)
	ev.annotations.Merge(result.Warnings)
	if err := cmp.Or(cost.err, result.Err); err != nil {
		return nil, nil, err
	}
	if salted {
		removeSalt(result.Value)
	}
	ev.meter.Refund(cost.charged.Bytes)
	cost.charged.Bytes = 0
	return result.Value, query.Close, ev.keep(Size(result.Value))
}

// exec turns a panic into an error. The engine recovers from those of an evaluation, but not from
// those of its statistics, whose count of samples overflows under some sixty nested subqueries.
func exec(ctx context.Context, query promql.Query) (result *promql.Result) {
	defer func() {
		if bug := recover(); bug != nil {
			result = &promql.Result{Err: meter.Exceeded("the query is more than the PromQL engine can take (%v); nest fewer subqueries", bug)}
		}
	}()
	return query.Exec(ctx)
}
