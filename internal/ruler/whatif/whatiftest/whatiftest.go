// Package whatiftest lets tests take a reading as they ask a [querytest.Rig] for an answer.
package whatiftest

import (
	"testing"

	"vouch/internal/promql/engine"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/query/reading"
	"vouch/internal/ruler/whatif"
)

// Request returns one with the default options, and then the given ones.
func Request(r reading.Reading, expr string, g engine.Grid, options ...querytest.Option) whatif.Request {
	plain := query.Request{Expr: expr, Grid: g, Options: query.Defaults()}
	for _, o := range options {
		o(&plain)
	}
	return whatif.Request{Expr: plain.Expr, Grid: plain.Grid, Options: plain.Options, Quiet: plain.Quiet, Reading: r}
}

// Ask takes a reading that is about no step in particular.
func Ask(t testing.TB, e *whatif.Engine, kind reading.Kind, expr string, g engine.Grid, options ...querytest.Option) (*whatif.Answer, error) {
	return e.Query(t.Context(), Request(reading.Reading{Kind: kind}, expr, g, options...))
}
