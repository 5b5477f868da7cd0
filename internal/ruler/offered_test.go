package ruler

import (
	"testing"

	"vouch/internal/certificate"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/query/reading"
	"vouch/internal/ruler/whatif"
)

func TestARulesAnswerIsCheckedOnTheSeriesThatTheRuleSees(t *testing.T) {
	const expr = `count({job="j"})`
	d := newDesk(t, epoch)
	d.load("rules", `groups: [{name: g, rules: [{alert: A, expr: '`+expr+` > 0', labels: {job: j}}]}]`)
	d.goOn(8, `x{instance="h",job="j"} 1`)
	var offered query.Request
	d.Answered = func(req *query.Request, _ *query.Answer) { offered = *req }
	at := querytest.At(d.Now())
	first := must(whatif.New(d.Engine).Query(t.Context(), whatif.Request{Expr: expr, Grid: at, Options: query.Defaults(), Reading: reading.Reading{Kind: reading.Saved}}))
	offered.Source, offered.Cut = certificate.Exact, first.Certificate.Cut
	again := must(d.Engine.Query(t.Context(), offered))
	if again.Value.String() != first.Value.String() || len(again.Warnings) > 0 {
		t.Errorf("the rule has got %v, and its check gets %v %q", first.Value, again.Value, again.Warnings)
	}
}
