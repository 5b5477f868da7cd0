package main

import (
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
)

const variedWorkload = coverageWorkload + `  - {name: y, type: gauge, dims: {part: 2}, labels: {callee: 5}, value: {dist: uniform, min: 5, max: 50}}
  - {name: z, type: gauge, match: {depot: depot-1}, churn: {label: pod, every: 2m}, value: {dist: uniform, min: 5, max: 50}}
`

var variedExprs = []string{`sum(x)`, `x{depot="depot-0"}`, `x{depot="depot-1"} / on() group_left sum(x)`, `x{depot!="depot-1",code="500"}`,
	`x{instance="host-3"}`, `x{instance=~"host-7|host-5|host-7|host-5-1|nobody"}`, `x{depot=~"depot-[02]",instance=~"host-1.*"}`,
	`x{depot=~"depot-2|"}`, `x{depot=""}`, `y{callee="callee-1"}`, `y{callee=~"callee-(1|2)",depot="depot-2"} + y offset 1m`,
	`z{pod=~".*-11"}`, `{__name__=~"y|z",callee!="callee-0"}`, `absent(x)`, `rate(x{depot=~"(?i)DEPOT-2"}[1m])`}

func TestRefusalsAndScopesAreThoseOfThePlainVersions(t *testing.T) {
	seen := map[cause]int{}
	for seed := range uint64(12) {
		rng := rand.New(rand.NewPCG(seed, 0))
		w, err := parseWorkload([]byte(variedWorkload+"senders: {hosts: 20}\n"), 1)
		if err != nil {
			t.Fatal(err)
		}
		w.Seed, w.Duration = seed, 300_000
		if seed%2 == 0 {
			w.Fleet.Turnover = []Turnover{{Every: 400_000}}
		}
		f, _ := newFleet(w, minute)
		until := minute + w.Duration
		someTime := func() Millis { return minute + Millis(rng.Int64N(int64(w.Duration))) }
		if seed%3 == 0 {
			p, _ := newProducers(w, f)
			for _, s := range p.senders {
				from := someTime()
				s.stalls.holds = [][2]Millis{{from, from + 9000}}
			}
		}
		playLedgers(f, rng, minute, until)
		var outages [][2]Millis
		from := someTime()
		if seed%4 == 0 {
			outages = [][2]Millis{{from, from + 20_000}}
		}
		refusals := make([]refusal, 1500)
		for i := range refusals {
			sent := someTime().Time().Add(time.Duration(rng.IntN(1e6)))
			if h := f.hosts[rng.IntN(len(f.hosts))]; len(h.acked) > 0 && i%2 == 0 { // just where a ledger changes
				sent = h.acked[rng.IntN(len(h.acked))].Add(time.Duration(rng.IntN(2))*longestCatchUp + time.Duration(rng.IntN(3)-1))
			}
			q := Query{Expr: variedExprs[rng.IntN(len(variedExprs))], End: Millis(sent.UnixMilli()).floor(5000), Step: Millis(rng.IntN(3)) * 5000,
				Params: map[string]string{"min_coverage": []string{"", "", "0", "0.5", "0.7", "0.99", "1"}[rng.IntN(7)]}}
			q.Start = q.End - Millis(rng.IntN(12))*q.Step
			refusals[i] = refusal{nil, q, sent, sent.Add(time.Duration(rng.ExpFloat64() * 4e9)), rng.IntN(2) == 0}
		}
		slices.SortFunc(refusals[100:], func(a, b refusal) int { return a.sent.Compare(b.sent) })
		ledgers, operands, plainOperands := f.newStandings(outages), f.newOperands(until), map[string][][]*Host{}
		for _, expr := range variedExprs {
			plainOperands[expr] = f.plainOperands(expr, until)
		}
		for i, r := range refusals {
			got, want := ledgers.causeOf(r, operands.of(r.Expr)), f.plainCauseOf(r, plainOperands[r.Expr], outages)
			seen[want]++
			if got != want {
				t.Fatalf("seed %d, %+v: %s, want %s", seed, r, got, want)
			}
			h := f.hosts[rng.IntN(len(f.hosts))]
			from, may := f.catchesUpFrom(h, r.sent, r.done)
			if wantFrom, wantMay := f.plainCatchesUpFrom(h, r.sent, r.done); may != wantMay || may && from != wantFrom {
				t.Fatalf("seed %d, %+v: %s catches up from %d, %t", seed, r, h.name(), from, may)
			}
			if i < 100 {
				s, _ := f.scope(r.Query)
				if plain, _ := f.plainScope(r.Query); !reflect.DeepEqual(s, plain) {
					t.Fatalf("seed %d, %s: %d hosts, want %d", seed, r.Expr, len(s.hosts), len(plain.hosts))
				}
			}
		}
	}
	for why := heldBack; why <= nobodyMissing; why++ {
		if seen[why] < 200 {
			t.Errorf("only %d refusals were %s", seen[why], why)
		}
	}
}

func TestExactSumsAreThoseOfThePlainVersion(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	w, _ := parseWorkload([]byte(variedWorkload), 1)
	w.Fleet.Turnover = []Turnover{{Every: 400_000}}
	f, _ := newFleet(w, minute)
	for _, expr := range variedExprs {
		for _, by := range []string{"sum", "avg by (depot)", "sum without (code, part)"} {
			q := Query{Expr: by + "(" + expr + ")", End: minute - Millis(rng.IntN(600_000)), Step: Millis(rng.IntN(3)) * 40_000}
			q.Start = q.End - 5*q.Step
			root, _ := promParser.ParseExpr(q.Expr)
			agg, db := root.(*parser.AggregateExpr), f.storage(everything)
			terms, _ := evaluate(q.with(agg.Expr), db)
			members, _ := groups(agg, terms)
			want := map[point]float64{}
			for group, points := range members {
				var values []float64
				for _, p := range points {
					values = append(values, terms.values[p])
				}
				want[group] = exactSum(values, agg.Op == parser.AVG)
			}
			exact, db, _ := withExactSums(q, db)
			if got, err := evaluate(exact, db); err != nil || !maps.Equal(got.values, want) {
				t.Errorf("%+v: %v, %v, want %v", q, got.values, err, want)
			}
		}
	}
}

func TestWithheldPointsAreThoseOfThePlainVersion(t *testing.T) {
	rng, found := rand.New(rand.NewPCG(1, 0)), 0
	someLabels := func() map[string]string {
		l := map[string]string{}
		for range rng.IntN(5) {
			l[[]string{"a", "b", "c"}[rng.IntN(3)]] = []string{"", "x", "y"}[rng.IntN(3)]
		}
		return l
	}
	for range 5000 {
		c := &Certificate{}
		for range rng.IntN(6) {
			c.Withheld = append(c.Withheld, Withheld{someLabels(), float64(rng.IntN(3)), float64(1 + rng.IntN(3))})
		}
		l, at := labels.FromMap(someLabels()), Millis(1000*rng.IntN(4))
		if want := c.plainWithholds(l, at); c.withholds()(l, at) != want {
			t.Fatalf("%s at %s of %v: want %t", l, at, c.Withheld, want)
		} else if want {
			found++
		}
	}
	if found < 1000 || found > 4000 {
		t.Errorf("%d of 5,000 points were withheld", found)
	}
}
