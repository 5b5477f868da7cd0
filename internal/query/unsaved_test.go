package query_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/refusal"
)

func TestRefusedSuccessorsCountAgainstTheGroupsOfTheSeriesThatEnded(t *testing.T) {
	pod := func(name, value string) string {
		return fmt.Sprintf("x{instance='a',container='c',pod='%s'} %s\nx{instance='a',container='d',pod='%[1]s'} %[2]s\n", name, value)
	}
	for name, rest := range map[string]string{"with others": "up{instance='a'} 1\n", "alone": ""} {
		t.Run(name, func(t *testing.T) {
			only := map[string]string{"with others": `{__name__="x", pod="new"}`, "alone": `{pod="new"}`}[name]
			s, a := newScene(t, `sum by (container) (x)`), &sender{series: rest + pod("old", "1"), every: 5}
			s.senders["a"], s.senders["b"] = a, &sender{series: "x{instance='b',container='c'} 1\nx{instance='b',container='e'} 7", every: 5}
			s.until(60)
			s.Limits.MaxLabelBytes = 1
			a.series = rest + pod("old", "stale") + pod("new", "1")
			s.until(65)
			a.series = rest + pod("new", "1")
			s.until(120)
			for _, at := range []int{65, 90, 120} {
				s.want(`sum by (container) (x)`, at, "7; a limited "+only)
				s.want(`sum without (instance, pod) (x)`, at, "7; a limited "+only)
			}
			s.want(`sum by (container) (x)`, 60, "3 series")
			if rest != "" {
				delete(s.senders, "a")
				s.until(300)
				s.want(`sum by (container) (x)`, 300, "7; a absent")
			}
		})
	}
}

// Nothing is known of a refused series' interval, so its sample is missing for as long as a selector would have seen it.
func TestARefusedSampleIsNamedForTheLookback(t *testing.T) {
	crowd := func(n int, format string) (series string) {
		for i := range n {
			series += "\n" + fmt.Sprintf(format, i) + " 1"
		}
		return series
	}
	for name, quick := range map[string]string{
		"alone": "", "a quicker namesake": crowd(1, "x{instance='a',n='%d'}"), "many metrics": crowd(1100, "m%d{instance='a'}"),
		"more series than are remembered": crowd(1100, "x{instance='a',n='%d'}"),
	} {
		t.Run(name, func(t *testing.T) {
			s, slow := newScene(t), &sender{series: "x{instance='a',slow='1'} 1", every: 3600, stream: 1}
			s.Limits.MaxSeries = 1
			s.senders["a"] = &sender{series: "up{instance='a'} 1", every: 5}
			s.until(20)
			s.send(&sender{}, 20, "up{instance='a'} 1"+quick)
			s.send(slow, 20, slow.series)
			s.Restart()
			s.until(25)
			s.send(&sender{}, 25, "up{instance='a'} 1"+strings.ReplaceAll(quick, "} 1", "} stale"))
			s.until(400)
			s.want(`sum(x{slow="1"}) or vector(0)`, 15, "0")
			for _, at := range []int{20, 100, 315} {
				s.wantLimited(`sum(x{slow="1"}) or vector(0)`, at, refusal.Incomplete)
			}
			s.want(`sum(x) or vector(0)`, 325, "0")
			s.wantLimited(`sum(last_over_time(x[1h])) or vector(0)`, 400, "")
			s.wantLimited(`sum(x) or vector(0)`, 400, "", func(r *query.Request) { r.Lookback = time.Hour })
		})
	}
}

func (s *scene) wantLimited(expr string, at int, refused refusal.Reason, options ...querytest.Option) {
	s.t.Helper()
	a, _ := s.Ask(expr, querytest.At(fromStart(at)), options...)
	if c := a.Certificate; c.Refused != refused || len(c.Producers.Absent) != 1 || c.Producers.Absent[0].State != "limited" {
		s.t.Errorf("%s for %d: %+v", expr, at, c)
	}
}

func TestOnlyItsOwnNextSampleEndsARefusedSeriesSooner(t *testing.T) {
	s := newScene(t)
	s.Limits.MaxSeries = 1
	s.senders["a"] = &sender{series: "up{instance='a'} 1", every: 5}
	s.until(20)
	s.send(&sender{}, 20, "x{instance='a',n='1'} 1\nx{instance='a',n='2'} 1")
	s.until(30)
	s.send(&sender{}, 30, "x{instance='a',n='1'} stale")
	s.Limits.MaxSeries = 2
	s.senders["taken"] = &sender{series: "x{instance='a',n='2'} 1", every: 50}
	s.Restart()
	s.until(110)
	s.want(`sum(x) or vector(0)`, 45, `incomplete; a limited {__name__="x", n="2"}`)
	s.want(`sum(x)`, 50, "1")
	s.want(`sum(x{n="3"}) or vector(0)`, 45, "0")
}

// The host has no series like the refused ones, and so only their own labels can tell their groups.
func TestRefusedSeriesCountAgainstTheirGroupsThroughAnOutage(t *testing.T) {
	const up, refused = "up{instance='a'} 1\n", "x{instance='a',container='c'} 1\nx{instance='a',container='d'} 1"
	for name, during := range map[string]string{"silent": "", "failing": "up{instance='a'} 0"} {
		t.Run(name, func(t *testing.T) {
			s, named := newScene(t), map[string]string{"silent": `7; a limited {__name__="x"}`, "failing": "7; a failing"}[name]
			s.senders["b"] = &sender{series: "x{instance='b',container='c'} 1\nx{instance='b',container='e'} 7", every: 5}
			s.senders["a"] = &sender{series: up + "y{instance='a'} 1", every: 5}
			s.until(20)
			s.Limits.MaxSeries, s.senders["a"].series = 2, up+"y{instance='a'} 1\n"+refused
			s.until(60)
			s.want(`sum by (container) (x)`, 60, `7; a limited {__name__="x"}`)
			s.senders["a"].series = during
			if during != "" {
				s.send(&sender{}, 65, during+"\ny{instance='a'} stale\n"+strings.ReplaceAll(refused, "} 1", "} stale"))
			}
			s.until(800)
			s.want(`sum by (container) (x)`, 700, named)
			s.senders["a"].series = up + "y{instance='a'} 1"
			s.until(1150)
			s.Restart()
			s.want(`sum by (container) (x)`, 700, named)
			s.want(`sum by (container) (x)`, 1150, "2 series")
		})
	}
}

func TestAGroupingLabelWithTooManyRefusedValuesWithholdsAllThatFits(t *testing.T) {
	s, a := newScene(t), &sender{series: "up{instance='a'} 1", every: 5}
	s.senders["a"], s.senders["b"] = a, &sender{series: "x{instance='b',job='j',user='u'} 1\nx{instance='b',job='k',user='u'} 7", every: 5}
	s.until(20)
	s.Limits.MaxSeries = 1
	for i := range 500 {
		a.series += fmt.Sprintf("\nx{instance='a',job='j',user='%d'} 1", i)
	}
	s.until(30)
	s.want(`sum by (job, user) (x)`, 30, `7; a limited {__name__="x", job="j"}`)
}

func TestAProducerOfWhichNothingWasTaken(t *testing.T) {
	s, by := newScene(t), &sender{}
	s.senders["b"] = &sender{series: "x{instance='b'} 1", every: 5}
	s.until(10)
	s.send(by, -2*86400, "x{instance='old'} 1") // It is not missed now.
	s.Limits.MaxLabelBytes = 1
	s.until(20)
	s.send(by, 20, "x{instance='a'} 1")
	s.until(600)
	s.want(`sum(x)`, 500, `incomplete; a limited {__name__="x", instance="a"}`)
	s.send(by, 600, "x{instance='a'} stale")
	s.until(620)
	s.want(`sum(x)`, 500, `incomplete; a limited {__name__="x", instance="a"}`)
	s.want(`sum(x)`, 620, "1")
}

func TestHistoryBeneathALiveSeriesHasItsHolesNamed(t *testing.T) {
	s := newScene(t, `sum(x)`)
	s.senders["a"] = &sender{series: "x{instance='a'} 1\ny{instance='a'} 1", every: 5}
	s.until(60)
	history := func(name string, from, to int) { // It was scraped less often.
		b := &batch.Batch{Producer: "a", Imported: true}
		series := querytest.Series(t, 0, 0, name+"{instance='a'} 1")[0]
		for at := from; at <= to; at += 30 {
			b.Samples.Append(fromStart(at), 1, nil)
		}
		b.Samples.Add(series.Metric, nil, nil)
		if v := s.Send(b); v.Outcome != batch.Saved || v.Refused > 0 {
			t.Fatalf("%+v", v)
		}
	}
	history("x", -1800, -1200)
	s.want(`sum(x)`, -1205, "1")
	s.want(`sum(x)`, -1100, `incomplete; a gap {__name__="x"}`)
	s.want(`sum(y)`, -1100, "0 series")
	s.Restart()
	history("y", -1500, -1200)
	s.want(`sum(y)`, -1100, "incomplete; a gap")
	history("x", -1170, -900)
	history("x", -600, 0)
	s.want(`sum(x)`, -1100, "1")
	s.want(`sum(x)`, -700, `incomplete; a gap {__name__="x"}`)
	s.want(`sum(count_over_time(x[10m]))`, 60, "30")
}

func TestWhatFollowsARefusedSeriesDecidesHowLongItIsMissing(t *testing.T) {
	const kept, refused = "y{instance='a',job='kept'} 1\nz{instance='a',job='kept'} 1", "x{instance='a',job='new'} "
	begin := func(t *testing.T) *scene {
		s := newScene(t)
		s.Limits.MaxSeries = 2
		s.senders["a"] = &sender{series: kept, every: 5}
		s.until(30)
		return s
	}
	t.Run("its marker, though another series stops just before", func(t *testing.T) {
		s := begin(t)
		s.senders["new"] = &sender{series: refused + "1", every: 5}
		s.until(50)
		s.senders["a"].series = "y{instance='a',job='kept'} 1"
		delete(s.senders, "new")
		s.pushAt(refused+"stale", 55)
		s.until(100)
		s.want(`sum(x) or vector(0)`, 100, "0")
	})
	t.Run("but not the marker of a failure", func(t *testing.T) {
		s := begin(t)
		s.pushAt(refused+"1\nup{instance='a',job='new'} 1", 35)
		s.pushAt(refused+"stale\nup{instance='a',job='new'} 0", 40)
		s.until(60)
		s.wantNamed(`sum(x)`, 60, true)
	})
	for _, job := range []string{"new", "kept"} {
		t.Run("nor if the up comes later, of the job "+job, func(t *testing.T) {
			s, up := begin(t), "up{instance='a',job='"+job+"'} "
			if job == "kept" {
				s.Limits.MaxSeries = 3
			}
			s.pushAt(up+"1", 35)
			s.pushAt(refused+"1", 35)
			s.pushAt(refused+"stale", 40)
			s.pushAt(up+"0", 40)
			s.until(45)
			s.wantNamed(`sum(x)`, 43, true)
		})
	}
	t.Run("its marker, also for a sample that came out of order", func(t *testing.T) {
		s := begin(t)
		s.send(&sender{}, 30, refused+"1")
		s.send(&sender{}, 25, refused+"1")
		s.pushAt(refused+"stale", 35)
		s.until(60)
		s.wantNamed(`sum(x)`, 27, true)
		s.wantNamed(`sum(x)`, 60, false)
	})
	t.Run("and it is in no group of another job", func(t *testing.T) {
		s := begin(t)
		s.senders["b"] = &sender{series: "x{instance='b',job='other'} 1", every: 5}
		s.senders["new"] = &sender{series: refused + "1\nup{instance='a',job='other'} 1", every: 5}
		s.until(60)
		s.want(`sum by (job) (x)`, 60, `1; a limited {__name__="x", job="new"}`)
	})
}

func TestRefusedSeriesThatAreTooManyToFollowCountAgainstTheirGroups(t *testing.T) {
	s := newScene(t)
	s.Limits.MaxSeries = 1
	s.senders["a"] = &sender{series: "y{instance='a'} 1", every: 5}
	s.senders["b"] = &sender{series: "x{instance='b',depot='last'} 1", every: 5}
	s.until(30)
	var many strings.Builder
	for i := range 1100 {
		fmt.Fprintf(&many, "w{instance='a',i='%d'} 1\n", i)
	}
	s.pushAt(many.String()+"x{instance='a',depot='last'} 1", 35)
	s.until(60)
	if _, err := s.Ask(`sum by (depot) (x)`, querytest.At(s.Now()), querytest.MinCoverage(1)); err == nil {
		t.Error("the depot is shown")
	}
}
