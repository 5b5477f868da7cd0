package query_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/refusal"
	"vouch/tools/testkit"
)

// A counted is an OTLP counter's point. Its times are seconds from the scene's start.
type counted struct {
	start, at int
	total     float64
	resource  batch.Stream
}

// export sends some points of one resource as a gateway does.
func (s *scene) export(points ...counted) {
	b := &batch.Batch{Producer: "a", Stream: points[0].resource, MarksStarts: true}
	var floats []promql.FPoint
	for _, p := range points {
		if p.start < p.at && p.at <= p.start+300 {
			b.Samples.Starts = append(b.Samples.Starts, uint32(len(floats)))
			floats = append(floats, promql.FPoint{T: fromStart(p.start)})
		}
		floats = append(floats, promql.FPoint{T: fromStart(p.at), F: p.total})
	}
	b.Samples.Add(labels.FromStrings("__name__", "x_total", "instance", "a"), floats, nil)
	if v := s.Send(b); v.Outcome != batch.Saved || v.Refused > 0 {
		s.t.Errorf("%v: %+v", points, v)
	}
}

// randomRestart returns the points of a program that counts one event a second, and of its successor.
func randomRestart(rng *rand.Rand) (points []counted, hasZero bool) {
	for at := 15; at <= 60; at += 15 {
		points = append(points, counted{-1e6, at, 1e6 + float64(at), 1})
	}
	start, resource := 56+rng.IntN(10), batch.Stream(1+2*rng.IntN(2))
	first, before := start+15, 0.0
	if unknownStart := start > 60 && rng.IntN(2) == 0; unknownStart {
		first, before = start, 1e6+float64(start)
	}
	for at := first; at <= start+60; at += 15 {
		points = append(points, counted{start, at, before + float64(at-start), resource})
	}
	return points, start > 60 && before == 0
}

func TestAStartZeroDisplacesNoPointAndAddsNoEventInAnyOrder(t *testing.T) {
	const increase = `sum(increase(x_total[3m]))`
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s, rng := newScene(t, increase), rand.New(rand.NewPCG(seed, 0))
			points, hasZero := randomRestart(rng)
			want := map[int64]float64{}
			if hasZero {
				want[fromStart(points[len(points)-1].start)] = 0
			}
			arriving := map[int][]counted{}
			for _, p := range points {
				want[fromStart(p.at)] = p.total
				for range 1 + rng.IntN(2) {
					at := p.at + []int{0, 15, 20, 40}[rng.IntN(4)]
					arriving[at] = append(arriving[at], p)
				}
			}
			restart := 60 + rng.IntN(60)
			for now := range 170 {
				s.until(now)
				if now == restart {
					s.Restart()
				}
				for due := arriving[now]; len(due) > 0; {
					n := 1
					for n < len(due) && due[n].resource == due[0].resource {
						n++
					}
					s.export(due[:n]...)
					due = due[n:]
				}
			}
			got := map[int64]float64{}
			a, err := s.Ask(`x_total[3m]`, querytest.At(fromStart(125)), querytest.MinCoverage(0))
			if err != nil {
				t.Fatal(err)
			}
			for _, p := range a.Value.(promql.Matrix)[0].Floats {
				got[p.T] = p.F
			}
			if !maps.Equal(got, want) {
				t.Errorf("saved %v, want %v", got, want)
			}
			for _, source := range []certificate.Source{certificate.Auto, certificate.Exact} {
				a, err := s.Ask(increase, querytest.At(fromStart(125)), querytest.MinCoverage(0), querytest.From(source))
				if v, _ := a.Value.(promql.Vector); len(v) != 1 || math.Abs(v[0].F-120) > 20 {
					t.Errorf("the increase from %s is %v (%v), want about 120", source, v, err)
				}
			}
		})
	}
}

func TestACutOutlastsTheRetractionOfAStartZero(t *testing.T) {
	s := newScene(t, `sum(x_total)`)
	export := func(now int, point counted) {
		s.until(now)
		s.export(point)
	}
	export(45, counted{-1e6, 45, 1e6, 1})
	export(73, counted{58, 73, 15, 1})
	first, err := refresh(s.Rig, `x_total[1m]`, querytest.At(fromStart(73)), certificate.Auto, "")
	if err != nil {
		t.Fatal(err)
	}
	export(75, counted{-1e6, 60, 1e6 + 15, 1})
	again, err := refresh(s.Rig, `x_total[1m]`, querytest.At(fromStart(73)), certificate.Auto, first.Certificate.Cut)
	if err == nil && string(again.Data) != string(first.Data) {
		t.Fatalf("got %s, want %s", again.Data, first.Data)
	}
	testkit.KnownIssue(t, "late-samples-end-some-cuts", onlyRefusedAs(t, refusal.CutExpired, err))
}

// scrapeOf is followed by the number of samples that a scrape states.
const scrapeOf = "\nup{instance='a'} 1\nscrape_samples_post_metric_relabeling{instance='a'} "

func TestASampleReplacesTheMarkerOfAScrapeThatSeemedToLackIt(t *testing.T) {
	for _, overtaken := range []bool{false, true} {
		t.Run(fmt.Sprint("overtaken=", overtaken), func(t *testing.T) {
			s := newScene(t, `sum(x)`)
			scraper := &sender{series: fine + "\n" + failed + scrapeOf + "2", every: 10}
			s.senders["a"] = scraper
			s.until(100)
			scraper.series = fine + scrapeOf + "1"
			s.until(129)
			s.want(`sum(x)`, 115, "1")
			scraper.series = fine + "\n" + failed + scrapeOf + "2"
			if overtaken {
				s.until(130)
				s.Restart()
			}
			if s.send(scraper, 110, failed) != 0 {
				t.Error("the point was refused")
			}
			s.until(150)
			s.want(`sum(x)`, 115, "3")
		})
	}
}

func TestAStalledSeriesIsNotMadeUpForByOneThatItsScraperDidNotCount(t *testing.T) {
	for name, c := range map[string]struct{ usual, meanwhile string }{
		"one that was away": {"\ny{instance='a'} 1" + scrapeOf + "3", scrapeOf + "2"},
		"a target_info":     {"\ntarget_info{instance='a'} 1" + scrapeOf + "2", "\ntarget_info{instance='a'} 1" + scrapeOf + "2"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, `sum(x)`)
			scraper := &sender{series: fine + "\n" + failed + c.usual, every: 5}
			s.senders["a"] = scraper
			s.until(100)
			scraper.series = fine + c.usual
			s.until(105)
			scraper.series = fine + c.meanwhile
			s.until(110)
			s.send(scraper, 110, "y{instance='a'} stale")
			s.until(120)
			scraper.series = fine + c.usual
			s.until(250)
			s.want(`sum(x)`, 245, `incomplete; a absent {__name__="x", code="500"}`)
		})
	}
}

func TestATargetInfoEndsWithTheRestOfItsJob(t *testing.T) {
	for _, stream := range []batch.Stream{0, 7} {
		t.Run(fmt.Sprint("stream ", stream), func(t *testing.T) {
			s := newScene(t, `sum(x)`)
			target := func(id, value string) string {
				return fmt.Sprintf("x{%[1]s} %[2]s\nup{%[1]s} %[2]s\ntarget_info{%[1]s} 1\n", id, value)
			}
			const alone, removed, kept = "instance='a',job='j'", "instance='b',job='j'", "instance='b',job='k'"
			collector := &sender{series: target(alone, "1") + target(removed, "1") + target(kept, "1"), every: 5, stream: stream}
			s.senders["a"] = collector
			s.until(100)
			collector.series = target(alone, "stale") + target(removed, "stale") + target(kept, "1")
			s.until(105)
			collector.series = target(kept, "1")
			for now := 125; now < 200; now += 5 {
				s.until(now)
				s.want(`sum({__name__=~"x|target_info"}) > bool 0`, now, "1")
			}
			clear(s.senders)
			s.until(230)
			s.want(`count(target_info{job="k"})`, 230, "incomplete; b absent")
		})
	}
}

func TestAValueThatAPairSendsMinutesLateReplacesTheSplicesMarker(t *testing.T) {
	for _, begins := range []int{100, 103, 113} {
		for _, stalls := range []int{100, 103} {
			for _, resumes := range [][2]int{{220, 220}, {230, 220}} {
				t.Run(fmt.Sprint(begins, stalls, resumes), func(t *testing.T) { stallBesideNewSeries(t, begins, stalls, resumes) })
			}
		}
	}
}

func stallBesideNewSeries(t *testing.T, begins, stalls int, resumes [2]int) {
	s := newScene(t, `sum(x)`)
	send := func(replica, at int, text string) {
		b := &batch.Batch{Producer: "a", HAReplica: batch.HAReplica(1 + replica)}
		for _, series := range querytest.Series(t, fromStart(at+3*replica), 0, text) {
			b.Samples.Add(series.Metric, series.Floats, nil)
		}
		if v := s.Send(b); v.Refused > 0 {
			t.Fatalf("%+v", v)
		}
	}
	var queued [2][]int
	for at := 10; at <= 300; at += 10 {
		for replica := range 2 {
			s.until(at + 3*replica)
			send(replica, at, fine+"\nup{instance='a'} 1")
			if at+3*replica >= begins {
				send(replica, at, "x{instance='a',code='404'} 4")
			}
			queued[replica] = append(queued[replica], at)
			for ; len(queued[replica]) > 0 && (at+3*replica < stalls || at >= resumes[replica]); queued[replica] = queued[replica][1:] {
				send(replica, queued[replica][0], failed)
			}
		}
	}
	const count = `count_over_time(x{code="500"}[1h])`
	if resumes[0] == resumes[1] {
		s.want(count, 295, "29")
	} else if a, err := s.Ask(count, querytest.At(fromStart(295))); err != nil || a.Value.(promql.Vector)[0].F != 29 {
		t.Errorf("%v (%v), want 29", a.Value, err) // The other replica has supplied that scrape. The marker after it stays, and is named.
	}
	for at := 125; at < 240; at += 10 {
		s.want(`sum(x)`, at, "7")
	}
}

func TestARefusedSecondValueOfAnOldSampleIsStoredNowhere(t *testing.T) {
	s := newScene(t)
	send := func(replica batch.HAReplica, at int, values string) (refused int) {
		b := &batch.Batch{Producer: "a", HAReplica: replica}
		series := querytest.Series(t, fromStart(at), 10*time.Second, "x{instance='a'} "+values)[0]
		b.Samples.Add(series.Metric, series.Floats, nil)
		return s.Send(b).Refused
	}
	const old = -5 * 3600
	s.until(10)
	send(1, -20, "1 1 1 1")
	send(2, old, "2 2 2 stale")
	if send(2, old+10, "7 7 7") != 3 || send(2, old, "2 2 2 stale") != 0 {
		t.Error("just the second values must be refused")
	}
	s.until(15)
	for _, selector := range []string{`x`, `x{__sender__=~".+"}`} {
		a, err := s.Ask(`max(max_over_time(`+selector+`[1m]))`, querytest.At(fromStart(old+40)), querytest.MinCoverage(0))
		if err != nil || a.Value.(promql.Vector)[0].F != 2 {
			t.Errorf("%s has %v (%v), want 2", selector, a.Value, err)
		}
	}
}
