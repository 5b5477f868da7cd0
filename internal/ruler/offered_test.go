package ruler

import (
	"testing"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/query/reading"
	"vouch/internal/ruler/whatif"
)

func TestARulesAnswerIsCheckedOnTheSeriesThatTheRuleSees(t *testing.T) {
	const expr = `count({job="j"})`
	d := newDesk(t, epoch+10*archiveMinute)
	d.Push(querytest.Series(t, epoch, time.Minute, `x{instance="h",job="j"} 1x10`)...)
	d.load("rules", `groups: [{name: g, rules: [{alert: A, expr: '`+expr+` > 0'}]}]`)
	var offered query.Request
	d.Answered = func(req *query.Request, _ *query.Answer) { offered = *req }
	at := querytest.At(epoch + 10*archiveMinute)
	first := must(whatif.New(d.Engine).Query(t.Context(), whatif.Request{Expr: expr, Grid: at, Options: query.Defaults(), Reading: reading.Reading{Kind: reading.Saved}}))
	offered.Source, offered.Cut = certificate.Exact, first.Certificate.Cut
	again := must(d.Engine.Query(t.Context(), offered))
	if again.Value.String() != first.Value.String() || len(again.Warnings) > 0 {
		t.Errorf("the rule has got %v, and its check gets %v %q", first.Value, again.Value, again.Warnings)
	}
}
