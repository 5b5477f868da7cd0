package ruler

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/engine/enginetest"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/query/reading"
	"vouch/internal/ruler/whatif/whatiftest"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/refusal"
)

// A layer is a recording rule, which has a label for its place among them.
type layer struct {
	name, expr string
	interval   int64
}

func (l layer) selector(place int) string { return fmt.Sprintf(`%s{layer="%d"}`, l.name, place) }

func oneOf[T any](rng *rand.Rand, all ...T) T { return all[rng.IntN(len(all))] }

// randomLayers returns rules that read samples, earlier rules and themselves. Their values are whole numbers, so no order of adding changes them.
func randomLayers(rng *rand.Rand) (all []layer) {
	for place := range 6 + rng.IntN(6) {
		l := layer{name: fmt.Sprint("r", rng.IntN(5)), interval: oneOf[int64](rng, 2000, 5000, 5000, 15_000, 7000)}
		input := func() string {
			if i := rng.IntN(place + 1); i < place {
				return all[i].selector(i)
			}
			return oneOf(rng, `x`, `x{depot="d0"}`, `y`)
		}
		flat := func(e string) string {
			return fmt.Sprintf("sum by (%s) (%s)", oneOf(rng, "depot", "depot, instance", ""), e)
		}
		window := func() string {
			return fmt.Sprintf("%s(%s[%s]%s)", oneOf(rng, "sum_over_time", "max_over_time", "count_over_time", "last_over_time", "changes", "resets"),
				input(), oneOf(rng, "20s", "1m", "25m"), oneOf(rng, "", "", " offset 11s"))
		}
		l.expr = oneOf(rng,
			flat(input()), flat(window()), flat(window()), window(), input()+" > 50", flat(input()+" offset 30s"),
			fmt.Sprintf("sum by (depot) (%s) - sum by (depot) (%s)", input(), input()),
			fmt.Sprintf("max_over_time(%s[40s:10s])", flat(input())),
			fmt.Sprintf("sum(%s > 90) or vector(0)", input()),
			fmt.Sprintf("max by (depot) (%s > 95) or on (depot) %s", input(), l.selector(place)),
			fmt.Sprintf("(sum(%s) or vector(0)) + count(%s)", l.selector(place), input()),
		)
		all = append(all, l)
	}
	first, second := layer{"first", "", 5000}, layer{"second", "", oneOf[int64](rng, 5000, 10_000)}
	first.expr = fmt.Sprintf("((sum(%s) or vector(0)) + sum(y)) %% 1000", second.selector(len(all)+1))
	second.expr = fmt.Sprintf("max(max_over_time(%s[12s]))", first.selector(len(all)))
	return append(all, first, second)
}

// recordInOrder returns some samples with what Prometheus would have recorded of them, had it had them all in time.
func recordInOrder(t *testing.T, stock enginetest.Func, saved []promql.Series, layers []layer, from, to int64) []promql.Series {
	all, places := slices.Clone(saved), map[labels.Labels]int{}
	had := make([]map[labels.Labels]bool, len(layers))
	for now := from; now <= to; now += 1000 {
		add := func(l labels.Labels, f float64) {
			if _, known := places[l]; !known {
				places[l], all = len(all), append(all, promql.Series{Metric: l})
			}
			all[places[l]].Floats = append(all[places[l]].Floats, promql.FPoint{T: now, F: f})
		}
		for i, l := range layers {
			if now%l.interval != 0 {
				continue
			}
			results, _, err := stock(t.Context(), engine.Memory(all), l.expr, querytest.At(now))
			has := map[labels.Labels]bool{}
			for _, s := range must(results, err).(promql.Vector) {
				series := labels.NewBuilder(s.Metric).Set("__name__", l.name).Set("layer", fmt.Sprint(i)).Labels()
				has[series] = true
				add(series, s.F)
			}
			for series := range had[i] {
				if !has[series] {
					add(series, math.Float64frombits(value.StaleNaN))
				}
			}
			had[i] = has
		}
	}
	return all
}

// A layeredWorld has hosts that are late now and then, under layers of rules.
type layeredWorld struct {
	*desk
	t      *testing.T
	rng    *rand.Rand
	stock  enginetest.Func
	layers []layer
	saved  []promql.Series
	spools [][]promql.Series // by host
	until  []int64           // when each sends again
	asked  []askedAtCut
	panels []string
	kinds  []reading.Kind // of the readings to check
}

type askedAtCut struct {
	expr   string
	grid   engine.Grid
	answer *query.Answer
}

func (w *layeredWorld) loadLayers() {
	var groups []string
	for i, l := range w.layers {
		// The condition keeps a rule that needs no samples from having results before the recording begins.
		groups = append(groups, fmt.Sprintf("{name: g%d, interval: %dms, rules: [{record: %s, expr: '(%s) and on () vector(time()) >= %d', labels: {layer: '%[1]d'}}]}", i, l.interval, l.name, l.expr, epoch/1000))
	}
	w.load("layers", "groups: ["+strings.Join(groups, ",")+"]")
}

func (w *layeredWorld) run(seconds int) {
	for range seconds {
		w.Advance(time.Second)
		for host := range w.spools {
			if (w.Now()/1000+int64(host))%3 == 0 {
				text := fmt.Sprintf(`x{instance="h%d",depot="d%d"} %d`+"\n"+`y{instance="h%[1]d",depot="d%[2]d"} %[4]d`, host, host%2, w.rng.IntN(100), w.rng.IntN(100))
				w.spools[host] = append(w.spools[host], querytest.Series(w.t, w.Now(), 0, text)...)
			}
			if w.rng.IntN(200) == 0 {
				w.until[host] = w.Now() + w.rng.Int64N(120_000)
			}
			if w.Now() >= w.until[host] {
				w.send(host)
			}
		}
	}
}

// send empties a host's spool, of which it may lose the older part.
func (w *layeredWorld) send(host int) {
	spool := w.spools[host]
	if w.rng.IntN(3) == 0 {
		spool = spool[max(0, len(spool)-2):]
	}
	for pair := range slices.Chunk(spool, 2) {
		w.Push(pair...)
		for _, s := range pair {
			i := slices.IndexFunc(w.saved, func(o promql.Series) bool { return labels.Equal(o.Metric, s.Metric) })
			if i < 0 {
				i, w.saved = len(w.saved), append(w.saved, promql.Series{Metric: s.Metric})
			}
			w.saved[i].Floats = append(w.saved[i].Floats, s.Floats...)
		}
	}
	w.spools[host] = nil
}

func (w *layeredWorld) deleteSome() {
	span := batch.Span{From: epoch + w.rng.Int64N(w.Now()-epoch)}
	span.To = min(span.From+w.rng.Int64N(100_000), w.Now()-150_000) // What is still spooled is not deleted.
	if span.From >= span.To {
		return
	}
	w.kinds = w.kinds[:1] // Without the sample that ended a gap, a reading depends on how far back its query looks.
	matchers := w.Rig.Delete(oneOf(w.rng, `x`, `y{depot="d1"}`, `{instance="h2"}`), span)
	for i, s := range w.saved {
		if engine.Matches(matchers, s.Metric) {
			w.saved[i].Floats = slices.DeleteFunc(s.Floats, func(p promql.FPoint) bool { return span.From < p.T && p.T <= span.To })
		}
	}
}

func (w *layeredWorld) question() (string, engine.Grid) {
	i := w.rng.IntN(len(w.layers))
	s := w.layers[i].selector(i)
	expr := oneOf(w.rng, s, s, w.layers[i].name, "sum("+s+")", "max by (depot) (count_over_time("+s+"[1m]))", "sum_over_time("+s+"[30m])", "timestamp("+s+" offset 9s)", "count by (depot) ("+s+") * sum by (depot) (x)",
		`count by (__name__) ({depot="d1"})`, fmt.Sprintf(`max_over_time({__name__=~"r.|first",layer="%d"}[45s])`, i))
	end := oneOf(w.rng, w.Now(), w.Now()-w.rng.Int64N(w.Now()-epoch))
	if w.rng.IntN(2) == 0 {
		return expr, querytest.At(end)
	}
	g := engine.Grid{Start: epoch + w.rng.Int64N(end-epoch+1), End: end, Step: oneOf[int64](w.rng, 1000, 5000, 30_000, 77_000)}
	g.Start -= g.Start % oneOf[int64](w.rng, 1, 30_000)
	return expr, g
}

func (w *layeredWorld) wantSame(what string, got, want *query.Answer) {
	w.t.Helper()
	if places := querytest.Flatten(got.Value).Differences(querytest.Flatten(want.Value), 0); len(places) > 0 {
		w.t.Errorf("%s: %s\nunder %v", what, querytest.Flatten(got.Value).Describe(querytest.Flatten(want.Value), places[0]), w.layers)
	}
}

func atCutOf(a *query.Answer) querytest.Option {
	return func(r *query.Request) { r.Cut = a.Certificate.Cut }
}

// check asks several questions at once, so that they meet in the cache.
func (w *layeredWorld) check() {
	recorded := engine.Memory(recordInOrder(w.t, w.stock, w.saved, w.layers, epoch, w.Now()))
	earlier := w.asked
	w.asked = make([]askedAtCut, 12)
	var wg sync.WaitGroup
	for i := range w.asked {
		q := &w.asked[i]
		q.expr, q.grid = w.question()
		wg.Go(func() { q.answer = must(w.Ask(q.expr, q.grid, querytest.MinCoverage(0))) })
	}
	for _, q := range earlier {
		if again, err := w.Ask(q.expr, q.grid, querytest.MinCoverage(0), atCutOf(q.answer)); again.Certificate.Refused != refusal.CutExpired {
			w.wantSame(fmt.Sprint(q.expr, " at an earlier cut, on ", q.grid), must(again, err), q.answer)
		}
	}
	wg.Wait()
	for i, q := range w.asked {
		g := q.grid
		g.End = min(g.End, int64(math.Round(1000*q.answer.Certificate.Watermark)))
		if g.Step == 0 {
			g.Start = g.End
		}
		if g.Len() > 0 {
			want, _, err := w.stock(w.t.Context(), recorded, q.expr, g)
			w.wantSame(fmt.Sprint(q.expr, " on ", g), q.answer, &query.Answer{Value: must(want, err)})
		}
		w.checkLens(q, w.kinds[i%len(w.kinds)])
	}
}

// refresh holds some panels, whose results are cached, to what a request without that cache gives.
func (w *layeredWorld) refresh() {
	for len(w.panels) < 6 {
		expr, _ := w.question()
		w.panels = append(w.panels, expr)
	}
	for i, expr := range w.panels {
		end := w.Now()/5000*5000 - 5000*w.rng.Int64N(2)
		g := engine.Grid{Start: end - 120_000, End: end, Step: 5000}
		if i%3 == 0 {
			g = querytest.At(w.Now())
		}
		got, err := w.Ask(expr, g, func(r *query.Request) { r.Encode = []byte{} })
		want, wantErr := w.Ask(expr, g, func(r *query.Request) { r.Encode = []byte{} }, atCutOf(got))
		if query.Failed(err) || (err == nil) != (wantErr == nil) || string(got.Data) != string(want.Data) {
			w.t.Errorf("the panel %s on %v is\n%s (%v), want\n%s (%v)", expr, g, got.Data, err, want.Data, wantErr)
		}
	}
}

// checkLens holds what leaves steps out, or makes samples up, to an exact answer, which uses no tile of an earlier request.
func (w *layeredWorld) checkLens(q askedAtCut, kind reading.Kind) {
	got, err := whatiftest.Ask(w.t, w.whatIf, kind, q.expr, q.grid, atCutOf(q.answer))
	want, wantErr := whatiftest.Ask(w.t, w.whatIf, kind, q.expr, q.grid, atCutOf(q.answer), querytest.From(certificate.Exact))
	what := fmt.Sprint(q.expr, " in reading ", kind, " on ", q.grid)
	if query.Failed(err) || (err == nil) != (wantErr == nil) {
		w.t.Errorf("%s fails with %v, and from raw samples with %v", what, err, wantErr)
	} else if err == nil {
		w.wantSame(what, got.Answer, want.Answer)
	}
}

func FuzzLayeredRulesEqualARecordingMadeInOrder(f *testing.F) {
	for seed := range uint64(3) {
		f.Add(seed)
	}
	f.Add(uint64(115)) // It waits for new steps.
	f.Fuzz(func(t *testing.T, seed uint64) {
		t.Parallel()
		const hosts = 6
		// A rule that reads itself begins a day before it is loaded.
		w := &layeredWorld{desk: newDesk(t, epoch), t: t, rng: rand.New(rand.NewPCG(seed, 0)), stock: enginetest.Stock(t), spools: make([][]promql.Series, hosts), until: make([]int64, hosts)}
		w.WhileWaiting = w.Backfill // A query may also wait for new steps that were put off.
		w.ledger.Now = epoch + 24*3600_000
		w.layers, w.kinds = randomLayers(w.rng), []reading.Kind{reading.None, reading.Gone, reading.CarriedOn}
		w.loadLayers()
		for round := 0; round < 12 && !t.Failed(); round++ {
			for range oneOf(w.rng, 1, 2, 5, 15) {
				w.run(1 + w.rng.IntN(20))
				w.refresh()
			}
			switch w.rng.IntN(6) {
			case 0, 1:
				w.deleteSome()
			case 2:
				w.Checkpoint()
				w.Restart()
			case 3:
				w.load("other", fmt.Sprintf("groups: [{name: g, rules: [{record: other, expr: 'sum(x) + %d'}]}]", round))
			}
			w.check()
		}
	})
}
