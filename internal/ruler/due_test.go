package ruler

import (
	"fmt"
	"maps"
	"strconv"
	"strings"
	"testing"
	"time"

	"vouch/internal/query/querytest"
)

// Each is true for a while after the queue has been deep. The recorded names have a query_offset.
var readersOfDelayed = []string{
	`total > 20`,
	`total offset 30s > 20`,
	`total offset 2m > 20`,
	`total > 2 * sum(prompt)`,
	`max_over_time(total[3m]) > 20`,
	`avg_over_time(total[3m]) > 23`,
	`sum_over_time(total[2m] offset 10s) > 300`,
	`max_over_time(total[3m:5s]) > 20`,
	`max_over_time(sum(total)[3m:5s] offset 20s) > 20`,
	`changes(total[3m]) > 0`,
	`rate(served[4m]) > 2.5`,
	`{__name__=~"tot.l"} > 20`,
	`total @ end() > 20`,
}

// episodes has the step at which each alert has last fired and ended.
func (d *desk) episodes() map[string]int64 {
	steps := map[string]int64{}
	for _, e := range d.ledger.Ended {
		name := e.Labels.Get("alertname")
		steps["firing "+name+" "], steps["resolved "+name+" "] = (e.FiredAt-epoch)/1000, (e.EndedAt-epoch)/1000
	}
	return steps
}

// The queue is deep for 45 s. The oracle is a Prometheus that never stops.
func TestAStepSeesWhatWasRecordedWhenItWasDue(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name         string
		late, offset int64 // of the samples, and of the alerts' group
		outage       span
	}{
		{name: "live"},
		{name: "after an outage", outage: span{500, 600}},
		{name: "after a long outage, with a shorter offset", offset: 30, outage: span{420, 800}},
		{name: "on late samples", late: 75},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			const records = `groups: [{name: r, interval: 5s, query_offset: 90s, rules: [{record: total, expr: sum(depth)}, {record: served, expr: sum(work)}]}]`
			var alerts []string
			for i, expr := range readersOfDelayed {
				alerts = append(alerts, fmt.Sprintf(`{alert: R%d, expr: '%s', for: 15s}`, i, expr))
			}
			d, p := newDesk(t, epoch), newReference(t)
			ours, theirs := map[string]int64{}, map[string]int64{}
			p.load(records)
			d.load("records", strings.Replace(records, "90s", "5s", 1))
			work := int64(0)
			for second := int64(5); second <= 850; second += 5 {
				d.Advance(5 * time.Second)
				depth := map[bool]int64{false: 10, true: 50}[span{440, 485}.has(second-c.late)]
				work += depth
				series := querytest.Series(t, d.Now()-1000*c.late, 0, fmt.Sprintf("depth{instance='h'} %d\nwork{instance='h'} %d", depth, work))
				series = append(series, querytest.Series(t, d.Now(), 0, `prompt{instance="near"} 10`)...)
				d.Push(series...)
				p.push(series...)
				switch file := fmt.Sprintf(`groups: [{name: a, interval: 5s, query_offset: %ds, rules: [%s]}]`, c.offset, strings.Join(alerts, ",")); second {
				case 380:
					d.load("alerts", file)
					p.load(file)
				case 400: // The alerts follow an edit of the delay.
					d.load("records", records)
				}
				p.tick(d.Now())
				if second >= 380 && !c.outage.has(second) {
					d.catchUp()
				}
				noteFirst(ours, d.told, second-c.offset)
				noteFirst(theirs, p.told, second-c.offset)
			}
			if got := d.episodes(); len(theirs) != 2*len(alerts) || len(d.told) != len(theirs) || !maps.Equal(got, theirs) {
				t.Errorf("the steps are\n%v, and in Prometheus\n%v", got, theirs)
			}
			if c.outage == (span{}) && !maps.Equal(ours, theirs) {
				t.Errorf("the pages come at\n%v, and in Prometheus at\n%v", ours, theirs)
			}
		})
	}
}

func TestTheLinkOfACaughtUpStepHasWhatWasRecordedThen(t *testing.T) {
	t.Parallel()
	d := newDesk(t, epoch)
	d.load("rules", `groups: [{name: r, interval: 5s, query_offset: 90s, rules: [{record: total, expr: sum(depth)}]},
  {name: a, interval: 5s, rules: [{alert: Deep, expr: total > 100 * sum(one)}]}]`)
	for second := 5; second <= 300; second += 5 {
		d.Advance(5 * time.Second)
		d.Push(querytest.Series(t, d.Now(), 0, fmt.Sprintf("depth{instance='h'} %d\none{instance='h'} 1", min(second, 250)))...)
	}
	d.catchUp()
	_, state := d.named("Deep")
	if err := differs(d.linked("Deep"), must(strconv.ParseFloat(state.Alerts[0].Value, 64))); err != nil {
		t.Error(err)
	}
}
