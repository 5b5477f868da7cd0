package report

import (
	"fmt"
	"strconv"
	"strings"

	"vouch/tools/scale/record"
	"vouch/tools/scale/world"
)

// tail shows when in a step dashboards are slow, away from faults.
func (r *Report) tail(t table) {
	var seconds, medians, tails []string
	for second := range int(world.Refresh.Seconds()) {
		h := r.Histogram(record.InStep(second), r.calm()...)
		seconds = append(seconds, strconv.Itoa(second))
		medians = append(medians, fmt.Sprintf("%.0f", 1000*h.Quantile(0.5)))
		tails = append(tails, fmt.Sprintf("%.0f", 1000*h.Quantile(0.99)))
	}
	t.head(append([]string{"due in this second of a step, away from faults"}, seconds...)...)
	t.row("dashboard p50, ms", "%s", strings.Join(medians, " | "))
	t.row("dashboard p99, ms", "%s", strings.Join(tails, " | "))
}

func (r *Report) slowest(t table) {
	t.head("the slowest away from faults, ms", "due at, s", "second of its step", "scope", "server", "slowest panel")
	for _, f := range r.Slowest(r.calm()...) {
		took := fmt.Sprintf("%.0f", 1000*f.Seconds)
		if f.Failure != "" {
			took = f.Failure
		}
		t.row(took, "%.1f | %d | %s | %s | `%s`", f.Due.Sub(r.Start).Seconds(), f.Second(), f.Scope.Value, f.Server, strings.ReplaceAll(f.Expr, "|", `\|`))
	}
}
