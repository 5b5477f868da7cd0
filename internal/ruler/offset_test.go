package ruler

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/engine"
	"vouch/internal/query/querytest"
)

// Samples always come late, by less than the group's query_offset. Prometheus, with the same rules, says what each name is.
func TestARecordedNameWithAQueryOffsetIsAsInPrometheus(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		rng := rand.New(rand.NewPCG(seed, 0))
		late := 70_000 + 5000*rng.Int64N(10)
		rules := fmt.Sprintf(`groups: [{name: late, interval: 15s, query_offset: %dms, rules: [{record: each, expr: 2 * depth}, {record: total, expr: sum(each)},
			{alert: Deep, expr: total > 500}]}, {name: other, interval: 15s, rules: [{record: half, expr: total / 2}]}]`, (late/15_000+2+rng.Int64N(3))*15_000)
		d, p := newDesk(t, epoch), newReference(t)
		d.load("rules", rules)
		p.load(rules)
		for now := int64(epoch + 5000); now <= epoch+10*archiveMinute; now += 5000 {
			d.Advance(5 * time.Second)
			for host := range 3 {
				series := querytest.Series(t, now-late, 0, fmt.Sprintf(`depth{instance="q%d"} %d`, host, (now-epoch)/5000+rng.Int64N(2)))
				d.Push(series...)
				p.push(series...)
			}
			p.tick(now)
			d.catchUp()
			if now < epoch+5*archiveMinute {
				continue
			}
			for _, g := range []engine.Grid{querytest.At(now / 15_000 * 15_000), {Start: (now - 3*archiveMinute) / 15_000 * 15_000, End: now, Step: 15_000}} {
				for _, expr := range []string{`total`, `each`, `max(each)`, `total offset 30s`, `max_over_time(total[5m])`} {
					got, want := must(d.Ask(expr, g)), p.ask(expr, g)
					if differences := querytest.Flatten(got.Value).Differences(want, 0); len(differences) > 0 || got.Certificate.WithheldCount > 0 {
						t.Fatalf("seed %d: %s on %v is %v, want %v", seed, expr, g, got.Value, want)
					}
				}
			}
			d.wantValues(`half * 2 - total`, now, "are absent", 0)
		}
		wantTold(t, d.told, p.told...)
	}
}

func (p *reference) ask(expr string, g engine.Grid) querytest.Numbers {
	var q promql.Query
	start := time.UnixMilli(g.Start)
	if g.Step == 0 {
		q = must(p.engine.NewInstantQuery(p.t.Context(), p.db, nil, expr, start))
	} else {
		q = must(p.engine.NewRangeQuery(p.t.Context(), p.db, nil, expr, start, time.UnixMilli(g.End), millis(g.Step)))
	}
	defer q.Close()
	result := q.Exec(p.t.Context())
	return querytest.Flatten(must(result.Value, result.Err))
}

func TestASmoothedRateWithAQueryOffsetHasTheSamplesAfterItsWindow(t *testing.T) {
	t.Parallel()
	d := newDesk(t, epoch)
	d.load("rules", `groups: [{name: g, interval: 15s, query_offset: 40s, rules: [{record: r, expr: 'sum(rate(requests_total{code="200"}[1m] smoothed))'}]},
		{name: alerts, interval: 15s, rules: [{alert: Dropped, expr: 'r < 8.9 and on () vector(time()) > `+fmt.Sprint(epoch/1000+200)+`'}]}]`)
	hosts := newHosts(3, 3)
	for range 400 {
		d.Advance(time.Second)
		for _, h := range hosts {
			d.Push(h.scrape(d.Now(), 15, 0)...)
		}
		d.catchUp()
		if d.Now() > epoch+200_000 {
			if got := values(must(d.Ask(`r`, querytest.At(d.Now())))); len(got) != 1 || math.Abs(got[0]-9) > 1e-9 {
				t.Fatalf("after %d s the rate is %v", (d.Now()-epoch)/1000, got)
			}
		}
	}
	wantTold(t, d.told)
}

func TestTheNewestStepOfARuleWithAQueryOffsetIsWithheldIfItLacksItsHosts(t *testing.T) {
	t.Parallel()
	d := newDesk(t, epoch)
	d.load("rules", `groups: [{name: g, interval: 15s, query_offset: 2m, rules: [{record: each, expr: 2 * load}, {record: total, expr: sum(load)}]}]`)
	d.carryOn(5 * time.Minute)
	run := func(span time.Duration, hosts []*host) {
		for range span / time.Second {
			d.Advance(time.Second)
			for _, h := range hosts {
				h.load = 1
				d.Push(h.scrape(d.Now(), 1, 1)...)
			}
		}
	}
	run(time.Minute, newHosts(1, 3))
	d.wantValues(`total`, d.Now(), "are absent", 9)
	d.wantValues(`sum(each)`, d.Now(), "are absent", 18)
	run(3*time.Minute, newHosts(1, 3))
	run(time.Minute, newHosts(3, 3))
	for _, expr := range []string{`total`, `sum(each)`, `total or vector(0)`, `max_over_time(total[10m])`} {
		if a, _ := d.Ask(expr, querytest.At(d.Now())); a.Certificate.Refused != "incomplete" || a.Certificate.Producers.AbsentCount != 6 {
			t.Errorf("%s is %v, with %+v", expr, a.Value, a.Certificate.Producers)
		}
	}
	run(2*time.Minute, newHosts(3, 3))
	d.wantValues(`total`, d.Now(), "", 9)
}
