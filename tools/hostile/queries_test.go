package hostile

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"time"
)

// A generator draws sizes evenly on a logarithmic scale, so that many fall just inside a limit, where
// they hurt most.
type generator struct{ *rand.Rand }

func (g generator) size(most float64) int { return int(math.Pow(most, g.Float64())) }

func (g generator) pick(choices ...string) string { return choices[g.IntN(len(choices))] }

func (g generator) duration(most time.Duration) string {
	return fmt.Sprintf("%dms", g.size(float64(most.Milliseconds())))
}

func (g generator) window() string {
	return g.pick("5m", "1h", "30d", g.duration(24*time.Hour), g.duration(100*365*24*time.Hour))
}

func (g generator) regex() string {
	n := g.size(30_000)
	switch g.IntN(5) {
	case 0:
		return strings.Repeat("[a-z0-9-]{0,1000}", g.size(200))
	case 1:
		return strings.Repeat("(.*)", g.size(5000))
	case 2:
		return strings.Repeat(`\\pL?`, g.size(2000)) + ".*"
	}
	var list strings.Builder
	form := g.pick("host-%d|", ".*%d.*x|", `(?i:h.st-%d)|`)
	for i := range n {
		fmt.Fprintf(&list, form, i)
	}
	return "(" + list.String() + "x)"
}

func (g generator) selector() string {
	switch g.IntN(8) {
	case 0:
		return `{__name__=~".+"}`
	case 1:
		return fmt.Sprintf(`load_total{instance%s"%s"}`, g.pick("=~", "!~"), g.regex())
	case 2:
		return fmt.Sprintf(`load_total{code=~"(0|1|2|3)",path=~"(0|1|2|3|4|5|6|7)",salt!="%d"}`, g.Int())
	}
	return g.pick("load_total", "load_total", "up", `load_total{instance="host-7"}`, "http_request_duration_seconds_bucket")
}

func (g generator) overTime(matrix string) string {
	return fmt.Sprintf(g.pick("rate(%s)", "max_over_time(%s)", "quantile_over_time(0.9, %s)", "mad_over_time(%s)", "deriv(%s)",
		"absent_over_time(%s)", "double_exponential_smoothing(%s, 0.5, 0.5)"), matrix)
}

func (g generator) leaf() string {
	switch g.IntN(6) {
	case 0:
		return g.pick("vector(1)", "sin(vector(time()))")
	case 1, 2:
		return g.overTime(g.selector() + "[" + g.window() + "]" + g.pick("", "", " offset "+g.window(), " @ end()"))
	}
	return g.selector()
}

func (g generator) vector(depth int) string {
	if depth == 0 {
		return g.leaf()
	}
	in := g.vector(depth - 1)
	switch g.IntN(11) {
	case 0, 1:
		return g.overTime(fmt.Sprintf("(%s)[%s:%s]", in, g.window(), g.pick("1ms", "1s", "15s", "", g.duration(time.Hour))))
	case 2:
		return fmt.Sprintf(`label_replace(%s, "a", "%s", "", "")`, in, strings.Repeat("x", g.size(1e6)))
	case 3:
		return fmt.Sprintf(`label_replace(%s, "a", "%s", %q, "(.*)|%s")`, in, strings.Repeat("$1", g.size(1e4)), g.pick("a", "instance"), g.pick("x", g.regex()))
	case 4:
		return fmt.Sprintf(`label_join(%s, "a", "-"%s)`, in, strings.Repeat(`, "a", "instance"`, g.size(1000)))
	case 5:
		return fmt.Sprintf(`count_values %s ("%s", %s)`, g.pick("", "without ()"), strings.Repeat("v", g.size(1e5)), in)
	case 6:
		return fmt.Sprintf("(%s) %s (%s)", g.vector(depth/2), g.pick("or", "+", "* on () group_left (a)", "/ ignoring (a)", "+ fill (0)"), in)
	case 7: // deep
		n, around := g.size(240), strings.Split(g.pick("abs(|)", "-(|)", "(|) + 1", "sum without (a) (|)", "topk(1e9, |)", "max_over_time(|[2m:])", "sort(|)"), "|")
		return strings.Repeat(around[0], n) + "(" + in + ")" + strings.Repeat(around[1], n)
	case 8: // wide
		operand := g.pick("load_total", "sum(load_total)", "rate(load_total[5m])", "sum by (path) (rate(load_total[1h]))")
		return "(" + in + ")" + strings.Repeat(g.pick(" or ", " + ")+operand, g.size(200))
	}
	return fmt.Sprintf(g.pick("sum(%s)", "count by (a) (%s)", "quantile(0.5, %s)", "max by (instance) (%s)", "sort_by_label(%s, \"a\")", "info(%s)"), in)
}

func (g generator) expr() string { return g.vector(1 + g.IntN(4)) }

// grid returns a step and a range, which is 0 for an instant.
func (g generator) grid() (step, span time.Duration) {
	step = []time.Duration{time.Millisecond, time.Second, 15 * time.Second, 15 * time.Second, time.Hour}[g.IntN(5)]
	return step, step * time.Duration(g.IntN(2)*g.size(11_000))
}
