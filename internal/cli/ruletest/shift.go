package ruletest

import (
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
)

// A test begins in 1970 unless it says otherwise, and to a shard and a ruler the time 0 means "never". So every test is played
// at a later time, and its expressions are rewritten to see their own.

// weeks is about 28 years, in milliseconds. Nearly every step of a subquery divides it.
const weeks = 1440 * 7 * 24 * 3600_000

var (
	givesTime = []string{"time", "timestamp", "start", "end", "ts_of_first_over_time", "ts_of_last_over_time", "ts_of_min_over_time", "ts_of_max_over_time"}
	readsTime = []string{"minute", "hour", "day_of_week", "day_of_month", "day_of_year", "days_in_month", "month", "year"} // without an argument
)

// shifted returns an expression that gives, so many milliseconds later, what the text would.
func shifted(text string, by int64) (string, error) {
	expr, err := engine.Parse(text)
	if err != nil {
		return "", err
	}
	hasAt := false
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		var at *int64
		switch n := node.(type) {
		case *parser.VectorSelector:
			at = n.Timestamp
		case *parser.SubqueryExpr:
			at = n.Timestamp
		}
		if at != nil {
			*at, hasAt = *at+by, true
		}
		return nil
	})
	if hasAt {
		text = engine.Print(expr)
		if expr, err = engine.Parse(text); err != nil {
			return "", err
		}
	}
	back := fmt.Sprintf(" - %.3f)", float64(by)/1000)
	before := make([]string, len(text)+1) // what goes before each byte
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		call, _ := node.(*parser.Call)
		switch {
		case call == nil:
		case slices.Contains(givesTime, call.Func.Name):
			before[call.PosRange.Start] += "("
			before[call.PosRange.End] = back + before[call.PosRange.End]
		case len(call.Args) == 0 && slices.Contains(readsTime, call.Func.Name):
			before[call.PosRange.End-1] += "vector(time()" + back
		}
		return nil
	})
	var written strings.Builder
	for i, added := range before {
		written.WriteString(added + text[i:min(i+1, len(text))])
	}
	return written.String(), nil
}
