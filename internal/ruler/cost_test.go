package ruler

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/rule"
)

// BenchmarkRoster shows what grows with the roster. A service has 5 hosts whatever its size.
func BenchmarkRoster(b *testing.B) {
	for _, fleet := range [][2]int{{1000, 10}, {40_000, 10}, {40_000, 5000}} {
		hosts, dead := fleet[0], fleet[1]
		d := newDesk(b, epoch)
		d.load("f", `groups: [{name: g, rules: [
			{alert: Service, expr: 'sum(x{service="s7"}) < 1'}, {alert: Fleet, expr: 'sum(x) < 1'}, {alert: Ratio, expr: 'sum(x) / count(x) > 2'},
			{alert: Down, expr: up == 0},
			{alert: HostDead, expr: vouch_producer_absent}, {alert: DepotDark, expr: 'max by (depot) (vouch_producer_up) == 0'}]}]`)
		for round := range 24 { // Long enough for the roster to forget that all were newcomers.
			d.Advance(time.Minute)
			for i := round / 22 * dead; i < hosts; i++ {
				l := labels.FromStrings("__name__", "x", "instance", fmt.Sprint("h", i), "service", fmt.Sprint("s", i/5), "depot", fmt.Sprint("d", i%40))
				one := []promql.FPoint{{T: d.Now(), F: 1}}
				d.Push(promql.Series{Metric: l, Floats: one}, promql.Series{Metric: labels.NewBuilder(l).Set("__name__", "up").Labels(), Floats: one})
			}
		}
		for _, r := range d.rules.Load().Rules {
			b.Run(fmt.Sprint(r.Name, "/", hosts, "/", dead), func(b *testing.B) {
				s := &alert.State{Last: d.Now() - r.Group.Interval}
				for b.Loop() {
					d.watch(r).Complete(d.readers(), d.Now())
					must(d.evaluator.Decide(b.Context(), &d.slot(r).task, s, certificate.Auto))
				}
			})
		}
		b.Run(fmt.Sprint("TakeOver/", hosts, "/", dead), func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				d.prepare(b.Context(), &slot{rule: &rule.Rule{Group: new(rule.Group), Spec: &rule.Spec{Expr: fmt.Sprintf(`sum(x{service="s%d"}) < %d`, i%200, time.Now().UnixNano())}}})
			}
		})
	}
}

// BenchmarkStep is what one step of 20,000 rules, with 400 alerts, costs every server in the stream.
func BenchmarkStep(b *testing.B) {
	d, group := newDesk(b, epoch), rule.Group{Interval: 15_000}
	for i := range 20_000 {
		group.Rules = append(group.Rules, rule.Spec{Name: fmt.Sprint("R", i)})
	}
	d.record(alert.Record{Edit: &alert.Edit{Put: map[string]rule.File{"f": {Groups: []rule.Group{group}}}}})
	for b.Loop() {
		var record alert.Record
		bytes := 0
		for i, r := range d.rules.Load().Rules {
			last := d.state(r.ID).Last
			decision := alert.Decision{Rule: r.ID, After: last, Step: r.Next(last), Took: int64(i % 300)}
			l := labels.FromStrings("alertname", r.Name, "instance", "host-17", "depot", "d7")
			if i%50 == 0 {
				decision.True, decision.Evidence = []alert.Instance{{Series: l, Labels: l, Annotations: l}}, &alert.Evidence{Step: decision.Step}
			}
			if record.Decisions = append(record.Decisions, decision); len(record.Decisions) == 50 {
				bytes += d.record(record)
				record = alert.Record{}
			}
		}
		b.ReportMetric(float64(bytes), "log-B/op")
	}
}

// BenchmarkReadings is one step of a rule on 1,000 hosts, or on five of them, in calm and with every third host silent for two minutes.
func BenchmarkReadings(b *testing.B) {
	for _, state := range []string{"calm", "dark"} {
		d := newDesk(b, epoch)
		var rules []string
		for _, each := range []string{
			`Rate%[1]s, expr: 'sum(rate(x{%[2]s}[1m])) < 0.1'`, `Gauge%[1]s, expr: 'y{%[2]s} > 2000'`, `Mean%[1]s, expr: 'avg(y{%[2]s}) > 2000'`,
			`Firing%[1]s, expr: 'sum(rate(x{%[2]s}[1m])) > 0.1'`, `Raw%[1]s, expr: 'sum(rate(x{%[2]s}[1m] @ end())) > 0.1'`, `Down%[1]s, expr: 'sum(up{%[2]s}) < 1'`,
		} {
			rules = append(rules, fmt.Sprintf(each, "/fleet", ""), fmt.Sprintf(each, "/service", `service="s7"`))
		}
		rules = append(rules, `Held/fleet, expr: 'sum(rate(x[1m])) < 900'`)
		d.load("f", "groups: [{name: g, rules: [{alert: "+strings.Join(rules, "}, {alert: ")+"}]}]")
		for round := range 48 {
			d.Advance(15 * time.Second)
			for i := range 1000 {
				if state == "calm" || round < 40 || i%3 > 0 {
					d.Push(querytest.Series(b, d.Now(), 0, fmt.Sprintf("x{%s} %d\ny{%[1]s} %[3]d\nup{%[1]s} 1", fmt.Sprintf("instance='h%d',service='s%d'", i, i/5), 15*round, i))...)
				}
			}
		}
		for _, r := range d.rules.Load().Rules {
			b.Run(r.Name+"/"+state, func(b *testing.B) {
				s := &alert.State{Last: d.Now() - r.Group.Interval}
				for b.Loop() {
					must(d.evaluator.Decide(b.Context(), &d.slot(r).task, s, certificate.Auto))
				}
			})
		}
	}
}

// sloRules are those that Sloth generates for one service, with shorter windows.
func sloRules(service int) rule.File {
	var rules []string
	record := func(name, expr string) {
		rules = append(rules, fmt.Sprintf(`{record: %s, expr: '%s', labels: {slo: JOB}}`, name, expr))
	}
	for minutes := 1; minutes <= 7; minutes++ {
		record(fmt.Sprint("errors", minutes), fmt.Sprintf(`sum(rate(x_total{job="JOB",code=~"(5..|429)"}[%dm])) / sum(rate(x_total{job="JOB"}[%[1]dm]))`, minutes))
	}
	record("period", `sum_over_time(errors5{slo="JOB"}[10m]) / count_over_time(errors5{slo="JOB"}[10m])`)
	record("allowed", `vector(0.001)`)
	record("burnt", `period{slo="JOB"} / on (slo) group_left allowed{slo="JOB"}`)
	record("budget", `1 - burnt{slo="JOB"}`)
	text := "groups: [{name: g, rules: [" + strings.Join(rules, ",") + "]}]"
	return must(rule.Parse([]byte(strings.ReplaceAll(text, "JOB", fmt.Sprint("s", service)))))
}

// BenchmarkOneMoreSLO is the first read of 1,000 error budgets after each edit, and a later one.
func BenchmarkOneMoreSLO(b *testing.B) {
	const slos, spare = 1000, 100
	d, files := newDesk(b, epoch+1200_000), map[string]rule.File{}
	for i := range slos + spare {
		d.Push(querytest.Series(b, epoch, time.Minute, fmt.Sprintf("x_total{instance='h%d',job='s%[1]d',code='200'} 0+99x20\nx_total{instance='h%[1]d',job='s%[1]d',code='500'} 0+1x20", i))...)
		if i < slos {
			files[fmt.Sprint(i)] = sloRules(i)
		}
	}
	read := func() {
		must(d.Engine.Query(b.Context(), query.Request{Expr: "budget", Grid: querytest.At(d.Now()), Options: query.Defaults(), Encode: []byte{}}))
	}
	d.record(alert.Record{Edit: &alert.Edit{Put: files}})
	read()
	b.Run("first", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			b.StopTimer()
			d.record(alert.Record{Edit: &alert.Edit{Basis: d.ledger.Edited(), Put: map[string]rule.File{fmt.Sprint(slos + i): sloRules(slos + i)}}})
			b.StartTimer()
			read()
		}
	})
	b.Run("later", func(b *testing.B) {
		for b.Loop() {
			read()
		}
	})
}

// BenchmarkOneMoreRule is what the server that takes an edit does before it declares the plan, beside 100,000 alerting rules and one that records.
func BenchmarkOneMoreRule(b *testing.B) {
	d, group := newDesk(b, epoch), rule.Group{Interval: 30_000, Rules: []rule.Spec{{Name: "r", Expr: "sum(y)", Records: true}}}
	for i := range 100_000 {
		group.Rules = append(group.Rules, rule.Spec{Name: fmt.Sprint("R", i), Expr: fmt.Sprintf(`sum(rate(x{service="s%d"}[5m])) > %d`, i/4, i%4)})
	}
	put := func(name string, g rule.Group) {
		d.record(alert.Record{Edit: &alert.Edit{Basis: d.ledger.Edited(), Put: map[string]rule.File{name: {Groups: []rule.Group{g}}}}})
		planned(d.rules.Load(), d.KnownRecordings().Book(), nil)
	}
	put("all", group)
	for i := 0; b.Loop(); i++ {
		put(fmt.Sprint(i), rule.Group{Interval: 30_000, Rules: []rule.Spec{{Name: "A", Expr: "x > 1"}}})
	}
}
