package ruler

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/wire/refusal"
	"vouch/tools/testkit"
)

func TestASumOverManyRulesIsShownWithoutOneHost(t *testing.T) {
	t.Parallel()
	d := newDesk(t, epoch)
	hosts := newHosts(20, 1)
	for second := int64(0); second <= 300; second++ {
		d.Jump(epoch + 1000*second)
		for _, h := range hosts[min(1, second/100):] {
			d.Push(h.scrape(d.Now(), 1, 1)...)
		}
	}
	withheld := func(rules int, expr string) error {
		var all []string
		for i := range rules {
			all = append(all, fmt.Sprintf("{record: part, expr: 2 * load, labels: {n: '%d'}}", i))
		}
		d.load("rules", "groups: [{name: g, interval: 15s, rules: ["+strings.Join(all, ",")+"]}]")
		a, err := d.Ask(expr, querytest.At(epoch+270_000))
		if err != nil && a.Certificate.Refused != refusal.Incomplete {
			t.Fatal(err)
		}
		return testkit.SymptomIf(len(values(a)) == 0, "%s over %d rules is withheld, though it has 19 of 20 hosts", expr, rules)
	}
	for _, expr := range []string{`sum(part)`, `sum(part offset 15s)`, `sum(part offset 10s)`} {
		if err := withheld(1, expr); err != nil {
			t.Error(err)
		}
	}
	testkit.KnownIssue(t, "large-aggregations-withhold-too-much", withheld(257, `sum(part)`))
}

// outOfTime leaves a request no time for rules' histories, as if there were very many, but never ends it.
type outOfTime struct{ context.Context }

func (outOfTime) Deadline() (time.Time, bool) { return time.Now(), true }

func TestARulesStepsAreReadyAfterARestart(t *testing.T) {
	s := newStory(t, `record: twice, expr: 2 * load`)
	s.until(1800, 30, `load{instance="h"} 1`)
	req := query.Request{Expr: `count_over_time(twice[30m])`, Grid: querytest.At(s.Now() - 30_000), Options: query.Defaults()}
	must(s.Engine.Query(t.Context(), req))
	must(s.Engine.Query(outOfTime{t.Context()}, req))
	s.Checkpoint()
	s.Restart()
	s.Backfill()
	a, err := s.Engine.Query(outOfTime{t.Context()}, req)
	if err != nil && a.Certificate.Refused != refusal.Overloaded {
		t.Fatal(err)
	}
	testkit.KnownIssue(t, "rule-steps-are-not-ready-after-a-restart", err)
}
