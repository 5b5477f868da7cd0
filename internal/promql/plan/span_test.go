package plan

import "testing"

func TestNoSavedQueryMakesABackfillWithoutEnd(t *testing.T) {
	p := Build(1, []Query{
		{Expr: "sum(a)", Step: 29 * MaxSpan, Range: BaseStep}, {Expr: "sum(b)", Range: 10 * MaxSpan},
		{Expr: "sum(c)", Range: MaxSpan}, {Expr: "max_over_time(sum(d)[290y:290y])"},
	}, "instance", nil)
	if len(p.Entries) != 1 || p.Entries[0].History != mostSteps*BaseStep.Milliseconds() {
		t.Errorf("the plan has %+v", p.Entries)
	}
}
