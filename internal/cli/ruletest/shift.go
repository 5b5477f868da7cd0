package ruletest

import (
	"fmt"
	"math/big"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
)

// A test begins in 1970 unless it says otherwise, and to a shard and a ruler the time 0 means "never". So every test is played
// at a later time, and its expressions are rewritten to see their own.

const (
	week = 7 * 24 * 3600_000
	// latestStart is in 1997, and so in the past. A test begins at most longestPeriod sooner.
	latestStart, longestPeriod = 1440 * week, 720 * week
	// rounding is so large that a sum with it has no fraction.
	rounding = 3 << 51
)

// subqueryStep finds those of an expression, and of a template's queries. A text that only looks like one does no harm.
var subqueryStep = regexp.MustCompile(`:\s*((?:\d+[a-z]+)+)\s*\]`)

// shiftFor returns by how much later a test is played. Subqueries and rules have their steps at multiples of their intervals, so that is
// a multiple of the first. If it can, it also puts a step of the rules at the test's start, as promtool does.
func (f *File) shiftFor(t *Test) (by int64, isAligned bool) {
	every, start := millis(f.EvaluationInterval), int64(t.StartTimestamp)
	var texts []string
	for _, c := range t.Queries {
		texts = append(texts, engine.WithSubqueryStep(c.Expr, time.Duration(f.EvaluationInterval)))
	}
	for _, file := range f.rules {
		for _, g := range file.Groups {
			texts = append(texts, fmt.Sprint(g.Rules))
		}
	}
	period := int64(1) // of all the subqueries
	for _, found := range subqueryStep.FindAllStringSubmatch(strings.Join(texts, "\n"), -1) {
		if step, err := model.ParseDuration(found[1]); err == nil {
			period = commonPeriod(period, millis(step))
		}
	}
	// A template may put its query together, and most steps divide a week.
	for _, period := range []int64{commonPeriod(period, week), period} {
		by = floorTo(latestStart-start, period)
		for range min(every/gcd(period, every), longestPeriod/period) {
			if (start+by)%every == 0 {
				return by, true
			}
			by -= period
		}
	}
	return floorTo(latestStart-start, commonPeriod(period, every)), false
}

// commonPeriod leaves out a step that would make it too long. shifted then refuses that.
func commonPeriod(period, step int64) int64 {
	if step <= 0 || step/gcd(period, step) > longestPeriod/period {
		return period
	}
	return step / gcd(period, step) * period
}

func gcd(a, b int64) int64 { return new(big.Int).GCD(nil, nil, big.NewInt(a), big.NewInt(b)).Int64() }

func floorTo(t, step int64) int64 { return t - (t%step+step)%step }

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
			if step := n.Step.Milliseconds(); step > 0 && by%step != 0 {
				err = fmt.Errorf("the step %s of a subquery cannot be played in this test; write it as a plain duration, and have fewer odd steps in one file", model.Duration(n.Step))
			}
			at = n.Timestamp
		}
		if at != nil {
			*at, hasAt = *at+by, true
		}
		return nil
	})
	if err != nil {
		return "", err
	} else if hasAt {
		text = engine.Print(expr)
		if expr, err = engine.Parse(text); err != nil {
			return "", err
		}
	}
	back := fmt.Sprintf(" * 1000 + %d - %d) / 1000)", rounding, rounding+by) // In whole milliseconds, nothing is lost.
	before := make([]string, len(text)+1)                                    // what goes before each byte
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		call, _ := node.(*parser.Call)
		switch {
		case call == nil:
		case slices.Contains(givesTime, call.Func.Name):
			before[call.PosRange.Start] += "(("
			before[call.PosRange.End] = back + before[call.PosRange.End]
		case len(call.Args) == 0 && slices.Contains(readsTime, call.Func.Name):
			before[call.PosRange.End-1] += "vector((time()" + back
		}
		return nil
	})
	var written strings.Builder
	for i, added := range before {
		written.WriteString(added + text[i:min(i+1, len(text))])
	}
	return written.String(), nil
}
