package workload

import (
	"fmt"
	"time"
)

// A Query is a dashboard's panel or, without a range, a rule.
type Query struct {
	Expr        string
	Step, Range time.Duration
}

func panel(expr string) Query { return Query{expr, 5 * time.Second, 2 * time.Minute} }

// ReadBack is a declared panel that every late sample changes.
var ReadBack = panel(`sum by (depot) (count_over_time(queue_depth[20s]))`)

// Declared are the recurring queries. In each, the result's labels and the matchers tell which producers
// feed a group, which is what lets the checker say what must be withheld.
var Declared = []Query{
	ReadBack,
	panel(`sum by (depot) (rate(jobs_total[30s]))`),
	panel(`sum by (code) (increase(jobs_total{depot="d1"}[1m]))`),
	panel(`sum(queue_depth)`),
	panel(`max by (depot) (max_over_time(queue_depth[15s]))`),
	panel(`avg(sum by (instance) (queue_depth))`),
	panel(`quantile by (depot) (0.9, queue_depth)`),
	panel(`histogram_quantile(0.5, sum by (depot, le) (rate(wait_seconds_bucket[30s])))`),
	panel(`rate(jobs_total{instance="host-1"}[20s])`),
	panel(`sum by (depot) (batch_rows{job="push"})`),
	{Expr: `sum by (depot) (rate(jobs_total{code="500"}[1m])) / sum by (depot) (rate(jobs_total[1m]))`},
	{Expr: `sum by (depot) (resets(jobs_total[1m]))`},
	{Expr: `queue_depth > 1000`},
	{Expr: `sum by (depot) (count_over_time(up{job="host"}[1m]))`},
}

// Changing returns the nth version of a set that is replaced throughout a run. Versions differ only in
// windows and steps, as a zoomed dashboard does, and each comes back after it was dropped.
func Changing(n int) []Query {
	window, step := 20+5*(n%3), time.Duration(5+5*(n%2))*time.Second
	return []Query{
		{fmt.Sprintf(`sum by (depot, code) (rate(jobs_total[%ds]))`, window), step, time.Minute},
		{fmt.Sprintf(`sum by (lane) (sum_over_time(queue_depth[%ds]))`, window), step, time.Minute},
	}
}
