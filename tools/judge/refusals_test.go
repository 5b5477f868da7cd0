package main

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"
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
		if w.Seed, w.Duration = seed, 300_000; seed%2 == 0 {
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
		if from := someTime(); seed%4 == 0 {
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
			if seen[want]++; got != want {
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
