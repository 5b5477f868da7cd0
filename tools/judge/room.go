package main

import (
	"cmp"
	"context"
	"time"

	"github.com/prometheus/prometheus/promql/parser"
	"golang.org/x/sync/semaphore"
)

// oracleBytes is for all the oracle's evaluations at one time. One over the whole fleet takes gigabytes.
const oracleBytes = 7 << 30

var oracleRoom = semaphore.NewWeighted(oracleBytes)

// takeRoom waits until there is memory to evaluate a query. One that needs more than there is runs alone.
func takeRoom(q Query, s scope) (release func()) {
	const bytesOfSeries, bytesOfStep, bytesOfSubqueryStep = 1200, 100, 20
	each := bytesOfSeries + bytesOfStep*(1+int64((q.End-q.Start)/max(q.Step, 1)))
	if root, err := promParser.ParseExpr(q.Expr); err == nil {
		parser.Inspect(root, func(node parser.Node, _ []parser.Node) error {
			if sub, ok := node.(*parser.SubqueryExpr); ok {
				each += bytesOfSubqueryStep * int64((sub.Range+(q.End-q.Start).Duration())/cmp.Or(sub.Step, time.Minute))
			}
			return nil
		})
	}
	need := min(oracleBytes, each*int64(s.series))
	_ = oracleRoom.Acquire(context.Background(), need) // It fails only when its context ends.
	return func() { oracleRoom.Release(need) }
}
