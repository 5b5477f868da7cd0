package ruler

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/wire/refusal"
)

// A worker takes jobs from one of a few queues. It is silent after some step, if that is not 0.
type worker struct {
	queue, last int
	fails       bool // its scrapes fail, and it is not silent
}

const queueStep, downSteps = 15_000, 8

// short is the documented rule for the one group that some workers make at a step.
func short(workers []worker, step int) bool {
	complete, missing, down := 0, 0, 0
	for _, w := range workers {
		switch {
		case w.last == 0 || step <= w.last:
			complete++
		case step <= w.last+downSteps:
			missing++
		default:
			down++
		}
	}
	if complete == 0 {
		return missing+down > 0
	}
	return missing > 1 && float64(complete)/float64(complete+missing) < 0.9
}

// picksShort reports whether the queue with the greatest total, times a sign, has several workers and is short. It is unsure if such a one ties with another.
func picksShort(workers []worker, step, sign int) (is, unsure bool) {
	const lookbackSteps = 20
	totals, members := map[int]int{}, map[int][]worker{}
	for i, w := range workers {
		members[w.queue] = append(members[w.queue], w)
		lingers := !w.fails && step < w.last+lookbackSteps
		if w.last == 0 || step <= w.last || lingers {
			totals[w.queue] += sign * (1 + i)
		}
	}
	queues := slices.SortedFunc(maps.Keys(totals), func(a, b int) int { return totals[b] - totals[a] })
	if len(queues) == 0 {
		return false, false
	}
	tied := slices.DeleteFunc(slices.Clone(queues), func(queue int) bool { return totals[queue] != totals[queues[0]] })
	is = slices.ContainsFunc(tied, func(queue int) bool { return len(members[queue]) > 1 && short(members[queue], step) })
	return is, is && len(tied) > 1
}

// Each form is asked of saved series and of a recorded name, from both sources, at an instant and over a range.
func FuzzWhatIsMissingIsNeitherEmptyNorZero(f *testing.F) {
	for seed := range uint64(12) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		t.Parallel()
		rng := rand.New(rand.NewPCG(seed, 0))
		const queues, lastHealthy = 3, 6
		var workers []worker
		for queue := range queues {
			size, dark := 1+rng.IntN([]int{3, 12}[rng.IntN(2)]), []float64{0, 0.1, 0.6, 1}[rng.IntN(4)]
			for range size {
				w := worker{queue: queue}
				if rng.Float64() < dark {
					w.last, w.fails = lastHealthy, seed%3 == 0
				}
				workers = append(workers, w)
			}
		}
		first := slices.DeleteFunc(slices.Clone(workers), func(w worker) bool { return w.queue != 0 })
		someQueue := func(step int) bool {
			return slices.ContainsFunc(workers, func(w worker) bool {
				return short(slices.DeleteFunc(slices.Clone(workers), func(o worker) bool { return o.queue != w.queue }), step)
			})
		}
		asOne := func(step int) bool { return short(workers, step) }
		ofFirst := func(step int) bool { return short(first, step) }
		emptied := func(step int) bool { return someQueue(step) && asOne(step) }
		forms := []struct {
			expr    string // with Q for the sums by queue, and F for the first of them
			refused func(step int) bool
			results int // otherwise
		}{
			{`max(Q)`, asOne, 1}, {`topk(1, Q)`, asOne, 1}, {`bottomk(1, Q) * 2`, asOne, 1}, {`vector(scalar(topk(1, Q)))`, asOne, 1},
			{`topk by (queue) (1, F)`, ofFirst, 1}, {`topk(1, last_over_time(x[1h]))`, asOne, 1},
			{`Q < 0`, emptied, 0}, {`Q unless Q`, emptied, 0}, {`limitk(2, Q < 0)`, emptied, 0}, {`topk(10, Q < 0)`, emptied, 0},
			{`last_over_time((Q < 0)[15s:15s])`, emptied, 0}, {`x < 0`, asOne, 0},
			{`count(Q < 0)`, asOne, 0}, {`count(Q < 0) or vector(0)`, asOne, 1},
			{`Q < 0 or vector(0)`, emptied, 1}, {`Q < 0 or (nothing or vector(0))`, emptied, 1}, {`x < 0 or vector(0)`, asOne, 1},
			{`F`, ofFirst, 1}, {`sum(F) or vector(0)`, ofFirst, 1}, {`F * 0 < 0 or vector(0)`, ofFirst, 1}, {`F or on () vector(0)`, ofFirst, 1},
			{`vector(scalar(F))`, ofFirst, 1}, {`vector(1) unless on () (F < 0)`, ofFirst, 1},
			{`busiest`, asOne, 1}, {`filled`, emptied, 1}, {`backlog`, emptied, 0}, {`sum(backlog) or vector(0)`, asOne, 1},
		}
		// Where these pick a short queue, one number is refused, and a ranking is left empty.
		picking := map[string]struct {
			sign      int
			isRanking bool
		}{`max(Q)`: {1, false}, `vector(scalar(topk(1, Q)))`: {1, false}, `topk(1, Q)`: {1, true}, `busiest`: {1, true}, `bottomk(1, Q) * 2`: {-1, true}}
		spellings := []*strings.Replacer{
			strings.NewReplacer("Q", `sum by (queue) (x)`, "F", `sum by (queue) (x{queue="0"})`),
			strings.NewReplacer("Q", `queued`, "F", `queued{queue="0"}`),
		}

		d := newDesk(t, epoch)
		d.Limits.Down = downSteps * queueStep * time.Millisecond
		d.load("rules", `groups: [{name: g, interval: 15s, rules: [{record: queued, expr: 'sum by (queue) (x)'},
			{record: busiest, expr: 'topk(1, queued)'}, {record: backlog, expr: 'queued < 0'}, {record: filled, expr: 'backlog or vector(0)'}]}]`)
		var planned []plan.Query
		for _, form := range forms[:len(forms)-4] {
			planned = append(planned, plan.Query{Expr: spellings[0].Replace(form.expr), Step: 15 * time.Second, Range: time.Hour})
		}
		d.Declare(planned...)
		for step := 1; step <= 30; step++ {
			d.Advance(queueStep * time.Millisecond)
			var text strings.Builder
			for i, w := range workers {
				format := "x%[1]s %[2]d\nup%[1]s 1\n"
				switch {
				case w.last == 0 || step <= w.last:
				case !w.fails:
					continue
				case step == w.last+1:
					format = "x%[1]s stale\nup%[1]s 0\n"
				default:
					format = "up%[1]s 0\n"
				}
				fmt.Fprintf(&text, format, fmt.Sprintf(`{job="worker",queue="%d",instance="w%d"}`, w.queue, i), 1+i)
			}
			d.Push(querytest.Series(t, d.Now(), 0, text.String())...)
			if !slices.Contains([]int{5, 10, 19, 30}, step) { // Healthy, absent, down, and beyond the lookback.
				continue
			}
			d.Backfill()
			for _, form := range forms {
				isRefused, results := form.refused(step), form.results
				if p, picks := picking[form.expr]; picks && !isRefused {
					switch isShort, unsure := picksShort(workers, step, p.sign); {
					case unsure:
						continue
					case isShort && p.isRanking:
						results = 0
					case isShort:
						isRefused = true
					}
				}
				for _, spelling := range spellings {
					for _, g := range []engine.Grid{querytest.At(d.Now()), {Start: d.Now() - queueStep, End: d.Now(), Step: queueStep}} {
						for _, source := range []certificate.Source{certificate.Auto, certificate.Exact} {
							expr := spelling.Replace(form.expr)
							a, err := d.Ask(expr, g, querytest.From(source))
							if refused := a.Certificate.Refused == refusal.Incomplete; refused != isRefused || err != nil && !refused {
								t.Errorf("step %d: %s from %s on %v is %v, %v", step, expr, source, g, a.Value, err)
							} else if n := len(engine.ToMatrix(a.Value)); !refused && n != results {
								t.Errorf("step %d: %s from %s on %v has %d results: %v", step, expr, source, g, n, a.Value)
							}
							cached, _ := d.Ask(expr, g, querytest.From(source), func(r *query.Request) { r.Encode = []byte{} })
							if cached.Certificate.Refused != a.Certificate.Refused {
								t.Errorf("step %d: %s from %s on %v is %q as JSON", step, expr, source, g, cmp.Or(cached.Certificate.Refused, "answered"))
							}
						}
					}
				}
			}
			if t.Failed() {
				t.Fatalf("of the workers %+v", workers)
			}
		}
	})
}
