package plan

import (
	"fmt"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/sched/meter"
)

// A view is evaluated by every collector and replica, at every step, and again after every restart,
// with no client there to be refused. So what may be planned is far less than what may be asked.
// These limits follow from the text alone. Those that depend on the data are in package partial.
var (
	// partLimit is for one series at one step. The costliest part in a corpus of 5,921 real panels and
	// rules takes 1,200, and max_over_time(rate(x[5m])[30d:1m]) takes 437,000.
	partLimit = meter.Cost{Bytes: 8 << 20, Work: 500_000}
	// queryLimit is likewise for the whole query, whose subqueries set how many steps its views keep.
	queryLimit = meter.Cost{Bytes: 64 << 20, Work: 20_000_000}
)

// maxPlannedText bounds the patterns and strings of a query, less its long lists, which are not planned.
const maxPlannedText = 128 << 10

// affordable says why a resolved expression is too costly to evaluate unasked, if it is.
func affordable(expr parser.Expr, limit meter.Cost) error {
	if err := limit.Allows(engine.Estimate(expr, engine.Grid{})); err != nil {
		return fmt.Errorf("it is too costly to keep evaluating, even for one series at one step (%v)", err)
	}
	if bytes := engine.TextBytes(expr); bytes > maxPlannedText {
		return fmt.Errorf("its matchers and strings have %d KiB, and collectors are sent at most %d", bytes>>10, maxPlannedText>>10)
	}
	if states := wildcards(parser.ExtractSelectors(expr)); states > maxWildcards {
		return fmt.Errorf("its regular expressions are too costly to try on every series: they have %d wildcards and repeats, and the limit is %d", states, maxWildcards)
	}
	return nil
}

// maxWildcards bounds the states that matching a series follows, in all selectors. Each costs some 20 ns for each byte of a value.
// fewWildcards take about as long as evaluating the series once.
const maxWildcards, fewWildcards = 300, 8

func wildcards(selectors [][]*labels.Matcher) (n int) {
	for _, matchers := range selectors {
		for _, m := range matchers {
			if m.Type == labels.MatchRegexp || m.Type == labels.MatchNotRegexp {
				n += engine.PatternSize(m.Value) - len(m.Value) + strings.Count(m.Value, "*") + strings.Count(m.Value, "+") + strings.Count(m.Value, "?")
			}
		}
	}
	return n
}
