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
	`total > 2 * sum(prompt offset 2m)`,
	`max_over_time(total[3m]) > 20`,
	`avg_over_time(total[3m]) > 23`,
	`sum_over_time(total[2m] offset 10s) > 300`,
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

// A delayedQueue is deep for 45 s. Its total is recorded with a query_offset, as is that of a cloud beside a prompt site's.
type delayedQueue struct {
	late   int64 // its samples
	outage span
}

// firings returns the second at which each query first pages, here and in a Prometheus that never stops.
func (q delayedQueue) firings(t *testing.T, queries ...string) (ours, theirs map[string]int64) {
	const records = `groups: [{name: slow, interval: 5s, query_offset: 90s, rules: [{record: total, expr: sum(depth)}, {record: by_site, expr: sum by (site) (depth)},
  {record: also_sent, expr: sum by (site) (depth)}]}, {name: fast, interval: 5s, rules: [{record: by_site, expr: sum by (site) (near_depth)}]}]`
	var alerts []string
	for i, expr := range queries {
		alerts = append(alerts, fmt.Sprintf(`{alert: R%d, expr: '%s', for: 15s}`, i, expr))
	}
	file := fmt.Sprintf(`groups: [{name: a, interval: 5s, rules: [%s]}]`, strings.Join(alerts, ","))
	d, p := newDesk(t, epoch), newReference(t)
	d.load("records", records)
	p.load(records)
	ours, theirs = map[string]int64{}, map[string]int64{}
	depth := func(second int64) int64 { return map[bool]int64{false: 10, true: 50}[span{440, 485}.has(second)] }
	for second := int64(5); second <= 700; second += 5 {
		d.Advance(5 * time.Second)
		series := querytest.Series(t, d.Now()-1000*q.late, 0, fmt.Sprint(`depth{instance="h",site="cloud"} `, depth(second-q.late)))
		near := fmt.Sprintf("prompt{instance='near'} 10\nnear_depth{instance='near',site='a'} %d\nalso_sent{instance='edge',site='b'} %[1]d", depth(second))
		series = append(series, querytest.Series(t, d.Now(), 0, near)...)
		d.Push(series...)
		p.push(series...)
		if second == 380 {
			d.load("alerts", file)
			p.load(file)
		}
		p.tick(d.Now())
		if second >= 380 && !q.outage.has(second) {
			d.catchUp()
		}
		noteFirst(ours, d.told, second)
		noteFirst(theirs, p.told, second)
	}
	isEnd := func(told string, _ int64) bool { return strings.HasPrefix(told, "resolved") }
	maps.DeleteFunc(ours, isEnd)
	maps.DeleteFunc(theirs, isEnd)
	return ours, theirs
}

func TestADelayedNameDelaysNothingElseThatAnAlertReads(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		late    int64
		queries []string
	}{
		{0, []string{`sum(by_site) > 40`, `total > 2 * sum(prompt)`, `max_over_time(total[3m:5s]) > 20`, `max_over_time(sum(total)[3m:5s] offset 20s) > 20`,
			`count_over_time((total > 20)[3m:15s]) >= 6`, `sum_over_time(total[3m:15s]) > 200`, `total > 20 and on () absent_over_time(total[30s])`}},
		{45, []string{`total > 2 * sum(prompt)`, `total > 20 and on () sum(prompt offset 10s)`}},
	} {
		if ours, theirs := (delayedQueue{late: c.late}).firings(t, c.queries...); len(theirs) != len(c.queries) || !maps.Equal(ours, theirs) {
			t.Errorf("with samples %d s late the pages come at\n%v, and in Prometheus at\n%v", c.late, ours, theirs)
		}
	}
}

func TestTheLinkOfACaughtUpStepHasWhatWasRecordedThen(t *testing.T) {
	t.Parallel()
	d := newDesk(t, epoch)
	d.load("rules", `groups: [{name: r, interval: 5s, query_offset: 90s, rules: [{record: total, expr: sum(depth)}]},
  {name: a, interval: 5s, rules: [{alert: Deep, expr: total > 100}]}]`)
	for second := 5; second <= 300; second += 5 {
		d.Advance(5 * time.Second)
		d.Push(querytest.Series(t, d.Now(), 0, fmt.Sprintf("depth{instance='h'} %d", min(second, 250)))...)
	}
	d.catchUp()
	_, state := d.named("Deep")
	if err := differs(d.linked("Deep"), must(strconv.ParseFloat(state.Alerts[0].Value, 64))); err != nil {
		t.Error(err)
	}
}
