package main

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"
)

// playLedgers fills the ledgers as a run up to a time would. A quarter of the hosts are dark for a while, a few die,
// and from halfway on the target takes the pushes of some others slowly.
func playLedgers(f *Fleet, rng *rand.Rand, zero, until Millis) {
	darkFrom, darkTo, slowFrom := zero+(until-zero)/10, zero+(until-zero)*7/10, zero+(until-zero)/2
	for _, h := range f.hosts {
		h.preloaded = f.dueBy(h, zero-20_000)
		if h.preloaded > h.first+2 {
			h.history = []historyPush{{h.preloaded - 2, (zero - Millis(rng.IntN(20_000))).Time()}}
		}
		if rng.IntN(200) == 0 {
			h.end.Store(int64(max(h.preloaded, f.scrapedBy(h, zero+Millis(rng.Int64N(int64(until-zero)))))))
		}
		dark, slow, free := mixString(1, h.labels[0])%4 == 0, rng.IntN(3) == 0, Millis(0)
		for k := h.preloaded; k < f.scrapedBy(h, until); k++ {
			due := f.timeOf(h, k)
			sent := max(due, free)
			if dark && darkFrom <= sent && sent < darkTo {
				sent, h.holds = darkTo, append(h.holds, [2]Millis{due, darkTo})
			} else if rng.IntN(100) == 0 {
				sent += Millis(rng.IntN(40_000))
				h.holds = append(h.holds, [2]Millis{due, sent})
			}
			free = sent + Millis(rng.IntN(200))
			if slow && sent > slowFrom {
				free += Millis(rng.IntN(int(3 * f.interval)))
			}
			if sent < until {
				h.sent = append(h.sent, sent.Time())
			}
			if free < until {
				h.acked = append(h.acked, free.Time())
			}
		}
	}
}

// failedRush is the whole of rush.yaml, just after a measured phase in which so many panels were refused as incomplete.
func failedRush(b *testing.B, refusals int) (*Stage, []boundPanel) {
	w, err := loadWorkload("workloads/rush.yaml", 1)
	if err != nil {
		b.Fatal(err)
	}
	w.Senders.Hosts, w.History, w.Duration = 1000, 900_000, 480_000
	r, err := newRun(w, &Options{Loads: []float64{1}, Check: 500})
	if err != nil {
		b.Fatal(err)
	}
	r.target, r.fleet.epoch = &Target{}, minute
	f, rng := r.fleet, rand.New(rand.NewPCG(1, 1))
	st := &Stage{run: r, load: 1, stats: newStats(), sampler: newSampler(w, r.o.Check), zero: f.epoch + w.History}
	st.until = st.zero + w.Duration
	st.timeline = newTimeline(st)
	playLedgers(f, rng, st.zero, st.until)
	var panels []boundPanel
	for _, p := range f.pollers(w, 1) {
		if p.kind == "panel" {
			panels = append(panels, p.panels...)
		}
	}
	brief := &Certificate{}
	brief.Producers.AbsentCount = 10_000
	for range refusals {
		due := st.zero + Millis(rng.Int64N(int64(w.Duration)))
		seen, took := &refresh{due: due}, time.Duration(rng.ExpFloat64()*1e9)
		st.timeline.addAnswer(seen, &Answer{Query: panels[rng.IntN(len(panels))].at(due, "panel", w.Params), Sent: due.Time(),
			Done: due.Time().Add(took), Failure: "refused incomplete", Reply: Reply{Certificate: brief}})
		st.timeline.addDashboard(seen, took)
	}
	return st, slices.Clip(panels)
}

func BenchmarkReportOfAFailedRush(b *testing.B) {
	for name, refusals := range map[string]int{"few": 5000, "many": 500_000} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				st, _ := failedRush(b, refusals)
				b.StartTimer()
				b.Log(st.report(nil, 0, 0).Counts["incomplete_refusals"])
			}
		})
	}
}

// trueAnswer is what a right target would say at a time, with the full certificate.
func trueAnswer(b *testing.B, f *Fleet, q Query, at Millis) *Answer {
	a := &Answer{Query: q, Sent: at.Time(), Done: at.Time(), Reply: Reply{Certificate: &Certificate{Watermark: q.End.Seconds()}}}
	c := a.Certificate
	c.Error.Kind = "none"
	s, _ := f.scope(q)
	for _, h := range s.hosts {
		if acked := h.ackedBy(a.Sent); acked < f.dueBy(h, q.End) {
			c.Producers.Absent = append(c.Producers.Absent, Absent{h.name(), "absent", f.timeOf(h, acked-1).Seconds()})
		}
	}
	got, err := evaluate(q, f.storage(func(t track) int { return t.Host.ackedBy(a.Sent) }))
	if err != nil {
		b.Fatal(err)
	}
	values, result := map[string][][2]any{}, []object{}
	for p, v := range got.values {
		values[p.series] = append(values[p.series], [2]any{p.t.Seconds(), fmt.Sprint(v)})
	}
	for series, l := range got.labels {
		result = append(result, object{"metric": l.Map(), "values": values[series]})
	}
	a.Data, _ = json.Marshal(object{"resultType": "matrix", "result": result})
	return a
}

// BenchmarkChecksOfAFailedRush checks true answers to panels drawn at random, and false ones about the whole fleet, which cost the most.
func BenchmarkChecksOfAFailedRush(b *testing.B) {
	st, panels := failedRush(b, 0)
	for _, h := range st.fleet.hosts {
		h.feeds = nil // The senders' queues have no ledgers here.
	}
	rng, at := rand.New(rand.NewPCG(2, 2)), st.zero+120_000
	somePanel := func() Query {
		return panels[rng.IntN(len(panels))].at(at, "panel", map[string]string{"min_coverage": "0.001"})
	}
	check := func(b *testing.B, answers []*Answer) {
		for b.Loop() {
			st.stats, st.sampler = newStats(), newSampler(st.w, st.o.Check)
			for _, a := range answers {
				a.body, _ = json.Marshal(a.Reply)
				st.sampler.offer(a)
			}
			st.check(b.Context(), st, time.Hour)
			b.Log(st.stats.counts["checked_uniform"])
		}
	}
	b.Run("suspects", func(b *testing.B) {
		for range 100_000 {
			st.sampler.offer(&Answer{Query: somePanel(), Sent: at.Time()})
		}
		for b.Loop() {
			st.suspects(st.sampler)
		}
	})
	b.Run("random", func(b *testing.B) {
		queries, answers := make([]Query, 200), make([]*Answer, 200)
		for i := range queries {
			q := somePanel()
			q.Start = q.End - 11*q.Step // as many points as are compared of a large query
			queries[i] = q
		}
		parallel(len(answers), runtime.GOMAXPROCS(0), func(i int) { answers[i] = trueAnswer(b, st.fleet, queries[i], at) })
		check(b, answers)
	})
	b.Run("largest", func(b *testing.B) {
		a := trueAnswer(b, st.fleet, Query{Expr: "sum by (team) (up)", Start: at - 600_000, End: at, Step: 15_000, Params: somePanel().Params}, at)
		a.Expr = "sum by (team) (rate(http_requests_total[1m]))"
		check(b, slices.Repeat([]*Answer{a}, 8))
	})
}
