package ruler

import (
	"fmt"
	"testing"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/query/reading"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/whatif"
)

func TestAnEdgeBehindTheProxyOfARulesInputsPagesOnlyIfItIsSelected(t *testing.T) {
	t.Parallel()
	_, fired := watchUpstreams(t, `sum(x)`, upstream{address: 7, external: atHQ, scrapes: `x{instance="h",region="eu"} 5`},
		upstream{address: 7, external: inEurope, scrapes: "x{instance='e'} 40", records: `sum(x)`, onlyResults: true})
	if fired != "Selected" {
		t.Errorf("%q fired, want only the rule that selects the edge by its label", fired)
	}
}

func TestAnImportIsInTheArchiveOfACycleOrIsNamed(t *testing.T) {
	t.Parallel()
	d := newArchiveDesk(t)
	d.load("peak", `groups: [{name: g, interval: 1m, rules: [{record: peak, expr: max(load or peak)}]}]`)
	d.archiveAll()
	d.Push(querytest.Series(t, epoch+45*archiveMinute, time.Minute, `load{instance="imported"} 9000 stale`)...)
	d.redoAll()
	a := must(d.Ask("peak", querytest.At(d.Now()), listingAll))
	if got := vectorOf(a)[0].F; got != 9000 && !namesMissedHistory(a) {
		t.Errorf("the peak is %v, and the import is not named", got)
	}
}

func TestTheArchiveOfACycleKeepsNoDipThatAGapMade(t *testing.T) {
	t.Parallel()
	d := newArchiveDesk(t)
	d.load("lowest", fmt.Sprintf(`groups: [{name: g, interval: 1m, rules: [{record: hosts, expr: 'sum(max_over_time(load[1m]) * 0 + 1) and max(timestamp(load)) > %d'},
  {record: lowest, expr: hosts < lowest or lowest or hosts}]}]`, epoch/1000+120))
	carriedOn := func() float64 {
		req := whatif.Request{Expr: "lowest", Grid: querytest.At(d.Now()), Options: query.Defaults(), Quiet: true, Reading: reading.Reading{Kind: reading.CarriedOn}}
		req.Source = certificate.Exact // as on a server that has kept no steps
		return engine.ToMatrix(must(d.whatIf.Query(t.Context(), req)).Value)[0].Floats[0].F
	}
	if got := carriedOn(); got != 9 {
		t.Fatalf("with the hosts carried on, the lowest is %v", got)
	}
	d.archiveAll()
	if got := carriedOn(); got != 9 {
		t.Errorf("once the gap is archived, the lowest is %v", got)
	}
}

// recheck reviews the rules that a rechecker suspects.
func (d *desk) recheck(c *rechecker) {
	var share []*slot
	for _, r := range d.rules.Load().Alerting {
		share = append(share, d.slot(r))
	}
	d.share.Store(&share)
	c.note(d.readers())
	for s, from := range c.suspect {
		if from != settled {
			d.record(alert.Record{Corrections: must(d.evaluator.Review(d.t.Context(), &s.task, d.state(s.rule.ID), from))})
			c.suspect[s] = settled
		}
	}
}

// A host is cut off for two minutes, and its counter then shows that it served nothing meanwhile.
func TestAnEpisodeInAGapIsCorrectedAndPagesOnlyIfItsRuleCatchesUp(t *testing.T) {
	t.Parallel()
	pages := func(decidesInTheGap bool) int {
		d := newDesk(t, epoch)
		c := rechecker{Ruler: d.Ruler}
		for step := range 40 {
			d.Advance(15 * time.Second)
			inGap := 20 <= step && step < 28
			for h := range 20 {
				served := step
				if h == 0 && step >= 20 {
					served -= 7
				}
				if h > 0 || !inGap {
					d.Push(querytest.Series(t, d.Now(), 0, fmt.Sprintf(`served{instance="h%d"} %d`, h, 10_000+150*served))...)
				}
			}
			if step == 10 {
				d.load("f", `groups: [{name: g, rules: [{alert: Dropped, for: 1m, expr: 'sum(rate(served[31s])) < 195'}]}]`)
			}
			if step >= 10 && (decidesInTheGap || !inGap) {
				d.catchUp()
				d.recheck(&c)
			}
		}
		if found := d.ledger.Corrections; decidesInTheGap && (len(found) != 1 || found[0].Was != alert.Unknown || found[0].To-found[0].From < 60_000) {
			t.Errorf("the corrections are %+v", found)
		}
		return len(d.told)
	}
	if pages(false) == 0 {
		t.Fatal("a rule that catches up does not page either")
	}
	if n := pages(true); n != 0 {
		t.Errorf("steps that were decided as unknown sent %d pages afterwards", n)
	}
}
